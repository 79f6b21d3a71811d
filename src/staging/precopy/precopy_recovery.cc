#include "staging/precopy/precopy_recovery.h"

#include <sys/stat.h>

#include <map>
#include <ranges>
#include <set>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_mount.h"
#include "staging/archive/case_collisions.h"
#include "staging/archive/change_time.h"
#include "staging/archive/equivalent_names.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/checkpoint_names.h"
#include "staging/checkpoint/control_links.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_cleanup.h"
#include "staging/precopy/precopy_records.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/replaced_results.h"
#include "staging/precopy/retained_precopies.h"
#include "staging/report/job_report.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/progress.h"
#include "staging/transfer/verified_copy.h"

namespace mayfly::staging {
namespace {

/// For a file that the job has opened after its last commit, or has closed, renamed or removed
/// after its precopy.
constexpr std::string_view kOpenFileWarning =
    "not published: the file was still open or mapped, and may be incomplete";

constexpr std::string_view kPlaceholderDirectorySuffix = "unsaved";

constexpr std::string_view kLaterFileWarning =
    "the file replaces one that was written after its precopy";

/// A directory with precopies. The paths are absolute.
struct Location {
  std::string current_path;
  std::string final_path;
  std::optional<uint32_t> provisional_mode;  ///< Set if it was created for a read-only directory.
  std::optional<uint32_t> original_mode;     ///< Set while `final_path` is made writable.
  bool is_new = false;  ///< It had a hidden name until now, and so have all its files.
  Status status;        ///< Why its files cannot be published.
  /// The final stage-out renames a precopy to a temporary name first. By hash of the final name.
  std::multimap<uint64_t, std::string> temporary_names;
};

struct Candidate {
  const Location* location;
  const PrecopyRecord* record;

  auto get_key() const { return std::tie(location->final_path, record->name); }
};

enum class Outcome : uint8_t { kPublished, kMissing, kSuperseded };

/// Returns whether `existing` is known to have got the name of `record` after that precopy.
bool is_later_file(const PrecopyRecord& record, const ArchiveAttributes& existing) {
  return record.was_name_free ||
         (record.replaced_file && record.replaced_file != get_identity(existing));
}

using IndexGroups = std::vector<std::vector<size_t>>;

/// Returns two stages of groups of the indexes below `count`. Paths that the archive may take for
/// one are in one group or in different stages, so they are not published concurrently.
std::array<IndexGroups, 2> group_similar_paths(size_t count,
                                               absl::FunctionRef<std::string(size_t)> get_path) {
  SimilarPathHasher hasher;
  for (size_t index = 0; index < count; ++index) hasher.add_path(get_path(index));
  std::map<std::pair<size_t, uint64_t>, std::vector<size_t>> groups;
  for (size_t index = 0; index < count; ++index) {
    const std::string path = get_path(index);
    const bool is_plain = std::ranges::all_of(split_path(path), is_plain_name);
    groups[{is_plain ? 0 : 1, is_plain ? hash_folded_name(path) : hasher.hash_path(path)}]
        .push_back(index);
  }
  std::array<IndexGroups, 2> stages;
  for (auto& [key, indexes] : groups) stages[key.first].push_back(std::move(indexes));
  for (IndexGroups& stage : stages) std::ranges::sort(stage);
  return stages;
}

class PrecopyRecovery {
 public:
  PrecopyRecovery(Archive& archive, const std::string& directory, const RecoveryOptions& options,
                  const std::string& resolved_directory, ClaimedPaths& claimed_paths,
                  PublishedPaths& published_paths)
      : archive_(archive),
        directory_(directory),
        options_(options),
        resolved_directory_(resolved_directory),
        claimed_paths_(claimed_paths),
        published_paths_(published_paths) {}

  /// Fails if the rename of a directory has. It may still have taken effect, which hides the
  /// precopies below it from this recovery.
  const Status& get_rename_status() const { return rename_status_; }

  Result<std::vector<FileRecord>> publish_files() {
    const std::string base = get_parent_path(directory_);
    ASSIGN_OR_RETURN(const JobRecord job, read_job_record(archive_, directory_));
    archive_directory_ = join_path(base, job.archive_directory);
    const std::string prefix = fmt::format("{}/{}/{}", archive_directory_, kPartialDirectoryName,
                                           get_hidden_name_prefix(directory_).substr(1));
    superseded_directory_ = prefix + "unpublished";
    placeholder_directory_ = fmt::format("{}{}", prefix, kPlaceholderDirectorySuffix);
    ASSIGN_OR_RETURN(publishing_, find_entry(archive_, join_path(directory_, kPublishingFileName)));
    store_path_ = job.store_path;
    if (!store_path_.empty()) {
      ASSIGN_OR_RETURN(checkpoint_links_, read_control_links(archive_, directory_));
    }
    locations_[""] = {base, base};
    RETURN_IF_ERROR(read_latest_records());
    ASSIGN_OR_RETURN(original_modes_, read_mode_records(archive_, directory_));
    ASSIGN_OR_RETURN(const auto passes, read_pass_records(archive_, directory_));
    if (!passes.empty()) {
      last_completed_pass_ =
          std::ranges::max(passes, {}, &PassRecord::completed_pass).completed_pass;
    }
    RETURN_IF_ERROR(publish_directories());
    RETURN_IF_ERROR(register_directories());
    withhold_reserved_paths(job);
    const std::vector<Candidate> candidates = sort_candidates();
    std::vector<std::span<const Candidate>> groups;
    for (auto begin = candidates.begin(), end = begin; begin != candidates.end(); begin = end) {
      end = std::ranges::upper_bound(begin, candidates.end(), begin->get_key(), {},
                                     &Candidate::get_key);
      RETURN_IF_ERROR(check_completed_precopy(groups.emplace_back(begin, end)));
    }
    std::vector<FileRecord> results(groups.size());
    std::vector<uint64_t> claims(groups.size());
    const auto get_path = [&](size_t index) {
      return join_path(groups[index][0].location->final_path, groups[index][0].record->name);
    };
    for (const IndexGroups& stage : group_similar_paths(groups.size(), get_path)) {
      const auto publish_groups = [&](Archive&, size_t similar_index) {
        for (const size_t index : stage[similar_index]) {
          const std::string path = get_path(index);
          const bool has_similar_path = stage[similar_index].size() > 1 ||
                                        !std::ranges::all_of(split_path(path), is_plain_name);
          std::optional<FileRecord> record = publish_newest(groups[index], path, has_similar_path);
          if (!record) continue;
          if (record->error_code != EBADMSG) claims[index] = hash_path(path);
          results[index] = *std::move(record);
        }
        return Status();
      };
      RETURN_IF_ERROR(run_archive_step(archive_, {stage.size(), publish_groups}, options_));
    }
    claimed_paths_.insert(claims.begin(), claims.end());
    std::erase_if(results, [](const FileRecord& record) { return record.path.empty(); });
    ASSIGN_OR_RETURN(const std::vector<FileRecord> open_files, list_open_files(candidates));
    results.insert(results.begin(), open_files.begin(), open_files.end());
    RETURN_IF_ERROR(for_each_location([this](const Location& location) {
      return location.status ? archive_.sync_directory(location.final_path, {}) : Status();
    }));
    return results;
  }

