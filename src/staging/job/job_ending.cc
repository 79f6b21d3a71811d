#include "staging/job/job_ending.h"

#include <fmt/format.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// The owner's exit may end the batch job. The scheduler's signal then arrives within this time,
/// and the workers' handlers still need the store.
constexpr Duration kSignalDelay = 2s;
/// If the job runs for this long after the grace period, the signal was only a warning.
constexpr Duration kSignalExpiry = 60s;

}  // namespace

std::string describe_ending_cause(EndingCause cause, const EndingPolicy& policy) {
  switch (cause) {
    case EndingCause::kTerminated:
      return "`mayfly run` was lost after a termination signal";
    case EndingCause::kOwnerExited:
      return "`mayfly run` was killed";
    case EndingCause::kOwnerNodeRemoved:
      return fmt::format("Slurm removed {}, the node of `mayfly run`, from the job",
                         policy.slurm_job.owner_node);
    case EndingCause::kOwnerTimeout:
      break;
  }
  return fmt::format("`mayfly run` was silent and no node had client I/O for {} s",
                     Duration(policy.owner_timeout_ns) / 1s);
}

void OwnerFailureDetector::record_heartbeat() {
  silent_tick_count_ = 0;
  idle_tick_count_ = 0;
  is_owner_node_removed_ = false;
  have_workers_ended_ = false;
}

void OwnerFailureDetector::record_tick() {
  ++silent_tick_count_;
  ++idle_tick_count_;
}

void OwnerFailureDetector::record_event(JobEvent event, TimePoint now, const EndingPolicy& policy) {
  if (event == JobEvent::kOwnerNodeRemoved) is_owner_node_removed_ = true;
  if (event == JobEvent::kWorkersRunning) have_workers_ended_ = false;
  if (event == JobEvent::kWorkersEnded) have_workers_ended_ = true;
  if (event == JobEvent::kOwnerExited && !exit_time_) exit_time_ = now;
  if (event != JobEvent::kTerminationSignal) return;
  // A repeated signal does not extend a grace period in progress.
  if (!signal_time_ || now > *signal_time_ + Duration(policy.grace_period_ns)) signal_time_ = now;
}

bool OwnerFailureDetector::is_owner_suspected() const {
  return exit_time_ || silent_tick_count_ >= kSuspicionTickCount;
}

std::optional<TimePoint> OwnerFailureDetector::get_signal_time(TimePoint now,
                                                               const EndingPolicy& policy) const {
  const Duration lifetime = Duration(policy.grace_period_ns) + kSignalExpiry;
  return signal_time_ && now < *signal_time_ + lifetime ? signal_time_ : std::nullopt;
}

std::optional<EndingCause> OwnerFailureDetector::find_ending_cause(
    TimePoint now, const EndingPolicy& policy) const {
  if (!is_owner_suspected()) return std::nullopt;
  if (const std::optional<TimePoint> signal_time = get_signal_time(now, policy)) {
    if (now < *signal_time + Duration(policy.grace_period_ns)) return std::nullopt;
    return EndingCause::kTerminated;
  }
  if (exit_time_ && now >= *exit_time_ + kSignalDelay) return EndingCause::kOwnerExited;
  if (is_owner_node_removed_) return EndingCause::kOwnerNodeRemoved;
  if (!have_workers_ended_) return std::nullopt;
  const size_t tick_count =
      is_bug_planted("plan_ignores_client_io") ? silent_tick_count_ : idle_tick_count_;
  if (kTickInterval * tick_count < Duration(policy.owner_timeout_ns)) return std::nullopt;
  return EndingCause::kOwnerTimeout;
}

}  // namespace mayfly
