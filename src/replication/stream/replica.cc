#include "replication/stream/replica.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "storage/data_move.h"

namespace mayfly {

Replica::Replica(Store& store, bool is_in_sync)
    : store_(store.create_shard_store()), overlay_charge_(store) {
  if (!is_in_sync) overlay_.emplace();
}

bool Replica::apply_in_order(const StreamPosition& position, Mutation mutation) {
  // A stream starts after what the primary had committed with earlier backups.
  applied_sequence_ = std::max(applied_sequence_, position.committed);
  if (position.sequence <= applied_sequence_) return false;
  if (position.sequence > applied_sequence_ + 1 && !is_bug_planted("backup_accepts_gaps")) {
    return false;
  }
  applied_sequence_ = position.sequence;
  has_prefix_ = applied_sequence_ >= position.prefix_end;

  std::erase_if(uncertain_,
                [&](const auto& entry) { return entry.sequence <= position.committed; });
  uncertain_.push_back({position.sequence, get_footprint(mutation)});
  if (overlay_) {
    overlay_->add_footprint(uncertain_.back().footprint);
    overlay_charge_.set_bytes(overlay_->estimate_memory_bytes());
  }
  record_mutation(mutation);
  apply_mutation(*store_, std::move(mutation));
  return true;
}

void Replica::record_mutation(const Mutation& mutation) {
  const auto overlaps = [&](const DataUpdate& update) {
    return update.range.overlaps(*watched_range_);
  };
  if (watched_range_ && std::ranges::any_of(mutation.data, overlaps)) watched_range_.reset();
}

void Replica::apply_backfill(Mutation page) {
  if (!overlay_) return;
  if (!is_bug_planted("backfill_overwrites_stream"))
    page = overlay_->subtract_from(std::move(page));
  apply_mutation(*store_, std::move(page));
}

void Replica::discard_backfill() {
  if (!overlay_) return;
  for (auto range = store_->find_next_range({}, 0, kMaxPageBytes); range;
       range = store_->find_next_range(range->file, range->end, kMaxPageBytes)) {
    apply_backfill({.data = {{*range}}});
  }
}

bool Replica::seal_migration(SealMigration seal) {
  applied_sequence_ = std::max(applied_sequence_, seal.start_sequence);
  if (applied_sequence_ < seal.end_sequence) return false;
  // Forwarded mutations state `start_sequence` as committed, which `end_sequence` may equal.
  uncertain_.push_back({seal.end_sequence + 1, std::move(seal.uncertain)});
  sealed_sequence_ = applied_sequence_;
  return true;
}

void Replica::mark_in_sync() {
  skipped_ranges_.clear();
  overlay_.reset();
  overlay_charge_.set_bytes(0);
}

const ChangeSet* Replica::get_complete_overlay() const {
  return overlay_ && has_prefix_ ? &*overlay_ : nullptr;
}

Result<std::vector<FileRange>> Replica::find_fallback_ranges(FileRange range) const {
  if (overlay_) return has_prefix_ ? overlay_->intersect_range(range) : std::vector<FileRange>();
  if (was_primary_ && !get_uncertain_changes().intersect_range(range).empty()) return Error{EIO};
  return std::vector{range};
}

Task<Result<std::vector<DataUpdate>>> Replica::read_fallback_data(FileRange range) {
  CO_ASSIGN_OR_RETURN(const auto parts, find_fallback_ranges(range));
  std::vector<DataUpdate> updates;
  if (parts.empty()) co_return updates;
  CO_ASSIGN_OR_RETURN(const BlockList blocks, co_await store_->read_blocks(range));
  for (const FileRange& part : parts) {
    updates.push_back({part, slice_blocks(blocks, part.begin, part.end)});
  }
  co_return updates;
}

ChangeSet Replica::get_uncertain_changes() const {
  ChangeSet changes;
  for (const SequencedFootprint& entry : uncertain_) changes.add_footprint(entry.footprint);
  return changes;
}

void Replica::add_uncertain_footprint(Footprint footprint) {
  uncertain_.push_back({.footprint = std::move(footprint)});
}

Mutation Replica::make_invalidation(std::span<const FileRange> skipped_ranges) const {
  const ChangeSet uncertain = get_uncertain_changes();
  Mutation mutation;
  for (const FileRange& skipped : skipped_ranges) {
    for (const FileRange& range : uncertain.intersect_range(skipped)) {
      BlockList blocks = make_blocks(range.begin, std::vector<std::byte>(range.end - range.begin));
      for (Block& block : blocks) block.checksum = ~block.checksum;
      mutation.data.push_back({range, std::move(blocks)});
    }
  }
  return mutation;
}

void Replica::apply_invalidation(Mutation invalidation) {
  invalidated_.add_footprint(get_footprint(invalidation));
  apply_merged_page(std::move(invalidation));
}

void Replica::apply_merged_page(Mutation page) {
  if (!deferred_.empty()) {
    const Footprint footprint{.ranges = get_footprint(page).ranges};
    for (auto& [source, deferred] : deferred_) deferred.superseded.add_footprint(footprint);
  }
  apply_mutation(*store_, std::move(page));
}

void Replica::apply_deferred_page(Epoch source, Mutation page) {
  // The page supersedes the earlier overlays, but not its own.
  DeferredRanges own = std::exchange(deferred_[source], {});
  for (const DataUpdate& update : page.data) own.holes.data.push_back({update.range});
  apply_merged_page(std::move(page));
  deferred_[source] = std::move(own);
}

void Replica::move_deferred_data(const std::map<Epoch, std::shared_ptr<Replica>>& replicas) {
  for (auto& [source, deferred] : std::exchange(deferred_, {})) {
    const Mutation holes = deferred.superseded.subtract_from(std::move(deferred.holes));
    for (const DataUpdate& hole : holes.data)
      move_data(replicas.at(source)->get_store(), *store_, hole.range);
  }
}

}  // namespace mayfly
