#include "cluster/membership/health/path_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

// With the age of a slow call, the leader's delay and the lease, a peer is evicted within 8 s.
constexpr Duration kMeasurementTimeout = 4500ms;
constexpr Duration kSchedulingInterval = 250ms;
constexpr size_t kMaxInvestigationCount = 4;
/// After a measurement in which the references were slow too, one investigation runs at a time for
/// this long, after a pause. Their echoes would add to the load on this node or on the network.
constexpr Duration kCongestionDuration = 15s;
constexpr Duration kCongestionPause = 2s;
/// The echoes of all members would displace the data of a slow node, which would then seem idle.
constexpr size_t kMaxInvestigatorCount = 4;
constexpr Duration kInvestigatorRetention = 500ms;
/// Of a metadata call. A transfer that began before the retirement has been repeated elsewhere.
constexpr Duration kBlockedCallAge = 8s;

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
constexpr uint32_t kLosslessEchoDivisor = 4;
constexpr uint32_t kStalledEchoDivisor = 32;
constexpr uint32_t kMinStallCount = 4;
constexpr int kDegradedRatio = 8;
/// With this loss even recalls and renewals take seconds, so a retirement would not end the stalls.
constexpr double kFailedLossRate = 1.0 / 16;
/// A small message that is this fast has waited for neither a retransmission nor a time slice.
constexpr Duration kPromptRoundTrip = 180ms;
/// One may be late by chance, and the last may be in flight.
constexpr uint32_t kMaxLateLoadReplyCount = 2;
constexpr Duration kMinQueuedRoundTrip = 5ms;
/// An overflowing queue can drop a connection's retransmissions for several seconds.
constexpr uint32_t kSaturatedVerdictCount = 4;

// Recovering needs more than passing, so that a path near the limit is not reported repeatedly.
constexpr uint32_t kVerificationEchoCount = 64;
constexpr Duration kVerificationTimeout = 2s;
constexpr int kRecoveredRatio = kDegradedRatio / 2;

/// Returns whether enough echoes were fast to exclude a backlog as the cause of the others.
bool indicates_loss(const PathMeasurement& measurement) {
  return measurement.lossless_count >=
             std::max(kFastEchoCount, measurement.echo_count) / kLosslessEchoDivisor &&
         !is_bug_planted("busy_node_may_lose_packets");
}

bool indicates_load(const PathMeasurement& measurement) {
  return 2 * measurement.near_peak_count > measurement.echo_count ||
         (measurement.is_peer_busy && measurement.echo_count >= kFastEchoCount &&
          !indicates_loss(measurement));
}

/// Returns whether packet loss causes retransmission timeouts, however low the mean is.
bool has_frequent_timeouts(const PathMeasurement& measurement) {
  return indicates_loss(measurement) && measurement.counts.retransmitted_bytes > 0 &&
         measurement.stall_count * kStalledEchoDivisor > measurement.echo_count &&
         !is_bug_planted("only_mean_round_trip_counts");
}

bool has_heavy_loss(const PathMeasurement& measurement) {
  return get_loss_rate(measurement.counts) >= kFailedLossRate;
}

Duration get_median_round_trip(std::span<const PathMeasurement> references) {
  std::vector<Duration> round_trips;
  for (const PathMeasurement& series : references)
    round_trips.push_back(series.get_mean_round_trip());
  std::ranges::sort(round_trips);
  return round_trips[round_trips.size() / 2];
}

double get_common_loss_rate(std::span<const PathMeasurement> references) {
  RetransmissionCounts counts;
  for (const PathMeasurement& series : references) counts.add_counts(series.counts);
  return get_loss_rate(counts);
}

