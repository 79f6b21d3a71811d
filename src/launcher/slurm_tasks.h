#pragma once

// The tasks besides daemons that Slurm runs for the launch monitor, as `mayfly slurm-task NAME
// ...`.

#include "base/units.h"
#include "daemon/spawned_process.h"

namespace mayfly {

inline constexpr const char* kSlurmTaskSubcommand = "slurm-task";

/// `block-mount STATE_DIR MOUNT SUPERVISOR_ADDRESS`, with the secret in the environment: blocks
/// MOUNT until the store ends, unless this host has a node. Prints `kMountBlockConfirmation` once
/// MOUNT leads to the store or to an error.
inline constexpr const char* kBlockMountTask = "block-mount";
inline constexpr const char* kMountBlockConfirmation = "mayfly: the mount path is guarded";

/// `await-unblock STATE_DIR`: after a teardown, waits until the block on this host is removed.
inline constexpr const char* kAwaitUnblockTask = "await-unblock";
inline constexpr Duration kUnblockTimeout = 5s;

/// `hold-step COMMAND...`: runs Open MPI's daemon, outlives all its descendants, and passes
/// termination signals on to those that it has adopted. Slurm kills the processes of a step once
/// its tasks have exited, which that daemon does at SIGTERM.
inline constexpr const char* kHoldStepTask = "hold-step";

/// `words` begin with the task's name.
Status run_slurm_task(const CommandLine& words);

}  // namespace mayfly
