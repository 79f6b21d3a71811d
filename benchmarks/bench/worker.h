#pragma once

#include <functional>

#include "bench/messages.h"
#include "bench/mount_probe.h"
#include "bench/network.h"
#include "bench/workload.h"

namespace mayfly::bench {

/// Executes the steps of `assignment` on `tree` until one fails. Calls `report_midpoint` before the
/// middle step if the assignment asks for it.
Completion execute_assignment(const Phase& phase, const Assignment& assignment,
                              const FileTree& tree, const MountProbe& probe,
                              const std::function<void()>& report_midpoint);

/// Registers with the coordinator and executes its assignments, each in a thread of its own, so
/// that a rank taken over from a lost node runs beside this worker's rank. Ends the process, with
/// status 0 only if the run succeeded, without waiting for threads that are blocked in a mount.
[[noreturn]] void run_worker(MessageClient& client, const Registration& registration,
                             const Workload& workload);

}  // namespace mayfly::bench
