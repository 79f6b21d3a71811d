#include "staging/precopy/recovery.h"

#include "staging/archive/path_aliases.h"
#include "staging/checkpoint/checkpoint_check.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/checkpoint/commit_selection.h"
#include "staging/checkpoint/control_links.h"
#include "staging/job/job_lock.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_cleanup.h"
#include "staging/precopy/precopy_records.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/precopy/publication_journal.h"
#include "staging/report/carried_report.h"
#include "staging/report/job_report.h"
#include "staging/report/report_reader.h"
#include "staging/transfer/progress.h"

namespace mayfly {
namespace {

using namespace staging;

/// The precopy directory of one stage-out.
struct AbandonedStageOut {
  std::string directory;
  JobRecord job;

  std::string get_archive_directory() const {
    return join_path(get_parent_path(directory), job.archive_directory);
  }
};

/// Returns whether the report at `path` is missing, or only says that its job did not finish.
bool is_placeholder_report(Archive& archive, const std::string& path) {
  const auto entry = find_entry(archive, path);
  if (!entry || !*entry) return entry && archive.get_attributes(get_parent_path(path) + "/.");
  if ((*entry)->type != EntryType::kRegular) return false;
  ReportReader reader(path);
  const auto first = reader.read_line();
  const auto second = reader.read_line();
  return first && *first && (*first)->record.marks_unfinished_job && second && !*second;
}

class Recovery {
 public:
  Recovery(Archive& archive, const RecoveryOptions& options)
      : archive_(archive), options_(options) {}

  /// Returns whether `path` is a checkpoint directory.
  Result<bool> recover_checkpoint(const std::string& path) {
    const CheckpointDirectory directory(path, options_.runtime.get_random());
    ASSIGN_OR_RETURN(const auto control, find_entry(archive_, directory.get_control_directory()));
    if (!control) return false;
    ASSIGN_OR_RETURN(auto lock, lock_checkpoint(directory.get_control_directory()));
    // A lock file that did not exist a moment ago is that of another job.
    const auto remove_lock = [&] {
      if (!std::exchange(lock, nullptr)) return Status();
      return remove_lock_file(archive_, directory.get_control_directory());
    };
    const auto claim_checkpoint = [&] {
      return options_.claim_checkpoint(directory.get_control_directory());
    };
    Status claim;
    if (options_.claim_checkpoint) {
      RETURN_IF_ERROR(remove_lock());
      claim = claim_checkpoint();
      // In a full archive it is repeated below, once the uncommitted files are gone.
      RETURN_IF_ERROR(ignore_error(ignore_error(claim, ENOSPC), EDQUOT));
    }
    RETURN_IF_ERROR(directory.create_fence(archive_));
    RETURN_IF_ERROR(directory.remove_other_fences(archive_));
    ASSIGN_OR_RETURN(std::optional<Manifest> manifest, directory.load_manifest(archive_));
    if (manifest && !manifest->operations.empty()) {
      for (const ArchiveStep& step : directory.plan_application(*manifest)) {
        RETURN_IF_ERROR(run_archive_step(archive_, step, options_));
      }
      print_line(fmt::format("completed the last commit of {:?}", path));
    }
    RETURN_IF_ERROR(directory.remove_uncommitted_entries(archive_));
    const Status selection = select_kept_commit(archive_, directory, manifest, options_);
    RETURN_IF_ERROR(remove_lock());
    if (!claim) RETURN_IF_ERROR(claim_checkpoint());
    RETURN_IF_ERROR(directory.remove_fence(archive_));
    RETURN_IF_ERROR(selection);
    const Result<bool> has_files =
        manifest ? check_committed_files(archive_, path, *manifest, options_) : false;
    if (!has_files) checkpoint_status_ = has_files.get_error();
    RETURN_IF_ERROR(add_linked_stage_outs(directory, !has_files || *has_files));
    if (!manifest) return true;
    if (has_files && *has_files) {
      print_line(fmt::format("{:?} has a committed checkpoint of {}", path,
                             format_count(manifest->copies.size(), "file")));
      const std::string previous = directory.get_kept_commits().get_path(KeptCommit::kPrevious);
      if (archive_.get_attributes(previous + "/manifest.jsonl"))
        print_line("`mayfly recover --commit previous` reverts it to the commit before");
    } else if (has_files) {
      print_line(fmt::format("{:?} has no committed file", path));
    }
    for (const std::string& precopy_directory : manifest->precopy_directories) {
      RETURN_IF_ERROR(add_stage_out(precopy_directory));
    }
    for (const auto& [name, results] : manifest->results) {
      if (!results.warning.empty() && !has_stage_out(name)) print_line(results.warning);
    }
    return true;
  }

