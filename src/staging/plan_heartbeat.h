#pragma once

#include <memory>

#include "staging/daemon_channel.h"
#include "staging/transfer.h"

namespace mayfly {

/// Tells the daemons from a background thread, through any one that answers, that this process is
/// alive. If the heartbeats end before the destructor has withdrawn the plan, the daemons run the
/// plan, write its report and call `StagingEnvironment::on_plan_finished`.
class PlanHeartbeat {
 public:
  virtual ~PlanHeartbeat() = default;

  /// Replaces the plan, except for its end time, and returns once the daemons have it. After a
  /// failure, the heartbeats still carry the new plan. Thread-safe.
  virtual Status update_plan(StageOutPlan plan) = 0;
};

/// Returns once the daemons have `plan`. Relative paths start at the working directory.
Result<std::unique_ptr<PlanHeartbeat>> start_plan_heartbeat(DaemonConnector connector,
                                                            StageOutPlan plan);

}  // namespace mayfly
