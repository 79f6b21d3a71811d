#pragma once

#include <cstdint>

namespace mayfly {

/// The work of one daemon since its start.
struct TrafficCounters {
  /// Attempts that reached this node as a shard's primary. A batch counts once for each shard.
  uint64_t requests_served = 0;
  /// The stored size of the backfill and overlay pages that were transferred.
  uint64_t reprotection_sent_bytes = 0;
  uint64_t reprotection_received_bytes = 0;
  /// Calls on the open files of this node's applications. Those of staging do not count.
  uint64_t application_io_count = 0;
};

}  // namespace mayfly
