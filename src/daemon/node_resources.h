#pragma once

#include "base/commit_reserve.h"
#include "daemon/options.h"
#include "storage/memory_budget.h"

namespace mayfly {

/// What the job may use of one host.
struct HostCapacity {
  uint64_t memory_bytes = 0;
  std::optional<uint64_t> commit_limit_bytes;  ///< See base/commit_reserve.h.
  uint64_t free_disk_bytes = 0;
  bool is_disk_in_memory = false;
  uint32_t core_count = 1;
};

/// One daemon's share of its host.
struct NodeResources {
  uint64_t memory_bytes = 0;
  MemoryBudget budget;
  std::optional<CommitReserveSize> commit_reserve;
  uint64_t disk_bytes = 0;
  uint32_t thread_count = 1;
  uint32_t bulk_thread_count = 0;
  bool has_home_thread = false;
  bool is_partitioned = false;          ///< See base/partitions.h.
  uint64_t allocation_cache_bytes = 0;  ///< For each of those threads.
  Duration poll_duration = 0us;
  uint32_t connection_count = 1;  ///< To each peer, on each of the two bulk channels.
};

/// Takes the limits of this process's cgroups and its processor affinity into account.
Result<HostCapacity> measure_host_capacity(const std::filesystem::path& disk_directory);

/// Divides `host` among its `local_node_count` daemons. Fails if the memory is too small.
Result<NodeResources> divide_host_capacity(const HostCapacity& host, uint32_t local_node_count,
                                           const ClusterSettings& settings);

}  // namespace mayfly
