#pragma once

// Reads that bypass a shard's primary. An in-sync backup has applied every acknowledged write, so
// it can serve data that nobody is changing.

#include "replication/stream/replica_set.h"

namespace mayfly {

/// Any error means that the sender must ask the primary.
struct ReadSettledData {
  static constexpr std::string_view kName = "replication.read_settled_data";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = BlockList;

  enum class DiskUse : uint8_t {
    kNever,
    kWithoutBacklog,  ///< See `Store::has_read_backlog`.
    kAlways,
  };

  ShardId shard;
  /// No earlier than the epoch of the last write to `range`, so that a replaced backup refuses.
  Epoch epoch;
  FileRange range;
  DiskUse disk_use = DiskUse::kNever;

  bool is_valid() const { return range.end - range.begin <= kMaxFramePayloadBytes / 2; }
};

void serve_backup_reads(const NodeContext& context, ReplicaSet& replicas);

}  // namespace mayfly