  /// Gives the directories that `publish_files` has made writable their modes again.
  Status restore_modes() {
    for (const auto& [path, location] : locations_ | std::views::reverse) {
      if (!location.original_mode || !location.status || location.current_path.empty()) continue;
      ASSIGN_OR_RETURN(const auto current, find_entry(archive_, location.final_path));
      if (!current || current->preserved.mode == *location.original_mode) continue;
      RETURN_IF_ERROR(archive_.sync_directory(location.final_path, {location.original_mode}));
    }
    return {};
  }

  Status remove_hidden_files() {
    RETURN_IF_ERROR(for_each_location([this](const Location& location) -> Status {
      for (const auto& [hash, name] : location.temporary_names) {
        RETURN_IF_ERROR(remove_tree(archive_, join_path(location.current_path, name), {}));
      }
      return remove_hidden_entries(archive_, directory_, location.current_path);
    }));
    for (const auto& [path, location] : locations_ | std::views::reverse) {
      if (!location.provisional_mode || !location.status || location.current_path.empty()) continue;
      ASSIGN_OR_RETURN(const auto attributes, archive_.get_attributes(location.final_path));
      RETURN_IF_ERROR(finish_directory(archive_, location.final_path,
                                       {*location.provisional_mode, attributes.preserved.mtime_ns},
                                       location.is_new));
    }
    return {};
  }

 private:
  std::string get_resolved_path(const std::string& path) const {
    return join_path(resolved_directory_, strip_directory(path, archive_directory_));
  }

  uint64_t hash_path(const std::string& path) const { return hash_name(get_resolved_path(path)); }

  /// Makes the precopies partial that would replace a report or log of `job` or of the caller.
  void withhold_reserved_paths(const JobRecord& job) {
    Transfer stage_out{.direction = Direction::kStageOut,
                       .archive_directory = archive_directory_,
                       .reserved_paths = job.reserved_paths};
    reserve_report_paths(stage_out, options_.reserved_paths);
    for (const std::string& relative_path : stage_out.reserved_paths) {
      const std::string path = join_path(archive_directory_, relative_path);
      for (PrecopyRecord& record :
           std::ranges::equal_range(records_, get_last_component(path), {}, &PrecopyRecord::name)) {
        const auto location = locations_.find(record.location);
        if (location == locations_.end() ||
            join_path(location->second.final_path, record.name) != path)
          continue;
        record.is_unconfirmed = true;
        reserved_records_.insert(&record);
      }
    }
  }

  /// Records the final directories, and the checkpoints among them, for `check_collision`.
  Status register_directories() {
    for (const auto& [journal_path, location] : locations_) {
      const std::string& path = location.final_path;
      if (location.current_path.empty() || !is_path_within(path, archive_directory_)) continue;
      published_paths_.add_path(get_resolved_path(path), {EntryType::kDirectory});
      if (location.is_new || !location.status || first_committed_pass_ == UINT64_MAX) continue;
      const auto control = find_entry(archive_, join_path(path, kCheckpointControlName));
      if (control.get_code() == EACCES || (control && !*control)) continue;
      ASSIGN_OR_RETURN(checkpoints_[path], CheckpointNames::load_names(archive_, path, directory_));
    }
    return {};
  }

  Status for_each_location(const std::function<Status(const Location&)>& function) {
    std::vector<const Location*> list;
    for (const auto& [path, location] : locations_) {
      if (!location.current_path.empty()) list.push_back(&location);
    }
    const auto run_operation = [&](Archive&, size_t index) {
      // A hidden directory that was merged into an existing one goes with its parent's entries.
      return ignore_error(ignore_error(function(*list[index]), ENOENT), ENOTDIR);
    };
    return run_archive_step(archive_, {list.size(), run_operation}, options_);
  }

  template <typename Record>
  bool is_taken_over(const Record& record) const {
    return std::ranges::any_of(takeovers_, [&](const TakeoverRecord& takeover) {
      return takeover.supersedes(record.writer_id, record.pass);
    });
  }

  /// Such a file may have been renamed since. A later closed version replaces what the commit
  /// needs.
  void find_files_open_at_commit() {
    for (const PrecopyRecord& record : records_) {
      if (record.store_file == 0 || !record.is_partial() || record.pass > last_committed_pass_)
        continue;
      uint64_t& pass = open_file_passes_[record.store_file];
      pass = std::max(pass, record.pass);
    }
    for (const PrecopyRecord& record : records_) {
      const auto found = open_file_passes_.find(record.store_file);
      if (found != open_file_passes_.end() && !record.is_partial() && record.pass > found->second)
        open_file_passes_.erase(found);
    }
  }

  bool is_open_at_commit(const PrecopyRecord& partial) const {
    return partial.pass <= last_committed_pass_ || open_file_passes_.contains(partial.store_file);
  }

