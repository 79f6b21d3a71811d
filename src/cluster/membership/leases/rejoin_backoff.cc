#include "cluster/membership/leases/rejoin_backoff.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr Duration kMinDelay = 1s;
/// A node that is running must be back before the grace period of its locks ends.
constexpr Duration kMaxDelay = 4s;
constexpr Duration kResetInterval = 60s;

}  // namespace

void RejoinBackoff::record_eviction(NodeId node, TimePoint now) {
  Duration delay{};
  const auto last = last_evictions_.find(node);
  if (last != last_evictions_.end() && now < last->second.time + kResetInterval) {
    delay = std::clamp(2 * last->second.rejoin_delay, kMinDelay, kMaxDelay);
  }
  last_evictions_[node] = {now, delay};
}

bool RejoinBackoff::can_rejoin(NodeId node, TimePoint now, Duration min_delay) const {
  const auto last = last_evictions_.find(node);
  return last == last_evictions_.end() ||
         now >= last->second.time + std::max(min_delay, last->second.rejoin_delay);
}

}  // namespace mayfly
