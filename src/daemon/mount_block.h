#pragma once

// On a host of the job that has no node, workers would write to the local disk below the mount
// path.

#include "daemon/state_directory.h"

namespace mayfly {

/// Makes `directory` fail as a dead node's mount does. The cleanup process of `state` undoes that
/// once the store has ended; no other store does while the result is open. Fails with EEXIST if a
/// node of `store` mounts at or below `directory` on this host. The caller must have no threads.
Result<FileDescriptor> block_mount_directory(StateDirectory& state, const StoreAccess& store,
                                             const std::filesystem::path& directory);

/// Returns once the store of `state` has ended, and its files on this host are removed. A
/// launcher's task calls it, because a scheduler would kill the cleanup process with the task.
/// `state` must hold a slot, so that the late cleanup of the job's previous store cannot undo this
/// block.
/// `claim` is the result of `block_mount_directory`.
void hold_mount_block(std::unique_ptr<StateDirectory> state, FileDescriptor claim,
                      const std::filesystem::path& state_directory);

}  // namespace mayfly
