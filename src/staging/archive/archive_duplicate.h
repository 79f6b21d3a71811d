#pragma once

#include "staging/archive/archive_files.h"

namespace mayfly::staging {

/// Returns the steps that copy the regular file `source`, which has `attributes`, to the new file
/// `target`, and read the copy back. They replace a hard link in an archive that has none.
std::vector<ArchiveStep> plan_duplicate(const std::string& source,
                                        const ArchiveAttributes& attributes,
                                        const std::string& target);

}  // namespace mayfly::staging
