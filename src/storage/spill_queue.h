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
  uint64_t access_clock = 0;
};

/// The order in which segments move to the disk: backup copies before primary ones, and the least
/// recently used first. A backup segment that was written a moment ago is passed over, since it is
/// probably still growing and would reach the disk in fragments.
///
/// Two further lists, both oldest first, hold the segments that may have dirty blocks and those
/// that were written ahead. Every segment with a clean block is in one of them.
class SpillQueue {
 public:
  /// A segment counts as recent until `recent_bytes` more have been written to the store.
  explicit SpillQueue(uint64_t recent_bytes) : recent_bytes_(recent_bytes) {}

  void record_write(QueuedSegment& segment, bool is_primary, uint64_t written_bytes) {
    clock_ += written_bytes;
    push_as_hottest(segment, is_primary);
    if (written_bytes < kBlockSize) return;
    segment.WriteAheadHook::unlink();
    dirty_.push_back(segment);
  }
  void record_read(QueuedSegment& segment, bool is_primary) {
    if (!segment.is_linked()) return;
    push_as_hottest(segment, is_primary);
    if (!segment.get_extents().front().is_clean()) return;
    segment.WriteAheadHook::unlink();
    clean_.push_back(segment);
  }
  /// Notes that `segment` has got `cached_bytes` of clean blocks from the disk.
  void record_caching(QueuedSegment& segment, bool is_primary, uint64_t cached_bytes) {
    clock_ += cached_bytes;
    push_as_hottest(segment, is_primary);
    record_write_ahead(segment);
  }
  void record_write_ahead(QueuedSegment& segment) {
    if (!segment.WriteAheadHook::is_linked()) clean_.push_back(segment);
  }

  /// Insert `segment`, or move it if it is in the queue already.
  void push_as_hottest(QueuedSegment& segment, bool is_primary) {
    segment.unlink();
    segment.access_clock = clock_;
    (is_primary ? primaries_ : backups_).push_back(segment);
  }
  void push_as_coldest(QueuedSegment& segment, bool is_primary) {
    segment.unlink();
    (is_primary ? primaries_ : backups_).push_front(segment);
  }

  /// Removes and returns the next segment to spill, or null.
  QueuedSegment* pop_segment() {
    const bool has_cold_backup =
        !backups_.empty() && clock_ - backups_.front().access_clock >= recent_bytes_;
    QueuedSegment* segment =
        pop_front(has_cold_backup || primaries_.empty() ? backups_ : primaries_);
    if (segment != nullptr) segment->WriteAheadHook::unlink();
    return segment;
  }

  /// Return the next segment that may have dirty or clean blocks, or null. It keeps its position in
  /// the spill order.
  QueuedSegment* pop_dirty_segment() {
    QueuedSegment* segment = pop_front(dirty_);
    if (segment != nullptr) clean_.push_back(*segment);
    return segment;
  }
  QueuedSegment* pop_clean_segment() { return pop_front(clean_.empty() ? dirty_ : clean_); }

  bool has_cold_clean_segment() const {
    return !clean_.empty() && clock_ - clean_.front().access_clock > 2 * recent_bytes_;
  }

 private:
  using WriteAheadList =
      boost::intrusive::list<QueuedSegment, boost::intrusive::base_hook<WriteAheadHook>,
                             boost::intrusive::constant_time_size<false>>;

  static QueuedSegment* pop_front(auto& segments) {
    if (segments.empty()) return nullptr;
    QueuedSegment& segment = segments.front();
    segments.pop_front();
    return &segment;
  }

  const uint64_t recent_bytes_;
  uint64_t clock_ = 0;
  IntrusiveList<QueuedSegment> backups_;
  IntrusiveList<QueuedSegment> primaries_;
  WriteAheadList dirty_;
  WriteAheadList clean_;
};

}  // namespace mayfly