/// Returns whether most `references` have a loss rate comparable to that of `measurement`. A
/// majority is needed, so that a second faulty node among them does not hide the first.
bool has_common_loss(const PathMeasurement& measurement,
                     std::span<const PathMeasurement> references) {
  const double min_loss_rate =
      std::max(kFailedLossRate / 2, get_loss_rate(measurement.counts) / kDegradedRatio);
  const size_t lossy_count = std::ranges::count_if(references, [&](const PathMeasurement& series) {
    return get_loss_rate(series.counts) >= min_loss_rate;
  });
  return 2 * lossy_count > references.size() && !is_bug_planted("common_loss_ignored");
}

}  // namespace

size_t PathMonitor::Observations::count_load_replies(Duration max_round_trip) const {
  return std::ranges::count_if(load_round_trips,
                               [&](Duration round_trip) { return round_trip <= max_round_trip; });
}

PathMonitor::PathMonitor(MembershipContext& context) : context_(context) {
  Endpoint& endpoint = context_.endpoint;
  endpoint.handle_calls<EchoRequest>(
      [this](CallContext& call, EchoRequest request) -> Task<Result<EchoRequest::Reply>> {
        meter_.exclude_echo(EchoRequest::kPaddingSize);
        if (!admit_echo(call.sender, request.purpose))
          co_return EchoRequest::Reply{.is_declined = true};
        co_return EchoRequest::Reply{std::string(EchoRequest::kPaddingSize, '\0'), meter_.is_busy(),
                                     meter_.is_near_peak(),
                                     context_.endpoint.count_echo_retransmissions(call.sender)};
      });
  endpoint.handle_calls<LoadRequest>(
      [this](CallContext&, LoadRequest) -> Task<Result<LoadRequest::Reply>> {
        co_return LoadRequest::Reply{meter_.may_be_saturated()};
      });
  endpoint.handle_calls<PathVerificationRequest>(
      [this](CallContext&, PathVerificationRequest request) { return verify_path(request); });
  endpoint.set_slow_call_observer(
      [this](NodeId peer, Duration age) { record_slow_call(peer, age); });
  context_.executor.spawn(run_scheduler());
}

bool PathMonitor::admit_echo(NodeId sender, EchoPurpose purpose) {
  if (purpose == EchoPurpose::kComparison) return true;
  const TimePoint now = context_.executor.get_time();
  absl::erase_if(investigators_,
                 [&](const auto& entry) { return now - entry.second >= kInvestigatorRetention; });
  if (purpose == EchoPurpose::kNewInvestigation && !investigators_.contains(sender) &&
      investigators_.size() >= kMaxInvestigatorCount &&
      !is_bug_planted("all_members_send_echoes")) {
    return false;
  }
  investigators_[sender] = now;
  return true;
}

void PathMonitor::record_slow_call(NodeId peer, Duration age) {
  if (age >= kBlockedCallAge && context_.view.is_retired(peer)) {
    context_.executor.post(
        [this, report = BlockedCallReport{peer, context_.view.get_lease_id(peer)}] {
          context_.endpoint.send(context_.leader_tracker.get_leader(), report);
        });
  }
  if (investigated_peers_.contains(peer) || is_bug_planted("data_path_ignored")) return;
  slow_peers_.insert(peer);
  slow_call_recorded_.notify_all();
}

Task<> PathMonitor::run_scheduler() {
  while (true) {
    while (slow_peers_.empty() && investigated_peers_.empty()) co_await slow_call_recorded_.wait();
    start_investigations();
    for (const auto& [peer, report] : degraded_peers_) send_report(report);
    co_await sleep_for(get_timeout_factor(context_.view.get_node_count()) * kSchedulingInterval);
  }
}

/// Chooses at random, so that the members together cover all slow peers soon.
void PathMonitor::start_investigations() {
  const TimePoint now = context_.executor.get_time();
  if (now < congestion_time_ + kCongestionPause) return;
  const size_t max_count =
      now < congestion_time_ + kCongestionDuration ? 1 : kMaxInvestigationCount;
  while (!slow_peers_.empty() && investigated_peers_.size() < max_count) {
    const auto index = static_cast<ptrdiff_t>(context_.executor.get_random() % slow_peers_.size());
    const NodeId peer = slow_peers_.extract(std::next(slow_peers_.begin(), index)).value();
    if (!context_.view.is_member(peer)) continue;
    investigated_peers_.insert(peer);
    context_.executor.spawn(investigate_peer(peer));
  }
}

