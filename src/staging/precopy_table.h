#pragma once

#include "staging/attempt.h"
#include "staging/verified_copy.h"

namespace mayfly::staging {

/// A verified copy that waits in `Transfer::precopy_directory` for the final stage-out.
struct Precopy {
  uint64_t name = 0;  ///< Random, so that no two attempts ever write to one path.
  VerifiedCopy copy;
};

/// The precopies that this node has made. If the node dies, its files are copied again.
class PrecopyTable {
 public:
  struct Entry {
    std::optional<Precopy> precopy;
    JobId last_pass;          ///< The last pass that found the file.
    uint32_t copy_count = 0;  ///< How many precopies of the file were started.
  };

  explicit PrecopyTable(const StagingEnvironment& environment);

  /// Returns this node's subdirectory of `precopy_directory`, and the path of a precopy in it.
  std::string get_node_directory(const std::string& precopy_directory) const;
  std::string get_path(const std::string& precopy_directory, uint64_t name) const;

  /// Notes that the pass `job` has found `file`. Returns its entry, which is valid until the caller
  /// suspends, or null if the table is full.
  Entry* mark_found(const Job& job, FileId file);

  /// Removes the precopy of `file` from the table. The caller then owns its archive file.
  std::optional<Precopy> take_precopy(const Job& job, FileId file);

  /// Makes all nodes unlink, soon and unreliably, the precopies of files that the finished pass
  /// `job` did not find.
  void sweep_all_nodes(const Job& job);

 private:
  struct SweepPrecopies;

  Task<> sweep_entries(SweepPrecopies request);

  const StagingEnvironment& environment_;
  /// By hash of the precopy directory, and file.
  absl::btree_map<std::pair<uint64_t, FileId>, Entry> entries_;
};

}  // namespace mayfly::staging
