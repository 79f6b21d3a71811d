#include "staging/checkpoint/commit_selection.h"

#include <sys/stat.h>

#include "staging/archive/archive_directories.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

std::string get_selection_path(const std::string& checkpoint_path) {
  return join_path(join_path(checkpoint_path, kCheckpointControlName), "selection");
}

std::string_view get_commit_name(KeptCommit commit) {
  return commit == KeptCommit::kPrevious ? "previous" : "last clean";
}

/// Returns the line of the selection file for a selection of `commit` that results in `manifest`.
std::string format_selection(KeptCommit commit, const Manifest& manifest) {
  return fmt::format("{:016x} {} {}", manifest.owner, manifest.generation, get_commit_name(commit));
}

/// Returns whether `manifest` results from a selection of `commit` whose command has not succeeded.
Result<bool> is_selection_unfinished(Archive& archive, const std::string& checkpoint_path,
                                     KeptCommit commit, const Manifest& manifest) {
  bool has_equal_line = false;
  const Status status =
      read_lines(archive, get_selection_path(checkpoint_path), [&](std::string_view line) {
        has_equal_line = line == format_selection(commit, manifest);
        return Status();
      });
  RETURN_IF_ERROR(ignore_error(status, ENOENT));
  return has_equal_line;
}

class CommitSelection {
 public:
  CommitSelection(Archive& archive, const CheckpointDirectory& directory, Manifest current,
                  const RecoveryOptions& options)
      : archive_(archive), directory_(directory), current_(std::move(current)), options_(options) {
    current_.operations.clear();
  }

  /// Returns the new manifest, once it has been applied.
  Result<Manifest> commit_again(Manifest kept) {
    // The results and the report stay those of the latest job.
    Manifest next = current_;
    ++next.generation;
    next.is_emptied = kept.is_emptied;
    next.entries = std::move(kept.entries);
    next.copies = std::move(kept.copies);
    for (const auto& [path, entry] : next.entries) {
      RETURN_IF_ERROR(entry.type == EntryType::kDirectory ? add_directory(path, entry)
                                                          : add_file(path, next.copies.at(path)));
    }
    for (const std::string& path : changed_directories_)
      RETURN_IF_ERROR(archive_.sync_directory(path, {}));
    plan_operations(current_, hidden_names_, {}, next);
    for (CommitOperation& operation : next.operations) RETURN_IF_ERROR(update_removal(operation));
    if (!is_clean(next.entries)) {
      ASSIGN_OR_RETURN(const auto steps, kept_commits_.plan_last_clean(archive_, current_, next));
      RETURN_IF_ERROR(run_steps(steps));
    }
    if (!next.operations.empty() && !run_steps(kept_commits_.plan_previous(current_, next))) {
      RETURN_IF_ERROR(kept_commits_.remove_pending(archive_));
      print_recovery_line(options_, "the archive cannot keep the reverted commit");
    }
    RETURN_IF_ERROR(record_selection(next));
    RETURN_IF_ERROR(directory_.commit_manifest(archive_, next));
    RETURN_IF_ERROR(run_steps(directory_.plan_application(next)));
    return next;
  }

 private:
  Status run_steps(const std::vector<ArchiveStep>& steps) const {
    for (const ArchiveStep& step : steps)
      RETURN_IF_ERROR(run_archive_step(archive_, step, options_));
    return {};
  }

  Status record_selection(const Manifest& next) const {
    RETURN_IF_ERROR(finish_selection(archive_, directory_.get_path()));
    RETURN_IF_ERROR(write_text(archive_, get_selection_path(directory_.get_path()), 0,
                               format_selection(*options_.selected_commit, next) + '\n'));
    return archive_.sync_directory(directory_.get_control_directory(), {});
  }

  /// Makes `operation` remove a file of the reverted commit even if its size or mtime has changed.
  /// A restart would otherwise restore it beside the files of the selected commit.
  Status update_removal(CommitOperation& operation) const {
    if (!operation.hidden_name.empty() || operation.type == EntryType::kDirectory) return {};
    ASSIGN_OR_RETURN(const auto entry,
                     find_entry(archive_, join_path(directory_.get_path(), operation.path)));
    if (entry) operation.removed_copy = {entry->size, entry->preserved.mtime_ns};
    return {};
  }

