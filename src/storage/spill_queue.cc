#include "storage/spill_queue.h"

#include <algorithm>

#include "storage/extent_index.h"

namespace mayfly {
namespace {

// The changes of the retention limit for each byte. Retention lasts while a job reads at least
// 1/32 of what the store writes, and gives way to data that is read sooner.
constexpr uint64_t kLateReadGain = 16;
constexpr uint64_t kEarlyMissLoss = 32;
constexpr uint64_t kWriteLossDivisor = 2;

/// Bounds the time of one call after the limit has risen.
constexpr int kMaxRetentionsPerCall = 64;

QueuedSegment* pop_front(auto& segments) {
  if (segments.empty()) return nullptr;
  QueuedSegment& segment = segments.front();
  segments.pop_front();
  return &segment;
}

uint64_t count_extent_bytes(std::span<const Extent> extents, bool is_on_disk) {
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) {
    if (extent.is_on_disk() == is_on_disk) byte_count += extent.length;
  }
  return byte_count;
}

}  // namespace

void SpillQueue::record_write(QueuedSegment& segment, bool is_primary, uint64_t written_bytes) {
  advance_clock(written_bytes);
  push_as_hottest(segment, is_primary);
  segment.was_read = 0;
  if (written_bytes < kBlockSize) return;
  segment.WriteAheadHook::unlink();
  dirty_.push_back(segment);
}

void SpillQueue::record_read(QueuedSegment& segment, bool is_primary,
                             std::span<const Extent> extents) {
  // Half of the written bytes are backups, which leave RAM early.
  if (get_age(segment) < memory_bytes_ * 3 / 2) {
    if (retained_bytes_ > 0)
      lower_retention_limit(kEarlyMissLoss * count_extent_bytes(extents, /*is_on_disk=*/true));
  } else if (is_primary && segment.was_read == 0) {
    const uint64_t bytes = std::min<uint64_t>(segment.get_extents().size() * kBlockSize,
                                              segment.get_extents().back().get_end());
    retention_limit_bytes_ =
        std::min(retention_limit_bytes_ + kLateReadGain * bytes, memory_bytes_ / 4 * 3);
  }
  segment.was_read = 1;
  if (!segment.is_linked()) return;
  push_as_hottest(segment, is_primary);
  if (!segment.get_extents().front().is_clean()) return;
  segment.WriteAheadHook::unlink();
  clean_.push_back(segment);
}

void SpillQueue::record_caching(QueuedSegment& segment, bool is_primary, uint64_t cached_bytes) {
  advance_clock(cached_bytes);
  push_as_hottest(segment, is_primary);
  record_write_ahead(segment);
}

void SpillQueue::record_write_ahead(QueuedSegment& segment) {
  if (!segment.WriteAheadHook::is_linked()) clean_.push_back(segment);
}

void SpillQueue::push_as_coldest(QueuedSegment& segment, bool is_primary) {
  remove_segment(segment);
  (is_primary ? primaries_ : backups_).push_front(segment);
}

void SpillQueue::replace_segment(QueuedSegment& source, QueuedSegment& copy) {
  copy.ListHook::swap_nodes(source);
  copy.WriteAheadHook::swap_nodes(source);
  copy.access_clock = source.access_clock;
  copy.retained_block_count = source.retained_block_count;
  copy.was_read = source.was_read;
}

void SpillQueue::remove_segment(QueuedSegment& segment) {
  segment.unlink();
  if (segment.retained_block_count == 0) return;
  retained_bytes_ -= segment.retained_block_count * kBlockSize;
  segment.retained_block_count = 0;
  record_write_ahead(segment);
}

QueuedSegment* SpillQueue::pop_segment() {
  const bool has_cold_backup = !backups_.empty() && get_age(backups_.front()) >= recent_bytes_;
  QueuedSegment* segment = has_cold_backup ? nullptr : select_primary_segment();
  if (segment == nullptr) segment = pop_front(backups_.empty() ? retained_ : backups_);
  if (segment == nullptr) return nullptr;
  remove_segment(*segment);
  segment->WriteAheadHook::unlink();
  return segment;
}

QueuedSegment* SpillQueue::pop_dirty_segment() {
  QueuedSegment* segment = pop_front(dirty_);
  if (segment != nullptr) clean_.push_back(*segment);
  return segment;
}

QueuedSegment* SpillQueue::pop_clean_segment() {
  // This also links it into `clean_`.
  if (clean_.empty() && dirty_.empty() && !retained_.empty())
    push_as_coldest(retained_.front(), /*is_primary=*/true);
  return pop_front(clean_.empty() ? dirty_ : clean_);
}

QueuedSegment* SpillQueue::pop_cold_clean_segment() {
  for (int count = 0; count < kMaxRetentionsPerCall; ++count) {
    if (clean_.empty() || get_age(clean_.front()) <= 2 * recent_bytes_) break;
    QueuedSegment* segment = pop_front(clean_);
    if (segment->retained_block_count == 0 && !try_retain(*segment)) return segment;
  }
  return nullptr;
}

void SpillQueue::advance_clock(uint64_t bytes) {
  clock_ += bytes;
  lower_retention_limit(bytes / kWriteLossDivisor);
}

void SpillQueue::lower_retention_limit(uint64_t bytes) {
  retention_limit_bytes_ -= std::min(retention_limit_bytes_, bytes);
}

void SpillQueue::push_as_hottest(QueuedSegment& segment, bool is_primary) {
  remove_segment(segment);
  segment.access_clock = clock_;
  (is_primary ? primaries_ : backups_).push_back(segment);
}

bool SpillQueue::try_retain(QueuedSegment& segment) {
  // The limit falls with each write, and a segment that just fits would be the next to exceed it.
  const uint64_t reserved_bytes = retained_bytes_ + recent_bytes_;
  if (reserved_bytes >= retention_limit_bytes_ || segment.was_read != 0 || !segment.is_linked() ||
      !segment.index.is_primary()) {
    return false;
  }
  const uint64_t block_count = divide_rounding_up(
      count_extent_bytes(segment.get_extents(), /*is_on_disk=*/false), kBlockSize);
  if (block_count == 0 || reserved_bytes + block_count * kBlockSize > retention_limit_bytes_)
    return false;
  segment.unlink();
  segment.retained_block_count = block_count;
  retained_bytes_ += block_count * kBlockSize;
  retained_.push_back(segment);
  return true;
}

QueuedSegment* SpillQueue::select_primary_segment() {
  if (retained_bytes_ > retention_limit_bytes_) return &retained_.front();
  for (int count = 0; count < kMaxRetentionsPerCall && !primaries_.empty(); ++count) {
    if (!try_retain(primaries_.front())) break;
  }
  return primaries_.empty() ? nullptr : &primaries_.front();
}

}  // namespace mayfly
