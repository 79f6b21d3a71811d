#include "storage/extent_index.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace mayfly {
namespace {

constexpr uint64_t kSegmentFootprint = kTreeSlotBytes + get_heap_footprint(sizeof(QueuedSegment));
constexpr uint64_t kMaxOffset = std::numeric_limits<uint64_t>::max();

/// Returns how many of the first `blocks` are adjacent and lie in one segment.
size_t count_run_blocks(std::span<const Block> blocks) {
  size_t count = 1;
  while (count < blocks.size() && blocks[count].offset == blocks[count - 1].get_end() &&
         blocks[count].offset % kSegmentSize != 0) {
    ++count;
  }
  return count;
}

}  // namespace

ExtentIndex::~ExtentIndex() {
  for (const auto& segment : segments_) {
    segment->replace_range(tiers_, 0, kMaxOffset, {});
    spill_queue_.remove_segment(*segment);
  }
  tiers_.resize_metadata(segments_.size() * kSegmentFootprint, 0);
  tiers_.resize_data(is_primary_, data_bytes_, 0);
}

uint64_t ExtentIndex::estimate_growth(std::span<const Block> blocks) {
  // A run either creates a segment, or at worst splits one extent of an existing segment.
  static_assert(kSegmentFootprint >= sizeof(Extent));
  uint64_t growth = 0;
  while (!blocks.empty()) {
    const size_t count = count_run_blocks(blocks);
    growth += kSegmentFootprint + Segment::estimate_growth(count);
    blocks = blocks.subspan(count);
  }
  return growth;
}

void ExtentIndex::write_blocks(FileId file, std::span<Block> blocks) {
  while (!blocks.empty()) {
    const uint64_t begin = blocks.front().offset;
    QueuedSegment& segment = find_or_create_segment(SegmentKey::from_offset(file, begin));
    // Each insertion moves the segment's later extents, so blocks enter a hole all at once.
    std::span<Block> run(blocks.begin(),
                         std::ranges::lower_bound(blocks, segment.get_key().offset + kSegmentSize,
                                                  {}, &Block::offset));
    if (!segment.find_extents(begin, run.back().get_end()).empty()) {
      run = run.first(count_run_blocks(run));
    }
    replace_range(segment, begin, run.back().get_end(), run);
    spill_queue_.record_write(segment, is_primary_, count_visible_bytes(run));
    blocks = blocks.subspan(run.size());
  }
}

void ExtentIndex::erase_range(FileRange range) {
  auto position = segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  while (is_segment_in_range(position, range)) {
    QueuedSegment& segment = **position;
    replace_range(segment, range.begin, range.end, {});
    if (segment.get_extents().empty()) {
      spill_queue_.remove_segment(segment);
      position = segments_.erase(position);
      tiers_.resize_metadata(kSegmentFootprint, 0);
    } else {
      ++position;
    }
  }
}

void ExtentIndex::move_range_from(ExtentIndex& source, FileRange range) {
  MAYFLY_CHECK(&source != this && &source.tiers_ == &tiers_);
  auto position = source.segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  for (; source.is_segment_in_range(position, range); ++position) {
    if ((*position)->find_extents(range.begin, range.end).empty()) continue;
    QueuedSegment& segment = find_or_create_segment((*position)->get_key());
    segment.share_range(tiers_, **position, range.begin, range.end);
    // A whole block's size also queues the segment as one that may have dirty or clean blocks.
    spill_queue_.record_write(segment, is_primary_, kBlockSize);
  }
  const uint64_t old_source_bytes = source.data_bytes_;
  source.erase_range(range);
  const uint64_t data_bytes = data_bytes_ + old_source_bytes - source.data_bytes_;
  tiers_.resize_data(is_primary_, std::exchange(data_bytes_, data_bytes), data_bytes);
}

void ExtentIndex::replace_range(Segment& segment, uint64_t begin, uint64_t end,
                                std::span<Block> blocks) {
  uint64_t data_bytes = data_bytes_ + count_visible_bytes(blocks);
  const uint64_t base = segment.get_key().offset;
  for (const Extent& extent : segment.find_extents(begin, end)) {
    data_bytes -= std::min(end, base + extent.get_end()) - std::max(begin, base + extent.offset);
  }
  tiers_.resize_data(is_primary_, std::exchange(data_bytes_, data_bytes), data_bytes);
  segment.replace_range(tiers_, begin, end, blocks);
}

