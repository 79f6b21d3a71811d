#pragma once

#include "replication/stream/replica_set.h"

namespace mayfly {

/// Decides which of this node's backups migrate to other nodes, and which offers it accepts.
///
/// A backup moves for one of two reasons. It evens out the copy counts, which gives a node that has
/// rejoined its share back, as long as the target is less than half full. Or it evens out the free
/// space once this node is well over half full, because the store is full when its fullest node is.
/// The two ranges do not overlap, so neither rule undoes the other.
///
/// Before either, a backup leaves the failure domain of its primary, for any node with space. No
/// migration undoes that.
///
/// A node that is short of space also hands over primaries, if its disk has filled early or if
/// failovers have given it far more than its share of them.
///
/// During re-protection, backups move only if it has stalled, and only from a node that has no
/// space for backfill. The node with space may be unable to take the syncing shards, because it
/// holds their primaries or fallback copies.
class Rebalancer {
 public:
  Rebalancer(const NodeContext& context, SpaceLedger& ledger, const ReplicaSet& replicas);

  /// Offers backups whenever that is due. Never returns.
  Task<> run_rounds();

 private:
  /// The proposals to move one copy. A damaged block, for example, aborts each of them.
  struct MoveAttempts {
    CopyId backup;
    int count = 0;
    TimePoint retry_time;
  };

  /// Proposes a batch of migrations, and returns whether there was any.
  Task<bool> propose_migrations();
  /// Returns a node that has accepted `offer`, as the target of `step`.
  Task<std::optional<NodeId>> find_target(MigrationStep step, OfferBackup offer,
                                          std::span<const NodeId> earlier_targets);
  Status accept_offer(const OfferBackup& offer);

  /// Returns the shards whose `copy`, the primary or the backup, is on this node, in random order.
  std::vector<ShardId> list_shards(CopyId ShardAssignment::* copy) const;
  /// Returns whether the `copy` of `shard` may be offered now.
  bool is_movable(ShardId shard, CopyId ShardAssignment::* copy) const;
  /// Returns whether this node has the backup of `shard`, which should leave its primary's domain.
  bool needs_other_domain(ShardId shard) const;
  bool has_backups_to_move() const;
  void record_proposal(ShardId shard);
  /// Returns the copies that `node` will hold after the migrations in the view, minus the mean.
  double get_copy_surplus(NodeId node) const;
  bool is_handover_due() const;
  /// During re-protection, the result includes the unused reserve.
  uint64_t get_free_bytes() const;
  bool is_short_of_space() const;
  bool is_blocking_backfill() const;

  const NodeContext& context_;
  SpaceLedger& ledger_;
  const ReplicaSet& replicas_;
  Space accepted_space_;  ///< Of the offers whose migrations may not have ended yet.
  TimePoint acceptance_time_;
  bool is_running_ = false;
  /// From a change of the storage members until all shards are protected. At other times, shards
  /// are syncing only because of handovers.
  bool is_reprotecting_ = false;
  TimePoint stall_time_;  ///< When re-protection counts as stalled, unless a shard syncs earlier.
  absl::btree_map<ShardId, MoveAttempts> move_attempts_;
};

}  // namespace mayfly
