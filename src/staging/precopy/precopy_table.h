#pragma once

#include <map>
#include <set>

#include "staging/precopy/precopy_journal.h"
#include "staging/precopy/precopy_records.h"
#include "staging/transfer/memory_charge.h"
#include "staging/transfer/verified_copy.h"

namespace mayfly::staging {

/// A listing is no snapshot, so one pass can miss a file whose directory is being renamed.
inline constexpr uint32_t kMaxMissedPassCount = 3;

/// What a node remembers of a `VerifiedCopy` that waits under a hidden name.
struct Precopy {
  /// `directory_path` is that of the copied file, relative to the transfer's store path.
  Precopy(uint64_t id, const VerifiedCopy& copy, std::string_view directory_path);

  /// Returns whether this is a copy of `version` that is valid in `directory_path`.
  bool is_current(std::optional<uint64_t> version, std::string_view directory_path) const {
    return version == store_version && is_valid_in_directory(directory_path);
  }

  /// The target of a symlink's copy depends on its directory. See `relocate_symlink_target`.
  bool is_valid_in_directory(std::string_view directory_path) const;

  /// Returns the copy if the file at `path` is still the one that was verified. It blocks.
  Result<std::optional<VerifiedCopy>> load_copy(Archive& archive, const std::string& path) const;

  uint64_t id = 0;  ///< Random, so that no two attempts ever write to one path.
  uint64_t store_version = 0;
  uint64_t checksum = 0;
  uint64_t attribute_hash = 0;
  uint64_t symlink_directory_hash = 0;  ///< 0 for a regular file.
  std::shared_ptr<const std::string> sha256;
};

/// Makes the nodes remove the precopies that the finished pass did not find. It may be repeated
/// with a higher `confirmed_pass`.
struct SweepPrecopies {
  static constexpr std::string_view kName = "staging.SweepPrecopies";
  static constexpr Channel kChannel = Channel::kMetadata;

  Job job;
  FailedPaths failed_paths;
  bool has_error = false;    ///< Not all of `failed_paths` are files that are open or changing.
  bool lacks_space = false;  ///< The archive is full.

  bool has_copied_all_files() const { return failed_paths.keys.empty(); }
};

/// Follows the pass of `sweep`. Makes the receiver record that a commit with `first_pass` does not
/// include the precopies that no pass from that one on has found.
struct RetireMissingPrecopies {
  static constexpr std::string_view kName = "staging.RetireMissingPrecopies";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;  ///< Whether `keeps_existing_files` has kept a precopy.

  SweepPrecopies sweep;
  uint64_t first_pass = 0;
  bool keeps_existing_files = false;  ///< Those passes may all have missed a renamed file.
};

/// The precopies of one stage-out that this node has made. If the node dies, its files are copied
/// again, and its journals describe its precopies until a `TakeoverRecord` supersedes them.
///
/// A *location* is the archive directory that holds the precopies of a store directory.
class PrecopyTable {
 public:
  struct Entry {
    Precopy precopy;
    TimePoint next_copy_time;
    uint32_t copy_count = 0;
    uint32_t sweep_count = 0;  ///< The table's, when a pass last found the file.
    const std::string* location = nullptr;
    uint64_t saving_pass = 0;  ///< The last one with `must_copy_all_files` that found the file.
    uint64_t copy_pass = 0;    ///< The one that has written `precopy`.
    LeaseId lease;  ///< Of its record. A `TakeoverRecord` may supersede that of an earlier lease.
  };

  explicit PrecopyTable(const StagingEnvironment& environment) : environment_(environment) {}

  /// Does nothing if a later pass has begun. Forgets all precopies if their directory is new.
  void begin_pass(const PassOptions& pass);

  /// Returns the entry for `name` of `file` in `batch`, and notes that the pass has found it.
  /// It is valid until the caller suspends.
  Entry* mark_found(FileId file, const BatchWork& batch, std::string_view name);

  bool has_entry(FileId file, std::string_view name) const;
  bool has_file(FileId file) const;

  /// Returns an entry of `file` in `location` that this pass has not found under its old name,
  /// and that no commit needs under that name.
  std::optional<Entry> find_renamed(FileId file, const std::string& location) const;

  /// Returns some precopies of `source` that are current, those made under `name` first.
  std::vector<Precopy> find_current(const Attributes& source, std::string_view name) const;

  /// Notes that `file` has changed during its copy, so its later copies are made from clones.
  void require_clone(FileId file) { cloned_files_.insert(file); }
  bool needs_clone(FileId file) const { return cloned_files_.contains(file); }

  /// Fails with ENOMEM unless the table can take more entries.
  Status reserve_entries();

  /// Replaces the entry of `file` that has the precopy `replaced_id`, if there is one. Returns its
  /// `copy_pass`, or else 0.
  uint64_t put_entry(FileId file, const BatchWork& batch, std::string_view name, Entry entry,
                     uint64_t replaced_id);

  /// Makes a sweep unlink the precopy `path` of `copy_pass` once `pass`, which has replaced it, is
  /// confirmed.
  void unlink_after_pass(std::string path, uint64_t copy_pass, uint64_t pass) {
    retained_.push_back({.path = std::move(path), .copy_pass = copy_pass, .replacing_pass = pass});
  }

  /// Makes `records`, whose locations are absolute, durable.
  Task<Status> add_records(const Attempt& attempt, std::vector<PrecopyRecord> records);

  /// Returns whether `add_directory` has succeeded for `directory` with this `name`, and with a
  /// location that ends with `location_suffix`. Notes that the pass has found the directory.
  bool mark_directory_found(FileId directory, std::string_view location_suffix,
                            std::string_view name);

