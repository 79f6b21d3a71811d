#pragma once

#include <chrono>
#include <cstdint>

namespace mayfly {

using namespace std::chrono_literals;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

using Duration = std::chrono::nanoseconds;

/// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

}  // namespace mayfly
