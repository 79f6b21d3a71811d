#include "storage/segment.h"

#include <algorithm>
#include <iterator>

#include <absl/container/inlined_vector.h>

namespace mayfly {
namespace {

static_assert(sizeof(Extent) == 32);

/// The array grows in small steps: doubling would waste a quarter of the index on average.
constexpr size_t kCapacityStep = 4;

size_t compute_capacity(size_t extent_count) {
  if (extent_count < kCapacityStep) return extent_count;
  return divide_rounding_up(extent_count, kCapacityStep) * kCapacityStep;
}

/// A larger array also has spare capacity in proportion to its size, so that it is rarely copied.
constexpr size_t kMaxCompactCount = 256;
constexpr size_t kSpareDivisor = 8;

size_t compute_max_spare_count(size_t extent_count) {
  return (std::max(extent_count, kMaxCompactCount) - kMaxCompactCount) / kSpareDivisor;
}

size_t compute_max_capacity(size_t extent_count) {
  return compute_capacity(extent_count) + compute_max_spare_count(extent_count);
}

Extent narrow_extent(Extent extent, uint32_t begin, uint32_t end) {
  const uint32_t first = std::max(extent.offset, begin);
  extent.length = static_cast<uint16_t>(std::min(extent.get_end(), end) - first);
  extent.skip = static_cast<uint16_t>(extent.skip + first - extent.offset);
  extent.offset = first;
  if (extent.is_clean() && extent.length < kBlockSize) extent.slot = {};
  return extent;
}

BlockCounts count_blocks(std::span<const Extent> extents) {
  return {.dirty = std::ranges::count_if(extents, &Extent::is_dirty),
          .clean = std::ranges::count_if(extents, &Extent::is_clean)};
}

}  // namespace

uint64_t Segment::estimate_growth(size_t extent_count) {
  return get_heap_footprint((extent_count + extent_count / kSpareDivisor + kCapacityStep) *
                            sizeof(Extent));
}

std::span<const Extent> Segment::find_extents(uint64_t begin, uint64_t end) const {
  const auto first =
      std::ranges::upper_bound(extents_, to_segment_offset(begin), {}, &Extent::get_end);
  if (begin >= end) return {first, first};
  return {first, std::ranges::lower_bound(first, extents_.end(), to_segment_offset(end), {},
                                          &Extent::offset)};
}

Block Segment::make_block(const Extent& extent, uint64_t begin, uint64_t end) const {
  Extent part = narrow_extent(extent, to_segment_offset(begin), to_segment_offset(end));
  return {key_.offset + part.offset, part.skip, part.length, part.checksum, std::move(part.buffer)};
}

bool Segment::is_buffer_owner(const Extent& extent) const {
  if (extent.is_on_disk()) return false;
  // Other parts of the buffer can only lie in the `skip` bytes before the extent.
  for (const Extent* earlier = &extent; earlier != extents_.data();) {
    --earlier;
    if (earlier->offset + extent.skip < extent.offset) break;
    if (earlier->offset / kBlockSize != extent.offset / kBlockSize) break;
    if (earlier->buffer.data() == extent.buffer.data()) return false;
  }
  return true;
}

void Segment::replace_range(Tiers& tiers, uint64_t begin, uint64_t end, std::span<Block> blocks) {
  const std::span<const Extent> old_extents = find_extents(begin, end);
  absl::InlinedVector<Extent, kSegmentSize / kBlockSize + 2> new_extents;
  if (!old_extents.empty() && old_extents.front().offset < to_segment_offset(begin)) {
    new_extents.push_back(narrow_extent(old_extents.front(), 0, to_segment_offset(begin)));
  }
  for (Block& block : blocks) {
    new_extents.push_back({std::move(block.buffer), DiskSlot(), block.checksum,
                           to_segment_offset(block.offset), block.skip, block.length});
  }
  if (!old_extents.empty() && old_extents.back().get_end() > to_segment_offset(end)) {
    new_extents.push_back(narrow_extent(old_extents.back(), to_segment_offset(end), kSegmentSize));
  }
  replace_extents(tiers, begin, end, new_extents);
}

void Segment::share_range(Tiers& tiers, const Segment& source, uint64_t begin, uint64_t end) {
  MAYFLY_CHECK(source.key_ == key_ && find_extents(begin, end).empty());
  std::vector<Extent> new_extents;
  for (const Extent& extent : source.find_extents(begin, end)) {
    new_extents.push_back(narrow_extent(extent, to_segment_offset(begin), to_segment_offset(end)));
  }
  replace_extents(tiers, begin, end, new_extents);
}

void Segment::replace_extents(Tiers& tiers, uint64_t begin, uint64_t end,
                              std::span<Extent> new_extents) {
  const std::span<const Extent> old_extents = find_extents(begin, end);
  for (const Extent& extent : new_extents) {
    if (extent.has_slot()) tiers.get_disk_allocator().retain_slot(extent.slot);
  }
  for (const Extent& extent : old_extents) {
    if (extent.has_slot()) tiers.get_disk_allocator().release_slot(extent.slot);
  }
  const BlockCounts old_counts = count_blocks(old_extents);
  tiers.replace_blocks(old_counts, count_blocks(new_extents));
  tiers.record_erased_clean_blocks(old_counts.clean);
  const uint64_t old_array_bytes = get_array_footprint();
  const uint64_t old_buffer_bytes = get_buffer_footprint(begin, end);
  splice_extents(old_extents, new_extents);
  tiers.resize_metadata(old_array_bytes, get_array_footprint());
  tiers.resize_buffers(old_buffer_bytes, get_buffer_footprint(begin, end));
}

void Segment::move_to_disk(Tiers& tiers, uint64_t offset, const Buffer& buffer,
                           const DiskSlot& slot) {
  // Other parts of the buffer lie within its size of `offset`, and in the same block.
  const std::span<const Extent> candidates =
      find_extents(offset - std::min(buffer.size(), offset % kBlockSize),
                   offset + std::min(buffer.size(), kBlockSize - offset % kBlockSize));
  const auto owner_count = std::ranges::count_if(candidates, [&](const Extent& candidate) {
    return candidate.buffer.data() == buffer.data() && is_buffer_owner(candidate);
  });
  for (const Extent& candidate : candidates) {
    if (candidate.buffer.data() != buffer.data()) continue;
    Extent& extent = extents_[&candidate - extents_.data()];
    tiers.replace_blocks(count_blocks({&extent, 1}), {});
    if (extent.is_clean()) tiers.get_disk_allocator().release_slot(extent.slot);
    extent.buffer = Buffer();
    extent.slot = slot;
    tiers.get_disk_allocator().retain_slot(slot);
  }
  tiers.resize_buffers(owner_count * buffer.get_footprint(), 0);
}

void Segment::mark_clean(Tiers& tiers, uint64_t offset, const Buffer& buffer,
                         const DiskSlot& slot) {
  for (const Extent& extent : find_extents(offset, offset + 1)) {
    if (!extent.is_dirty() || extent.buffer.data() != buffer.data()) return;
    extents_[&extent - extents_.data()].slot = slot;
    tiers.get_disk_allocator().retain_slot(slot);
    tiers.replace_blocks({.dirty = 1}, {.clean = 1});
  }
}

bool Segment::attach_buffer(Tiers& tiers, uint64_t offset, const Buffer& buffer,
                            const DiskSlot& slot) {
  for (const Extent& extent : find_extents(offset, offset + 1)) {
    if (!extent.is_on_disk() || extent.length != kBlockSize || extent.slot != slot) break;
    extents_[&extent - extents_.data()].buffer = buffer;
    tiers.replace_blocks({}, {.clean = 1});
    tiers.resize_buffers(0, buffer.get_footprint());
    return true;
  }
  return false;
}

void Segment::reallocate_from(const Segment& source) {
  extents_.reserve(source.extents_.capacity());
  extents_.assign(source.extents_.begin(), source.extents_.end());
  for (Extent& extent : extents_) {
    // An extent that shows only a part of its buffer may share it.
    const Buffer& old_buffer = extent.buffer;
    if (extent.length != old_buffer.size() || old_buffer.get_footprint() >= kBlockSize) continue;
    Buffer buffer = Buffer::allocate(old_buffer.size());
    std::ranges::copy(old_buffer.get_bytes(), buffer.data());
    extent.buffer = std::move(buffer);
  }
}

uint64_t Segment::drop_clean_buffers(Tiers& tiers) {
  int64_t clean_count = 0;
  for (Extent& extent : extents_) {
    if (!extent.is_clean()) continue;
    extent.buffer = Buffer();
    ++clean_count;
  }
  tiers.replace_blocks({.clean = clean_count}, {});
  tiers.resize_buffers(clean_count * kBlockSize, 0);
  return clean_count * kBlockSize;
}

uint32_t Segment::to_segment_offset(uint64_t offset) const {
  return std::clamp(offset, key_.offset, key_.offset + kSegmentSize) - key_.offset;
}

/// Charges the largest permitted capacity, so that no single write pays for a reallocation.
uint64_t Segment::get_array_footprint() const {
  if (extents_.empty()) return 0;
  return get_heap_footprint(compute_max_capacity(extents_.size()) * sizeof(Extent));
}

/// Covers whole aligned blocks, since the extents of one block may share buffers.
uint64_t Segment::get_buffer_footprint(uint64_t begin, uint64_t end) const {
  const uint64_t aligned_end =
      key_.offset + divide_rounding_up(to_segment_offset(end), kBlockSize) * kBlockSize;
  uint64_t footprint = 0;
  for (const Extent& extent : find_extents(begin - begin % kBlockSize, aligned_end)) {
    if (is_buffer_owner(extent)) footprint += extent.buffer.get_footprint();
  }
  return footprint;
}

void Segment::splice_extents(std::span<const Extent> old_extents, std::span<Extent> new_extents) {
  // Replacing extents in place leaves the rest of the array where it is.
  const size_t replaced_count = std::min(old_extents.size(), new_extents.size());
  std::ranges::move(new_extents.first(replaced_count),
                    extents_.begin() + (old_extents.data() - extents_.data()));
  old_extents = old_extents.subspan(replaced_count);
  new_extents = new_extents.subspan(replaced_count);

  const ptrdiff_t index = old_extents.data() - extents_.data();
  extents_.erase(extents_.begin() + index, extents_.begin() + index + std::ssize(old_extents));
  const size_t count = extents_.size() + new_extents.size();
  if (extents_.capacity() < count || extents_.capacity() > compute_max_capacity(count)) {
    decltype(extents_) resized;
    resized.reserve(compute_capacity(count) + compute_max_spare_count(count) / 2);
    std::ranges::move(extents_, std::back_inserter(resized));
    extents_ = std::move(resized);
  }
  extents_.insert(extents_.begin() + index, std::make_move_iterator(new_extents.begin()),
                  std::make_move_iterator(new_extents.end()));
}

}  // namespace mayfly