  /// Keeps each precopy under its latest name, and sorts the records by name.
  Status read_latest_records() {
    ASSIGN_OR_RETURN(records_, read_precopy_records(archive_, directory_));
    ASSIGN_OR_RETURN(const auto retained, find_retained_precopies(archive_, directory_));
    first_committed_pass_ = retained.first_committed_pass;
    last_committed_pass_ = retained.last_committed_pass;
    ASSIGN_OR_RETURN(const auto retentions, read_retention_records(archive_, directory_));
    for (const RetentionRecord& retention : retentions) retired_ids_.insert(retention.id);
    ASSIGN_OR_RETURN(takeovers_, read_takeover_records(archive_, directory_));
    // An earlier commit may need precopies whose files were deleted before those passes.
    std::erase_if(takeovers_,
                  [this](const auto& item) { return item.last_pass >= first_committed_pass_; });
    std::erase_if(records_, [&](const auto& record) {
      return retained.obsolete_ids.contains(record.id) || is_taken_over(record);
    });
    find_files_open_at_commit();
    std::erase_if(records_, [this](const PrecopyRecord& record) {
      return record.is_placeholder &&
             (!is_open_at_commit(record) || retired_ids_.contains(record.id));
    });
    std::ranges::sort(records_, std::greater(), [](const PrecopyRecord& record) {
      return std::pair(record.id, record.pass);
    });
    const auto superseded = std::ranges::unique(records_, {}, &PrecopyRecord::id);
    records_.erase(superseded.begin(), superseded.end());
    std::ranges::sort(records_, {}, &PrecopyRecord::name);
    return {};
  }

  /// Returns whether a file gets the path of the directory of `record`. The entry that
  /// the last commit includes gets the path if it can, and otherwise the later one does.
  Result<bool> is_replaced_by_file(const Location& parent, const std::string& journal_path,
                                   const DirectoryRecord& record, bool is_hidden) {
    bool has_later_file = false;
    bool has_committed_file = false;
    bool has_file_precopy = false;
    const bool is_committed = committed_locations_.contains(journal_path);
    for (const PrecopyRecord& file :
         std::ranges::equal_range(records_, record.name, {}, &PrecopyRecord::name)) {
      const auto found = locations_.find(file.location);
      if (found == locations_.end() || found->second.final_path != parent.final_path) continue;
      has_later_file |= file.pass > record.pass;
      has_committed_file |=
          precedes_commit(file.pass) && (!is_committed || file.pass > record.pass);
      if (is_committed || file.is_open || found->second.current_path.empty()) continue;
      const Result<std::string> precopy_path = find_precopy({&found->second, &file});
      if (precopy_path.get_code() != EBADMSG) RETURN_IF_ERROR(precopy_path);
      has_file_precopy |= precopy_path && !precopy_path->empty();
    }
    if (!has_later_file && !has_committed_file) return false;
    ASSIGN_OR_RETURN(const auto existing,
                     find_entry(archive_, join_path(parent.final_path, record.name)));
    const bool is_file_published = existing && existing->type != EntryType::kDirectory;
    if (has_later_file) {
      return !is_committed || has_committed_file || is_file_published ||
             !has_precopies_below(journal_path);
    }
    // An earlier recovery may have set the directory aside, and published the file.
    return is_file_published ? has_file_precopy || !is_hidden : has_file_precopy && !existing;
  }

  bool precedes_commit(uint64_t pass) const {
    return first_committed_pass_ != UINT64_MAX && pass <= first_committed_pass_;
  }

  Status publish_directories() {
    ASSIGN_OR_RETURN(std::vector<DirectoryRecord> records,
                     read_directory_records(archive_, directory_));
    std::erase_if(records, [this](const DirectoryRecord& record) {
      return !record.name.empty() && is_taken_over(record) &&
             !may_have_precopies_below(record.location);
    });
    // Parents come first, and then the newest of several directories with one name.
    std::ranges::sort(records, {}, [](const DirectoryRecord& record) {
      return std::pair(split_path(record.location).size(), ~record.pass);
    });
    std::map<std::string, const DirectoryRecord*> latest_records;  // By hidden name.
    for (const DirectoryRecord& record : records) {
      if (record.pass <= last_completed_pass_) completed_locations_.insert(record.location);
      if (precedes_commit(record.pass)) committed_locations_.insert(record.location);
      if (record.name.empty()) continue;
      const DirectoryRecord*& latest = latest_records[get_last_component(record.location)];
      if (latest == nullptr || latest->pass < record.pass) latest = &record;
    }
    for (const DirectoryRecord& record : records) {
      if (locations_.contains(record.location) && !record.location.empty()) continue;
      Location& location = locations_[record.location];
      const auto parent = locations_.find(get_parent_path(record.location));
      if (record.name.empty()) {
        location.current_path = join_path(get_parent_path(directory_), record.location);
        location.final_path = location.current_path;
      } else if (parent != locations_.end()) {
        const std::string hidden_name = get_last_component(record.location);
        RETURN_IF_ERROR(publish_directory(parent->second, record.location,
                                          *latest_records.at(hidden_name), location));
      }
      if (publishing_ && !location.current_path.empty()) {
        RETURN_IF_ERROR(ignore_error(list_temporary_files(location), ENOENT));
      }
    }
    return {};
  }

  /// Returns whether no completed pass has found the directory at `journal_path`, and it is still
  /// hidden or has been set aside in place of `final_path`.
  Result<bool> is_directory_incomplete(const std::string& journal_path,
                                       const std::string& final_path, bool is_hidden) const {
    if (!options_.needs_whole_directories || publishing_ ||
        completed_locations_.contains(journal_path) || final_path == archive_directory_ ||
        is_path_within(final_path, superseded_directory_)) {
      return false;
    }
    if (is_hidden) return true;
    ASSIGN_OR_RETURN(const auto kept, find_entry(archive_, get_superseded_path(final_path)));
    return kept.has_value();
  }

  /// Returns the state of the earlier result that has `path`, if its type matches `is_directory`.
  Result<RemovalState> read_removal_state(const std::string& path, bool is_directory) const {
    RemovalState state = RemovalState::kNone;
    if (checkpoint_links_.empty() || path == archive_directory_) return state;
    ASSIGN_OR_RETURN(const auto existing, find_entry(archive_, path));
    if (!existing || (existing->type == EntryType::kDirectory) != is_directory) return state;
    for (const ControlLink& link : checkpoint_links_) {
      if (!link.found_target) continue;
      const RemovalRecords records(archive_, get_removal_directory(*link.found_target));
      ASSIGN_OR_RETURN(const RemovalState link_state,
                       records.read_state(get_store_path(path), path, *existing));
      state = std::max(state, link_state);
    }
    return state;
  }

