#pragma once

#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/precopy/recovery_options.h"

namespace mayfly::staging {

/// Compares the files of the checkpoint directory `path` with its applied `manifest`. Returns false
/// if it has no file any more. Fails with EBADMSG if only some are missing, or any has changed.
/// Before a restart, it also fails if the commit has an unclosed file that `options` do not allow.
///
/// Before a restart it reads only the small files and those whose inode has changed since the
/// commit, so that the restore stays overlapped. It blocks.
Result<bool> check_committed_files(Archive& archive, const std::string& path,
                                   const Manifest& manifest, const RecoveryOptions& options);

}  // namespace mayfly::staging
