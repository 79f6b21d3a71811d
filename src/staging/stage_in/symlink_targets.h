#pragma once

#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Returns an absolute target that leads where `target` does in `archive_directory`. A separator
/// that path resolution ignores keeps `target` recoverable: /archive/scan/.//.//./../frames.h5.
std::string anchor_symlink_target(const std::string& archive_directory, const std::string& target);

/// Reverses `anchor_symlink_target`. Returns nothing for any other target.
std::optional<std::string> find_original_target(std::string_view target);

/// Returns the archive's target for a symlink to `target` in `directory_path` of `transfer`.
/// An absolute path through one of `transfer.store_mounts` is valid only in one job. It becomes
/// relative if it leads into the staged directory, or if that is a checkpoint. An anchored
/// target gets its original text, except in a checkpoint, which is restored as it was saved.
std::string relocate_symlink_target(const Transfer& transfer, const std::string& directory_path,
                                    const std::string& target);

}  // namespace mayfly::staging
