#pragma once

#include <array>

#include "cli/output/store_status.h"

namespace mayfly {

struct TrafficKind {
  std::string_view label;
  std::string_view json_key;
  uint64_t TrafficCounters::* counter;
};

inline constexpr std::array<TrafficKind, 5> kTrafficKinds = {{
    {"written", "written_bytes", &TrafficCounters::written_bytes},
    {"read", "read_bytes", &TrafficCounters::read_bytes},
    {"staged in", "staged_in_bytes", &TrafficCounters::staged_in_bytes},
    {"staged out", "staged_out_bytes", &TrafficCounters::staged_out_bytes},
    {"re-protected", "reprotected_bytes", &TrafficCounters::reprotection_received_bytes},
}};

/// Indexed as `kTrafficKinds`.
using TrafficBytes = std::array<uint64_t, kTrafficKinds.size()>;

/// Sums the nodes' counters so that a total never decreases, although a node that fails stops
/// reporting, and one that restarts begins at 0. Not thread-safe.
class TrafficTotals {
 public:
  void add_status(const StoreStatus& status);
  const TrafficBytes& get_bytes() const { return bytes_; }

 private:
  struct LastReport {
    Incarnation incarnation;
    TrafficCounters counters;
  };

  std::vector<LastReport> last_reports_;  ///< Indexed by rank.
  TrafficBytes bytes_{};
};

}  // namespace mayfly