std::optional<FileRange> ExtentIndex::find_next_range(FileId file, uint64_t offset,
                                                      uint64_t max_length) const {
  MAYFLY_CHECK(max_length > 0);
  auto position = segments_.lower_bound(SegmentKey::from_offset(file, offset));
  for (; position != segments_.end(); ++position) {
    const SegmentKey key = (*position)->get_key();
    const uint64_t min_offset = key.file == file ? offset : 0;
    const std::span<const Extent> extents = (*position)->find_extents(min_offset, kMaxOffset);
    if (extents.empty()) continue;
    const uint64_t begin = std::max(min_offset, key.offset + extents.front().offset);
    const uint64_t limit = begin + std::min(max_length, kMaxOffset - begin);
    return FileRange{key.file, begin, find_data_end(key.file, limit)};
  }
  return std::nullopt;
}

bool ExtentIndex::has_hole(FileRange range) const {
  uint64_t end = range.begin;
  auto position = segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  for (; is_segment_in_range(position, range); ++position) {
    const uint64_t segment_offset = (*position)->get_key().offset;
    for (const Extent& extent : (*position)->find_extents(range.begin, range.end)) {
      if (segment_offset + extent.offset > end) return true;
      end = segment_offset + extent.get_end();
    }
  }
  return end < range.end;
}

bool ExtentIndex::is_resident(FileRange range) const {
  auto position = segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  for (; is_segment_in_range(position, range); ++position) {
    const std::span<const Extent> extents = (*position)->find_extents(range.begin, range.end);
    if (std::ranges::any_of(extents, &Extent::is_on_disk)) return false;
  }
  return true;
}

Space ExtentIndex::estimate_copy_space() const {
  // Data arrives in buffers, and a small buffer takes up to this much more than its disk slot.
  constexpr uint64_t kBufferOverhead = 48;
  uint64_t index_bytes = 0;
  uint64_t data_bytes = 0;
  BlockList blocks;
  for (const auto& segment : segments_) {
    blocks.clear();
    for (const Extent& extent : segment->get_extents()) {
      blocks.push_back({.offset = extent.offset, .length = extent.length});
      data_bytes += extent.length == extent.buffer.size() ? extent.buffer.get_footprint()
                                                          : extent.length + kBufferOverhead;
    }
    index_bytes += estimate_growth(blocks);
  }
  return {index_bytes + data_bytes, index_bytes};
}

void ExtentIndex::set_primary(bool is_primary) {
  if (std::exchange(is_primary_, is_primary) == is_primary) return;
  tiers_.resize_data(!is_primary, data_bytes_, 0);
  tiers_.resize_data(is_primary, 0, data_bytes_);
  for (const auto& segment : std::views::reverse(segments_)) {
    if (segment->is_linked()) spill_queue_.push_as_coldest(*segment, is_primary);
  }
}

Snapshot ExtentIndex::take_snapshot(FileRange range) {
  Snapshot snapshot(tiers_.get_disk_allocator());
  auto position = segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  for (; is_segment_in_range(position, range); ++position) {
    QueuedSegment& segment = **position;
    const std::span<const Extent> extents = segment.find_extents(range.begin, range.end);
    snapshot.get_blocks().reserve(extents.size());
    for (const Extent& extent : extents) {
      snapshot.append_block(segment.make_block(extent, range.begin, range.end), extent.slot);
    }
    spill_queue_.record_read(segment, is_primary_, extents);
  }
  return snapshot;
}

Snapshot ExtentIndex::take_disk_snapshot(FileRange range) const {
  Snapshot snapshot(tiers_.get_disk_allocator());
  auto position = segments_.lower_bound(SegmentKey::from_offset(range.file, range.begin));
  for (; is_segment_in_range(position, range); ++position) {
    for (const Extent& extent : (*position)->find_extents(range.begin, range.end)) {
      if (!extent.has_slot()) continue;
      Block block = (*position)->make_block(extent, range.begin, range.end);
      block.buffer = {};
      snapshot.append_block(std::move(block), extent.slot);
    }
  }
  return snapshot;
}

