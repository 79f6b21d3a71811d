#pragma once

#include <deque>
#include <map>

#include "base/units.h"
#include "support/simulation.h"

namespace mayfly {

/// Returns the time that `byte_count` bytes take at `bytes_per_second`.
inline Duration compute_transfer_time(uint64_t byte_count, uint64_t bytes_per_second) {
  return Duration(1s) * static_cast<int64_t>(byte_count) / static_cast<int64_t>(bytes_per_second);
}

/// One direction of a node's link. Like TCP, it divides its rate evenly among the connections that
/// have data, whatever their backlog, and keeps the order within each.
class SharedLink {
 public:
  SharedLink(Simulation& simulation, uint64_t bytes_per_second)
      : simulation_(simulation), bytes_per_second_(bytes_per_second) {}

  /// Calls `on_transferred` after the last of `byte_count` bytes.
  void transfer_frame(uint64_t connection_key, uint64_t byte_count, Callback on_transferred);

 private:
  struct Transfer {
    uint64_t remaining_bytes = 0;
    Callback on_transferred;
  };

  void transfer_next_packet();
  void finish_packet();

  Simulation& simulation_;
  const uint64_t bytes_per_second_;
  std::map<uint64_t, std::deque<Transfer>> transfers_;  ///< By connection key.
  std::deque<uint64_t> round_robin_keys_;               ///< The first is being served.
};

}  // namespace mayfly
