#pragma once

#include <stop_token>

#include "replication/recovery/backfill_pacer.h"
#include "replication/recovery/backfill_stream.h"
#include "replication/stream/primary_shard.h"

namespace mayfly {

/// Moves data between copies in the background, to give shards two in-sync copies again. The caller
/// requests `stop` when the shard changes in the view.
class Reprotector {
 public:
  Reprotector(const NodeContext& context, SpaceLedger& ledger);

  /// Copies the shard's contents to its syncing backup, and reports the backup in sync. If the
  /// backup stays full, it proposes another.
  Task<> backfill_shard(std::shared_ptr<PrimaryShard> shard, std::stop_token stop);

  /// Brings `replica`, the first fallback copy of a waiting shard, up to date from the overlays of
  /// the later ones, and proposes it as the primary.
  Task<> merge_overlays(ShardId shard, std::shared_ptr<Replica> replica, std::stop_token stop);

  /// Keeps `replica`, which has ceased to be a fallback copy, until no deferred repair needs it.
  Task<> offer_repairs(ShardId shard, Epoch created, std::shared_ptr<Replica> replica);

  /// Sends the contents of `store` to the target of a migration, or returns the first error. See
  /// `export_page` for `reread_range`.
  Task<Status> backfill_target(ShardStore& store, BlockReader reread_range, NodeId node,
                               CopyAddress copy, std::stop_token stop);

  /// Calls `store_page` for `request` at the pace of backfill, and returns the reply.
  Task<Result<Backfill::Reply>> receive_page(const Backfill& request,
                                             std::function<Task<Status>()> store_page);

  /// Makes backfill yield to application requests for a short while.
  void record_application_request() {
    send_pacer_.record_application_request();
    receive_pacer_.record_application_request();
  }

 private:
  /// The position after a transferred page, or nothing after the last.
  using NextCursor = Result<std::optional<ExportCursor>>;

  struct Overlay {
    CopyId source;
    std::optional<ExportCursor> prune_cursor = ExportCursor{};  ///< Empty after the last page.
  };

  /// Merges all pages of the first of `overlays`, repeating failed ones. Returns false if stopped.
  Task<bool> merge_overlay(ShardId shard, std::span<Overlay> overlays, Replica& replica,
                           std::stop_token stop);
  /// Erases the file data of `replica` that `overlay` supersedes from its `prune_cursor` on, such
  /// as deleted files. Returns after the last page or at the first error.
  Task<> prune_by_overlay(ShardId shard, Overlay& overlay, Replica& replica, std::stop_token stop);
  Task<Result<ExportChanges::Reply>> fetch_page(ShardId shard, CopyId source, ExportCursor cursor);
  /// Proposes the most preferred member that has space for the whole shard, if there is one. See
  /// `CheckRepairSpace` for `is_optional`.
  Task<> replace_backup(PrimaryShard& shard, ShardReport report, bool is_optional);
  /// Backfill would fill a node whose disk has filled early, and stall the writes to all its
  /// shards.
  Task<> avoid_full_disk(std::shared_ptr<PrimaryShard> shard, ShardReport report);
  Task<Status> check_space(NodeId node, CheckRepairSpace request);
  Task<NextCursor> merge_page(ShardId shard, CopyId source, Replica& replica, ExportCursor cursor,
                              std::stop_token stop);
  /// Reads `range` for a backfill, and defers the repairs that need an evicted node.
  Task<Result<BlockList>> read_or_defer_repair(PrimaryShard& shard, FileRange range);
  /// Returns whether this node is so full that applications gain from a migration at full speed.
  bool is_short_of_space() const;
  /// Returns whether the fallback copies of `shard` are out of reach, but may all return.
  bool may_fallback_copies_return(ShardId shard) const;

  const NodeContext& context_;
  SpaceLedger& ledger_;
  CreditPool window_;
  BackfillPacer send_pacer_;
  BackfillPacer receive_pacer_;
  absl::btree_map<NodeId, Epoch> exit_epochs_;  ///< Of each node's last eviction for an exit.
};

}  // namespace mayfly
