#include "cluster/membership/health/traffic_meter.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kSamplingInterval = 500ms;
constexpr double kMinBusyBytesPerSecond = 4 * kMiB;
constexpr double kBusyRateDivisor = 32;
constexpr double kNearPeakRateDivisor = 4;
/// Serving a small call takes about as much processor time as transferring this much.
constexpr uint64_t kEquivalentBytesPerCall = 4 * kKiB;

}  // namespace

TrafficMeter::TrafficMeter(Executor& executor, Endpoint& endpoint)
    : executor_(executor), endpoint_(endpoint) {
  executor_.spawn(run_sampling());
}

Task<> TrafficMeter::run_sampling() {
  double peak_rate = 0;
  uint64_t backlog_bytes = 0;
  while (true) {
    const TimePoint start_time = executor_.get_time();
    const EndpointTraffic start = endpoint_.get_traffic();
    co_await sleep_for(kSamplingInterval);
    const EndpointTraffic end = endpoint_.get_traffic();
    const double seconds = std::chrono::duration<double>(executor_.get_time() - start_time).count();
    if (is_bug_planted("echoes_count_as_load")) echo_bytes_ = 0;
    const auto subtract_echoes = [echo_bytes = std::exchange(echo_bytes_, 0)](uint64_t bytes) {
      return bytes - std::min(bytes, echo_bytes);
    };
    const uint64_t received_bytes = subtract_echoes(end.received_bytes - start.received_bytes);
    // The replies to all readers of one file are queued at once, and then take seconds to leave.
    const uint64_t queued_bytes = end.sent_bytes - start.sent_bytes;
    const uint64_t acknowledged_bytes = is_bug_planted("queued_bytes_count_as_sent")
                                            ? queued_bytes
                                            : endpoint_.take_acknowledged_bytes();
    backlog_bytes += queued_bytes;
    backlog_bytes -= std::min(backlog_bytes, acknowledged_bytes);
    const uint64_t sent_bytes = subtract_echoes(acknowledged_bytes);
    const uint64_t other_bytes =
        sent_bytes + (end.served_call_count - start.served_call_count) * kEquivalentBytesPerCall;
    const double receive_rate = static_cast<double>(received_bytes) / seconds;
    peak_rate = std::max(peak_rate, receive_rate);
    const double busy_rate = std::max(kMinBusyBytesPerSecond, peak_rate / kBusyRateDivisor);
    if (is_bug_planted("busy_node_suspected")) continue;
    const bool is_sending_bulk = static_cast<double>(sent_bytes) / seconds >= busy_rate;
    // Frames that a closed connection has dropped are never acknowledged.
    if (!is_sending_bulk && queued_bytes <= acknowledged_bytes) backlog_bytes = 0;
    const bool has_backlog = backlog_bytes >= sent_bytes || is_bug_planted("any_sender_is_excused");
    may_be_saturated_ = receive_rate >= busy_rate || (is_sending_bulk && has_backlog);
    const double other_rate = static_cast<double>(other_bytes) / seconds;
    is_busy_ = receive_rate + other_rate >= busy_rate;
    is_near_peak_ = is_busy_ &&
                    std::max(receive_rate, other_rate) >= peak_rate / kNearPeakRateDivisor &&
                    !is_bug_planted("saturation_counts_as_loss");
  }
}

}  // namespace mayfly
