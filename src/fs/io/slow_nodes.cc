#include "fs/io/slow_nodes.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kEvaluationDuration = 500ms;
/// The reporters must be this part of the members, as a divisor, within the two bounds. On
/// saturated links, a healthy node often loses the packets of a few peers at once.
constexpr uint32_t kReporterDivisor = 6;
constexpr uint32_t kMinReporterCount = 3;
constexpr uint32_t kSufficientReporterCount = 10;
/// The late bytes must be this part of a node's traffic, as a divisor. About half of that traffic
/// is for other nodes, and some transfers of every node are late by chance.
constexpr uint64_t kLateTrafficDivisor = 4;
/// At most this part of the members, as a divisor, or else one, pass their load on to the others.
constexpr uint32_t kSlowMemberDivisor = 8;
/// A node without load cannot tell whether it is still slow, so each notice expires.
constexpr Duration kMinNoticeDuration = 5s;
constexpr Duration kMaxNoticeDuration = 45s;
/// A notice that begins within `kRecurrenceInterval` of the last one's expiry is so many times
/// longer.
constexpr int kRecurrenceFactor = 3;
constexpr Duration kRecurrenceInterval = 60s;

/// A one-way message would make the endpoint ping `peer`, which then owes an answer.
template <Message Request>
Task<> notify_peer(const NodeContext& context, NodeId peer, Request request) {
  const CallOptions options{.deadline = context.executor.get_time() + kCallTimeout};
  std::ignore = co_await context.endpoint.call(peer, request, options);
}

uint64_t count_traffic_bytes(const Endpoint& endpoint) {
  const EndpointTraffic traffic = endpoint.get_traffic();
  return traffic.sent_bytes + traffic.received_bytes;
}

}  // namespace

SlowNodes::SlowNodes(const NodeContext& context) : context_(context) {
  context.endpoint.handle_calls<LateTransferReport>(
      [this](CallContext& call, LateTransferReport report) -> Task<Status> {
        record_report(call.sender, report.byte_count);
        co_return {};
      });
  context.endpoint.handle_calls<SlowNodeNotice>(
      [this](CallContext& call, SlowNodeNotice notice) -> Task<Status> {
        record_notice(call.sender, std::chrono::milliseconds(notice.duration_ms));
        co_return {};
      });
}

void SlowNodes::report_late_transfers(NodeId peer, uint64_t byte_count) {
  if (contains(peer)) return;
  const LateTransferReport report{
      static_cast<uint32_t>(std::min<uint64_t>(byte_count, UINT32_MAX))};
  context_.executor.spawn(notify_peer(context_, peer, report));
}

void SlowNodes::record_report(NodeId reporter, uint64_t byte_count) {
  if (contains(context_.get_self()) || !context_.get_view().is_member(reporter)) return;
  const bool is_first = reporters_.empty();
  reporters_.insert(reporter);
  late_bytes_ += byte_count;
  if (is_first) context_.executor.spawn(evaluate_reports());
}

void SlowNodes::record_notice(NodeId node, Duration duration) {
  if (!context_.get_view().is_member(node)) return;
  const TimePoint expiry = context_.executor.get_time() + std::min(duration, kMaxNoticeDuration);
  if (expiry_times_.insert_or_assign(node, expiry).second)
    context_.executor.spawn(remove_at_expiry(node));
}

Task<> SlowNodes::remove_at_expiry(NodeId node) {
  while (true) {
    const Duration remaining_time = expiry_times_.at(node) - context_.executor.get_time();
    if (remaining_time <= Duration()) break;
    co_await sleep_for(remaining_time);
  }
  expiry_times_.erase(node);
}

Task<> SlowNodes::evaluate_reports() {
  const uint64_t start_bytes = count_traffic_bytes(context_.endpoint);
  co_await sleep_for(kEvaluationDuration);
  const uint64_t traffic_bytes = count_traffic_bytes(context_.endpoint) - start_bytes;
  const uint64_t late_bytes = std::exchange(late_bytes_, 0);
  const size_t reporter_count = std::exchange(reporters_, {}).size();
  const View& view = context_.get_view();
  const uint32_t required_count = std::clamp(view.get_member_count() / kReporterDivisor,
                                             kMinReporterCount, kSufficientReporterCount);
  const bool is_slow =
      reporter_count >= required_count && late_bytes * kLateTrafficDivisor >= traffic_bytes;
  if (!is_slow || is_bug_planted("slow_node_not_announced") ||
      expiry_times_.size() >= std::max(view.get_member_count() / kSlowMemberDivisor, 1U)) {
    co_return;
  }
  const Duration duration = select_notice_duration();
  spdlog::info("node {} asks to be avoided for {} s: {} nodes waited for {} KiB while it moved {}",
               context_.get_self(), duration / 1s, reporter_count, late_bytes / kKiB,
               traffic_bytes / kKiB);
  record_notice(context_.get_self(), duration);
  const SlowNodeNotice notice{static_cast<uint32_t>(duration / 1ms)};
  for (const NodeId member : view.get_members()) {
    if (member != context_.get_self())
      context_.executor.spawn(notify_peer(context_, member, notice));
  }
}

Duration SlowNodes::select_notice_duration() {
  const TimePoint now = context_.executor.get_time();
  notice_duration_ = now < notice_expiry_ + kRecurrenceInterval
                         ? std::min(kRecurrenceFactor * notice_duration_, kMaxNoticeDuration)
                         : kMinNoticeDuration;
  notice_expiry_ = now + notice_duration_;
  return notice_duration_;
}

}  // namespace mayfly
