#pragma once

#include <ctime>

#include "base/units.h"

namespace mayfly::client {

/// Reads the clock of the daemon's executor, without a system call.
inline TimePoint get_time() {
  timespec now = {};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(now.tv_sec * 1s + now.tv_nsec * 1ns);
}

}  // namespace mayfly::client