  /// Returns whether a recent pass has used `location` for `directory` on this node.
  bool uses_location(FileId directory, const std::string& location) const {
    const auto found = directories_.find(directory);
    return found != directories_.end() && found->second.location == location;
  }

  /// These keep the result of `probe_name_folding` in the location of `directory`.
  std::optional<bool> find_name_folding(FileId directory) const {
    const auto found = directories_.find(directory);
    return found != directories_.end() ? found->second.folds_names : std::nullopt;
  }
  void record_name_folding(FileId directory, bool folds_names) {
    const auto found = directories_.find(directory);
    if (found != directories_.end()) found->second.folds_names = folds_names;
  }

  /// Keeps the sweeps from removing `location`, which a directory is about to use again.
  Task<> keep_location(std::string location);

  /// Makes `record`, whose location is absolute, durable.
  Task<Status> add_directory(const Attempt& attempt, FileId directory, DirectoryRecord record);

  /// Unlinks the precopies of deleted files, and of those that several passes have not found,
  /// unless the pass has failed to save what may have replaced them, or a commit needs them.
  Task<> sweep_entries(SweepPrecopies request);
  Task<Result<bool>> retire_missing_entries(RetireMissingPrecopies request);

 private:
  struct DirectoryEntry {
    std::string location;
    std::string name;
    uint32_t sweep_count = 0;
    LeaseId lease;  ///< As in `Entry`.
    std::optional<bool> folds_names;
    uint64_t saving_pass = 0;  ///< As in `Entry`.
  };
  struct LocationEntry {
    uint64_t directory_hash = 0;  ///< Of `BatchWork::directory_path`.
    uint32_t sweep_count = 0;
    FileId store_directory;
  };
  struct UnusedLocation {
    uint32_t sweep_count = 0;
    bool is_deleted = false;  ///< Its directory is, so it cannot be used again.
    /// Set unless that directory is known to be deleted: another node may walk it now.
    std::optional<FileId> directory;
    uint64_t pass = 0;         ///< One that did not find the directory.
    uint64_t saving_pass = 0;  ///< That of a directory which has moved, and otherwise 0.
  };
  struct RetainedPrecopy {
    RetentionRecord record;  ///< Its `id` is 0 if the file still exists.
    std::string path;
    uint64_t copy_pass = 0;
    uint64_t replacing_pass = 0;  ///< It may have saved another version of the file.
    FileId store_directory;       ///< With `name_hash`, the entry that a file which is gone had.
    uint64_t name_hash = 0;
    bool is_recorded = false;
  };
  using EntryMap = absl::btree_multimap<std::pair<FileId, uint64_t>, Entry>;

  bool is_needed_by_commit(uint64_t saving_pass) const {
    return saving_pass != 0 && saving_pass >= pass_.first_committed_pass;
  }
  bool is_obsolete(const EntryMap::value_type& item, const SweepPrecopies& request) const;
  bool may_await_successor(const EntryMap::value_type& item, const SweepPrecopies& request) const;
  void retain_precopy(const EntryMap::value_type& item, const Job& job);
  static bool is_needed_by_recovery(const RetainedPrecopy& precopy, const SweepPrecopies& request);
  void retire_obsolete_entries(const SweepPrecopies& request);
  Task<std::set<std::string>> list_precopies_of_free_names();
  Task<> unlink_retained_precopies(const Attempt& attempt, const SweepPrecopies& request);
  Task<> record_retained_precopies(const Attempt& attempt);
  void sweep_directories(const PassOptions& pass);
  Task<> remove_unused_locations(const Attempt& attempt, const SweepPrecopies& request);
  const std::string* intern_location(const BatchWork& batch);

  const StagingEnvironment& environment_;
  MemoryCharge charge_{environment_};
  EntryMap entries_;  ///< By file and hash of its name.
  std::map<std::string, LocationEntry> locations_;
  absl::btree_map<FileId, DirectoryEntry> directories_;
  /// The hidden locations that are still to be removed, children first.
  std::map<std::string, UnusedLocation, std::greater<>> unused_locations_;
  std::vector<RetainedPrecopy> retained_;  ///< Obsolete, but a recovery may need them.
  std::set<FileId> cloned_files_;
  PassOptions pass_;                      ///< The latest.
  std::set<int64_t> directory_versions_;  ///< Of all passes so far.
  CreditPool removal_mutex_{1};
  bool is_removing_locations_ = false;
  size_t max_location_length_ = 0;
  uint32_t sweep_count_ = 0;
  uint64_t last_swept_pass_ = 0;
  PrecopyJournal retention_journal_{kRetentionJournalPrefix};
  PrecopyJournal file_journal_{kFileJournalPrefix};
  PrecopyJournal directory_journal_{kDirectoryJournalPrefix};
};

/// This node's table for each precopy directory.
class PrecopyTables {
 public:
  explicit PrecopyTables(const StagingEnvironment& environment);

  PrecopyTable& get_table(const Job& job);

  /// Sends the sweep for the pass `job` with `totals` to all nodes, unreliably. Does nothing unless
  /// the pass has listed all directories.
  void sweep_all_nodes(const Job& job, const Totals& totals);

  /// Likewise for `RetireMissingPrecopies`, and awaits the replies. A node that fails it is like
  /// one that has died: its precopies stay until later passes. Returns whether any reply is true.
  Task<bool> retire_on_all_nodes(const Job& job, const Totals& totals, uint64_t first_pass,
                                 bool keeps_existing_files);

 private:
  const StagingEnvironment& environment_;
  std::map<std::string, PrecopyTable> tables_;
};

}  // namespace mayfly::staging
