#pragma once

// Open MPI 4 keeps a session directory on each host, which stays if its process is killed. The
// daemons are no MPI programs, so nothing uses it once they have started.

#include <sys/types.h>

#include "daemon/cleanup_list.h"

namespace mayfly {

/// Its value is the same for all launches of one store, and differs between stores.
inline constexpr const char* kMpiSessionVariable = "MAYFLY_MPI_SESSION";

/// Names the session directory of the `orted` that this process starts after that variable. A
/// repeated launch thus takes over what Slurm's kill of the previous one has left.
void export_session_directory();

/// Removes the session directory of the Open MPI daemon that has started this process. Its parent,
/// which the user's other sessions share, is added to `cleanup_list`.
void remove_task_session_directory(const CleanupList& cleanup_list);

/// Does the same for the running `mpirun_pid`, which has the environment of this process.
void remove_mpirun_session_directory(pid_t mpirun_pid, const CleanupList& cleanup_list);

}  // namespace mayfly
