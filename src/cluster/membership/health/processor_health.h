#pragma once

#include <cstdint>

namespace mayfly {

/// A daemon's own measurement of how promptly it gets a processor.
struct ProcessorHealth {
  /// For seconds its timers have been late, although it has used little processor time.
  bool is_starved = false;
  /// Of the last seconds' median delays, the lowest if `is_starved` and otherwise the highest. So a
  /// node does not stand out only because a common overload has begun or ended later for it.
  uint32_t timer_delay_us = 0;
};

}  // namespace mayfly
