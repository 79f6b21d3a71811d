#include "cli/end_time_watch.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

/// Sites ask users not to poll slurmctld more often.
constexpr Duration kPollInterval = 60s;

}  // namespace

EndTimeWatch::EndTimeWatch(PlanHeartbeat& heartbeat, const EndingPolicy& policy,
                           int64_t fixed_end_time_ns)
    : heartbeat_(heartbeat), policy_(policy), has_fixed_end_time_(fixed_end_time_ns > 0) {
  uint32_t seconds = 0;
  if (has_fixed_end_time_) {
    heartbeat_.set_end_time_ns(fixed_end_time_ns);
  } else if (absl::SimpleAtoi(get_variable("SLURM_JOB_END_TIME"), &seconds)) {
    heartbeat_.set_end_time_ns(Duration(seconds * 1s).count());
  }
  if (policy_.slurm_job.id.empty()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) { poll_slurm(stop); });
}

void EndTimeWatch::report_termination_signal() {
  const std::lock_guard lock(mutex_);
  signal_time_ns_ = absl::GetCurrentTimeNanos();
  signalled_.notify_one();
}

void EndTimeWatch::poll_slurm(const std::stop_token& stop) {
  int64_t signal_time_ns = 0;
  while (!stop.stop_requested()) {
    const Result<SlurmJobState> state = query_job_state(policy_.slurm_job.id, stop);
    if (state && state->is_terminating) {
      const int64_t start_ns = signal_time_ns != 0 ? signal_time_ns : absl::GetCurrentTimeNanos();
      return heartbeat_.set_end_time_ns(start_ns +
                                        std::max(policy_.kill_wait_ns, policy_.grace_period_ns));
    }
    if (state && !has_fixed_end_time_) heartbeat_.set_end_time_ns(state->end_time_ns);
    std::unique_lock lock(mutex_);
    signalled_.wait_for(lock, stop, kPollInterval, [&] { return signal_time_ns_ != 0; });
    signal_time_ns = std::exchange(signal_time_ns_, 0);
  }
}

}  // namespace mayfly