  /// A precopy directory lies in its ARCHIVE_DIR, or in the nearest ancestor that existed.
  Status find_stage_outs(const std::string& archive_directory) {
    for (std::string parent = archive_directory;; parent = get_parent_path(parent)) {
      const Status status =
          visit_entries(archive_, parent, [&](const ListedEntry& entry) -> Status {
            if (!is_precopy_directory_name(entry.name)) return Status();
            const size_t known_count = stage_outs_.size();
            // Those of other users are private.
            RETURN_IF_ERROR(ignore_error(add_stage_out(join_path(parent, entry.name)), EACCES));
            if (stage_outs_.size() > known_count && parent != archive_directory &&
                !is_path_within(stage_outs_.back().get_archive_directory(), archive_directory)) {
              stage_outs_.pop_back();
            }
            return Status();
          });
      if (parent == archive_directory) RETURN_IF_ERROR(ignore_error(status, ENOENT));
      if (parent == "/") return {};
    }
  }

  bool has_stage_outs() const { return !stage_outs_.empty(); }

  /// A failure of one does not keep the others from being published.
  Status recover_stage_outs() {
    // The newest job claims a contested name.
    std::ranges::sort(stage_outs_, std::greater(), [](const AbandonedStageOut& item) {
      return std::pair(item.job.start_time_ns, get_last_component(item.directory));
    });
    std::vector<std::string> directories(stage_outs_.size());
    std::ranges::transform(stage_outs_, directories.begin(),
                           &AbandonedStageOut::get_archive_directory);
    directories = resolve_aliases(std::move(directories));
    Status first_error = checkpoint_status_;
    std::vector<std::unique_ptr<ArchiveFile>> locks(stage_outs_.size());
    std::vector<Status> statuses(stage_outs_.size());
    for (size_t index = 0; index < stage_outs_.size(); ++index) {
      statuses[index] = recover_stage_out(stage_outs_[index], directories[index], locks[index]);
    }
    // A job's journals hold its claims, so they stay as long as those of an earlier job do.
    std::vector<std::string> unfinished_directories;
    for (size_t index = stage_outs_.size(); index-- > 0;) {
      locks[index].reset();
      Status& status = statuses[index];
      if (status && std::ranges::none_of(unfinished_directories,
                                         std::bind_front(are_paths_nested, directories[index]))) {
        status = remove_stage_out(stage_outs_[index].directory);
      }
      if (status) continue;
      unfinished_directories.push_back(directories[index]);
      if (!first_error) print_line(status.get_error().to_string());
      if (first_error) first_error = status;
    }
    RETURN_IF_ERROR(first_error);
    for (const ControlLink& link : links_) {
      RETURN_IF_ERROR(ignore_error(archive_.unlink_file(link.path), ENOENT));
    }
    return unsaved_status_;
  }

 private:
  void print_line(std::string_view text) const { print_recovery_line(options_, text); }

  Result<std::unique_ptr<ArchiveFile>> lock_directory(const std::string& control_directory) {
    return heartbeats_.lock_abandoned_directory(control_directory, ignores_locks_);
  }

  Result<std::unique_ptr<ArchiveFile>> lock_checkpoint(const std::string& control_directory) {
    if (!ignores_locks_ && !options_.requeued_job_id.empty()) {
      ASSIGN_OR_RETURN(ignores_locks_,
                       may_belong_to_job(archive_, control_directory, options_.requeued_job_id));
    }
    // The later steps report the errors of these directories.
    if (const auto links = read_control_links(archive_, control_directory)) {
      for (const ControlLink& link : *links) {
        if (link.found_target) std::ignore = heartbeats_.observe_directory(*link.found_target);
      }
    }
    return lock_directory(control_directory);
  }

