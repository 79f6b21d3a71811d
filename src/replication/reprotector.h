#pragma once

#include <stop_token>

#include "replication/primary_shard.h"

namespace mayfly {

/// Moves data between copies in the background, to give shards two in-sync copies again. The caller
/// requests `stop` when the shard changes in the view.
class Reprotector {
 public:
  /// The position after a transferred page, or nothing after the last.
  using NextCursor = Result<std::optional<ExportCursor>>;

  Reprotector(const NodeContext& context, const SpaceLedger& ledger);

  /// Copies the shard's contents to its syncing backup, and reports the backup in sync. If the
  /// backup stays full, it proposes another.
  Task<> backfill_shard(std::shared_ptr<PrimaryShard> shard, std::stop_token stop);

  /// Brings `replica`, the first fallback copy of a waiting shard, up to date from the overlays of
  /// the later ones, and proposes it as the primary.
  Task<> merge_overlays(ShardId shard, std::shared_ptr<Replica> replica, std::stop_token stop);

  /// Sends the page of `store` at `cursor` to `copy` on `node`, at the pace of backfill. See
  /// `export_page` for `reread_range`.
  Task<NextCursor> send_page(ShardStore& store, RangeReader reread_range, NodeId node,
                             CopyAddress copy, ExportCursor cursor, std::stop_token stop);

  /// Makes backfill yield to application requests for a short while.
  void record_application_request() { has_application_request_ = true; }

 private:
  /// Calls `transfer_page` until the last page, repeating failed ones. Returns false if stopped.
  Task<bool> transfer_pages(std::function<Task<NextCursor>(ExportCursor)> transfer_page,
                            std::stop_token stop);
  /// Proposes the most preferred member that has space for the whole shard, if there is one.
  Task<> replace_full_backup(PrimaryShard& shard, ShardReport report);
  Task<NextCursor> merge_page(ShardId shard, CopyId source, Replica& replica, ExportCursor cursor,
                              std::stop_token stop);
  bool is_application_active();

  const NodeContext& context_;
  const SpaceLedger& ledger_;
  CreditPool window_;
  bool has_application_request_ = false;
  TimePoint application_active_until_;
};

}  // namespace mayfly
