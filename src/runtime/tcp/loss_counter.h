#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace mayfly {

/// Derives a connection's losses from samples of `count_retransmitted_bytes`.
///
/// After a stall of either machine, the peer's reports of duplicates follow its reply. So new
/// retransmissions count only if the next sample still has them.
class LossCounter {
 public:
  /// Returns the lost bytes that no earlier call has returned.
  uint64_t take_lost_bytes(TimePoint now, uint64_t retransmitted_bytes) {
    const uint64_t previous_bytes = std::exchange(sampled_bytes_, retransmitted_bytes);
    const bool may_be_stall = now - std::exchange(sample_time_, now) < kMaxStallDuration;
    const uint64_t lost_bytes =
        may_be_stall ? std::min(previous_bytes, retransmitted_bytes) : retransmitted_bytes;
    // The samples also fall when the segment size shrinks.
    return lost_bytes > taken_bytes_ ? lost_bytes - std::exchange(taken_bytes_, lost_bytes) : 0;
  }

 private:
  /// A machine that stalls for longer loses its lease.
  static constexpr Duration kMaxStallDuration = 2s;

  TimePoint sample_time_;
  uint64_t sampled_bytes_ = 0;
  uint64_t taken_bytes_ = 0;
};

}  // namespace mayfly
