#pragma once

// Removes what a stage-out has kept in the archive for its precopies. All functions block.

#include "staging/archive_files.h"

namespace mayfly::staging {

/// Removes the entries of `directory` whose hidden names derive from `control_directory`. Succeeds
/// if `directory` does not exist.
Status remove_hidden_entries(Archive& archive, const std::string& control_directory,
                             const std::string& directory);

/// Returns the number of those entries.
Result<uint64_t> count_hidden_entries(Archive& archive, const std::string& control_directory,
                                      const std::string& directory);

/// Returns the step that removes the hidden entries from each directory that existed when a pass
/// used it. All other hidden entries lie below those, unless their directory has been published.
Result<ArchiveStep> plan_precopy_removal(Archive& archive, const std::string& precopy_directory);

/// Durably removes `precopy_directory`, which ends the recovery of its precopies.
Status remove_precopy_directory(Archive& archive, const std::string& precopy_directory);

}  // namespace mayfly::staging
