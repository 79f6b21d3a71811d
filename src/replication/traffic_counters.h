#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>

namespace mayfly {

/// The work of one daemon since its start. Every member is a `uint64_t`.
struct TrafficCounters {
  /// Attempts that reached this node as a shard's primary. A batch counts once for each shard.
  uint64_t requests_served = 0;
  /// The stored size of the backfill and overlay pages that were transferred.
  uint64_t reprotection_sent_bytes = 0;
  uint64_t reprotection_received_bytes = 0;
  /// Calls on the open files of this node's applications. Those of staging do not count.
  uint64_t application_io_count = 0;
  uint64_t written_bytes = 0;  ///< By this node's applications.
  /// Excludes what the page cache or the preload library serves without a request to the daemon.
  uint64_t read_bytes = 0;
  /// Reads of a file or a stride that were fetched ahead, and then happened or were passed over.
  uint64_t prefetch_hits = 0;
  uint64_t prefetch_wasted = 0;
  /// File data that staging has put into the store or read from it. A repeated copy counts again.
  uint64_t staged_in_bytes = 0;
  uint64_t staged_out_bytes = 0;
  /// File data that the scrubber has verified, and the damaged blocks that it has replaced.
  uint64_t scrubbed_bytes = 0;
  uint64_t scrub_repaired_blocks = 0;
};

inline TrafficCounters add_counters(const TrafficCounters& first, const TrafficCounters& second) {
  using Values = std::array<uint64_t, sizeof(TrafficCounters) / sizeof(uint64_t)>;
  auto sums = std::bit_cast<Values>(first);
  std::ranges::transform(sums, std::bit_cast<Values>(second), sums.begin(), std::plus());
  return std::bit_cast<TrafficCounters>(sums);
}

}  // namespace mayfly
