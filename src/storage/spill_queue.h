#pragma once

#include "base/executor.h"
#include "storage/segment.h"

namespace mayfly {

class ExtentIndex;

using WriteAheadHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                                     boost::intrusive::tag<struct WriteAheadTag>>;

/// A segment with its links to the index that owns it and to the `SpillQueue`.
struct QueuedSegment : Segment, ListHook, WriteAheadHook {
  QueuedSegment(SegmentKey key, ExtentIndex& owner) : Segment(key), index(owner) {}

  static void* operator new(size_t size) { return allocate_stored_bytes(size); }
  static void operator delete(void* bytes) { free_stored_bytes(bytes, sizeof(QueuedSegment)); }

  using ListHook::is_linked;
  using ListHook::unlink;

  ExtentIndex& index;
  // These belong to the `SpillQueue`.
  uint64_t access_clock : 56 = 0;
  uint64_t retained_block_count : 7 = 0;  ///< Is not 0 while the segment is retained.
  uint64_t was_read : 1 = 0;              ///< Since its last write.
};

/// The order in which segments move to the disk: backup copies before primary ones, and the least
/// recently used first. A backup segment that was written a moment ago is passed over, since it is
/// probably still growing and would reach the disk in fragments.
///
/// A job that reads old data while it writes new data would lose each segment just before its
/// read. So unread segments that reach the end of that order are *retained*, up to a limit, until
/// they are read. The limit rises with first reads of data that the order alone cannot keep. It
/// falls with writes, and with disk reads of data that the order could have kept. See
/// journal/beyond-memory.md.
///
/// Two further lists, both oldest first, hold the segments that may have dirty blocks and those
/// that were written ahead. Every segment with a clean block is in one of them, or is retained.
class SpillQueue {
 public:
  explicit SpillQueue(const TierLimits& limits)
      : recent_bytes_(limits.headroom_bytes), memory_bytes_(limits.memory_bytes) {}

  void record_write(QueuedSegment& segment, bool is_primary, uint64_t written_bytes);
  /// `extents` are those that are read.
  void record_read(QueuedSegment& segment, bool is_primary, std::span<const Extent> extents);
  /// Notes that `segment` has got `cached_bytes` of clean blocks from the disk.
  void record_caching(QueuedSegment& segment, bool is_primary, uint64_t cached_bytes);
  void record_write_ahead(QueuedSegment& segment);

  /// Inserts `segment`, or moves it if it is in the queue already.
  void push_as_coldest(QueuedSegment& segment, bool is_primary);
  /// Gives `copy` the position of `source`.
  static void replace_segment(QueuedSegment& source, QueuedSegment& copy);
  /// Call it before `segment` is destroyed.
  void remove_segment(QueuedSegment& segment);

  /// Removes and returns the next segment to spill, or null.
  QueuedSegment* pop_segment();

  /// Return the next segment that may have dirty or clean blocks, or null. It keeps its position in
  /// the spill order. The last returns none that is recent or retained.
  QueuedSegment* pop_dirty_segment();
  QueuedSegment* pop_clean_segment();
  QueuedSegment* pop_cold_clean_segment();

 private:
  using WriteAheadList =
      boost::intrusive::list<QueuedSegment, boost::intrusive::base_hook<WriteAheadHook>,
                             boost::intrusive::constant_time_size<false>>;

  uint64_t get_age(const QueuedSegment& segment) const { return clock_ - segment.access_clock; }
  void advance_clock(uint64_t bytes);
  void lower_retention_limit(uint64_t bytes);
  void push_as_hottest(QueuedSegment& segment, bool is_primary);
  bool try_retain(QueuedSegment& segment);
  QueuedSegment* select_primary_segment();

  const uint64_t recent_bytes_;  ///< A segment is recent until so many more have been written.
  const uint64_t memory_bytes_;
  uint64_t clock_ = 0;
  uint64_t retained_bytes_ = 0;
  uint64_t retention_limit_bytes_ = 0;
  IntrusiveList<QueuedSegment> backups_;
  IntrusiveList<QueuedSegment> primaries_;
  IntrusiveList<QueuedSegment> retained_;
  WriteAheadList dirty_;
  WriteAheadList clean_;
};

}  // namespace mayfly
