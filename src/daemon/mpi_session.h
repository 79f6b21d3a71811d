#pragma once

// Open MPI 4 keeps a session directory on each host, which stays if its process is killed. The
// daemons are no MPI programs, so nothing uses it once they have started.

#include <sys/types.h>

#include "daemon/cleanup_list.h"

namespace mayfly {

/// Removes the session directory of the Open MPI daemon that has started this process. Its parent,
/// which the user's other sessions share, is added to `cleanup_list`.
void remove_task_session_directory(const CleanupList& cleanup_list);

/// Does the same for the running `mpirun_pid`, which has the environment of this process.
void remove_mpirun_session_directory(pid_t mpirun_pid, const CleanupList& cleanup_list);

}  // namespace mayfly