  std::string get_store_path(const std::string& path) const {
    return join_path(store_path_, strip_directory(path, archive_directory_));
  }

  std::string get_own_replaced_directory() const {
    std::string label = get_hidden_name_prefix(directory_).substr(1);
    label.pop_back();
    return get_replaced_directory(archive_directory_, label);
  }

  Status displace_result(const std::string& path) const {
    return displace_removed_result(archive_, archive_directory_, path,
                                   get_own_replaced_directory());
  }

  /// As `has_precopies_below`, but ignores the precopies that a directory which is still at its
  /// hidden `journal_path` is known to lack.
  bool may_have_precopies_below(const std::string& journal_path) {
    if (!has_precopies_below(journal_path)) return false;
    const auto is_missing = [this](const std::string& path) {
      return archive_.get_attributes(join_path(get_parent_path(directory_), path)).get_code() ==
             ENOENT;
    };
    if (is_missing(journal_path)) return true;
    for (auto used = used_locations_.lower_bound(journal_path);
         used != used_locations_.end() && used->first.starts_with(journal_path); ++used) {
      if (!is_missing(join_path(used->first, make_hidden_name(directory_, used->second))))
        return true;
    }
    return false;
  }

  bool has_precopies_below(const std::string& journal_path) {
    if (used_locations_.empty()) {
      for (const PrecopyRecord& record : records_)
        used_locations_.emplace(record.location, record.id);
    }
    const auto found = used_locations_.lower_bound(journal_path);
    return found != used_locations_.end() && found->first.starts_with(journal_path);
  }

  /// Makes the `existing` directory of `location` writable, and notes the mode that it needs later.
  void prepare_mode(const std::string& journal_path, const DirectoryRecord& record,
                    const std::optional<ArchiveAttributes>& existing, Location& location) {
    if ((record.mode & S_IRWXU) != S_IRWXU) location.provisional_mode = record.mode;
    const auto original = std::ranges::find(original_modes_, journal_path, &ModeRecord::location);
    if (original != original_modes_.end()) location.original_mode = original->mode;
    // A final stage-out may have published the directory with precopies that a restart needs.
    if (existing && location.status && (existing->preserved.mode & S_IRWXU) != S_IRWXU) {
      const uint32_t mode = existing->preserved.mode;
      // A full archive must not prevent the publication, which needs no space.
      std::ignore = write_mode_record(archive_, directory_, {journal_path, mode});
      if (archive_.set_mode(location.final_path, mode | S_IRWXU)) location.original_mode = mode;
    }
  }

  /// Leaves `location.current_path` empty if the directory no longer exists.
  Status publish_directory(const Location& parent, const std::string& journal_path,
                           const DirectoryRecord& record, Location& location) {
    if (parent.current_path.empty()) return {};
    const std::string hidden_path =
        join_path(parent.current_path, get_last_component(journal_path));
    location.final_path = join_path(parent.final_path, record.name);
    location.status = parent.status;
    ASSIGN_OR_RETURN(auto hidden, find_entry(archive_, hidden_path));
    // The directory was deleted, or renamed just before the kill.
    ASSIGN_OR_RETURN(bool is_replaced,
                     is_replaced_by_file(parent, journal_path, record, hidden.has_value()));
    ASSIGN_OR_RETURN(const RemovalState file_removal,
                     read_removal_state(location.final_path, /*is_directory=*/false));
    is_replaced |= file_removal == RemovalState::kPending;
    ASSIGN_OR_RETURN(
        const bool is_incomplete,
        is_directory_incomplete(journal_path, location.final_path, hidden.has_value()));
    const auto successor = completed_directories_.find(location.final_path);
    const bool has_successor =
        successor != completed_directories_.end() && successor->second != record.store_directory;
    if ((is_incomplete || has_successor) && !has_precopies_below(journal_path)) return {};
    if (is_replaced || is_incomplete || has_successor) {
      const std::string path = location.final_path;
      std::string suffix = has_successor ? fmt::format(".{:x}", record.pass) : "";
      // The job may have created several directories with this path.
      if (!kept_directories_.insert(get_superseded_path(path) + suffix).second)
        suffix = fmt::format(".{:x}", hash_name(journal_path));
      location.final_path = get_superseded_path(path) + suffix;
      if (hidden && !(has_successor && remove_empty_directory(archive_, hidden_path))) {
        const char* cause = is_replaced     ? "a file has the directory's name"
                            : has_successor ? "another directory has replaced it"
                                            : "the job had not saved the whole directory";
        RETURN_IF_ERROR(set_aside(hidden_path, path, cause, suffix));
      }
      hidden.reset();
    }
    if (hidden && file_removal == RemovalState::kCommitted)
      RETURN_IF_ERROR(displace_result(location.final_path));
    // A directory that may follow the last commit is merged with its predecessor, which that needs.
    if (record.store_directory != 0 && completed_locations_.contains(journal_path) &&
        record.pass <= first_committed_pass_ && location.final_path != archive_directory_) {
      completed_directories_.try_emplace(location.final_path, record.store_directory);
    }
    const bool is_root = location.final_path == archive_directory_;
    ASSIGN_OR_RETURN(const auto existing,
                     find_entry(archive_, location.final_path + (is_root ? "/." : "")));
    if (existing && existing->type != EntryType::kDirectory && location.status) {
      location.status = make_error(ENOTDIR, "{:?} is not a directory", location.final_path);
    }
    if (hidden || (existing && existing->type == EntryType::kDirectory)) {
      directory_paths_.insert(location.final_path);
    }
    if (!is_root) prepare_mode(journal_path, record, existing, location);
    if (!hidden) {
      if (existing && location.status) location.current_path = location.final_path;
      return {};
    }
    location.current_path = hidden_path;
    if (existing || !location.status) return {};
    location.status = is_root ? create_ancestors(archive_, location.final_path) : Status();
    if (location.status) location.status = rename_directory(hidden_path, location.final_path);
    if (!location.status) return {};
    location.current_path = location.final_path;
    location.is_new = !publishing_;
    return archive_.sync_directory(get_parent_path(location.final_path), {});
  }

