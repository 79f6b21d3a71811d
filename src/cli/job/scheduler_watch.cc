#include "cli/job/scheduler_watch.h"

#include <absl/strings/numbers.h>

#include "base/stoppable_sleep.h"
#include "daemon/slurm_client.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr Duration kSignalPollInterval = 1s;
/// Sites ask users not to poll slurmctld more often.
constexpr Duration kSlurmPollInterval = 60s;
constexpr size_t kQueriedSupervisorCount = 3;

}  // namespace

SchedulerWatch::SchedulerWatch(const StoreAccess& store, PlanHeartbeat& heartbeat,
                               const EndingPolicy& policy, int64_t fixed_end_time_ns)
    : store_(store),
      heartbeat_(heartbeat),
      policy_(policy),
      has_fixed_end_time_(fixed_end_time_ns > 0) {
  uint32_t seconds = 0;
  if (has_fixed_end_time_) {
    heartbeat_.set_end_time_ns(fixed_end_time_ns);
  } else if (absl::SimpleAtoi(get_variable("SLURM_JOB_END_TIME"), &seconds)) {
    heartbeat_.set_end_time_ns(Duration(seconds * 1s).count());
  }
  if (policy_.slurm_job.id.empty()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) { poll_slurm(stop); });
}

uint32_t SchedulerWatch::query_signal_count() const {
  std::vector<Address> addresses;
  for (const NodeDescription& node : store_.nodes) {
    if (addresses.size() == kQueriedSupervisorCount) break;
    if (!node.is_excluded()) addresses.push_back(node.supervisor);
  }
  // The supervisor that replies first may be the only one that has received a signal.
  const auto is_sufficient = [](uint32_t count) { return count == 0; };
  for (const Result<uint32_t>& count :
       call_servers(addresses, store_.secret, GetSignalCount{}, {}, is_sufficient)) {
    if (count) return *count;
  }
  return 0;
}

void SchedulerWatch::poll_slurm(const std::stop_token& stop) {
  uint32_t known_signal_count = 0;
  TimePoint query_time;
  const std::string partition = get_variable("SLURM_JOB_PARTITION");
  Result<Duration> extra_time = partition.empty() ? Result<Duration>(0s) : Error{EAGAIN};
  do {
    const Duration earliest_signal_time =
        std::chrono::system_clock::now().time_since_epoch() - kSignalPollInterval;
    const uint32_t signal_count = query_signal_count();
    if (signal_count <= known_signal_count && get_steady_time() < query_time) continue;
    known_signal_count = std::max(known_signal_count, signal_count);
    query_time = get_steady_time() + kSlurmPollInterval;
    const Result<SlurmJobState> state = query_job_state(policy_.slurm_job.id, stop);
    if (state && state->is_terminating) {
      heartbeat_.set_end_time_ns(earliest_signal_time.count() +
                                 std::max(policy_.kill_wait_ns, policy_.grace_period_ns));
      is_job_terminating_ = true;
      return;
    }
    if (!state || has_fixed_end_time_) continue;
    if (!extra_time && state->end_time_ns > 0) extra_time = query_over_time_limit(partition, stop);
    const bool is_extended = extra_time && state->end_time_ns > 0;
    heartbeat_.set_end_time_ns(state->end_time_ns + (is_extended ? extra_time->count() : 0));
  } while (sleep_unless_stopped(stop, kSignalPollInterval));
}

}  // namespace mayfly
