#include "storage/memory_budget.h"

#include <malloc.h>

#include <algorithm>

#include "base/page_arena.h"
#include "base/shared_pages.h"
#include "base/units.h"

namespace mayfly {
namespace {

constexpr uint64_t kProgramBytes = 10 * kMiB;
/// Stacks, threads' page caches, the arena's last huge page, and free heap below the trim
/// threshold.
constexpr uint64_t kRuntimeBytes = 6 * kMiB;
/// Connections, and the peer's part of the shard table.
constexpr uint64_t kBytesPerPeer = 8 * kKiB;
constexpr uint64_t kMinStoreBytes = 8 * kMiB;
constexpr uint64_t kSmallNodeBytes = 512 * kMiB;
constexpr uint64_t kMinPoolBytes = 2 * kMiB;
constexpr uint64_t kMaxPoolBytes = 256 * kMiB;

uint64_t compute_pool_bytes(uint64_t memory_bytes) {
  return std::clamp(memory_bytes / 256, kMinPoolBytes, kMaxPoolBytes);
}

/// From 256 MiB on it holds the smallest buffers of more than 64 clients. From 1 GiB on it grows
/// faster, until each of them can have the largest.
uint64_t compute_ipc_bytes(uint64_t memory_bytes) {
  const uint64_t large_node_bytes = memory_bytes - std::min(memory_bytes, kSmallNodeBytes);
  const uint64_t fast_growth_bytes = (memory_bytes - std::min(memory_bytes, kGiB)) / 64;
  const uint64_t added_bytes =
      std::max(large_node_bytes / 128, std::min(fast_growth_bytes, 384 * kMiB));
  return std::min(std::min(memory_bytes, 256 * kMiB) / 48 + added_bytes, 2 * kGiB);
}

uint64_t compute_block_cache_bytes(uint64_t memory_bytes) {
  const uint64_t excess_bytes = memory_bytes - std::min(memory_bytes, kSmallNodeBytes);
  return std::min(memory_bytes / 256 + excess_bytes / 8, memory_bytes / 64);
}

/// From 3 GiB on it holds the 36,000 files that a node of the main job opens again and again.
uint64_t compute_metadata_cache_bytes(uint64_t memory_bytes) {
  const uint64_t excess_bytes = memory_bytes - std::min(memory_bytes, kSmallNodeBytes);
  const uint64_t min_bytes = std::min(memory_bytes / 256 + excess_bytes / 64, 48 * kMiB);
  return std::clamp(std::max(memory_bytes / 256, min_bytes), kMiB, kGiB);
}

/// The checksums of the mapped pages take 0.23% of their size, and up to half of this part. So on
/// large nodes they cover mappings of more than 80% of `memory_bytes`.
uint64_t compute_mapped_page_bytes(uint64_t memory_bytes) {
  return kMiB + (memory_bytes - std::min(memory_bytes, kSmallNodeBytes)) / 256;
}

/// Returns the total of the pools that hold `Buffer` objects.
uint64_t sum_buffer_pools(const MemoryBudget& budget) {
  return budget.client_bytes + budget.readahead_bytes + budget.request_bytes +
         budget.replication_bytes + budget.reply_bytes + budget.backfill_bytes +
         budget.backfill_receive_bytes;
}

uint64_t sum_untracked_bytes(const MemoryBudget& budget) {
  return budget.front_end_bytes + budget.mapped_page_bytes + budget.ipc_bytes +
         budget.block_cache_bytes + budget.staging_bytes + budget.s3_bytes +
         budget.metadata_cache_bytes + budget.overhead_bytes;
}

MemoryBudget compute_budget(uint64_t memory_bytes, uint32_t node_count) {
  const uint64_t pool_bytes = compute_pool_bytes(memory_bytes);
  MemoryBudget budget{.client_bytes = pool_bytes,
                      .readahead_bytes = pool_bytes - kMinPoolBytes,
                      .block_cache_bytes = compute_block_cache_bytes(memory_bytes),
                      .request_bytes = pool_bytes,
                      .replication_bytes = pool_bytes,
                      .reply_bytes = pool_bytes,
                      .backfill_bytes = pool_bytes,
                      .backfill_receive_bytes = pool_bytes > kMinPoolBytes ? pool_bytes : 0,
                      .front_end_bytes = std::max(2 * kMinPoolBytes, pool_bytes) / 4 * 3,
                      .mapped_page_bytes = compute_mapped_page_bytes(memory_bytes),
                      .ipc_bytes = compute_ipc_bytes(memory_bytes) +
                                   compute_shared_page_bytes(pool_bytes - kMinPoolBytes),
                      .staging_bytes = pool_bytes,
                      .s3_bytes = std::clamp(memory_bytes / 512, 512 * kKiB, kMaxPoolBytes),
                      .metadata_cache_bytes = compute_metadata_cache_bytes(memory_bytes),
                      .overhead_bytes = kProgramBytes + kRuntimeBytes + node_count * kBytesPerPeer +
                                        memory_bytes / 128};
  const uint64_t assigned_bytes = sum_buffer_pools(budget) + sum_untracked_bytes(budget);
  budget.store_bytes = memory_bytes - std::min(memory_bytes, assigned_bytes);
  return budget;
}

}  // namespace

Result<MemoryBudget> divide_memory(uint64_t memory_bytes, uint32_t node_count) {
  uint64_t min_bytes = kMinStoreBytes;
  while (compute_budget(min_bytes, node_count).store_bytes < kMinStoreBytes) min_bytes += kMiB;
  if (memory_bytes >= min_bytes) return compute_budget(memory_bytes, node_count);
  return make_error(EINVAL, "--memory of {} bytes is too small: the minimum for {} nodes is {} MiB",
                    memory_bytes, node_count, min_bytes / kMiB);
}

void enforce_memory_budget(const MemoryBudget& budget) {
  // glibc coalesces its fast bins all at once, which takes seconds after millions of deletes.
  mallopt(M_MXFAST, 0);
  // The store measures the resident set, and the arena trims the heap, only at these intervals.
  const uint64_t margin_bytes = 2 * kMiB + budget.store_bytes / 1024 + budget.store_bytes / 256;
  set_resident_limits(budget.store_bytes + sum_buffer_pools(budget),
                      sum_untracked_bytes(budget) - margin_bytes);
}

}  // namespace mayfly