  /// An NFS server that executes a retransmitted rename reports an error for its own success.
  Status rename_directory(const std::string& path, const std::string& new_path) {
    Status status = archive_.rename_file(path, new_path);
    if (status ||
        (archive_.get_attributes(path).get_code() == ENOENT && archive_.get_attributes(new_path))) {
      return {};
    }
    rename_status_ = make_error(status.get_code(), "cannot publish the directory {:?}: {}",
                                new_path, status.get_error().to_string());
    return status;
  }

  Status list_temporary_files(Location& location) {
    return visit_entries(archive_, location.current_path, [&](const ListedEntry& entry) {
      if (const std::optional<TemporaryName> name = parse_temporary_name(entry.name)) {
        location.temporary_names.emplace(name->name_hash, entry.name);
      }
      return Status();
    });
  }

  /// Returns the precopies by final path, and then newest first.
  std::vector<Candidate> sort_candidates() const {
    std::vector<Candidate> candidates;
    for (const PrecopyRecord& record : records_) {
      const auto found = locations_.find(record.location);
      if (found == locations_.end() || found->second.current_path.empty()) continue;
      candidates.push_back({&found->second, &record});
    }
    std::ranges::sort(candidates, [](const Candidate& left, const Candidate& right) {
      return std::tuple(left.get_key(), right.record->pass, right.record->is_open) <
             std::tuple(right.get_key(), left.record->pass, left.record->is_open);
    });
    return candidates;
  }

  /// Returns whether `path`, which has `attributes`, has the contents of `record`.
  Result<bool> has_contents(const std::string& path, const ArchiveAttributes& attributes,
                            const PrecopyRecord& record) const {
    const ArchiveAttributes& expected = record.attributes;
    if (attributes.type != expected.type || attributes.size != expected.size) return false;
    if (attributes.ctime_ns == expected.ctime_ns && is_ctime_exact(expected.ctime_ns) &&
        is_hidden_name(get_last_component(path))) {
      return true;
    }
    ASSIGN_OR_RETURN(const uint64_t checksum, read_checksum(archive_, path, attributes));
    return checksum == record.checksum;
  }

  /// Returns the path of the intact precopy, or "" if it has been published or removed.
  Result<std::string> find_precopy(const Candidate& candidate) const {
    const auto& [location, record] = candidate;
    const std::string hidden_path =
        join_path(location->current_path, make_hidden_name(directory_, record->id));
    std::vector<std::string> paths = {hidden_path};
    for (auto [found, end] = location->temporary_names.equal_range(hash_name(record->name));
         found != end; ++found) {
      paths.push_back(join_path(location->current_path, found->second));
    }
    for (const std::string& path : paths) {
      ASSIGN_OR_RETURN(const auto attributes, find_entry(archive_, path));
      if (!attributes) continue;
      ASSIGN_OR_RETURN(const bool is_intact, has_contents(path, *attributes, *record));
      if (is_intact) return path;
      if (path == hidden_path)
        return make_error(EBADMSG, "the precopy {:?} has been modified", path);
    }
    return "";
  }

  /// Returns whether the job's final stage-out may have published `existing` after `record`.
  bool may_be_own_file(const PrecopyRecord& record, const ArchiveAttributes& existing) const {
    return publishing_ && existing.type != EntryType::kDirectory &&
           record.replaced_file != get_identity(existing) &&
           (is_later_file(record, existing) || existing.ctime_ns >= publishing_->ctime_ns);
  }

  bool is_superseded(const PrecopyRecord& record, const ArchiveAttributes& existing) const {
    if (record.replaced_file == get_identity(existing)) return false;
    // The ctimes decide only if the precopy's record does not say what had the name.
    return may_be_own_file(record, existing) ||
           (options_.replace_policy == ReplacePolicy::kOlder &&
            (is_later_file(record, existing) ||
             !is_ctime_not_after(existing.ctime_ns, record.attributes.ctime_ns)));
  }

  /// Returns where the entry for `path` is kept if another one has taken that path.
  std::string get_superseded_path(const std::string& path) const {
    return join_path(superseded_directory_, strip_directory(path, archive_directory_));
  }

  /// Returns what the file for `path` has appended to its superseded path.
  std::string get_file_suffix(const std::string& path) const {
    return kept_directories_.contains(get_superseded_path(path)) ? ".file" : "";
  }

  /// Keeps `hidden_path`, which does not become `path` because of `cause`.
  Status set_aside(const std::string& hidden_path, const std::string& path, std::string_view cause,
                   const std::optional<std::string>& suffix = std::nullopt) const {
    const std::string kept_path =
        get_superseded_path(path) + suffix.value_or(get_file_suffix(path));
    RETURN_IF_ERROR(move_precopy(hidden_path, superseded_directory_, kept_path));
    print_recovery_line(options_, fmt::format("the precopy of {:?} is kept as {:?}, because {}",
                                              path, kept_path, cause));
    return {};
  }

  /// `kept_path` lies below the private `directory`.
  Status move_precopy(const std::string& hidden_path, const std::string& directory,
                      const std::string& kept_path) const {
    RETURN_IF_ERROR(create_root_directory(archive_, directory, S_IRWXU));
    RETURN_IF_ERROR(create_ancestors(archive_, kept_path));
    RETURN_IF_ERROR(archive_.rename_file(hidden_path, kept_path));
    return archive_.sync_directory(get_parent_path(kept_path), {});
  }

  std::string get_placeholder_path(const std::string& path) const {
    return join_path(placeholder_directory_, strip_directory(path, archive_directory_));
  }

  /// Adds the path of `candidates` to `completed_paths_` if an unconfirmed precopy has displaced
  /// the newest one of a completed pass.
  Status check_completed_precopy(std::span<const Candidate> candidates) {
    const auto completed = std::ranges::find_if(candidates, [this](const Candidate& candidate) {
      const PrecopyRecord& record = *candidate.record;
      return record.pass <= last_completed_pass_ && !record.is_open && !record.is_unconfirmed;
    });
    if (!options_.needs_whole_directories || completed == candidates.begin() ||
        completed == candidates.end())
      return {};
    // That one is of another file, which was deleted. Its precopy stays while a commit needs it.
    const auto is_first_version = [](const Candidate& item) {
      return item.record->is_first_version;
    };
    if (std::any_of(candidates.begin(), completed, is_first_version)) return {};
    const Result<std::string> precopy_path = find_precopy(*completed);
    if (precopy_path.get_code() != EBADMSG) RETURN_IF_ERROR(precopy_path);
    if (!precopy_path || precopy_path->empty())
      completed_paths_.insert(
          hash_path(join_path(completed->location->final_path, completed->record->name)));
    return {};
  }

