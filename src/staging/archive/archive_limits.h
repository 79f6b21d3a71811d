#pragma once

#include <cstdint>

namespace mayfly {

/// Limits on the archive operations of all nodes together. 0 is no limit.
struct ArchiveLimits {
  uint64_t bytes_per_second = 0;  ///< Reads plus writes.
  uint32_t concurrency = 0;

  bool is_unlimited() const { return bytes_per_second == 0 && concurrency == 0; }
};

/// A waiting operation starts before all waiting operations of a later enumerator, apart from the
/// drain's minimum share.
enum class ArchivePriority : uint8_t {
  kDemand,      ///< A system call of the application waits for it.
  kForeground,  ///< A staging command waits for it.
  kBackground,
};

/// One blocking function, which may make several system calls in sequence.
struct ArchiveOperation {
  ArchivePriority priority = ArchivePriority::kForeground;
  uint64_t byte_count = 0;  ///< An upper bound on the file data that it reads and writes.
  bool is_drain = false;    ///< It belongs to a precopy or a checkpoint, which must never starve.

  bool is_valid() const { return priority <= ArchivePriority::kBackground; }
};

}  // namespace mayfly
