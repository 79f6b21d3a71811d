#pragma once

// What the clients and the primaries share of the protocol in directory_times.h.

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace mayfly {

/// Other nodes see a change after the sum of these two and two round trips, at the latest.
inline constexpr Duration kEntryChangePublishInterval = 300ms;
inline constexpr Duration kDirectoryTimesTimeout = 300ms;

/// The smallest change of a directory's times. Python compares them as floating-point seconds.
inline constexpr int64_t kDirectoryTimeStepNs = 1000;

/// Returns the time of a change at `now_ns`. It follows `ctime_ns`, which is from another clock.
inline int64_t get_next_directory_time(int64_t ctime_ns, int64_t now_ns) {
  return std::max(now_ns, ctime_ns + kDirectoryTimeStepNs);
}

/// The effect of a node's changes of entries on the times of their directory.
struct EntryChanges {
  uint64_t generation = 0;
  int64_t base_ctime_ns = 0;  ///< The ctime that the node knew before the first of them.
  int64_t time_ns = 0;        ///< Of the last of them.

  friend bool operator==(const EntryChanges&, const EntryChanges&) = default;
};

}  // namespace mayfly
