#include "replication/recovery/fallback_pruner.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kPassInterval = 1s;
/// A node with a hung disk must not delay the other shards for long.
constexpr Duration kExportTimeout = 2s;
/// With less free space, a backfill page and its metadata may not fit.
constexpr Space kMinFreeSpace = {2 * kMaxPageBytes, 2 * kMaxPageBytes};

}  // namespace

Task<> FallbackPruner::run_passes() {
  while (!is_bug_planted("fallback_keeps_superseded_data")) {
    co_await sleep_for(kPassInterval);
    if (context_.get_view().count_shards(ShardState::kSyncing) == 0) {
      progress_.clear();
      continue;
    }
    for (ShardId shard; shard.value < context_.layout.shard_count; ++shard.value) {
      if (ledger_.has_backfill_space(kMinFreeSpace)) break;
      co_await prune_shard(shard);
    }
  }
}

Task<> FallbackPruner::prune_shard(ShardId shard) {
  const NodeId self = context_.get_self();
  const Epoch epoch = context_.get_epoch();
  const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
  if (assignment.state != ShardState::kSyncing || assignment.backup.node != self) co_return;
  const std::vector<CopyId> copies = context_.get_view().get_fallback_copies(shard);
  if (copies.empty() || copies.front().node != self) co_return;
  const std::shared_ptr<Replica> fallback = replicas_.find_replica(shard, copies.front().created);
  if (!fallback) co_return;
  for (size_t index = 1; index < copies.size() && context_.get_epoch() == epoch; ++index) {
    if (copies[index].node == self) {
      prune_by_local_overlay(shard, *fallback, copies[index]);
    } else {
      co_await prune_by_remote_overlay(shard, *fallback, copies[index]);
    }
  }
}

void FallbackPruner::prune_by_local_overlay(ShardId shard, Replica& fallback, CopyId source) {
  const std::shared_ptr<Replica> replica = replicas_.find_replica(shard, source.created);
  const ChangeSet* overlay = replica ? replica->get_complete_overlay() : nullptr;
  if (overlay == nullptr) return;
  const uint64_t sequence = replica->get_applied_sequence();
  if (std::exchange(progress_[{shard, source.created}].pruned_sequence, sequence) == sequence) {
    return;
  }
  for (auto range = overlay->find_next_range({}, 0); range;
       range = overlay->find_next_range(range->file, range->end)) {
    fallback.get_store().erase_range(*range);
  }
}

// The stream to a former backup has ended, so its overlay is constant and is read only once.
Task<> FallbackPruner::prune_by_remote_overlay(ShardId shard, Replica& fallback, CopyId source) {
  const Epoch epoch = context_.get_epoch();
  std::optional<ExportCursor>& cursor = progress_[{shard, source.created}].cursor;
  while (cursor && context_.get_view().is_member(source.node)) {
    const ExportChanges request{{shard, source.created, epoch}, *cursor};
    const CallOptions options{context_.executor.get_time() + kExportTimeout};
    auto reply = co_await context_.endpoint.call(source.node, request, options);
    // A later view may have begun a merge into `fallback`, or promoted it.
    if (!reply || context_.get_epoch() != epoch) co_return;
    for (const DataUpdate& update : reply->page.data) {
      fallback.get_store().erase_range(update.range);
    }
    cursor = std::move(reply->cursor);
    if (reply->page.is_empty()) cursor.reset();
  }
}

}  // namespace mayfly
