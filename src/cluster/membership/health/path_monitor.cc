#include "cluster/membership/health/path_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

// With the age of a slow call, the leader's delay and the lease, a peer is evicted within 8 s.
constexpr Duration kMeasurementTimeout = 4500ms;
constexpr Duration kEchoRetryInterval = 100ms;
constexpr Duration kSchedulingInterval = 250ms;
constexpr size_t kMaxInvestigationCount = 4;

// A path passes with a few fast echoes, or with more that are not slow.
constexpr Duration kFastRoundTrip = 2ms;
constexpr uint32_t kFastEchoCount = 8;
constexpr Duration kSlowRoundTrip = 60ms;
constexpr uint32_t kMinEchoCount = 16;

constexpr Duration kObservationInterval = 500ms;
constexpr Duration kReferenceTimeout = 1s;
constexpr size_t kMinReferenceCount = 3;
/// One retransmission timeout among `kMinEchoCount` echoes raises their mean above this.
constexpr Duration kLosslessRoundTrip = 10ms;
/// Such an echo has met neither a retransmission timeout nor the backlog of a saturated link.
constexpr Duration kUnqueuedRoundTrip = kSlowRoundTrip / 2;
constexpr uint32_t kLosslessEchoDivisor = 4;
/// TCP repairs most losses within a few round trips, and the others after at least 200 ms.
constexpr Duration kStalledRoundTrip = 180ms;
constexpr uint32_t kStalledEchoDivisor = 32;
constexpr uint32_t kMinStallCount = 4;
constexpr int kStalledReferenceDivisor = 4;
constexpr int kDegradedRatio = 8;
/// An overflowing queue can drop a connection's retransmissions for several seconds.
constexpr uint32_t kMaxBlockedUnderLoadCount = 4;

// Rejoining needs more than passing, so that a path near the limit is not evicted repeatedly.
constexpr uint32_t kVerificationEchoCount = 64;
constexpr Duration kVerificationTimeout = 2s;
constexpr int kRecoveredRatio = kDegradedRatio / 2;

std::string make_padding() { return std::string(EchoRequest::kPaddingSize, '\0'); }

}  // namespace

bool PathMonitor::Measurement::indicates_loss() const {
  return lossless_count >= std::max(kFastEchoCount, echo_count) / kLosslessEchoDivisor &&
         !is_bug_planted("busy_node_may_lose_packets");
}

bool PathMonitor::Measurement::indicates_load() const {
  return 2 * near_peak_count > echo_count ||
         (is_peer_busy && echo_count >= kFastEchoCount && !indicates_loss());
}

bool PathMonitor::Measurement::has_frequent_timeouts() const {
  return indicates_loss() && stall_count * kStalledEchoDivisor > echo_count &&
         !is_bug_planted("only_mean_round_trip_counts");
}

PathMonitor::PathMonitor(MembershipContext& context) : context_(context) {
  Endpoint& endpoint = context_.endpoint;
  endpoint.handle_calls<EchoRequest>(
      [this](CallContext&, EchoRequest) -> Task<Result<EchoRequest::Reply>> {
        meter_.exclude_echo(EchoRequest::kPaddingSize);
        co_return EchoRequest::Reply{make_padding(), meter_.is_busy(), meter_.is_near_peak()};
      });
  endpoint.handle_calls<LoadRequest>(
      [this](CallContext&, LoadRequest) -> Task<Result<LoadRequest::Reply>> {
        co_return LoadRequest::Reply{meter_.may_be_saturated()};
      });
  endpoint.handle_calls<PathVerificationRequest>(
      [this](CallContext&, PathVerificationRequest request) { return verify_path(request); });
  endpoint.set_slow_call_observer([this](NodeId peer) { record_slow_call(peer); });
  context_.executor.spawn(run_scheduler());
}

void PathMonitor::record_slow_call(NodeId peer) {
  if (investigated_peers_.contains(peer) || is_bug_planted("data_path_ignored")) return;
  slow_peers_.insert(peer);
  slow_call_recorded_.notify_all();
}

Task<> PathMonitor::run_scheduler() {
  while (true) {
    while (slow_peers_.empty() && investigated_peers_.empty()) co_await slow_call_recorded_.wait();
    start_investigations();
    for (const auto& [peer, lease_id] : degraded_peers_) send_report({peer, lease_id});
    co_await sleep_for(get_timeout_factor(context_.view.get_node_count()) * kSchedulingInterval);
  }
}

