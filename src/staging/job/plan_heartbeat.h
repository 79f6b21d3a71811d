#pragma once

#include <memory>

#include <absl/functional/function_ref.h>

#include "staging/job/job_ending.h"
#include "staging/transfer/daemon_channel.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// Tells the daemons from a background thread, through any one that answers, that this process is
/// alive. If the heartbeats end before the destructor has withdrawn the plan, the daemons run the
/// plan, write its report and call `StagingEnvironment::on_plan_finished`.
class PlanHeartbeat {
 public:
  virtual ~PlanHeartbeat() = default;

  /// Replaces the plan, except for its end time, and returns once the daemons have it. After a
  /// failure, the heartbeats still carry the new plan. `is_cancelled` ends the retries.
  /// Thread-safe.
  virtual Status update_plan(StageOutPlan plan, absl::FunctionRef<bool()> is_cancelled) = 0;

  /// Returns once the daemons have `policy`. Thread-safe, as are the remaining methods.
  virtual Status set_ending_policy(EndingPolicy policy) = 0;

  /// The next heartbeat carries the value as `StageOutPlan::end_time_ns`.
  virtual void set_end_time_ns(int64_t end_time_ns) = 0;
  virtual int64_t get_end_time_ns() const = 0;

  /// Returns the time since the start of the last heartbeat that the daemons accepted or, after a
  /// takeover, refused.
  virtual Duration get_unanswered_time() const = 0;

  /// Returns whether the daemons have begun to end the job themselves, which is final.
  virtual bool is_taken_over() const = 0;
};

/// Returns once the daemons have `plan`. Relative paths start at the working directory.
Result<std::unique_ptr<PlanHeartbeat>> start_plan_heartbeat(DaemonConnector connector,
                                                            StageOutPlan plan);

}  // namespace mayfly
