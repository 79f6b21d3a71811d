#include "staging/job/job_client.h"

namespace mayfly::staging {
namespace {

/// A daemon that is silent for this long has lost its lease, which ends its jobs anyway.
constexpr Duration kReplyTimeout = 5s;
/// Longer than a change of the consensus leader, during which no node may have a lease.
constexpr Duration kLeaseTimeout = 10s;
/// A cancellation waits for the eviction of a paused node.
constexpr Duration kCancellationTimeout = 2 * kLeaseTimeout;
/// How long the client looks for a daemon that accepts the job.
constexpr Duration kUnavailableTimeout = 60s;
constexpr Duration kReconnectDelay = 50ms;
constexpr size_t kMaxStartCount = 32;

class JobClient {
 public:
  JobClient(const DaemonConnector& connector, OpenJob request, const StagingClientOptions& options,
            const JobObserver& observer)
      : connector_(connector),
        options_(options),
        runtime_(options.runtime),
        observer_(observer),
        request_(std::move(request)),
        node_(connector.local_node) {}

  Result<Totals> run_until_finished() {
    while (true) {
      ASSIGN_OR_RETURN(DaemonChannel channel, find_coordinator());
      observer_.on_event(Retraction{});
      Result<Totals> totals = poll_until_finished(channel);
      if (totals) return totals;
      if (is_interrupted_) RETURN_IF_ERROR(cancel_stage_in(channel));
      RETURN_IF_ERROR(check_interruption());
      request_.earlier_root_attempts.push_back(request_.root_attempt);
      if (request_.earlier_root_attempts.size() == kMaxStartCount) return totals;
      observer_.on_message(fmt::format("restarting: the coordinator, rank {}, failed: {}", node_,
                                       totals.get_error().to_string()));
      select_next_node();
    }
  }

 private:
  Status check_interruption() {
    is_interrupted_ = is_interrupted_ || options_.is_interrupted();
    return is_interrupted_ ? Error{ECANCELED, "staging was interrupted"} : Status();
  }

  /// The application may write to the destination as soon as the command has exited.
  Status cancel_stage_in(DaemonChannel& channel) const {
    if (request_.transfer.direction != Direction::kStageIn) return {};
    const Status status = call_session(channel, CancelJob{}, kCancellationTimeout);
    if (status) return {};
    return make_error(ECANCELED,
                      "staging was interrupted, and may still replace files: rank {}: {}", node_,
                      status.get_error().to_string());
  }

  void select_next_node() { node_ = {(node_.value + 1) % connector_.node_count}; }

  Result<DaemonChannel> open_job() {
    ASSIGN_OR_RETURN(DaemonChannel channel, connector_.open_channel(node_, kReplyTimeout));
    request_.root_attempt = {runtime_.get_random()};
    RETURN_IF_ERROR(call_session(channel, request_, kReplyTimeout));
    return channel;
  }

  Result<DaemonChannel> find_coordinator() {
    const TimePoint deadline = runtime_.get_time() + kUnavailableTimeout;
    for (uint32_t refusal_count = 0;; select_next_node()) {
      RETURN_IF_ERROR(check_interruption());
      Result<DaemonChannel> channel = open_job();
      if (channel) return channel;
      refusal_count = channel.get_code() == ECONNREFUSED ? refusal_count + 1 : 0;
      if (refusal_count == connector_.node_count || runtime_.get_time() > deadline) {
        return make_error(EIO, "no daemon accepts the staging job (rank {}: {})", node_,
                          channel.get_error().to_string());
      }
      if (refusal_count == 0) runtime_.sleep_for(kReconnectDelay);
    }
  }

  Result<Totals> poll_until_finished(DaemonChannel& channel) {
    TimePoint available_time = runtime_.get_time();
    while (true) {
      RETURN_IF_ERROR(check_interruption());
      ASSIGN_OR_RETURN(const auto update, call_session(channel, PollJob{}, kReplyTimeout));
      for (const ReportEvent& event : update.events) observer_.on_event(event);
      if (update.totals) return *update.totals;
      const TimePoint now = runtime_.get_time();
      if (update.is_available) available_time = now;
      if (now - available_time > kLeaseTimeout) return Error{kLeaseEnded};
      observer_.on_progress(update.progress);
    }
  }

  const DaemonConnector& connector_;
  const StagingClientOptions& options_;
  const ClientRuntime& runtime_;
  const JobObserver& observer_;
  OpenJob request_;
  NodeId node_;
  bool is_interrupted_ = false;
};

}  // namespace

Result<Totals> run_job(const DaemonConnector& connector, OpenJob request,
                       const StagingClientOptions& options, const JobObserver& observer) {
  request.job = {options.runtime.get_random()};
  return JobClient(connector, std::move(request), options, observer).run_until_finished();
}

}  // namespace mayfly::staging
