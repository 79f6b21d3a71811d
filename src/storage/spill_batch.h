#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/extent_index.h"
#include "storage/page_io.h"

namespace mayfly {

/// Buffers on their way to the disk, and the pages allocated for them. The index keeps serving
/// and mutating their extents meanwhile; `commit` moves only those that still exist.
class SpillBatch {
 public:
  enum class Purpose : uint8_t {
    kEviction,    ///< Takes all buffers that are not clean, and frees them.
    kWriteAhead,  ///< Takes the dirty blocks, and leaves them clean.
  };

  SpillBatch(Tiers& tiers, Purpose purpose) : tiers_(tiers), purpose_(purpose) {}

  bool is_eviction() const { return purpose_ == Purpose::kEviction; }

  /// Adds the buffers of `segment`. Returns false if some did not fit on the disk or in the batch.
  bool add_segment(const QueuedSegment& segment);

  /// Returns the RAM that the added buffers occupy.
  uint64_t get_footprint() const { return footprint_; }
  std::span<const PageTransfer> get_transfers() const { return transfers_; }
  std::vector<DiskPage> get_pages() const;
  bool has_packed_pages() const { return !packed_pages_.empty(); }

  /// Copies the small buffers to their pages. It may run outside the executor.
  void fill_packed_pages() const;

  /// Points the extents to the written pages.
  void commit(SpillQueue& queue) const;

  /// Returns the segments that still have data in RAM to the spill queue.
  void requeue_segments() const;

 private:
  struct Item {
    uint64_t file_offset = 0;
    Buffer buffer;
    DiskSlot slot;
  };

  struct Source {
    std::weak_ptr<ExtentIndex> index;
    SegmentKey key;
    std::vector<Item> items;
  };

  std::optional<DiskSlot> allocate_full_slot(const Buffer& buffer);
  std::optional<DiskSlot> allocate_packed_slot(uint16_t size);

  Tiers& tiers_;
  const Purpose purpose_;
  std::vector<Source> sources_;
  std::vector<PageTransfer> transfers_;
  std::vector<PageTransfer> packed_pages_;  ///< A subsequence of `transfers_`.
  uint64_t packed_bytes_ = 0;
  uint64_t footprint_ = 0;
};

}  // namespace mayfly