  /// Returns whether a restart must not publish `candidate`, which may be a `_SUCCESS` file. One
  /// that has replaced an earlier precopy stands for a version that a commit may need.
  bool may_precede_earlier_files(const Candidate& candidate) const {
    const PrecopyRecord& record = *candidate.record;
    if (!options_.needs_whole_directories || publishing_ || record.pass <= last_completed_pass_ ||
        is_path_within(candidate.location->final_path, superseded_directory_) ||
        is_bug_planted("restart_publishes_unconfirmed_pass")) {
      return false;
    }
    return !completed_paths_.contains(
        hash_path(join_path(candidate.location->final_path, record.name)));
  }

  /// Fails if `path`, which has `existing`, belongs to the job's checkpoint or is another spelling
  /// of a published path. The precopy stays, so that each repetition fails too.
  Status check_collision(const std::string& precopy_path, const std::string& path,
                         const ArchiveAttributes& existing) const {
    const std::string scratch_directory =
        join_path(get_parent_path(path), make_hidden_name(directory_, hash_name(path)));
    const auto make_collision_error = [&](const std::string& other) {
      return make_error(
          EEXIST, "{} has the same path in the archive; move the precopy {:?} to another name",
          other, precopy_path);
    };
    for (const auto& [directory, names] : checkpoints_) {
      if (path == directory || !is_path_within(path, directory)) continue;
      const Status status = names.check_name(archive_, scratch_directory,
                                             split_path(strip_directory(path, directory)).front());
      if (status.get_code() == EEXIST) return make_collision_error("an entry of the checkpoint");
      RETURN_IF_ERROR(status);
    }
    ASSIGN_OR_RETURN(const auto other_path,
                     published_paths_.find_other_spelling(archive_, scratch_directory,
                                                          get_resolved_path(path), existing));
    return other_path ? make_collision_error(fmt::format("{:?}", *other_path)) : Status();
  }

  /// Returns whether `existing`, which has the contents of `candidate`, precedes that precopy and
  /// lacks its mode or mtime.
  bool should_replace_equal_file(const Candidate& candidate, const std::string& precopy_path,
                                 const std::string& path, const ArchiveAttributes& existing) const {
    const PrecopyRecord& record = *candidate.record;
    return !precopy_path.empty() && existing.preserved != record.attributes.preserved &&
           !record.is_open && !record.is_unconfirmed && !may_precede_earlier_files(candidate) &&
           !claimed_paths_.contains(hash_path(path)) && !is_later_file(record, existing) &&
           !is_superseded(record, existing) && check_collision(precopy_path, path, existing);
  }

  /// Returns whether the restarted job gets its version of `path` from the checkpoint.
  bool is_restored(const std::string& path) const {
    return std::ranges::any_of(options_.restored_directories, [&](const std::string& directory) {
      return is_path_within(path.substr(1), directory.substr(1));
    });
  }

  /// Returns why an earlier version gets the name of `candidate`, or "".
  std::string_view find_withholding_cause(const Candidate& candidate) const {
    if (reserved_records_.contains(candidate.record))
      return "a report or log of the job has its path";
    if (candidate.record->is_open) return "the file was still open or mapped";
    if (candidate.record->is_unconfirmed && !is_bug_planted("recovery_publishes_partial_files"))
      return "the file is partial: its writer died, or it lacks an earlier attempt's bytes";
    if (may_precede_earlier_files(candidate))
      return "the job may not have saved the files that preceded it";
    return "";
  }

  /// `candidate` may give `path` to its present `version` again, which has been removed before.
  Status erase_removal_records(const Candidate& candidate, const std::string& path,
                               FileIdentity version) const {
    if (version != get_identity(candidate.record->attributes) ||
        !find_withholding_cause(candidate).empty())
      return {};
    for (const ControlLink& link : checkpoint_links_) {
      if (!link.found_target) continue;
      const RemovalRecords records(archive_, get_removal_directory(*link.found_target));
      RETURN_IF_ERROR(records.erase_record(get_store_path(path), version));
    }
    return {};
  }

  /// Sets `warning` if it keeps the `existing` file below the partial directory.
  Status rename_precopy(const PrecopyRecord& record, const std::string& precopy_path,
                        const std::string& path, const std::optional<ArchiveAttributes>& existing,
                        std::string& warning) const {
    if (record.keeps_replaced_file || (existing && is_later_file(record, *existing))) {
      ASSIGN_OR_RETURN(
          warning, keep_replaced_result(
                       archive_, archive_directory_, path, get_own_replaced_directory(),
                       record.keeps_replaced_file ? kAppendedResultWarning : kLaterFileWarning));
    }
    RETURN_IF_ERROR(archive_.rename_file(precopy_path, path));
    ASSIGN_OR_RETURN(const ArchiveAttributes published, archive_.get_attributes(path));
    published_paths_.add_path(get_resolved_path(path), published);
    return {};
  }

  /// Resets `existing` if it is the directory `path`, and its removal is committed.
  Result<RemovalState> displace_removed_directory(
      const std::string& path, std::optional<ArchiveAttributes>& existing) const {
    if (!existing || existing->type != EntryType::kDirectory ||
        claimed_paths_.contains(hash_path(path)))
      return RemovalState::kNone;
    ASSIGN_OR_RETURN(const RemovalState removal, read_removal_state(path, /*is_directory=*/true));
    if (removal != RemovalState::kCommitted) return removal;
    RETURN_IF_ERROR(displace_result(path));
    existing.reset();
    return removal;
  }

