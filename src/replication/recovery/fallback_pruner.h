#pragma once

#include <map>

#include "replication/stream/replica_set.h"

namespace mayfly {

/// Frees the file data of a shard's first fallback copy that the later copies' overlays supersede.
///
/// A node that rejoins may become the backup of a shard whose old copy it keeps. That copy is freed
/// only when backfill ends, so deleted files in it could otherwise block backfill forever.
///
/// Invariant: pruning changes the result of no merge or fallback read, since both apply every
/// complete overlay, and a view never drops an overlay without the first copy.
class FallbackPruner {
 public:
  FallbackPruner(const NodeContext& context, const SpaceLedger& ledger, const ReplicaSet& replicas)
      : context_(context), ledger_(ledger), replicas_(replicas) {}

  /// Prunes whenever this node lacks space for backfill. Never returns.
  Task<> run_passes();

 private:
  struct OverlayProgress {
    std::optional<ExportCursor> cursor = ExportCursor{};  ///< Remote: empty after the last page.
    uint64_t pruned_sequence = 0;                         ///< Local: as of the last pass.
  };

  /// Does nothing unless this node holds the first fallback copy and the backup of `shard`.
  Task<> prune_shard(ShardId shard);
  void prune_by_local_overlay(ShardId shard, Replica& fallback, CopyId source);
  /// Returns after the last page, at the first error, or when the view changes.
  Task<> prune_by_remote_overlay(ShardId shard, Replica& fallback, CopyId source);

  const NodeContext& context_;
  const SpaceLedger& ledger_;
  const ReplicaSet& replicas_;
  /// By the shard and the creation epoch of the overlay's copy.
  std::map<std::pair<ShardId, Epoch>, OverlayProgress> progress_;
};

}  // namespace mayfly
