#pragma once

#include <stop_token>

#include "base/units.h"

namespace mayfly {

/// An arena with a lower limit has no reserve.
inline constexpr uint64_t kMinPopulatedLimitBytes = kGiB;

/// Keeps resident free pages ahead of a growing page arena until `stop`, so that I/O threads do not
/// wait for page faults. The reserve is at most what the arena uses, an eighth of its limit and
/// 1 GiB. See journal/arena-population.md.
void run_arena_populator(const std::stop_token& stop);

}  // namespace mayfly
