#include "storage/spill_batch.h"

#include <algorithm>

namespace mayfly {

bool SpillBatch::add_segment(const QueuedSegment& segment) {
  const SegmentKey key = segment.get_key();
  sources_.push_back({segment.index.weak_from_this(), key, {}});
  for (const Extent& extent : segment.get_extents()) {
    if (extent.has_slot() || !segment.is_buffer_owner(extent)) continue;
    if (!is_eviction() && !extent.is_dirty()) continue;
    const Buffer& buffer = extent.buffer;
    const std::optional<DiskSlot> slot = buffer.size() == kBlockSize
                                             ? allocate_full_slot(buffer)
                                             : allocate_packed_slot(buffer.size());
    if (!slot) return false;
    sources_.back().items.push_back({key.offset + extent.offset, buffer, *slot});
    footprint_ += buffer.get_footprint();
  }
  return true;
}

std::vector<DiskPage> SpillBatch::get_pages() const {
  std::vector<DiskPage> pages(transfers_.size());
  std::ranges::transform(transfers_, pages.begin(), &PageTransfer::page);
  return pages;
}

void SpillBatch::fill_packed_pages() const {
  auto next_page = packed_pages_.begin();
  std::span<std::byte> free_bytes;
  for (const Source& source : sources_) {
    for (const Item& item : source.items) {
      if (!item.slot.is_packed()) continue;
      for (std::span<const std::byte> bytes = item.buffer.get_bytes(); !bytes.empty();) {
        if (free_bytes.empty()) free_bytes = (next_page++)->buffer.get_bytes();
        const size_t size = std::min(bytes.size(), free_bytes.size());
        std::copy_n(bytes.data(), size, free_bytes.data());
        bytes = bytes.subspan(size);
        free_bytes = free_bytes.subspan(size);
      }
    }
  }
  std::ranges::fill(free_bytes, std::byte{0});
}

void SpillBatch::commit(SpillQueue& queue) const {
  for (const Source& source : sources_) {
    const std::shared_ptr<ExtentIndex> index = source.index.lock();
    QueuedSegment* segment = index ? index->find_segment(source.key) : nullptr;
    if (segment == nullptr) continue;
    for (const Item& item : source.items) {
      if (is_eviction()) {
        segment->move_to_disk(tiers_, item.file_offset, item.buffer, item.slot);
      } else {
        segment->mark_clean(tiers_, item.file_offset, item.buffer, item.slot);
      }
    }
    if (!is_eviction()) queue.record_write_ahead(*segment);
  }
  tiers_.get_disk_allocator().finish_write(get_pages());
}

void SpillBatch::requeue_segments() const {
  for (const Source& source : sources_) {
    if (const auto index = source.index.lock()) index->requeue_segment(source.key);
  }
}

std::optional<DiskSlot> SpillBatch::allocate_full_slot(const Buffer& buffer) {
  const std::optional<DiskPage> page = tiers_.get_disk_allocator().allocate_page();
  if (!page) return std::nullopt;
  transfers_.push_back({*page, buffer});
  return DiskSlot{*page, *page, 0, kBlockSize};
}

std::optional<DiskSlot> SpillBatch::allocate_packed_slot(uint16_t size) {
  if (packed_bytes_ + size > packed_pages_.size() * kBlockSize) {
    if (packed_pages_.size() == tiers_.get_limits().max_packed_pages_per_batch) return std::nullopt;
    const std::optional<DiskPage> page = tiers_.get_disk_allocator().allocate_page();
    if (!page) return std::nullopt;
    transfers_.push_back({*page, Buffer::allocate(kBlockSize)});
    packed_pages_.push_back(transfers_.back());
  }
  const uint64_t start = std::exchange(packed_bytes_, packed_bytes_ + size);
  return DiskSlot{packed_pages_[start / kBlockSize].page, packed_pages_.back().page,
                  static_cast<uint16_t>(start % kBlockSize), size};
}

}  // namespace mayfly
