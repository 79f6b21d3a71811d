#include "fuse/served_pages.h"

#include <algorithm>

namespace mayfly {
namespace {

/// The approximate cost of a table entry and its allocation.
constexpr size_t kEntryOverhead = 96;

uint64_t get_segment_size() { return ServedPages::kSegmentPageCount * get_page_size(); }

}  // namespace

ServedPages::ServedPages(uint64_t memory_bytes)
    : max_segment_count_(divide_rounding_up(memory_bytes / 2, sizeof(Segment) + kEntryOverhead)),
      max_copy_count_(memory_bytes / 2 / (get_page_size() + kEntryOverhead)) {}

void ServedPages::add_page(FileId file, uint64_t offset, PageView contents) {
  const SegmentKey key = get_segment_key(file, offset);
  Segment& segment = segments_[key];
  segment.key = key;
  segment.is_being_evicted = false;
  segment.unlink();
  segment_order_.push_back(segment);
  update_page(file, offset, contents);
}

void ServedPages::update_page(FileId file, uint64_t offset, PageView contents) {
  uint64_t* slot = find_slot(file, offset);
  if (!slot) return;
  *slot = hash_page(contents);
  if (*slot == zero_checksum_) return;
  if (!copies_.try_emplace(*slot, contents.begin(), contents.end()).second) return;
  copy_order_.push_back(*slot);
  if (copy_order_.size() > max_copy_count_) {
    copies_.erase(copy_order_.front());
    copy_order_.pop_front();
  }
}

void ServedPages::remove_page(FileId file, uint64_t offset) {
  if (uint64_t* slot = find_slot(file, offset)) *slot = 0;
}

void ServedPages::remove_file(FileId file) {
  segments_.erase(segments_.lower_bound({file, 0}), segments_.upper_bound({file, UINT64_MAX}));
}

std::optional<uint64_t> ServedPages::find_checksum(FileId file, uint64_t offset) {
  const uint64_t* slot = find_slot(file, offset);
  if (!slot || *slot == 0) return std::nullopt;
  return *slot;
}

std::optional<Page> ServedPages::find_contents(uint64_t checksum) const {
  if (checksum == zero_checksum_) return Page(get_page_size());
  const auto copy = copies_.find(checksum);
  if (copy == copies_.end()) return std::nullopt;
  return copy->second;
}

FileRange ServedPages::begin_eviction() {
  Segment& segment = segment_order_.front();
  segment.is_being_evicted = true;
  return {segment.key.first, segment.key.second, segment.key.second + get_segment_size()};
}

void ServedPages::finish_eviction(const FileRange& range) {
  const auto segment = segments_.find({range.file, range.begin});
  if (segment != segments_.end() && segment->second.is_being_evicted) segments_.erase(segment);
}

ServedPages::SegmentKey ServedPages::get_segment_key(FileId file, uint64_t offset) {
  return {file, offset - offset % get_segment_size()};
}

uint64_t* ServedPages::find_slot(FileId file, uint64_t offset) {
  const auto segment = segments_.find(get_segment_key(file, offset));
  if (segment == segments_.end()) return nullptr;
  return &segment->second.checksums[offset / get_page_size() % kSegmentPageCount];
}

}  // namespace mayfly
