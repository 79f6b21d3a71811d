#pragma once

#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Returns the archive's target for a symlink to `target` in `directory_path` of `transfer`.
/// An absolute path through one of `transfer.store_mounts` is valid only in one job. It becomes
/// relative if it leads into the staged directory, or if that is a checkpoint.
std::string relocate_symlink_target(const Transfer& transfer, const std::string& directory_path,
                                    const std::string& target);

}  // namespace mayfly::staging
