#include "staging/client.h"

#include <random>
#include <thread>

#include "staging/paths.h"
#include "staging/session_messages.h"

namespace mayfly {
namespace {

/// A daemon that is silent for this long has lost its lease, which ends its jobs anyway.
constexpr Duration kReplyTimeout = 5s;
/// Longer than a change of the consensus leader, during which no node may have a lease.
constexpr Duration kLeaseTimeout = 10s;
/// How long the client looks for a daemon that accepts the job.
constexpr Duration kUnavailableTimeout = 60s;
constexpr Duration kReconnectDelay = 50ms;
constexpr size_t kMaxStartCount = 32;

/// Drives one transfer to its end, through as many coordinators as that takes.
class TransferClient {
 public:
  TransferClient(const DaemonConnector& connector, const Transfer& transfer,
                 const StagingClientOptions& options, ReportWriter& writer)
      : connector_(connector),
        options_(options),
        runtime_(options.runtime),
        writer_(writer),
        renderer_(options.output,
                  fmt::format("{} {:?}",
                              transfer.direction == Direction::kStageIn ? "stage-in" : "stage-out",
                              transfer.store_path),
                  runtime_.get_time()),
        request_{{runtime_.get_random()}, transfer},
        node_(connector.local_node) {}

  Result<staging::Totals> run_transfer() {
    while (true) {
      ASSIGN_OR_RETURN(DaemonChannel channel, find_coordinator());
      writer_.add_event(Retraction{});
      Result<staging::Totals> totals = poll_until_finished(channel);
      if (totals) {
        renderer_.show_summary(totals->copied_file_count, totals->copied_bytes,
                               runtime_.get_time());
        return totals;
      }
      RETURN_IF_ERROR(check_interruption());
      request_.earlier_root_attempts.push_back(request_.root_attempt);
      if (request_.earlier_root_attempts.size() == kMaxStartCount) return totals;
      renderer_.show_message(fmt::format("restarting: the coordinator, rank {}, failed: {}", node_,
                                         totals.get_error().to_string()));
      select_next_node();
    }
  }

 private:
  Status check_interruption() {
    is_interrupted_ = is_interrupted_ || options_.is_interrupted();
    return is_interrupted_ ? Error{ECANCELED, "staging was interrupted"} : Status();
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

  Result<staging::Totals> poll_until_finished(DaemonChannel& channel) {
    TimePoint available_time = runtime_.get_time();
    while (true) {
      RETURN_IF_ERROR(check_interruption());
      ASSIGN_OR_RETURN(const auto update, call_session(channel, staging::PollJob{}, kReplyTimeout));
      for (const ReportEvent& event : update.events) writer_.add_event(event);
      if (update.totals) return *update.totals;
      const TimePoint now = runtime_.get_time();
      if (update.is_available) available_time = now;
      if (now - available_time > kLeaseTimeout) return Error{kLeaseEnded};
      renderer_.show_progress(update.progress, now);
    }
  }

  const DaemonConnector& connector_;
  const StagingClientOptions& options_;
  const ClientRuntime& runtime_;
  ReportWriter& writer_;
  ProgressRenderer renderer_;
  staging::OpenJob request_;
  NodeId node_;
  bool is_interrupted_ = false;
};

}  // namespace

ClientRuntime make_system_client_runtime() {
  const auto get_random = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  };
  return {[] { return std::chrono::steady_clock::now(); },
          [](Duration duration) { std::this_thread::sleep_for(duration); }, get_random};
}

Status run_transfers(const DaemonConnector& connector, std::vector<Transfer> transfers,
                     const StagingClientOptions& options) {
  RETURN_IF_ERROR(normalize_transfers(transfers));
  // The store may be about to end, so the files are copied even if the report cannot be written.
  if (const Status status = check_report_path(options.report_path); !status) {
    std::fprintf(options.output, "warning: %s\n", status.get_error().to_string().c_str());
  }
  ReportWriter writer(options.report_path);
  Status job_status;
  uint64_t failure_count = 0;
  for (const Transfer& transfer : transfers) {
    writer.begin_transfer(transfer.archive_directory);
    if (job_status) {
      const auto totals = TransferClient(connector, transfer, options, writer).run_transfer();
      if (totals) {
        failure_count += totals->failure_count;
        continue;
      }
      job_status = totals.get_error();
    }
    writer.add_event(make_unlisted_record("", job_status.get_error().to_string()));
  }
  Status report_status = writer.write_report([&](const ReportLine& line) {
    std::fprintf(options.output, "%s\n", describe_failure(line).c_str());
  });
  RETURN_IF_ERROR(job_status);
  if (failure_count == 0) return report_status;
  return make_error(EIO, "staging failed for {} files or directories{}", failure_count,
                    report_status ? "" : "; " + report_status.get_error().to_string());
}

}  // namespace mayfly
