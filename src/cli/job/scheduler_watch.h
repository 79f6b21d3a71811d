#pragma once

#include <atomic>
#include <thread>

#include "daemon/store_access.h"
#include "staging/job/plan_heartbeat.h"

namespace mayfly {

/// Keeps the plan's end time current from a background thread: Slurm's time limits can change, and
/// a cancellation, requeue or preemption ends the job early. It learns of those from the daemons,
/// because Slurm may signal only the steps and the batch script, and not `mayfly run`.
class SchedulerWatch {
 public:
  /// A positive `fixed_end_time_ns` replaces Slurm's time limit. The references must outlive this.
  SchedulerWatch(const StoreAccess& store, PlanHeartbeat& heartbeat, const EndingPolicy& policy,
                 int64_t fixed_end_time_ns);

  /// Returns whether Slurm is known to be ending the job.
  bool is_job_terminating() const { return is_job_terminating_; }

  /// Returns the number of termination signals that one of the first supervisors has received, or 0
  /// if none answers within a second.
  uint32_t query_signal_count() const;

 private:
  void poll_slurm(const std::stop_token& stop);

  const StoreAccess& store_;
  PlanHeartbeat& heartbeat_;
  const EndingPolicy& policy_;
  const bool has_fixed_end_time_;
  std::atomic<bool> is_job_terminating_ = false;
  std::jthread thread_;
};

}  // namespace mayfly
