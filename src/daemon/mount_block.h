#pragma once

// On a host of the job that has no node, workers would write to the local disk below the mount
// path.

#include "daemon/state_directory.h"

namespace mayfly {

/// Makes `directory` fail as a dead node's mount does, unless a node of `store` mounts at or below
/// it on this host. Returns whether it has done so; the cleanup process of `state` then undoes it
/// once the store has ended. The caller must have no threads.
Result<bool> block_mount_directory(StateDirectory& state, const StoreAccess& store,
                                   const std::filesystem::path& directory);

/// Returns once the store of `state` has ended, and its files on this host are removed. A
/// launcher's task calls it, because a scheduler would kill the cleanup process with the task.
/// `state` must hold a slot, so that the late cleanup of the job's previous store cannot undo this
/// block.
void hold_mount_block(std::unique_ptr<StateDirectory> state,
                      const std::filesystem::path& state_directory);

}  // namespace mayfly