/// Chooses at random, so that the members together cover all slow peers soon.
void PathMonitor::start_investigations() {
  while (!slow_peers_.empty() && investigated_peers_.size() < kMaxInvestigationCount) {
    const auto index = static_cast<ptrdiff_t>(context_.executor.get_random() % slow_peers_.size());
    const NodeId peer = slow_peers_.extract(std::next(slow_peers_.begin(), index)).value();
    if (!context_.view.is_member(peer)) continue;
    investigated_peers_.insert(peer);
    context_.executor.spawn(investigate_peer(peer));
  }
}

Task<> PathMonitor::investigate_peer(NodeId peer) {
  const LeaseId lease_id = context_.view.get_lease_id(peer);
  uint32_t blocked_count = 0;
  while (true) {
    const Verdict verdict = co_await judge_path(peer, lease_id);
    if (verdict == Verdict::kNotDegraded) break;
    if (verdict == Verdict::kBlockedUnderLoad && ++blocked_count < kMaxBlockedUnderLoadCount) {
      continue;
    }
    if (degraded_peers_.emplace(peer, lease_id).second) {
      spdlog::warn("the data path from node {} to node {} is degraded", context_.self, peer);
      send_report({peer, lease_id});
    }
  }
  degraded_peers_.erase(peer);
  investigated_peers_.erase(peer);
}

Task<PathMonitor::Verdict> PathMonitor::judge_path(NodeId peer, LeaseId peer_lease_id) {
  const auto is_cleared = [&](const Measurement& measurement) {
    const Duration round_trip = measurement.get_mean_round_trip();
    return measurement.indicates_load() || context_.view.get_lease_id(peer) != peer_lease_id ||
           context_.log.get_lease_id() == LeaseId{} ||
           (measurement.echo_count >= kFastEchoCount && round_trip <= kFastRoundTrip) ||
           (measurement.echo_count >= kMinEchoCount && round_trip <= kSlowRoundTrip &&
            !measurement.has_frequent_timeouts());
  };
  const auto observations = std::make_shared<Observations>();
  context_.executor.spawn(collect_observations(peer, observations));
  const Measurement measurement = co_await measure_path(peer, kMeasurementTimeout, is_cleared);
  observations->is_finished = true;
  observations->finished.notify_all();

  const std::vector<Measurement>& references = observations->references;
  if (measurement.has_frequent_timeouts() || !is_cleared(measurement)) {
    spdlog::info("{} echoes to node {} in {} ms: {} fast, {} stalled, {} near its peak; busy: {}",
                 measurement.echo_count, peer, measurement.elapsed / 1ms,
                 measurement.lossless_count, measurement.stall_count, measurement.near_peak_count,
                 measurement.is_peer_busy);
  }
  const bool has_backlog = measurement.is_peer_busy && !measurement.indicates_loss();
  // A node that was paused itself lacks references. A silent peer is left to `LinkMonitor`.
  if (is_cleared(measurement) || has_backlog || references.size() < kMinReferenceCount ||
      !observations->peer_load) {
    co_return Verdict::kNotDegraded;
  }
  const bool is_worse = co_await is_outlier(peer, measurement, references);
  if (!is_worse && !is_bug_planted("references_ignored")) co_return Verdict::kNotDegraded;
  const bool may_be_saturated =
      observations->peer_load->may_be_saturated && !measurement.indicates_loss();
  co_return may_be_saturated ? Verdict::kBlockedUnderLoad : Verdict::kDegraded;
}

Task<bool> PathMonitor::is_outlier(NodeId peer, Measurement measurement,
                                   std::vector<Measurement> references) {
  std::ranges::sort(references, {}, &Measurement::get_mean_round_trip);
  const Duration reference = references[references.size() / 2].get_mean_round_trip();
  const auto stalled_count = std::ranges::count_if(references, [](const Measurement& other) {
    return other.stall_count > 0 || other.echo_count < kMinEchoCount;
  });
  spdlog::info("echoes to other nodes than {} took {} us; {} of {} series stalled", peer,
               reference / 1us, stalled_count, references.size());
  // A node that loses packets itself has timeouts with most of its references too.
  if (measurement.has_frequent_timeouts() && measurement.stall_count >= kMinStallCount &&
      kStalledReferenceDivisor * stalled_count < std::ssize(references)) {
    co_return true;
  }
  if (measurement.get_mean_round_trip() < std::max(kSlowRoundTrip, kDegradedRatio * reference)) {
    co_return false;
  }
  if (reference <= kLosslessRoundTrip || is_bug_planted("lossy_reporter_trusted")) co_return true;
  // If this node loses packets, any one of its connections can stall for seconds.
  co_return co_await confirm_degradation(peer);
}

