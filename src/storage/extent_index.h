#pragma once

#include <memory>
#include <optional>
#include <span>

#include <absl/container/btree_set.h>

#include "storage/snapshot.h"
#include "storage/spill_queue.h"

namespace mayfly {

/// The file data of one shard copy, as an ordered set of segments, none of which is empty.
/// Background tasks refer to it by weak pointer, since a shard copy can be dropped at any time.
class ExtentIndex : public std::enable_shared_from_this<ExtentIndex> {
 public:
  ExtentIndex(Tiers& tiers, SpillQueue& spill_queue) : tiers_(tiers), spill_queue_(spill_queue) {}
  ~ExtentIndex();

  /// Returns an upper bound of the metadata that `write_blocks` adds.
  static uint64_t estimate_growth(std::span<const Block> blocks);

  /// See `ShardStore`.
  void write_blocks(FileId file, std::span<Block> blocks);
  void erase_range(FileRange range);
  std::optional<FileRange> find_next_range(FileId file, uint64_t offset, uint64_t max_length) const;
  bool has_hole(FileRange range) const;
  bool is_resident(FileRange range) const;
  Space estimate_copy_space() const;
  void set_primary(bool is_primary);
  bool is_primary() const { return is_primary_; }

  /// See `move_data`.
  void move_range_from(ExtentIndex& source, FileRange range);

  /// Returns the blocks in `range`, narrowed to it, and marks them as recently used.
  Snapshot take_snapshot(FileRange range);

  /// Returns the blocks in `range` that have a disk slot, narrowed to it and without buffers.
  Snapshot take_disk_snapshot(FileRange range) const;

  /// Keeps the buffer of `block`, which was read from `slot`, unless that has been replaced since.
  void cache_block(FileId file, const Block& block, const DiskSlot& slot);

  /// Returns the offset after the last stored byte of `file` before offset `limit`, or 0.
  uint64_t find_data_end(FileId file, uint64_t limit) const;

  /// These visit segments from `first` on until they have seen `max_count` extents, and return the
  /// key of the next, if any. The first moves them, and their tree nodes, to new allocations.
  std::optional<SegmentKey> reallocate_segments(SegmentKey first, size_t max_count);
  /// Appends the packed extents that occupy a sparse page among `pages` to `ranges`.
  std::optional<SegmentKey> find_sparse_extents(SegmentKey first, size_t max_count, PageRange pages,
                                                std::vector<FileRange>& ranges) const;

  /// Returns null if the segment holds no data.
  QueuedSegment* find_segment(SegmentKey key) const;

  /// Returns a segment that was popped from the spill queue to it, if it still has data in RAM.
  void requeue_segment(SegmentKey key);

 private:
  struct KeyOrder {
    using is_transparent = void;

    static SegmentKey get_key(SegmentKey key) { return key; }
    static SegmentKey get_key(const std::unique_ptr<QueuedSegment>& segment) {
      return segment->get_key();
    }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) < get_key(right);
    }
  };
  using SegmentSet = absl::btree_set<std::unique_ptr<QueuedSegment>, KeyOrder,
                                     StoreAllocator<std::unique_ptr<QueuedSegment>>>;

  QueuedSegment& find_or_create_segment(SegmentKey key);
  void replace_range(Segment& segment, uint64_t begin, uint64_t end, std::span<Block> blocks);
  bool is_segment_in_range(SegmentSet::const_iterator segment, FileRange range) const;

  Tiers& tiers_;
  SpillQueue& spill_queue_;
  SegmentSet segments_;
  uint64_t data_bytes_ = 0;
  bool is_primary_ = false;
};

}  // namespace mayfly
