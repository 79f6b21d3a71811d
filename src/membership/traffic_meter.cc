#include "membership/traffic_meter.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kSamplingInterval = 500ms;
constexpr double kMinBusyBytesPerSecond = 4 * kMiB;
constexpr double kPeakRateDivisor = 32;
/// Serving a small call takes about as much processor time as transferring this much.
constexpr uint64_t kEquivalentBytesPerCall = 4 * kKiB;

}  // namespace

TrafficMeter::TrafficMeter(Executor& executor, const Endpoint& endpoint)
    : executor_(executor), endpoint_(endpoint) {
  executor_.spawn(run_sampling());
}

Task<> TrafficMeter::run_sampling() {
  double busy_rate = kMinBusyBytesPerSecond;
  while (true) {
    const TimePoint start_time = executor_.get_time();
    const EndpointTraffic start = endpoint_.get_traffic();
    co_await sleep_for(kSamplingInterval);
    const EndpointTraffic& end = endpoint_.get_traffic();
    const double seconds = std::chrono::duration<double>(executor_.get_time() - start_time).count();
    const uint64_t received_bytes = end.received_bytes - start.received_bytes;
    const uint64_t other_bytes =
        end.sent_bytes - start.sent_bytes +
        (end.served_call_count - start.served_call_count) * kEquivalentBytesPerCall;
    const double receive_rate = static_cast<double>(received_bytes) / seconds;
    // Sent bytes are counted when they are queued, so their peak can exceed the link's rate.
    busy_rate = std::max(busy_rate, receive_rate / kPeakRateDivisor);
    if (is_bug_planted("busy_node_suspected")) continue;
    is_receiving_bulk_ = receive_rate >= busy_rate;
    is_busy_ = receive_rate + static_cast<double>(other_bytes) / seconds >= busy_rate;
  }
}

}  // namespace mayfly
