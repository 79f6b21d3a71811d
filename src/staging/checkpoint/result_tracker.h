#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/api/file_system.h"

namespace mayfly::staging {

/// What one node knows about the entries whose removal cannot concern a result of a checkpoint's
/// cut: those outside the result paths, and the *new* ones, which were free after the cut's round.
class ResultTracker {
 public:
  /// Identifies an entry, or with `file` only that file under the entry's name.
  static uint64_t make_entry_key(FileId directory, std::string_view name, FileId file = {});

  /// `result_paths` are the store paths of the job's stage-outs.
  void set_result_paths(std::vector<std::string> result_paths) {
    result_paths_ = std::move(result_paths);
  }

  void record_directory(FileId parent, std::string_view name, FileId directory);

  /// Notes that the entry `key` had no closed file at some time after the markers of round
  /// `serial`.
  void record_new_entry(uint64_t key, uint64_t serial);

  /// Returns the highest serial that has been recorded for one of `keys`, or 0.
  uint64_t find_creation_serial(std::span<const uint64_t> keys) const;

  /// Returns the keys of the entry and its known ancestors, or none if it is neither within a
  /// result path nor an ancestor of one.
  Task<std::vector<uint64_t>> list_entry_keys(FileSystem& file_system, FileId directory,
                                              std::string name) const;

 private:
  std::vector<std::string> result_paths_;
  absl::flat_hash_map<FileId, std::pair<FileId, std::string>> directory_entries_;
  absl::flat_hash_map<uint64_t, uint64_t> creation_serials_;  ///< By entry key.
};

}  // namespace mayfly::staging
