#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fs/file_system.h"

namespace mayfly::staging {

/// Decides from one node's own lookups and closes whether a removal may concern a result that was
/// closed before a checkpoint's latest cut.
class ResultTracker {
 public:
  /// Begins a round. `result_paths` are the store paths of the job's stage-outs.
  void begin_round(std::vector<std::string> result_paths);

  void record_directory(FileId parent, std::string_view name, FileId directory);

  /// Notes a close or sync of `file`, which no cut can have found closed.
  void record_new_file(FileId file);
  bool is_new_file(FileId file) const { return new_files_.contains(file); }

  /// Returns false if the entry is known to be neither within a result path nor an ancestor of one.
  bool may_have_results(FileId directory, std::string_view name) const;

 private:
  std::vector<std::string> result_paths_;
  absl::flat_hash_map<FileId, std::pair<FileId, std::string>> directory_entries_;
  absl::flat_hash_set<FileId> new_files_;
};

}  // namespace mayfly::staging
