#pragma once

#include <cstdint>

namespace mayfly {

/// Ordered by severity.
enum class DiskState : uint8_t {
  kHealthy,
  kSaturated,  ///< It has been busy for seconds. Only other disks show whether load is the cause.
  kStalled,    ///< No operation has completed for seconds, which load alone can also cause.
  kFailed,     ///< It returns errors, or has stalled for longer than load explains.
};

/// A node's own assessment of its disk.
struct DiskHealth {
  DiskState state = DiskState::kHealthy;
  /// The recent busy time for each operation and each 128 KiB, or 0 if unknown. Unlike latency, it
  /// does not grow with the queue depth.
  uint32_t service_time_us = 0;

  friend bool operator==(const DiskHealth&, const DiskHealth&) = default;
};

}  // namespace mayfly
