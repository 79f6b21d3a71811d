#include "frontend/fuse/page_cache/served_pages.h"

#include <algorithm>

namespace mayfly {
namespace {

/// The approximate cost of a table entry and its allocation.
constexpr size_t kEntryOverhead = 96;

uint64_t get_segment_size() { return ServedPages::kSegmentPageCount * get_page_size(); }

size_t get_page_index(uint64_t offset) {
  return offset / get_page_size() % ServedPages::kSegmentPageCount;
}

}  // namespace

ServedPages::ServedPages(uint64_t memory_bytes)
    : memory_bytes_(memory_bytes),
      max_segment_count_(divide_rounding_up(memory_bytes / 2, sizeof(Segment) + kEntryOverhead)) {}

void ServedPages::add_page(FileId file, uint64_t offset, PageView contents) {
  const SegmentKey key = get_segment_key(file, offset);
  Segment& segment = segments_[key];
  segment.key = key;
  if (segment.is_retired()) --retired_count_;
  segment.state = Segment::State::kActive;
  if (segment.resident_pages.none()) resident_segments_.insert(key);
  segment.resident_pages.set(get_page_index(offset));
  segment.probed_pages.reset(get_page_index(offset));
  unlink_segment(segment);
  segment_order_.push_back(segment);
  update_page(file, offset, contents);
}

void ServedPages::update_page(FileId file, uint64_t offset, PageView contents) {
  Segment* segment = find_segment(file, offset);
  if (!segment) return;
  const uint64_t checksum = segment->checksums[get_page_index(offset)] = hash_page(contents);
  if (checksum != zero_checksum_) copies_.add_copy(file, checksum, contents);
  remove_excess_copies();
}

void ServedPages::remove_page(FileId file, uint64_t offset) {
  if (Segment* segment = find_segment(file, offset)) segment->checksums[get_page_index(offset)] = 0;
}

void ServedPages::remove_file(FileId file) {
  const SegmentKey first = {file, 0};
  const SegmentKey last = {file, UINT64_MAX};
  const auto begin = segments_.lower_bound(first);
  const auto end = segments_.upper_bound(last);
  retired_count_ -=
      std::count_if(begin, end, [](const auto& row) { return row.second.is_retired(); });
  used_count_ -= std::count_if(begin, end, [](const auto& row) { return row.second.is_in_use; });
  segments_.erase(begin, end);
  copies_.release_file(file);
  resident_segments_.erase(resident_segments_.lower_bound(first),
                           resident_segments_.upper_bound(last));
}

std::optional<uint64_t> ServedPages::find_checksum(FileId file, uint64_t offset) {
  const Segment* segment = find_segment(file, offset);
  if (!segment || segment->checksums[get_page_index(offset)] == 0) return std::nullopt;
  return segment->checksums[get_page_index(offset)];
}

std::optional<Page> ServedPages::find_contents(uint64_t checksum) const {
  if (checksum == zero_checksum_) return Page(get_page_size());
  const Page* contents = copies_.find_contents(checksum);
  return contents ? std::optional(*contents) : std::nullopt;
}

std::vector<FileRange> ServedPages::list_resident_ranges(FileRange range) const {
  const size_t page_size = get_page_size();
  std::vector<FileRange> ranges;
  for (auto key = resident_segments_.lower_bound(get_segment_key(range.file, range.begin));
       key != resident_segments_.end() && *key < SegmentKey(range.file, range.end); ++key) {
    const PageSet& pages = segments_.at(*key).resident_pages;
    for (size_t index = 0; index < kSegmentPageCount; ++index) {
      const uint64_t offset = key->second + index * page_size;
      if (!pages[index] || offset + page_size <= range.begin || offset >= range.end) continue;
      if (ranges.empty() || ranges.back().end != offset) ranges.push_back({range.file, offset});
      ranges.back().end = offset + page_size;
    }
  }
  return ranges;
}

void ServedPages::visit_ranges(std::span<const FileRange> ranges, const auto& function) {
  for (const auto& [file, begin, end] : ranges) {
    for (uint64_t offset = begin; offset < end;) {
      const size_t first_index = get_page_index(offset);
      const size_t count = std::min(kSegmentPageCount - first_index,
                                    divide_rounding_up(end - offset, get_page_size()));
      if (Segment* segment = find_segment(file, offset)) {
        function(*segment, PageSet().set() >> (kSegmentPageCount - count) << first_index);
      }
      offset += count * get_page_size();
    }
  }
}

void ServedPages::begin_probe(std::span<const FileRange> ranges) {
  visit_ranges(ranges, [](Segment& segment, PageSet pages) { segment.probed_pages |= pages; });
}

void ServedPages::end_probe(std::span<const FileRange> uncached) {
  visit_ranges(uncached, [this](Segment& segment, PageSet pages) {
    segment.resident_pages &= ~(pages & segment.probed_pages);
    if (segment.resident_pages.none()) resident_segments_.erase(segment.key);
  });
}

FileRange ServedPages::begin_eviction() {
  Segment& segment = (is_mostly_in_use() ? used_order_ : segment_order_).front();
  segment.state = Segment::State::kEvicting;
  return {segment.key.first, segment.key.second, segment.key.second + get_segment_size()};
}

void ServedPages::postpone_eviction(const FileRange& range) {
  Segment* segment = find_segment(range.file, range.begin);
  if (segment == nullptr || segment->state != Segment::State::kEvicting) return;
  unlink_segment(*segment);
  segment->state = Segment::State::kActive;
  segment->is_in_use = true;
  used_order_.push_back(*segment);
  ++used_count_;
}

void ServedPages::finish_eviction(const FileRange& range) {
  Segment* segment = find_segment(range.file, range.begin);
  if (segment == nullptr || segment->state != Segment::State::kEvicting) return;
  segment->state = Segment::State::kRetired;
  segment->resident_pages.reset();
  unlink_segment(*segment);
  resident_segments_.erase(segment->key);
  ++retired_count_;
}

absl::btree_set<FileId> ServedPages::begin_removal() {
  absl::btree_set<FileId> files;
  for (auto& [key, segment] : segments_) {
    if (!segment.is_retired()) continue;
    segment.state = Segment::State::kRemoving;
    files.insert(key.first);
  }
  return files;
}

void ServedPages::finish_removal() {
  retired_count_ -= std::erase_if(
      segments_, [](const auto& row) { return row.second.state == Segment::State::kRemoving; });
}

ServedPages::SegmentKey ServedPages::get_segment_key(FileId file, uint64_t offset) {
  return {file, offset - offset % get_segment_size()};
}

ServedPages::Segment* ServedPages::find_segment(FileId file, uint64_t offset) {
  const auto segment = segments_.find(get_segment_key(file, offset));
  return segment == segments_.end() ? nullptr : &segment->second;
}

void ServedPages::unlink_segment(Segment& segment) {
  segment.unlink();
  if (std::exchange(segment.is_in_use, false)) --used_count_;
}

void ServedPages::remove_excess_copies() {
  const uint64_t checksum_bytes = segments_.size() * (sizeof(Segment) + kEntryOverhead);
  while (copies_.get_count() > 0 &&
         checksum_bytes + copies_.get_count() * (get_page_size() + kEntryOverhead) >
             memory_bytes_) {
    copies_.evict_copy();
  }
}

}  // namespace mayfly
