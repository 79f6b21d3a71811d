#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "staging/plan_heartbeat.h"

namespace mayfly {

/// Keeps the plan's end time current from a background thread: Slurm's time limits can change, and
/// a cancellation, requeue or preemption ends the job early.
class EndTimeWatch {
 public:
  /// A positive `fixed_end_time_ns` replaces Slurm's time limit. `heartbeat` must outlive this.
  EndTimeWatch(PlanHeartbeat& heartbeat, const EndingPolicy& policy, int64_t fixed_end_time_ns);

  /// Asks Slurm at once whether the signal is the end of the job, or only a warning.
  void report_termination_signal();

 private:
  void poll_slurm(const std::stop_token& stop);

  PlanHeartbeat& heartbeat_;
  const EndingPolicy policy_;
  const bool has_fixed_end_time_;
  std::mutex mutex_;  ///< Guards `signal_time_ns_`.
  std::condition_variable_any signalled_;
  int64_t signal_time_ns_ = 0;
  std::jthread thread_;
};

}  // namespace mayfly
