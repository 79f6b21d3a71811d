#pragma once

#include <set>

#include "fs/file_system.h"
#include "staging/checkpoint_manifest.h"
#include "staging/transfer.h"

namespace mayfly::staging {

/// One reading of a checkpoint directory in the store. It is no snapshot by itself, but if two
/// consecutive scans have equal `synced` entries, the directory had them all at one instant.
struct CheckpointScan {
  Snapshot synced;    ///< Directories, symlinks, and the files that are closed or synced.
  Snapshot unsynced;  ///< The other files.
  std::optional<uint32_t> directory_mode;   ///< Absent if the directory does not exist.
  std::set<std::string> abandoned_paths;    ///< The unsynced files whose writer has died.
  std::set<std::string> unconfirmed_paths;  ///< The synced ones with `WriteInterruption::kUnknown`.
  std::set<std::string> interrupted_paths;  ///< The synced ones with any `WriteInterruption`.
};

/// Fails with kConflict if a directory vanished during the scan. An entry that cannot be examined
/// fails the scan, so that it is never taken for a deleted one. With `accepts_terminated_writers`,
/// a file with `WriteInterruption::kTerminated` that has no writer left counts as closed.
Task<Result<CheckpointScan>> scan_checkpoint(FileSystem& file_system, const Transfer& checkpoint,
                                             bool accepts_terminated_writers = false);

/// Fails with kFileNotClosed unless the file still has the contents `expected`. It need not have
/// its name any more.
Task<Status> check_contents(FileSystem& file_system, ContentVersion expected);

}  // namespace mayfly::staging