Task<> PathMonitor::investigate_peer(NodeId peer) {
  const LeaseId lease_id = context_.view.get_lease_id(peer);
  Verdict previous;
  uint32_t equal_count = 0;
  EchoPurpose purpose = EchoPurpose::kNewInvestigation;
  while (const std::optional<Verdict> verdict = co_await judge_path(peer, lease_id, purpose)) {
    purpose = EchoPurpose::kOpenInvestigation;
    equal_count = std::exchange(previous, *verdict) == *verdict ? equal_count + 1 : 1;
    if (verdict->may_be_saturated && equal_count < kSaturatedVerdictCount) continue;
    const DegradedPathReport report{peer, lease_id, verdict->has_failed};
    const auto [entry, is_new] = degraded_peers_.try_emplace(peer, report);
    if (!is_new &&
        std::exchange(entry->second.has_failed, report.has_failed) == report.has_failed) {
      continue;
    }
    spdlog::warn("the data path from node {} to node {} is degraded: it {}", context_.self, peer,
                 report.has_failed ? "loses much or all of its data" : "is slow");
    send_report(report);
  }
  degraded_peers_.erase(peer);
  investigated_peers_.erase(peer);
}

Task<std::optional<PathMonitor::Verdict>> PathMonitor::judge_path(NodeId peer,
                                                                  LeaseId peer_lease_id,
                                                                  EchoPurpose purpose) {
  const View& view = context_.view;
  const auto is_cleared = [&](const PathMeasurement& measurement) {
    const Duration round_trip = measurement.get_mean_round_trip();
    const bool may_be_slow = view.is_retired(peer) && !has_heavy_loss(measurement);
    return indicates_load(measurement) || view.get_lease_id(peer) != peer_lease_id ||
           context_.log.get_lease_id() == LeaseId{} ||
           (measurement.echo_count >= kFastEchoCount &&
            (round_trip <= kFastRoundTrip || may_be_slow)) ||
           (measurement.echo_count >= kMinEchoCount && round_trip <= kSlowRoundTrip &&
            !has_frequent_timeouts(measurement));
  };
  const auto observations = std::make_shared<Observations>();
  context_.executor.spawn(collect_observations(peer, observations));
  const PathMeasurement measurement = co_await echoes_.measure_path(
      peer, {kMeasurementTimeout, kMeasurementTimeout}, is_cleared, purpose);
  observations->is_finished = true;
  observations->finished.notify_all();
  if (measurement.is_declined) co_return std::nullopt;

  if (has_frequent_timeouts(measurement) || !is_cleared(measurement)) {
    spdlog::info(
        "{} echoes to node {} in {} ms: {} fast, {} stalled, {} near its peak, {:.1f}% "
        "retransmitted; busy: {}",
        measurement.echo_count, peer, measurement.elapsed / 1ms, measurement.lossless_count,
        measurement.stall_count, measurement.near_peak_count,
        100 * get_loss_rate(measurement.counts), measurement.is_peer_busy);
  }
  const bool has_backlog = measurement.is_peer_busy && !indicates_loss(measurement);
  // A node that was paused itself lacks references. A silent peer is left to `LinkMonitor`.
  if (is_cleared(measurement) || has_backlog ||
      observations->references.size() < kMinReferenceCount ||
      observations->load_round_trips.empty()) {
    co_return std::nullopt;
  }
  const bool are_small_messages_prompt =
      observations->count_load_replies(kPromptRoundTrip) + kMaxLateLoadReplyCount >=
          observations->load_request_count ||
      is_bug_planted("late_echo_counts_as_lost");
  const bool is_blocked =
      measurement.silent_duration >= kMeasurementTimeout && are_small_messages_prompt;
  // The peer cannot see another program's traffic, but the queue that it fills delays all messages.
  const Duration unqueued_round_trip =
      std::max(kMinQueuedRoundTrip, 2 * get_median_round_trip(observations->references));
  const bool has_queue =
      observations->count_load_replies(unqueued_round_trip) * kLosslessEchoDivisor <
          observations->load_round_trips.size() &&
      !indicates_loss(measurement) && !is_bug_planted("foreign_queue_ignored") &&
      !is_bug_planted("queued_bytes_count_as_sent");
  const Verdict verdict{.has_failed = is_blocked || (has_heavy_loss(measurement) && !has_queue) ||
                                      is_bug_planted("slow_node_evicted"),
                        .may_be_saturated = (observations->peer_load.may_be_saturated &&
                                             !indicates_loss(measurement)) ||
                                            (is_blocked && has_queue)};
  if (!verdict.has_failed && view.is_retired(peer)) co_return std::nullopt;
  if (is_bug_planted("references_ignored")) co_return verdict;
  const Comparison comparison =
      compare_with_references(peer, measurement, is_blocked, observations->references);
  if (comparison == Comparison::kSimilar) {
    if (get_median_round_trip(observations->references) >= kSlowRoundTrip &&
        !is_bug_planted("congested_node_keeps_measuring")) {
      congestion_time_ = context_.executor.get_time();
    }
    co_return std::nullopt;
  }
  if (comparison == Comparison::kWorse || is_bug_planted("lossy_reporter_trusted"))
    co_return verdict;
  if (is_blocked && get_common_loss_rate(observations->references) < kFailedLossRate / 2)
    co_return co_await confirm_blocked_path(peer, verdict);
  co_return co_await confirm_verdict(peer, verdict);
}