  /// A link to a missing `directory` would fail the next restart, and `directory` cannot find a
  /// checkpoint that has moved without it.
  Status remove_stage_out(const std::string& directory) {
    for (const ControlLink& link : links_) {
      if (get_last_component(link.target) != get_last_component(directory)) continue;
      RETURN_IF_ERROR(ignore_error(archive_.unlink_file(link.path), ENOENT));
      RETURN_IF_ERROR(archive_.sync_directory(get_parent_path(link.path), {}));
    }
    return remove_precopy_directory(archive_, directory);
  }

  /// Completes the removal of `directory`, which has no job file, unless a job is creating it.
  Status remove_retired_directory(const std::string& directory) {
    ASSIGN_OR_RETURN(const auto entry, find_entry(archive_, directory));
    if (!entry) return {};
    RETURN_IF_ERROR(lock_directory(directory));
    ASSIGN_OR_RETURN(const auto job, find_entry(archive_, join_path(directory, kJobFileName)));
    return job ? Status() : remove_precopy_directory(archive_, directory);
  }

  bool has_stage_out(const std::string& directory) const {
    return std::ranges::any_of(stage_outs_, [&](const AbandonedStageOut& other) {
      return get_last_component(other.directory) == get_last_component(directory);
    });
  }

  Status add_stage_out(const std::string& directory) {
    if (directory.empty() || has_stage_out(directory)) return {};
    const Result<JobRecord> job = read_job_record(archive_, directory);
    if (job.get_code() == ENOENT) {
      std::ignore = remove_retired_directory(directory);  // It describes no precopy.
      return {};
    }
    RETURN_IF_ERROR(job);
    std::ignore = heartbeats_.observe_directory(directory);  // Locking it reports an error.
    stage_outs_.push_back({directory, *job});
    return {};
  }

  Status add_linked_stage_outs(const CheckpointDirectory& checkpoint, bool needs_results) {
    ASSIGN_OR_RETURN(links_, read_control_links(archive_, checkpoint.get_control_directory()));
    for (const ControlLink& link : links_) {
      if (link.found_target) RETURN_IF_ERROR(add_stage_out(*link.found_target));
      if (link.found_target || !needs_results) continue;
      return make_error(ENOENT,
                        "the checkpoint's results have not been published, and their precopy "
                        "directory {:?} is missing; mount it, or run `mayfly recover` on the "
                        "results if they have moved, or delete {:?} to resume without them",
                        link.target, link.path);
    }
    return {};
  }

  Status recover_stage_out(const AbandonedStageOut& stage_out,
                           const std::string& resolved_directory,
                           std::unique_ptr<ArchiveFile>& lock) {
    ASSIGN_OR_RETURN(lock, lock_directory(stage_out.directory));
    ASSIGN_OR_RETURN(const UnsavedRecord unsaved,
                     read_unsaved_record(archive_, stage_out.directory));
    if (unsaved.file_count != 0) {
      print_line(unsaved.format_warning(stage_out.get_archive_directory()));
    }
    // A restart may follow, and relies on what has been published.
    ASSIGN_OR_RETURN(const auto checkpoint_links,
                     read_control_links(archive_, stage_out.directory));
    RecoveryOptions options = options_;
    options.needs_whole_directories |= !checkpoint_links.empty();
    ASSIGN_OR_RETURN(const auto failure, check_failure_record(stage_out));
    return recover_precopies(archive_, stage_out.directory, options, resolved_directory,
                             claimed_paths_, published_paths_,
                             [&](std::vector<FileRecord> records) {
                               if (failure) records.insert(records.begin(), *failure);
                               return write_report(stage_out, records);
                             });
  }

