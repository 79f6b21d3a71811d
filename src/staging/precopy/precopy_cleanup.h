#pragma once

// Removes what a stage-out has kept in the archive for its precopies. All functions block.

#include "staging/archive/archive_files.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Removes the entries of `directory` whose hidden names derive from `control_directory`. Succeeds
/// if `directory` does not exist.
Status remove_hidden_entries(Archive& archive, const std::string& control_directory,
                             const std::string& directory);

/// Returns the number of those entries.
Result<uint64_t> count_hidden_entries(Archive& archive, const std::string& control_directory,
                                      const std::string& directory);

/// Returns each directory that existed when a pass used it. All other hidden entries lie below the
/// hidden entries of those, unless their directory has been published.
Result<std::vector<std::string>> list_visible_locations(Archive& archive,
                                                        const std::string& precopy_directory);

/// Returns whether the final stage-out `transfer` belongs to a job with a checkpoint whose COMMAND
/// or final commit has failed. The last commit may need any precopy that it does not publish.
inline bool keeps_precopies_for_restart(const Transfer& transfer) {
  return transfer.has_committed_precopies &&
         (!transfer.has_command_succeeded || transfer.is_last_commit_outdated);
}

/// Durably removes `precopy_directory`, which ends the recovery of its precopies.
Status remove_precopy_directory(Archive& archive, const std::string& precopy_directory);

}  // namespace mayfly::staging
