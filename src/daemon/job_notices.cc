#include "daemon/job_notices.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include <spdlog/spdlog.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"
#include "staging/transfer/detached_call.h"

namespace mayfly {
namespace {

constexpr Duration kOutputTimeout = 3s;
constexpr ControlTimeouts kWorkerQueryTimeouts{.connect = 3s};
/// Longer than a restart of slurmctld usually takes.
constexpr Duration kCancellationTimeout = 60s;
constexpr Duration kCancellationRetryDelay = 5s;

/// `output_path` is a path on the owner's host, so it may be absent here or name another file.
Status append_to_output(const EndingNotice& notice) {
  const FileDescriptor file(::open(notice.output_path.c_str(),
                                   O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status = {};
  if (file && (::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid())) {
    return make_error(EACCES, "{} belongs to another user", notice.output_path);
  }
  return write_whole_text(file, notice.message, notice.output_path);
}

/// The state is queried before each request: a requeue would revive a job that the user has
/// cancelled, and a requeue whose reply was lost must not be followed by a cancellation.
bool try_ending_job(const EndingNotice& notice) {
  if (notice.is_resumable) {
    Result<SlurmJobState> state = query_job_state(notice.job_to_end, {});
    if (state && state->is_running) {
      if (requeue_job(notice.job_to_end)) return true;
      state = query_job_state(notice.job_to_end, {});
    }
    if (!state) return state.get_code() == ESRCH;
    if (!state->is_running) return true;
  }
  return cancel_job(notice.job_to_end).is_ok();
}

/// Returns whether the scheduler is now ending the job.
bool end_job(const EndingNotice& notice) {
  if (!notice.output_path.empty()) {
    const Status status = call_with_timeout([notice] { return append_to_output(notice); },
                                            kOutputTimeout, notice.output_path);
    if (!status) spdlog::warn("{}", status.get_error().to_string());
  }
  if (notice.job_to_end.empty()) return false;
  const bool is_ending = poll_until([&] { return try_ending_job(notice); }, kCancellationTimeout,
                                    kCancellationRetryDelay);
  if (!is_ending) spdlog::error("scancel {} failed: the job goes on", notice.job_to_end);
  return is_ending;
}

/// A member that does not answer may have workers. An evicted node cannot save their results.
bool have_workers_ended(const StoreAccess& store, const NodeDescription& self,
                        const std::string& owner_host_name) {
  const Result<NodeReport> report =
      call_server(self.get_control_address(), store.secret, GetNodeReport{}, kWorkerQueryTimeouts);
  if (!report) return false;
  std::vector<Address> addresses;
  for (const NodeDescription& node : store.nodes) {
    const bool is_member =
        report->is_sole_survivor
            ? node.rank == self.rank
            : !node.is_excluded() && !std::ranges::binary_search(report->evicted_nodes, node.rank);
    if (is_member && node.host_name != owner_host_name) addresses.push_back(node.supervisor);
  }
  const auto replies = call_servers(addresses, store.secret, DetectWorkers{}, kWorkerQueryTimeouts);
  return std::ranges::all_of(replies, [](const Result<bool>& has_workers) {
    return has_workers.is_ok() && !*has_workers;
  });
}

}  // namespace

void report_job_event(const NodeTable& nodes, const Secret& secret, JobEvent event) {
  std::vector<Address> addresses;
  for (const NodeDescription& node : nodes) {
    if (!node.is_excluded()) addresses.push_back(node.get_control_address());
  }
  call_servers(addresses, secret, ReportJobEvent{event}, {});
}

void handle_notice(const SupervisorNotice& notice, const NodeDescription& node,
                   const StoreAccess& store) {
  if (const auto* ending = std::get_if<EndingNotice>(&notice)) {
    // The launcher may keep the scheduler's signal from this supervisor.
    if (end_job(*ending)) report_job_event({node}, store.secret, JobEvent::kTerminationSignal);
    return;
  }
  const auto& query = std::get<OwnerNodeQuery>(notice);
  JobEvent event = JobEvent::kWorkersRunning;
  if (is_owner_node_removed(query.job)) {
    event = JobEvent::kOwnerNodeRemoved;
  } else if (have_workers_ended(store, node, query.owner_host_name)) {
    event = JobEvent::kWorkersEnded;
  }
  report_job_event({node}, store.secret, event);
}

}  // namespace mayfly
