#pragma once

// When mpirun or its host dies, Open MPI kills the process group of every task within two seconds.
// A detached supervisor outlives that for as long as the store has a stage-out plan to run.

#include <csignal>

#include "daemon/store_access.h"

namespace mayfly {

/// What a detached supervisor receives when its launcher's task has ended.
inline constexpr int kLauncherLossSignal = SIGHUP;

/// Forks, and returns in the child, which has a session of its own. The parent remains as the
/// launcher's task: it exits with the child's exit code, or at a termination signal. The caller
/// must have no threads.
Status detach_from_launcher();

enum class PlanProgress : uint8_t {
  kAbsent,   ///< No node holds a stage-out plan.
  kPending,  ///< A node that can serve holds one.
  kStalled,  ///< The holders cannot serve, or do not answer.
};

/// Which plans count.
enum class PlanScope : uint8_t {
  kResults,  ///< Those with something to stage out.
  kAnyJob,   ///< That of any `mayfly run`.
};

/// Combines the answers of the nodes that may hold the plan.
PlanProgress get_plan_progress(const std::vector<Result<NodeReport>>& reports,
                               PlanScope scope = PlanScope::kResults);

/// Asks the nodes that hold the plan in the view of node `rank`. Blocks for a few seconds at most.
PlanProgress query_plan_progress(const StoreAccess& store, NodeId rank, PlanScope scope);

}  // namespace mayfly
