#pragma once

#include "base/executor.h"
#include "storage/segment.h"

namespace mayfly {

class ExtentIndex;

/// A segment with its links to the index that owns it and to the `SpillQueue`.
struct QueuedSegment : Segment, ListHook {
  QueuedSegment(SegmentKey key, ExtentIndex& owner) : Segment(key), index(owner) {}

  ExtentIndex& index;
  uint64_t access_clock = 0;
};

/// The order in which segments move to the disk: backup copies before primary ones, and the least
/// recently used first. A backup segment that was written a moment ago is passed over, since it is
/// probably still growing and would reach the disk in fragments.
class SpillQueue {
 public:
  /// A segment counts as recent until `recent_bytes` more have been written to the store.
  explicit SpillQueue(uint64_t recent_bytes) : recent_bytes_(recent_bytes) {}

  void advance_clock(uint64_t written_bytes) { clock_ += written_bytes; }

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
    auto& segments = has_cold_backup || primaries_.empty() ? backups_ : primaries_;
    if (segments.empty()) return nullptr;
    QueuedSegment& segment = segments.front();
    segments.pop_front();
    return &segment;
  }

 private:
  const uint64_t recent_bytes_;
  uint64_t clock_ = 0;
  IntrusiveList<QueuedSegment> backups_;
  IntrusiveList<QueuedSegment> primaries_;
};

}  // namespace mayfly
