#pragma once

#include <cstdint>
#include <map>

#include "base/result.h"
#include "base/units.h"

namespace mayfly::bench {

/// Counts operations and their latencies in a form that merges across ranks. Not thread-safe.
struct Statistics {
  uint64_t operation_count = 0;
  uint64_t byte_count = 0;
  uint64_t max_latency_ns = 0;
  /// Operation counts by the bucket's upper bound in ns; at most 128 buckets for each power of two.
  std::map<uint64_t, uint64_t> latency_buckets;

  void record_operation(Duration latency, uint64_t transferred_bytes);
  void merge(const Statistics& other);

  /// Returns the latency that `fraction` of the operations did not exceed, less than 1% too high,
  /// or zero if there were none.
  Duration get_percentile(double fraction) const;

  /// Calls `operation`, which returns a `Result`, and records it if it succeeds.
  template <typename Operation>
  Status measure_operation(uint64_t transferred_bytes, Operation operation) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    RETURN_IF_ERROR(operation());
    record_operation(std::chrono::steady_clock::now() - start_time, transferred_bytes);
    return {};
  }
};

}  // namespace mayfly::bench
