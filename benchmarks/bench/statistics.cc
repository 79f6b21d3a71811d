#include "bench/statistics.h"

#include <algorithm>
#include <bit>

namespace mayfly::bench {
namespace {

constexpr uint64_t kBucketsPerPowerOfTwo = 128;

uint64_t get_bucket_upper_bound(uint64_t value) {
  const uint64_t bucket_width =
      std::max<uint64_t>(std::bit_floor(value) / kBucketsPerPowerOfTwo, 1);
  return value | (bucket_width - 1);
}

}  // namespace

void Statistics::record_operation(Duration latency, uint64_t transferred_bytes) {
  const auto latency_ns = static_cast<uint64_t>(latency.count());
  ++operation_count;
  byte_count += transferred_bytes;
  max_latency_ns = std::max(max_latency_ns, latency_ns);
  ++latency_buckets[get_bucket_upper_bound(latency_ns)];
}

void Statistics::merge(const Statistics& other) {
  operation_count += other.operation_count;
  byte_count += other.byte_count;
  max_latency_ns = std::max(max_latency_ns, other.max_latency_ns);
  for (const auto& [upper_bound, count] : other.latency_buckets) {
    latency_buckets[upper_bound] += count;
  }
}

Duration Statistics::get_percentile(double fraction) const {
  uint64_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : latency_buckets) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= fraction * static_cast<double>(operation_count)) {
      return Duration(std::min(upper_bound, max_latency_ns));
    }
  }
  return Duration::zero();
}

}  // namespace mayfly::bench