Task<> PathMonitor::collect_observations(NodeId peer, std::shared_ptr<Observations> observations) {
  TimePoint next_time = context_.executor.get_time() + kObservationInterval;
  while (!observations->is_finished && !co_await observations->finished.wait(next_time)) {
    next_time = context_.executor.get_time() + kObservationInterval;
    context_.executor.spawn(request_load(peer, observations));
    if (const auto reference = co_await measure_reference(peer, kMinEchoCount)) {
      observations->references.push_back(*reference);
    }
  }
}

Task<> PathMonitor::request_load(NodeId peer, std::shared_ptr<Observations> observations) {
  const CallOptions options{.deadline = context_.executor.get_time() + kMeasurementTimeout};
  if (const auto load = co_await context_.endpoint.call(peer, LoadRequest{}, options)) {
    observations->peer_load = *load;
  }
}

Task<bool> PathMonitor::confirm_degradation(NodeId peer) {
  const std::optional<NodeId> reference = select_reference(peer);
  if (!reference) co_return false;
  const CallOptions options{.deadline = context_.executor.get_time() + kMeasurementTimeout};
  const auto reply =
      co_await context_.endpoint.call(*reference, PathVerificationRequest{peer}, options);
  co_return reply && !reply->is_healthy;
}

void PathMonitor::send_report(DegradedPathReport report) {
  context_.endpoint.send(context_.leader_tracker.get_leader(), report);
}

Task<Result<PathVerificationRequest::Reply>> PathMonitor::verify_path(
    PathVerificationRequest request) {
  if (request.peer.value >= context_.view.get_node_count()) co_return Error{EINVAL};
  const auto is_complete = [](const Measurement& measurement) {
    return measurement.echo_count == kVerificationEchoCount;
  };
  const Measurement measurement =
      co_await measure_path(request.peer, kVerificationTimeout, is_complete);
  // The next measurement must not wait for TCP's retransmission timeout, which has kept doubling.
  if (measurement.echo_count == 0 && !context_.view.is_member(request.peer)) {
    context_.endpoint.disconnect_peer(request.peer);
  }
  const Duration round_trip = measurement.get_mean_round_trip();
  bool is_healthy =
      is_complete(measurement) && (!request.was_suspect || round_trip <= kFastRoundTrip);
  if (!is_healthy && measurement.echo_count > 0) {
    const auto reference = co_await measure_reference(request.peer, kVerificationEchoCount);
    is_healthy = !reference || round_trip <= kRecoveredRatio * reference->get_mean_round_trip();
  }
  co_return PathVerificationRequest::Reply{is_healthy};
}

Task<PathMonitor::Measurement> PathMonitor::measure_path(
    NodeId peer, Duration timeout, std::function<bool(const Measurement&)> is_complete) {
  const TimePoint start_time = context_.executor.get_time();
  const EchoRequest request{make_padding()};
  Measurement measurement;
  while (measurement.elapsed < timeout && !is_complete(measurement)) {
    const CallOptions options{.deadline = start_time + timeout};
    if (const auto reply = co_await context_.endpoint.call(peer, request, options)) {
      ++measurement.echo_count;
      meter_.exclude_echo(EchoRequest::kPaddingSize);
      const Duration round_trip = context_.executor.get_time() - start_time - measurement.elapsed;
      if (round_trip <= kUnqueuedRoundTrip) ++measurement.lossless_count;
      measurement.is_peer_busy = reply->is_busy;
      if (round_trip >= kStalledRoundTrip) ++measurement.stall_count;
      if (reply->is_near_peak) ++measurement.near_peak_count;
    } else if (context_.executor.get_time() < options.deadline) {
      co_await sleep_for(kEchoRetryInterval);
    }
    measurement.elapsed = context_.executor.get_time() - start_time;
  }
  co_return measurement;
}

std::optional<NodeId> PathMonitor::select_reference(NodeId peer) {
  std::vector<NodeId> members = context_.view.get_members();
  std::erase_if(members, [&](NodeId member) {
    return member == context_.self || member == peer || degraded_peers_.contains(member);
  });
  if (members.empty()) return std::nullopt;
  return members[context_.executor.get_random() % members.size()];
}

Task<std::optional<PathMonitor::Measurement>> PathMonitor::measure_reference(NodeId peer,
                                                                             uint32_t echo_count) {
  const std::optional<NodeId> reference = select_reference(peer);
  if (!reference) co_return std::nullopt;
  const auto is_complete = [&](const Measurement& measurement) {
    return measurement.echo_count == echo_count;
  };
  co_return co_await measure_path(*reference, kReferenceTimeout, is_complete);
}

}  // namespace mayfly