  /// Returns the record of a result that the job kept failing to save, which fails this recovery.
  /// A restart needs neither that result nor the later ones.
  Result<std::optional<FileRecord>> check_failure_record(const AbandonedStageOut& stage_out) {
    ASSIGN_OR_RETURN(const auto publishing,
                     find_entry(archive_, join_path(stage_out.directory, kPublishingFileName)));
    if (publishing || options_.precedes_restart) return std::nullopt;
    ASSIGN_OR_RETURN(const auto failure, read_failure_record(archive_, stage_out.directory));
    if (!failure) return std::nullopt;
    const std::string directory = stage_out.get_archive_directory();
    unsaved_status_ = make_error(EIO,
                                 "the job could not save {:?}, so its later results are not "
                                 "published; those named above are in {:?}",
                                 join_path(directory, failure->path),
                                 join_path(directory, kPartialDirectoryName));
    return make_failed_record(failure->path, EntryType::kRegular,
                              {EIO, "its last precopy failed: " + failure->error});
  }

  std::string choose_report_path(const AbandonedStageOut& stage_out) const {
    if (!options_.report_path.empty()) return options_.report_path;
    std::string path = stage_out.job.report_path;
    if (!path.empty() && !archive_.get_attributes(get_parent_path(path) + "/.")) path.clear();
    if (!path.empty() && !options_.precedes_restart &&
        (reports_.contains(path) || is_placeholder_report(archive_, path))) {
      return path;
    }
    return make_report_path(stage_out, path);
  }

  /// Returns a path beside the job's report `path`, or in its archive directory if that is empty.
  static std::string make_report_path(const AbandonedStageOut& stage_out, const std::string& path) {
    const std::string name = get_hidden_name_prefix(stage_out.directory).substr(1) + "recovered";
    return (path.empty() ? join_path(stage_out.get_archive_directory(), name) : path + "." + name) +
           ".jsonl";
  }

  /// Stage-outs that share a report path get one report.
  Status add_to_report(const std::string& path, const std::string& archive_directory,
                       const std::vector<ReportLine>& lines) {
    const auto [found, is_new] = reports_.try_emplace(path, ReportPaths{path});
    ReportWriter& writer = found->second;
    if (is_new) RETURN_IF_ERROR(set_earlier_report_aside({path}));
    writer.begin_transfer(archive_directory);
    writer.add_event(make_unfinished_job_line("", "its precopies were recovered").record);
    for (const ReportLine& line : lines) writer.add_event(line.record);
    return writer.write_report([](const ReportLine&) {});
  }

  Status update_result_lists(const AbandonedStageOut& stage_out,
                             const std::vector<ReportLine>& lines) {
    ASSIGN_OR_RETURN(const auto links, read_control_links(archive_, stage_out.directory));
    for (const ControlLink& link : links) {
      if (!link.found_target) continue;
      const Status status = update_result_list(*link.found_target, [&](const LineHandler& on_line) {
        for (const ReportLine& line : lines) on_line(line);
        return Status();
      });
      // A full archive must not prevent the publication, which needs no space.
      RETURN_IF_ERROR(ignore_error(ignore_error(status, ENOSPC), EDQUOT));
      if (!status) print_line(status.get_error().to_string());
    }
    return {};
  }

  /// Returns the lines of `records`, and of the files that the job's commands have published.
  Result<std::vector<ReportLine>> add_publications(const AbandonedStageOut& stage_out,
                                                   const std::vector<FileRecord>& records) const {
    const std::string archive_directory = stage_out.get_archive_directory();
    const auto read_records = [&](const LineHandler& on_line) {
      for (const FileRecord& record : records)
        on_line({archive_directory, record, "", stage_out.job.store_path});
      return Status();
    };
    std::vector<ReportLine> lines;
    const auto add_line = [&](const ReportLine& line) { lines.push_back(line); };
    RETURN_IF_ERROR(read_records(add_line));
    RETURN_IF_ERROR(read_published_lines(archive_, {{stage_out.directory, archive_directory}},
                                         read_records, add_line));
    return lines;
  }

