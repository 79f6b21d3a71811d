#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/messages.h"
#include "replication/space/metadata_charge.h"

namespace mayfly {

/// One copy of one shard, and the receiving end of its replication stream.
///
/// A copy differs from its former partner only by mutations that were in flight when the pair
/// ended. It remembers their footprints as *uncertain*, and replicates those keys and ranges again
/// before it serves as a primary: otherwise it would expose state that only one node holds.
///
/// A syncing copy also keeps the footprint of its whole stream, the *overlay*. Backfill never
/// overwrites the overlay, so it needs no order with the stream. If the primary is lost, the
/// overlay brings the previous in-sync copy up to date.
class Replica {
 public:
  Replica(Store& store, bool is_in_sync);

  ShardStore& get_store() { return *store_; }

  /// Applies `mutation` if it is the next in the stream, and returns whether it was.
  bool apply_in_order(const StreamPosition& position, Mutation mutation);
  uint64_t get_applied_sequence() const { return applied_sequence_; }

  /// Does nothing if the copy is in sync, as it still is after both holders were evicted at once.
  void apply_backfill(Mutation page);
  /// Frees the file data outside the overlay, unless the copy is in sync.
  void discard_backfill();

  /// Takes over the stream position and the uncertain changes of the backup that this copy will
  /// replace. Returns false if some forwarded mutations are still missing.
  bool seal_migration(SealMigration seal);

  /// Returns whether a migration has made this copy, and no mutation has reached it since.
  bool is_unchanged_since_migration() const { return sealed_sequence_ == applied_sequence_; }

  void mark_in_sync();
  void mark_promoted() { was_primary_ = true; }
  bool was_primary() const { return was_primary_; }

  /// Returns null unless the overlay includes the stream's whole prefix. Until then it may be
  /// older than the previous copy, and the primary has committed nothing on its account.
  const ChangeSet* get_complete_overlay() const;

  /// Returns the parts of `range` that this copy contributes as a fallback copy. Returns EIO if it
  /// was the primary and may differ there from its successor. A former backup cannot differ: the
  /// primary's term has lasted, and it aborts no mutation.
  Result<std::vector<FileRange>> find_fallback_ranges(FileRange range) const;

  /// Returns the data of those parts.
  Task<Result<std::vector<DataUpdate>>> read_fallback_data(FileRange range);

  ChangeSet get_uncertain_changes() const;
  void add_uncertain_footprint(Footprint footprint);
  void clear_uncertain_changes() { uncertain_.clear(); }

  /// Uncertain ranges that the primary could not read at its promotion, and that the stream
  /// therefore lacks. They are forgotten when the shard is protected again.
  const std::vector<FileRange>& get_skipped_ranges() const { return skipped_ranges_; }
  void set_skipped_ranges(std::vector<FileRange> ranges) { skipped_ranges_ = std::move(ranges); }

  /// Returns a mutation that makes `skipped_ranges` unreadable wherever this fallback copy may
  /// differ from its successor, whose data there may have been acknowledged.
  Mutation make_invalidation(std::span<const FileRange> skipped_ranges) const;
  void apply_invalidation(Mutation invalidation);

  /// Applies a page of a later copy's overlay to this fallback copy.
  void apply_merged_page(Mutation page);

  /// As above, for a `page` without blocks, whose ranges get their data from this node's copy that
  /// was created in epoch `source`. That copy must stay complete while the shard's primary can
  /// return, so the data moves only at the promotion. Later overlays supersede it.
  void apply_deferred_page(Epoch source, Mutation page);
  void clear_deferred_ranges() { deferred_.clear(); }

  /// Moves the deferred data out of `replicas`, this node's copies of the shard by creation epoch.
  void move_deferred_data(const std::map<Epoch, std::shared_ptr<Replica>>& replicas);

  /// Returns whether a part of `range` was invalidated. It may have been overwritten since.
  bool was_invalidated(FileRange range) const {
    return !invalidated_.intersect_range(range).empty();
  }

  /// Begins to watch `range`, in place of the previous one, for mutations that reach this copy.
  void watch_range(FileRange range) { watched_range_ = range; }
  bool is_watched_range_unchanged() const { return watched_range_.has_value(); }
  void record_mutation(const Mutation& mutation);

 private:
  struct SequencedFootprint {
    uint64_t sequence = 0;
    Footprint footprint;
  };

  struct DeferredRanges {
    Mutation holes;
    ChangeSet superseded;
  };

  std::unique_ptr<ShardStore> store_;
  uint64_t applied_sequence_ = 0;
  std::optional<uint64_t> sealed_sequence_;
  bool has_prefix_ = false;
  bool was_primary_ = false;
  std::vector<SequencedFootprint> uncertain_;
  std::vector<FileRange> skipped_ranges_;
  ChangeSet invalidated_;
  std::map<Epoch, DeferredRanges> deferred_;
  std::optional<FileRange> watched_range_;
  std::optional<ChangeSet> overlay_;
  MetadataCharge overlay_charge_;
};

}  // namespace mayfly