  Result<Outcome> publish_candidate(const Candidate& candidate, const std::string& path,
                                    bool has_similar_path, std::string& warning) const {
    const PrecopyRecord& record = *candidate.record;
    ASSIGN_OR_RETURN(const std::string precopy_path, find_precopy(candidate));
    if (record.is_placeholder) {
      if (!precopy_path.empty() && !directory_paths_.contains(path))
        RETURN_IF_ERROR(
            move_precopy(precopy_path, placeholder_directory_, get_placeholder_path(path)));
      return Outcome::kMissing;
    }
    if (!precopy_path.empty() && candidate.location->status.get_code() == ENOTDIR &&
        is_restored(path)) {
      RETURN_IF_ERROR(set_aside(precopy_path, path, "a file has the name of its directory"));
      return Outcome::kSuperseded;
    }
    if (!precopy_path.empty()) RETURN_IF_ERROR(candidate.location->status);
    if (directory_paths_.contains(path)) {
      if (precopy_path.empty()) return Outcome::kMissing;
      RETURN_IF_ERROR(set_aside(precopy_path, path, "a directory has replaced the file", ".file"));
      return Outcome::kSuperseded;
    }
    std::optional<ArchiveAttributes> existing;
    // A lookup that fails is repeated without the cache, for each ancestor.
    if (!candidate.location->is_new || has_similar_path) {
      ASSIGN_OR_RETURN(existing, find_entry(archive_, path));
    }
    if (existing && !precopy_path.empty())
      RETURN_IF_ERROR(erase_removal_records(candidate, path, get_identity(*existing)));
    // Two attempts may append equal bytes.
    const bool must_keep_existing = existing && !precopy_path.empty() &&
                                    record.keeps_replaced_file &&
                                    record.replaced_file == get_identity(*existing);
    bool has_equal_contents = false;
    if (existing && !must_keep_existing && !reserved_records_.contains(&record) &&
        (!precopy_path.empty() ||
         existing->preserved.mtime_ns == record.attributes.preserved.mtime_ns)) {
      const Result<bool> is_equal = has_contents(path, *existing, record);
      // A file that its owner cannot read counts as a different one.
      if (is_equal.get_code() != EACCES || precopy_path.empty()) RETURN_IF_ERROR(is_equal);
      has_equal_contents = is_equal && *is_equal;
      if (has_equal_contents &&
          !should_replace_equal_file(candidate, precopy_path, path, *existing)) {
        published_paths_.add_path(get_resolved_path(path), *existing);
        return Outcome::kPublished;
      }
    }
    if (precopy_path.empty()) return Outcome::kMissing;
    if (const std::string_view cause = find_withholding_cause(candidate); !cause.empty()) {
      RETURN_IF_ERROR(set_aside(precopy_path, path, cause));
      return Outcome::kMissing;
    }
    if (existing) RETURN_IF_ERROR(check_collision(precopy_path, path, *existing));
    ASSIGN_OR_RETURN(const RemovalState removal, displace_removed_directory(path, existing));
    if (claimed_paths_.contains(hash_path(path)) ||
        (existing && is_superseded(record, *existing))) {
      RETURN_IF_ERROR(set_aside(precopy_path, path, "a later file has its name"));
      return Outcome::kSuperseded;
    }
    if (existing && existing->type == EntryType::kDirectory &&
        (is_restored(path) || removal == RemovalState::kPending)) {
      RETURN_IF_ERROR(set_aside(precopy_path, path, "a directory has its name"));
      return Outcome::kSuperseded;
    }
    if (existing && !has_equal_contents && options_.replace_policy == ReplacePolicy::kNone) {
      return Error{EEXIST, "another file has this name; --replace replaces it with the precopy"};
    }
    RETURN_IF_ERROR(rename_precopy(record, precopy_path, path, existing, warning));
    return Outcome::kPublished;
  }

  /// Returns nothing if the file had been deleted, and a record with an empty path if it is
  /// set aside. With `has_similar_path`, another spelling of `path` may have been published.
  std::optional<FileRecord> publish_newest(std::span<const Candidate> candidates,
                                           const std::string& path, bool has_similar_path) const {
    if (directory_paths_.contains(path) && first_committed_pass_ == UINT64_MAX) return std::nullopt;
    bool has_partial_copy = false;
    for (const Candidate& candidate : candidates) {
      const PrecopyRecord& record = *candidate.record;
      const bool is_partial = record.is_partial();
      if (is_partial && has_partial_copy) continue;  // It would replace that later copy.
      if (is_partial && !record.is_placeholder) {
        const Result<std::string> precopy_path = find_precopy(candidate);
        has_partial_copy = precopy_path && !precopy_path->empty();
      }
      std::string warning;
      const Result<Outcome> outcome = publish_candidate(candidate, path, has_similar_path, warning);
      if (record.has_superseded_death) warning = kSupersededDeathWarning;
      if (is_partial && publishing_ && !retired_ids_.contains(record.id))
        warning = kUnclosedFileWarning;
      if (outcome && *outcome == Outcome::kMissing) continue;
      if (outcome && *outcome == Outcome::kSuperseded) return FileRecord();
      std::string relative_path = strip_directory(path, archive_directory_);
      if (!outcome) {
        return make_failed_record(relative_path, record.attributes.type, outcome.get_error());
      }
      // A closed file in a directory that is set aside is no result.
      if (is_path_within(path, superseded_directory_) && warning != kUnclosedFileWarning)
        return FileRecord();
      return FileRecord{.path = std::move(relative_path),
                        .type = record.attributes.type,
                        .size = record.attributes.size,
                        .checksum = record.checksum,
                        .sha256 = record.sha256,
                        .warning = std::move(warning)};
    }
    return std::nullopt;
  }

  /// Returns whether `existing` is the precopy of a closed version that is no later than `partial`.
  static bool is_earlier_version(std::span<const Candidate> candidates, const Location& location,
                                 const PrecopyRecord& partial, const ArchiveAttributes& existing) {
    const auto versions = std::ranges::equal_range(
        candidates, std::tie(location.final_path, partial.name), {}, &Candidate::get_key);
    return std::ranges::any_of(versions, [&](const Candidate& version) {
      const PrecopyRecord& record = *version.record;
      return !record.is_open && !record.is_unconfirmed && record.pass <= partial.pass &&
             get_identity(record.attributes) == get_identity(existing);
    });
  }

  /// Returns whether the first of `candidates` must be withheld: its path or its file has had
  /// partial contents since a pass of the last commit.
  bool is_needed_by_commit(std::span<const Candidate> candidates) const {
    for (const Candidate& candidate : candidates) {
      const PrecopyRecord& record = *candidate.record;
      if (candidate.get_key() != candidates.front().get_key() || !record.is_partial()) break;
      if (!record.depends_on_commit || is_open_at_commit(record)) return true;
    }
    return false;
  }