  /// Returns where the entry `path` is to be created before the commit.
  Result<std::string> prepare_location(const std::string& path) {
    const auto new_parent = new_directories_.find(get_parent_path(path));
    if (new_parent != new_directories_.end())
      return join_path(new_parent->second, get_last_component(path));
    const std::string parent = join_path(directory_.get_path(), get_parent_path(path));
    if (changed_directories_.insert(parent).second)
      RETURN_IF_ERROR(make_directory_writable(archive_, parent));
    return join_path(parent,
                     hidden_names_[path] = make_hidden_name(directory_.get_control_directory(),
                                                            options_.runtime.get_random()));
  }

  Status add_directory(const std::string& path, const SnapshotEntry& entry) {
    if (!new_directories_.contains(get_parent_path(path))) {
      ASSIGN_OR_RETURN(const auto existing,
                       find_entry(archive_, join_path(directory_.get_path(), path)));
      if (existing && existing->type == EntryType::kDirectory) return {};
    }
    ASSIGN_OR_RETURN(const std::string location, prepare_location(path));
    changed_directories_.insert(new_directories_[path] = location);
    return create_directory(archive_, location, entry.attributes.mode | S_IRWXU);
  }

  Status add_file(const std::string& path, const ArchivedCopy& copy) {
    ASSIGN_OR_RETURN(const std::string source,
                     kept_commits_.locate_file(archive_, *options_.selected_commit, path));
    ASSIGN_OR_RETURN(const auto entry, find_entry(archive_, source));
    if (!entry || entry->size != copy.size) {
      return make_error(EBADMSG, "cannot select the commit: its file {:?} {}", source,
                        entry ? "has changed" : "is missing");
    }
    const std::string target = join_path(directory_.get_path(), path);
    if (source == target) return {};
    ASSIGN_OR_RETURN(const std::string location, prepare_location(path));
    return link_or_copy_file(archive_, source, location);
  }

  Archive& archive_;
  const CheckpointDirectory& directory_;
  const KeptCommits& kept_commits_ = directory_.get_kept_commits();
  Manifest current_;
  const RecoveryOptions& options_;
  std::map<std::string, std::string> hidden_names_;     ///< See `plan_operations`.
  std::map<std::string, std::string> new_directories_;  ///< Their locations, by path.
  std::set<std::string> changed_directories_;
};

}  // namespace

Status select_kept_commit(Archive& archive, const CheckpointDirectory& directory,
                          std::optional<Manifest>& manifest, const RecoveryOptions& options) {
  if (!options.selected_commit) return {};
  const KeptCommit commit = *options.selected_commit;
  if (manifest && commit == KeptCommit::kLastClean && is_clean(manifest->entries)) return {};
  if (manifest) {
    ASSIGN_OR_RETURN(const bool is_repetition,
                     is_selection_unfinished(archive, directory.get_path(), commit, *manifest));
    if (is_repetition) {
      print_recovery_line(
          options, fmt::format("an unfinished command has already reverted {:?} to its {} commit; "
                               "if this one fails too, delete {:?} to revert it again",
                               directory.get_path(), get_commit_name(commit),
                               get_selection_path(directory.get_path())));
      return {};
    }
  }
  Result<Manifest> kept = directory.get_kept_commits().load_manifest(archive, commit);
  if (!manifest || kept.get_code() == ENOENT) {
    return make_error(ENOENT, "{:?} keeps no {} commit with a manifest", directory.get_path(),
                      commit == KeptCommit::kPrevious ? "previous" : "clean");
  }
  RETURN_IF_ERROR(kept);
  ASSIGN_OR_RETURN(
      manifest,
      CommitSelection(archive, directory, *manifest, options).commit_again(*std::move(kept)));
  // A rename between two links to one file leaves both names.
  RETURN_IF_ERROR(directory.remove_uncommitted_entries(archive));
  print_recovery_line(options, fmt::format("reverted {:?} to its {} commit", directory.get_path(),
                                           get_commit_name(commit)));
  return {};
}

Status finish_selection(Archive& archive, const std::string& checkpoint_path) {
  return ignore_error(archive.unlink_file(get_selection_path(checkpoint_path)), ENOENT);
}

}  // namespace mayfly::staging
