#pragma once

// When mpirun or its host dies, Open MPI kills the process group of every task within two seconds.
// A detached supervisor outlives that for as long as the store is needed.

#include <csignal>

#include "daemon/store_access.h"
#include "daemon/system.h"

namespace mayfly {

/// What a detached supervisor receives when its launcher's task has ended.
inline constexpr int kLauncherLossSignal = SIGHUP;

/// Is set in a Slurm step that lasts as long as its daemons. The launch monitor then ends the
/// launcher after bring-up, of which the supervisors get no notice. Slurm signals them directly.
inline constexpr const char* kHeldStepVariable = "MAYFLY_HELD_STEP";

/// Forks, and returns in the child, which has a session of its own. The parent remains as the
/// launcher's task: it exits with the child's exit code, or at a termination signal. The caller
/// must have no threads.
Result<MessagePipe> detach_from_launcher();

/// Returns whether the task has ended at a termination signal, which is what a failing launcher
/// sends. `task` is the result of `detach_from_launcher`. Call it once, after the task's end.
bool was_task_terminated(const MessagePipe& task);

enum class PlanProgress : uint8_t {
  kAbsent,   ///< No node holds a stage-out plan.
  kPending,  ///< A node holds one, or may, and can serve now or after pauses and partitions.
  kStalled,  ///< No holder can serve, and half of them or more have exited.
};

/// Which plans count.
enum class PlanScope : uint8_t {
  kResults,   ///< Those with something to stage out.
  kAnyJob,    ///< That of any `mayfly run`.
  kAnyStore,  ///< Every node counts as the holder of a plan.
};

/// Combines the answers of the nodes that may hold the plan.
PlanProgress get_plan_progress(const std::vector<Result<NodeReport>>& reports,
                               PlanScope scope = PlanScope::kResults);

/// Asks the nodes that hold the plan in the view of node `rank`. Blocks for a few seconds at most.
PlanProgress query_plan_progress(const StoreAccess& store, NodeId rank, PlanScope scope);

}  // namespace mayfly