  Status write_report(const AbandonedStageOut& stage_out,
                      const std::vector<FileRecord>& recovered_records) {
    ASSIGN_OR_RETURN(const auto lines, add_publications(stage_out, recovered_records));
    const std::string archive_directory = stage_out.get_archive_directory();
    if (lines.empty() && options_.report_path.empty()) {
      print_line(fmt::format("the job had saved no file that can be published in {:?}",
                             archive_directory));
      return {};
    }
    const bool has_report = !options_.precedes_restart || !stage_out.job.report_path.empty();
    const std::string path = has_report ? choose_report_path(stage_out) : "";
    uint64_t file_count = 0;
    uint64_t byte_count = 0;
    for (const ReportLine& line : lines) {
      const FileRecord& record = line.record;
      if (record.error) print_line(describe_failure(line));
      if (!record.warning.empty()) print_line(describe_warning(line));
      if (find_unpublished_path(record.path)) continue;
      file_count += record.error ? 0 : 1;
      byte_count += record.size;
    }
    RETURN_IF_ERROR(add_to_report(path, archive_directory, lines));
    RETURN_IF_ERROR(update_result_lists(stage_out, lines));
    // The job's restart looks for these lines only beside its own report.
    if (const std::string& job_path = stage_out.job.report_path;
        path == options_.report_path && path != job_path && has_carried_lines(job_path)) {
      RETURN_IF_ERROR(
          add_to_report(make_report_path(stage_out, job_path), archive_directory, lines));
    }
    print_line(fmt::format("{:?} has {}, {}, of an unfinished job{}", archive_directory,
                           format_count(file_count, "file"),
                           format_bytes(static_cast<double>(byte_count)),
                           has_report ? fmt::format("; the report is {:?}", path) : ""));
    return {};
  }

  Archive& archive_;
  const RecoveryOptions& options_;
  HeartbeatObserver heartbeats_{archive_, options_.runtime};
  bool ignores_locks_ = options_.ignores_locks;
  std::vector<AbandonedStageOut> stage_outs_;
  ClaimedPaths claimed_paths_;
  PublishedPaths published_paths_;
  std::vector<ControlLink> links_;  ///< Of the checkpoint.
  Status checkpoint_status_;        ///< The results of a damaged checkpoint are still published.
  Status unsaved_status_;           ///< See `check_failure_record`.
  std::map<std::string, ReportWriter> reports_;  ///< By path.
};

}  // namespace

Status recover_archive_directory(Archive& archive, const std::string& archive_directory,
                                 const RecoveryOptions& options) {
  Recovery recovery(archive, options);
  ASSIGN_OR_RETURN(const bool is_checkpoint, recovery.recover_checkpoint(archive_directory));
  if (options.selected_commit && !is_checkpoint)
    return make_error(ENOENT, "--commit needs a checkpoint, and {:?} is none", archive_directory);
  RETURN_IF_ERROR(recovery.find_stage_outs(archive_directory));
  if (is_checkpoint || recovery.has_stage_outs()) {
    RETURN_IF_ERROR(recovery.recover_stage_outs());
    return options.selected_commit ? finish_selection(archive, archive_directory) : Status();
  }
  if (const auto entry = archive.get_attributes(archive_directory + "/."); !entry) {
    return make_error(entry.get_code(), "nothing to recover for {:?}: {}", archive_directory,
                      entry.get_error().to_string());
  }
  print_recovery_line(options, fmt::format("{:?} has no precopies", archive_directory));
  return {};
}

Result<bool> prepare_checkpoint_restore(Archive& archive, const std::string& checkpoint_directory,
                                        RecoveryOptions options) {
  // The killed job would have replaced what was there before it, but not a later job's files.
  options.replace_policy = ReplacePolicy::kOlder;
  options.precedes_restart = options.needs_whole_directories = true;
  Recovery recovery(archive, options);
  RETURN_IF_ERROR(recovery.recover_checkpoint(checkpoint_directory));
  RETURN_IF_ERROR(recovery.recover_stage_outs());
  bool has_entry = false;
  const Status status = visit_entries(archive, checkpoint_directory, [&](const ListedEntry& entry) {
    has_entry = has_entry || !is_hidden_name(entry.name);
    return Status();
  });
  RETURN_IF_ERROR(ignore_error(status, ENOENT));
  return has_entry;
}

}  // namespace mayfly