void ExtentIndex::cache_block(FileId file, const Block& block, const DiskSlot& slot) {
  QueuedSegment* segment = find_segment(SegmentKey::from_offset(file, block.offset));
  if (segment != nullptr && segment->attach_buffer(tiers_, block.offset, block.buffer, slot))
    spill_queue_.record_caching(*segment, is_primary_, kBlockSize);
}

uint64_t ExtentIndex::find_data_end(FileId file, uint64_t limit) const {
  auto position = std::make_reverse_iterator(segments_.lower_bound(SegmentKey{file, limit}));
  for (; position != segments_.rend() && (*position)->get_key().file == file; ++position) {
    const std::span<const Extent> extents = (*position)->find_extents(0, limit);
    if (extents.empty()) continue;
    return std::min(limit, (*position)->get_key().offset + extents.back().get_end());
  }
  return 0;
}

std::optional<SegmentKey> ExtentIndex::reallocate_segments(SegmentKey first, size_t max_count) {
  std::vector<std::unique_ptr<QueuedSegment>> copies;
  const auto begin = segments_.lower_bound(first);
  auto end = begin;
  for (size_t count = 0; end != segments_.end() && count < max_count; ++end) {
    QueuedSegment& source = **end;
    QueuedSegment& copy =
        *copies.emplace_back(std::make_unique<QueuedSegment>(source.get_key(), *this));
    copy.reallocate_from(source);
    SpillQueue::replace_segment(source, copy);
    // Both allocations exist for a moment, so large buffers count more.
    for (const Extent& extent : source.get_extents()) count += 1 + extent.buffer.size() / kKiB;
  }
  auto next = segments_.erase(begin, end);
  for (auto& copy : copies) next = std::next(segments_.insert(next, std::move(copy)));
  return next == segments_.end() ? std::nullopt : std::optional((*next)->get_key());
}

std::optional<SegmentKey> ExtentIndex::find_sparse_extents(SegmentKey first, size_t max_count,
                                                           PageRange pages,
                                                           std::vector<FileRange>& ranges) const {
  auto position = segments_.lower_bound(first);
  for (size_t count = 0; position != segments_.end() && count < max_count; ++position) {
    const auto [file, offset] = (*position)->get_key();
    for (const Extent& extent : (*position)->get_extents()) {
      ++count;
      // Reloading a part of a buffer would give each part a buffer of the whole size.
      if (extent.length == extent.slot.size &&
          tiers_.get_disk_allocator().has_sparse_page(extent.slot, pages)) {
        ranges.push_back({file, offset + extent.offset, offset + extent.get_end()});
      }
    }
  }
  return position == segments_.end() ? std::nullopt : std::optional((*position)->get_key());
}

QueuedSegment* ExtentIndex::find_segment(SegmentKey key) const {
  const auto position = segments_.find(key);
  return position == segments_.end() ? nullptr : position->get();
}

void ExtentIndex::requeue_segment(SegmentKey key) {
  QueuedSegment* segment = find_segment(key);
  if (segment == nullptr || segment->is_linked()) return;
  if (std::ranges::all_of(segment->get_extents(), &Extent::is_on_disk)) return;
  spill_queue_.push_as_coldest(*segment, is_primary_);
}

QueuedSegment& ExtentIndex::find_or_create_segment(SegmentKey key) {
  const auto position = segments_.lower_bound(key);
  if (position != segments_.end() && (*position)->get_key() == key) return **position;
  tiers_.resize_metadata(0, kSegmentFootprint);
  return **segments_.insert(position, std::make_unique<QueuedSegment>(key, *this));
}

bool ExtentIndex::is_segment_in_range(SegmentSet::const_iterator segment, FileRange range) const {
  return range.begin < range.end && segment != segments_.end() &&
         (*segment)->get_key() < SegmentKey{range.file, range.end};
}

}  // namespace mayfly
