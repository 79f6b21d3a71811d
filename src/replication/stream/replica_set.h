#pragma once

#include <map>

#include "replication/rebalancing/migration.h"
#include "replication/recovery/deferred_repairs.h"

namespace mayfly {

/// The shard copies of one node. It follows the view, creating, promoting and freeing copies, and
/// serves the messages that other holders send to them. A copy is freed only when the view no
/// longer names it, so an evicted node keeps its data until the shard is protected elsewhere.
class ReplicaSet {
 public:
  using PromotionObserver = std::function<void(const std::shared_ptr<PrimaryShard>&)>;

  ReplicaSet(const NodeContext& context, SpaceLedger& ledger);

  /// Creates the copies of the first view. `observer` is called at the start of each term.
  void start(PromotionObserver observer);

  /// Returns null if this node is not the primary of `shard`.
  std::shared_ptr<PrimaryShard> find_primary(ShardId shard) const;

  /// For a sole survivor: returns its in-sync copy of `shard` for reading, or null.
  std::shared_ptr<PrimaryShard> open_read_only(ShardId shard) const;

  /// Returns this node's copy of `shard` that was created in epoch `created`, or null.
  std::shared_ptr<Replica> find_replica(ShardId shard, Epoch created) const;

  /// Bounds the memory of data that is read for `reader`. Returns kNotServing if that is another
  /// node and evicted: its link may pass requests but no data, and each undelivered reply would
  /// block the members' reads and this node's promotions until its connection times out.
  Task<Result<Credit>> acquire_reply_memory(NodeId reader, uint64_t bytes);
  std::optional<Credit> try_acquire_reply_memory(NodeId reader, uint64_t bytes);

  void record_application_request() { reprotector_.record_application_request(); }

 private:
  struct LocalShard {
    std::map<Epoch, std::shared_ptr<Replica>> replicas;
    std::shared_ptr<PrimaryShard> primary;
    std::shared_ptr<Migration> migration;  ///< Of this node's backup.
    std::vector<CopyId> fallback_copies;   ///< As of the last update.
    std::stop_source reprotection{std::nostopstate};
  };

  void update_shard(ShardId id);
  void update_replicas(ShardId id, LocalShard& shard);
  void update_primary(ShardId id, LocalShard& shard);
  void restart_reprotection(ShardId id, LocalShard& shard);

  bool is_migration_target(CopyAddress copy) const;
  /// Returns `copy` if `sender` feeds it: as the shard's primary, or as a migrating backup.
  Task<Result<std::shared_ptr<Replica>>> find_backup(NodeId sender, CopyAddress copy);
  Task<Result<Replicate::Reply>> serve(CallContext& call, Replicate request);
  Task<Result<Backfill::Reply>> serve(CallContext& call, Backfill request);
  Task<Status> store_backfill(NodeId sender, Backfill request);
  Task<Status> serve(CallContext& call, SealMigration request);
  Task<Result<ExportChanges::Reply>> serve(CallContext& call, ExportChanges request);
  Task<Result<DataUpdate>> serve(CallContext& call, ReadBackup request);
  Task<Result<ReadFallback::Reply>> serve(CallContext& call, ReadFallback request);
  Task<Result<OfferRepair::Reply>> serve(CallContext& call, OfferRepair request);

  const NodeContext& context_;
  SpaceLedger& ledger_;
  Reprotector reprotector_;
  CreditPool reply_memory_;
  PromotionObserver promotion_observer_;
  absl::flat_hash_map<ShardId, LocalShard> shards_;
};

}  // namespace mayfly
