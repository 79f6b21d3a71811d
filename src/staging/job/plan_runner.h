#pragma once

#include "staging/job/drain.h"

namespace mayfly::staging {

/// Runs the final stage-out of `plan` in place of its owner, and writes its report. Fails only if
/// this node was evicted or has resigned meanwhile; the next holder then runs the plan.
/// `get_end_time_ns`, if set, returns the current value of `StageOutPlan::end_time_ns`.
Task<Status> run_plan(const StagingEnvironment& environment, Coordinator& coordinator, Drain& drain,
                      StageOutPlan plan, std::function<int64_t()> get_end_time_ns = {});

}  // namespace mayfly::staging
