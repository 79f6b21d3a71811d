#pragma once

#include <cstdint>

#include "base/result.h"

namespace mayfly {

/// The division of `--memory` among a daemon's components.
struct MemoryBudget {
  uint64_t store_bytes = 0;             ///< Stored data and metadata.
  uint64_t client_bytes = 0;            ///< Data of this node's reads and writes in flight.
  uint64_t readahead_bytes = 0;         ///< Data that is fetched ahead of sequential reads.
  uint64_t block_cache_bytes = 0;       ///< Data that this node reads repeatedly.
  uint64_t request_bytes = 0;           ///< Received payload on the data channel.
  uint64_t replication_bytes = 0;       ///< Received payload on the replication channel.
  uint64_t reply_bytes = 0;             ///< Payload of read replies that are not yet sent.
  uint64_t backfill_bytes = 0;          ///< Payload of outgoing backfill.
  uint64_t backfill_receive_bytes = 0;  ///< Of received backfill; 0 if it uses `replication_bytes`.
  uint64_t front_end_bytes = 0;         ///< Request buffers of the FUSE mount.
  uint64_t mapped_page_bytes = 0;       ///< Checksums and copies of the pages that may be mapped.
  uint64_t ipc_bytes = 0;             ///< Memory shared with clients: their buffers and the mirror.
  uint64_t staging_bytes = 0;         ///< Copy buffers of stage-in and stage-out.
  uint64_t s3_bytes = 0;              ///< Body buffers and listings of the S3 endpoint.
  uint64_t metadata_cache_bytes = 0;  ///< Cached entries and inodes, and their primaries' tables.
  uint64_t overhead_bytes = 0;        ///< Code, stacks, connections and allocator overhead.
};

/// Divides `memory_bytes`, or returns EINVAL with the minimum if it is too small.
Result<MemoryBudget> divide_memory(uint64_t memory_bytes, uint32_t node_count);

/// Declares that this process is one daemon with `budget`. Freed memory then stays resident up to
/// the budget, and the store's RAM tier shrinks by whatever the rest of the process uses too much.
void enforce_memory_budget(const MemoryBudget& budget);

}  // namespace mayfly