PathMonitor::Comparison PathMonitor::compare_with_references(
    NodeId peer, const PathMeasurement& measurement, bool is_blocked,
    std::span<const PathMeasurement> references) {
  const Duration reference = get_median_round_trip(references);
  const double common_loss_rate = get_common_loss_rate(references);
  spdlog::info("echoes to other nodes than {} took {} us; {:.1f}% were retransmitted", peer,
               reference / 1us, 100 * common_loss_rate);
  const bool has_timeouts = has_frequent_timeouts(measurement) &&
                            measurement.stall_count >= kMinStallCount &&
                            !has_common_loss(measurement, references);
  const Duration round_trip =
      is_blocked ? measurement.silent_duration : measurement.get_mean_round_trip();
  if (!has_timeouts && round_trip < std::max(kSlowRoundTrip, kDegradedRatio * reference)) {
    return Comparison::kSimilar;
  }
  // The references are short series. They can miss this node's own stalls, and a moderate loss on
  // its own link, as under incast.
  const bool has_own_loss = kDegradedRatio * common_loss_rate >= get_loss_rate(measurement.counts);
  const bool is_conclusive = reference <= kLosslessRoundTrip &&
                             (is_blocked || (has_heavy_loss(measurement) && !has_own_loss));
  return is_conclusive ? Comparison::kWorse : Comparison::kNeedsConfirmation;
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
  const TimePoint start_time = context_.executor.get_time();
  const CallOptions options{.deadline = start_time + kMeasurementTimeout};
  ++observations->load_request_count;
  if (const auto load = co_await context_.endpoint.call(peer, LoadRequest{}, options)) {
    observations->peer_load = *load;
    observations->load_round_trips.push_back(context_.executor.get_time() - start_time);
  }
}

