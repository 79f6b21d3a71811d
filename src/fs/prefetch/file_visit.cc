#include "fs/prefetch/file_visit.h"

#include <xxhash.h>

#include <algorithm>

#include "base/buffer.h"
#include "base/units.h"

namespace mayfly {
namespace {

constexpr size_t kMaxRangeCount = 8;

uint64_t round_up(uint64_t offset) { return divide_rounding_up(offset, kBlockSize) * kBlockSize; }

bool is_whole_file_read(const FileVisit& visit) {
  return !visit.ranges.empty() && visit.ranges[0].begin == 0 && visit.ranges[0].end >= visit.size;
}

}  // namespace

uint64_t make_read_key(const EntryName& name) {
  return XXH3_64bits_withSeed(name.name.data(), name.name.size(), name.directory.value);
}

uint64_t make_read_key(FileId file) { return make_read_key(file, UINT64_MAX); }

uint64_t make_read_key(FileId file, uint64_t offset) {
  const std::array words = {file.value, offset};
  return XXH3_64bits(words.data(), sizeof(words));
}

void add_block_range(RangeList& ranges, ByteRange range) {
  range = {range.begin - range.begin % kBlockSize, round_up(range.end)};
  auto* const first = std::ranges::lower_bound(ranges, range.begin, {}, &ByteRange::end);
  auto* const last = std::ranges::upper_bound(ranges, range.end, {}, &ByteRange::begin);
  if (first != last)
    range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  ranges.insert(ranges.erase(first, last), range);
}

void truncate_ranges(RangeList& ranges, uint64_t max_bytes) {
  max_bytes -= max_bytes % kBlockSize;
  for (ByteRange& range : ranges) {
    range.end = range.begin + std::min(range.get_length(), max_bytes);
    max_bytes -= range.get_length();
  }
  while (!ranges.empty() && ranges.back().get_length() == 0) ranges.pop_back();
}

uint64_t count_range_bytes(std::span<const ByteRange> ranges) {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges) byte_count += range.get_length();
  return byte_count;
}

FileVisit::FileVisit(FileId id, uint64_t file_size, const std::optional<EntryName>& entry_name)
    : file(id), size(file_size), name(entry_name.value_or(EntryName())) {}

bool FileVisit::add_read(ByteRange range) {
  const bool is_first = ranges.empty();
  if (ranges.size() < kMaxRangeCount) add_block_range(ranges, range);
  if (!is_first && range.begin >= run.begin && range.begin <= run.end) {
    run.end = std::max(run.end, range.end);
    return false;
  }
  previous_stride =
      std::exchange(stride, is_first ? 0 : static_cast<int64_t>(range.begin - run.begin));
  previous_run_length = std::exchange(run, range).get_length();
  return true;
}

RangePattern find_range_pattern(const VisitList& visits) {
  RangeList common;
  uint64_t whole_file_count = 0;
  uint64_t whole_file_bytes = 0;
  uint64_t max_size = 0;
  for (auto visit = visits.begin(); visit != visits.end(); ++visit) {
    if (is_whole_file_read(**visit)) {
      ++whole_file_count;
      whole_file_bytes += round_up((*visit)->size);
      max_size = std::max(max_size, (*visit)->size);
    }
    for (auto other = visits.begin(); other != visit; ++other) {
      for (const ByteRange& left : (*visit)->ranges) {
        for (const ByteRange& right : (*other)->ranges) {
          const ByteRange overlap{std::max(left.begin, right.begin), std::min(left.end, right.end)};
          if (overlap.begin < overlap.end) add_block_range(common, overlap);
        }
      }
    }
  }
  uint64_t expected_bytes = count_range_bytes(common);
  if (whole_file_count >= 2) {
    add_block_range(common, {0, 2 * max_size});
    expected_bytes = std::max(expected_bytes, whole_file_bytes / whole_file_count);
  }
  return {std::move(common), expected_bytes};
}

}  // namespace mayfly
