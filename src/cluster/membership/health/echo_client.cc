#include "cluster/membership/health/echo_client.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kEchoRetryInterval = 100ms;
constexpr Duration kEchoRepeatInterval = 1500ms;
/// Such an echo has met neither a retransmission timeout nor the backlog of a saturated link.
constexpr Duration kUnqueuedRoundTrip = 30ms;
/// TCP repairs most losses within a few round trips, and the others after at least 200 ms.
constexpr Duration kStalledRoundTrip = 180ms;

/// Adds the growth from `previous` to `current`. The totals of a restarted peer begin at 0 again.
void add_growth(RetransmissionCounts& counts, RetransmissionCounts previous,
                RetransmissionCounts current) {
  if (current.sent_bytes < previous.sent_bytes ||
      current.retransmitted_bytes < previous.retransmitted_bytes) {
    return;
  }
  counts.add_counts({current.sent_bytes - previous.sent_bytes,
                     current.retransmitted_bytes - previous.retransmitted_bytes});
}

}  // namespace

double get_loss_rate(RetransmissionCounts counts) {
  if (counts.sent_bytes == 0) return 0;
  return static_cast<double>(counts.retransmitted_bytes) / static_cast<double>(counts.sent_bytes);
}

Task<PathMeasurement> EchoClient::measure_path(
    NodeId peer, Timeouts timeouts, std::function<bool(const PathMeasurement&)> is_complete,
    EchoPurpose purpose) {
  const TimePoint start_time = executor_.get_time();
  TimePoint reply_time = start_time;
  const auto get_deadline = [&] {
    return std::max(start_time + timeouts.series, reply_time + timeouts.echo);
  };
  RetransmissionCounts own_totals = endpoint_.count_echo_retransmissions(peer);
  std::optional<RetransmissionCounts> peer_totals;
  PathMeasurement measurement;
  while (!is_complete(measurement)) {
    const auto reply = co_await exchange_echo(peer, purpose, get_deadline());
    if (reply && reply->is_declined) co_return PathMeasurement{.is_declined = true};
    if (reply) {
      if (purpose == EchoPurpose::kNewInvestigation) purpose = EchoPurpose::kOpenInvestigation;
      reply_time = executor_.get_time();
      ++measurement.echo_count;
      const Duration round_trip = reply_time - start_time - measurement.elapsed;
      if (round_trip <= kUnqueuedRoundTrip) ++measurement.lossless_count;
      if (round_trip >= kStalledRoundTrip) ++measurement.stall_count;
      if (reply->is_near_peak) ++measurement.near_peak_count;
      measurement.is_peer_busy = reply->is_busy;
      add_growth(measurement.counts, peer_totals.value_or(reply->totals), reply->totals);
      peer_totals = reply->totals;
    } else if (executor_.get_time() < get_deadline()) {
      co_await sleep_for(kEchoRetryInterval);
    }
    const RetransmissionCounts totals = endpoint_.count_echo_retransmissions(peer);
    add_growth(measurement.counts, std::exchange(own_totals, totals), totals);
    const TimePoint now = executor_.get_time();
    measurement.elapsed = now - start_time;
    measurement.silent_duration = now - reply_time;
    if (now >= (reply ? start_time + timeouts.series : get_deadline())) break;
  }
  co_return measurement;
}

Task<Result<EchoRequest::Reply>> EchoClient::exchange_echo(NodeId peer, EchoPurpose purpose,
                                                           TimePoint deadline) {
  const auto exchange = std::make_shared<Exchange>();
  exchange->purpose = purpose;
  for (uint32_t flow = answered_flows_[peer]; !exchange->result; ++flow) {
    const uint32_t connection = is_bug_planted("one_echo_connection") ? 0 : flow;
    executor_.spawn(call_peer(peer, {.deadline = deadline, .flow = connection}, exchange));
    const TimePoint repeat_time = executor_.get_time() + kEchoRepeatInterval;
    if (!exchange->result) {
      co_await exchange->finished.wait(repeat_time < deadline ? repeat_time : kNoDeadline);
    }
  }
  co_return std::move(*exchange->result);
}

Task<> EchoClient::call_peer(NodeId peer, CallOptions options, std::shared_ptr<Exchange> exchange) {
  const EchoRequest request{std::string(EchoRequest::kPaddingSize, '\0'), exchange->purpose};
  auto result = co_await endpoint_.call(peer, request, options);
  if (result) meter_.exclude_echo(EchoRequest::kPaddingSize);
  if (exchange->result) co_return;
  if (result) answered_flows_[peer] = options.flow % kEchoConnectionCount;
  exchange->result = std::move(result);
  exchange->finished.notify_all();
}

}  // namespace mayfly