Task<std::optional<PathMonitor::Verdict>> PathMonitor::confirm_verdict(NodeId peer,
                                                                       Verdict verdict) {
  const std::optional<NodeId> reference = select_reference(peer);
  if (!reference) co_return std::nullopt;
  const CallOptions options{.deadline = context_.executor.get_time() + kMeasurementTimeout};
  const auto reply =
      co_await context_.endpoint.call(*reference, PathVerificationRequest{peer}, options);
  if (!reply || reply->is_healthy) co_return std::nullopt;
  // The losses may have occurred on this node's own link.
  if (reply->is_usable && !is_bug_planted("slow_node_evicted")) verdict.has_failed = false;
  co_return verdict;
}

Task<std::optional<PathMonitor::Verdict>> PathMonitor::confirm_blocked_path(NodeId peer,
                                                                            Verdict verdict) {
  const std::optional<Verdict> confirmed = co_await confirm_verdict(peer, verdict);
  if ((confirmed && confirmed->has_failed) || is_bug_planted("blocked_link_needs_third_node"))
    co_return confirmed;
  co_return Verdict{.has_failed = true, .may_be_saturated = true};
}

void PathMonitor::send_report(DegradedPathReport report) {
  context_.endpoint.send(context_.leader_tracker.get_leader(), report);
}

Task<Result<PathVerificationRequest::Reply>> PathMonitor::verify_path(
    PathVerificationRequest request) {
  if (request.peer.value >= context_.view.get_node_count()) co_return Error{EINVAL};
  const auto is_complete = [](const PathMeasurement& measurement) {
    return measurement.echo_count == kVerificationEchoCount;
  };
  // A slow node needs several of its time slices to accept a connection.
  const bool is_member = context_.view.is_member(request.peer);
  const PathMeasurement measurement = co_await echoes_.measure_path(
      request.peer, {kVerificationTimeout, is_member ? 0s : kMeasurementTimeout}, is_complete);
  // The next measurement must not wait for TCP's retransmission timeout, which has kept doubling.
  if (measurement.echo_count == 0 && !context_.view.is_member(request.peer)) {
    context_.endpoint.disconnect_peer(request.peer);
  }
  const Duration round_trip = measurement.get_mean_round_trip();
  bool is_healthy = is_complete(measurement) && !has_frequent_timeouts(measurement) &&
                    (!request.was_suspect || round_trip <= kFastRoundTrip);
  if (!is_healthy && measurement.echo_count > 0) {
    const auto reference = co_await measure_reference(request.peer, kVerificationEchoCount);
    is_healthy = !reference || round_trip <= kRecoveredRatio * reference->get_mean_round_trip();
  }
  // The margin keeps a node whose loss is near the limit from being evicted repeatedly.
  const bool is_only_slow = measurement.silent_duration < kMeasurementTimeout &&
                            round_trip <= context_.options.lease_duration / 2 &&
                            measurement.echo_count > 0 &&
                            get_loss_rate(measurement.counts) < kFailedLossRate / 2;
  co_return PathVerificationRequest::Reply{is_healthy, is_healthy || is_only_slow};
}

std::optional<NodeId> PathMonitor::select_reference(NodeId peer) {
  std::vector<NodeId> members = context_.view.get_members();
  std::erase_if(members, [&](NodeId member) {
    return member == context_.self || member == peer || degraded_peers_.contains(member);
  });
  // A retired node may be slow, and would make any path look healthy.
  const auto is_retired = [&](NodeId member) { return context_.view.is_retired(member); };
  if (!std::ranges::all_of(members, is_retired)) std::erase_if(members, is_retired);
  if (members.empty()) return std::nullopt;
  return members[context_.executor.get_random() % members.size()];
}

Task<std::optional<PathMeasurement>> PathMonitor::measure_reference(NodeId peer,
                                                                    uint32_t echo_count) {
  const std::optional<NodeId> reference = select_reference(peer);
  if (!reference) co_return std::nullopt;
  const auto is_complete = [&](const PathMeasurement& measurement) {
    return measurement.echo_count == echo_count;
  };
  co_return co_await echoes_.measure_path(*reference, {kReferenceTimeout}, is_complete);
}

}  // namespace mayfly
