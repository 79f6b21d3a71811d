#pragma once

#include "replication/stream/replica_set.h"

namespace mayfly {

/// Reads the blocks of this node's protected copies that are on its disk, at a low rate, and
/// replaces damaged ones from the other copy. Its reads also reveal a failed disk that is idle.
///
/// Invariant: a repair changes no logical contents. It is dropped if a mutation of its range
/// reaches this copy between the request for the other copy's data and the repair.
class Scrubber {
 public:
  Scrubber(const NodeContext& context, const SpaceLedger& ledger, ReplicaSet& replicas);

  /// Never returns.
  Task<> run_passes();

 private:
  /// Returns this node's copy of `shard` if the shard is protected, or null.
  std::shared_ptr<Replica> find_protected_copy(ShardId shard) const;
  Task<> scrub_shard(ShardId shard);
  /// Sleeps for the share of a pass that `work_bytes_` represents.
  Task<> limit_rate();
  /// Verifies each block of `range`, and repairs the damaged ones.
  Task<> repair_range(ShardId shard, FileRange range);
  /// `range` lies within one block.
  Task<Status> repair_block(ShardId shard, FileRange range);
  Task<Result<BlockList>> serve_read(CallContext& call, ReadPrimary request);

  const NodeContext& context_;
  const SpaceLedger& ledger_;
  ReplicaSet& replicas_;
  uint64_t work_bytes_ = 0;  ///< Since the last sleep.
  uint64_t read_bytes_ = 0;  ///< The part of `work_bytes_` that the disk has read.
};

}  // namespace mayfly