  /// Returns the records of the precopies of open files that have been set aside. The program may
  /// have closed such a file, so the report must not omit it.
  Result<std::vector<FileRecord>> list_open_files(std::span<const Candidate> candidates) const {
    std::vector<FileRecord> records;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const auto& [location, record] = candidates[index];
      if (!record->is_partial()) continue;
      const std::string path = join_path(location->final_path, record->name);
      const std::string kept_path = record->is_placeholder
                                        ? get_placeholder_path(path)
                                        : get_superseded_path(path) + get_file_suffix(path);
      ASSIGN_OR_RETURN(const auto kept, find_entry(archive_, kept_path));
      if (!kept) continue;
      ASSIGN_OR_RETURN(const bool is_equal, has_contents(kept_path, *kept, *record));
      std::string relative_path = strip_directory(kept_path, archive_directory_);
      if (!is_equal || (!records.empty() && records.back().path == relative_path)) continue;
      const Result<ArchiveAttributes> existing = archive_.get_attributes(path);
      const bool is_outdated = (record->is_open && retired_ids_.contains(record->id)) ||
                               !is_needed_by_commit(candidates.subspan(index)) ||
                               (existing && may_be_own_file(*record, *existing) &&
                                !is_earlier_version(candidates, *location, *record, *existing));
      if (is_outdated && record->is_placeholder) continue;
      const std::string_view warning = record->is_placeholder ? kUnsavedResultWarning
                                       : is_outdated          ? kOpenFileWarning
                                                              : kWithheldResultWarning;
      records.push_back({.path = std::move(relative_path),
                         .size = record->attributes.size,
                         .checksum = record->checksum,
                         .sha256 = record->sha256,
                         .warning = std::string(warning)});
    }
    return records;
  }

  Archive& archive_;
  const std::string& directory_;
  const RecoveryOptions& options_;
  const std::string& resolved_directory_;
  ClaimedPaths& claimed_paths_;
  PublishedPaths& published_paths_;
  std::map<std::string, CheckpointNames> checkpoints_;  ///< By final path.
  Status rename_status_;
  std::string archive_directory_;
  std::string superseded_directory_;
  std::string placeholder_directory_;
  std::string store_path_;                     ///< See `JobRecord`.
  std::vector<ControlLink> checkpoint_links_;  ///< Empty without `store_path_`.
  std::vector<PrecopyRecord> records_;
  std::set<const PrecopyRecord*> reserved_records_;  ///< See `withhold_reserved_paths`.
  std::vector<TakeoverRecord> takeovers_;
  std::set<uint64_t> retired_ids_;  ///< The job has closed, renamed or removed their files since.
  std::vector<ModeRecord> original_modes_;      ///< Those that earlier recoveries have changed.
  uint64_t first_committed_pass_ = UINT64_MAX;  ///< See `RetainedPrecopies`.
  uint64_t last_committed_pass_ = UINT64_MAX;
  uint64_t last_completed_pass_ = UINT64_MAX;
  std::map<uint64_t, uint64_t> open_file_passes_;  ///< By inode. See `find_files_open_at_commit`.
  ClaimedPaths completed_paths_;                   ///< See `check_completed_precopy`.
  std::set<std::string> completed_locations_;      ///< Those that a pass up to that one has found.
  std::set<std::string> committed_locations_;      ///< Those that precede the last commit.
  std::map<std::string, uint64_t> completed_directories_;  ///< The newest inode of each final path.
  /// The locations and ids of `records_`, once they are needed.
  std::multimap<std::string, uint64_t> used_locations_;
  std::set<std::string> kept_directories_;  ///< The paths of those that are set aside.
  std::set<std::string> directory_paths_;   ///< Final ones. A file with such a path was deleted.
  std::optional<ArchiveAttributes> publishing_;  ///< Set if the final stage-out had begun.
  std::map<std::string, Location> locations_;    ///< By the journals' path.
};

}  // namespace

bool is_placeholder_directory(std::string_view directory) {
  const std::vector<std::string> names = split_path(directory);
  return std::ranges::adjacent_find(names, [](const std::string& parent, const std::string& name) {
           return parent == kPartialDirectoryName && name.ends_with(kPlaceholderDirectorySuffix);
         }) != names.end();
}

std::optional<std::string> find_unpublished_path(std::string_view path) {
  const std::string prefix = fmt::format("{}/", kPartialDirectoryName);
  const size_t separator = path.find('/', prefix.size());
  if (!path.starts_with(prefix) || separator == std::string_view::npos) return std::nullopt;
  // An open file in a directory that is set aside has the prefix twice.
  const std::string_view inner_path = path.substr(separator + 1);
  return find_unpublished_path(inner_path).value_or(std::string(inner_path));
}

Status recover_precopies(Archive& archive, const std::string& precopy_directory,
                         const RecoveryOptions& options, const std::string& resolved_directory,
                         ClaimedPaths& claimed_paths, PublishedPaths& published_paths,
                         absl::FunctionRef<Status(const std::vector<FileRecord>&)> write_report) {
  PrecopyRecovery recovery(archive, precopy_directory, options, resolved_directory, claimed_paths,
                           published_paths);
  ASSIGN_OR_RETURN(const std::vector<FileRecord> records, recovery.publish_files());
  Status status = write_report(records);
  const size_t failure_count = std::ranges::count_if(
      records, [](const FileRecord& record) { return record.error.has_value(); });
  if (status && failure_count == 0) status = recovery.get_rename_status();
  if (status && failure_count == 0) status = recovery.remove_hidden_files();
  Status mode_status = recovery.restore_modes();
  RETURN_IF_ERROR(status);
  if (failure_count == 0) return mode_status;
  // A caller may repeat the recovery after a fault of the archive.
  const auto fault = std::ranges::find_if(records, is_archive_fault, &FileRecord::error_code);
  return make_error(fault != records.end() ? fault->error_code : EEXIST,
                    "recovery failed for {}; their precopies stay in the archive",
                    format_count(failure_count, "file"));
}

}  // namespace mayfly::staging
