#include "replication/stream/change_set.h"

#include <algorithm>

namespace mayfly {

void ChangeSet::add_footprint(const Footprint& footprint) {
  for (const std::string& key : footprint.keys) {
    if (keys_.insert(key).second) key_bytes_ += key.size();
  }
  for (const FileRange& range : footprint.ranges) add_range(range);
}

void ChangeSet::add_range(FileRange range) {
  if (range.begin == range.end) return;
  auto next = ranges_.lower_bound({range.file, range.begin});
  while (next != ranges_.end() && next->first.first == range.file && next->second <= range.end) {
    range.begin = std::min(range.begin, next->second);
    range.end = std::max(range.end, next->first.second);
    next = ranges_.erase(next);
  }
  ranges_[{range.file, range.end}] = range.begin;
}

Footprint ChangeSet::to_footprint() const {
  Footprint footprint{.keys = {keys_.begin(), keys_.end()}};
  for (const auto& [key, begin] : ranges_)
    footprint.ranges.push_back({key.first, begin, key.second});
  return footprint;
}

std::optional<FileRange> ChangeSet::find_next_range(FileId file, uint64_t offset) const {
  const auto next = ranges_.upper_bound({file, offset});
  if (next == ranges_.end()) return std::nullopt;
  FileRange range{next->first.first, next->second, next->first.second};
  if (range.file == file) range.begin = std::max(range.begin, offset);
  return range;
}

std::vector<FileRange> ChangeSet::intersect_range(FileRange range) const {
  std::vector<FileRange> parts;
  while (const std::optional<FileRange> changed = find_next_range(range.file, range.begin)) {
    if (changed->file != range.file || changed->begin >= range.end) break;
    parts.push_back({range.file, changed->begin, std::min(changed->end, range.end)});
    range.begin = changed->end;
  }
  return parts;
}

Mutation ChangeSet::subtract_from(Mutation mutation) const {
  std::erase_if(mutation.records,
                [&](const RecordUpdate& update) { return keys_.contains(update.key); });
  for (const DataUpdate& update : std::exchange(mutation.data, {})) {
    const auto [file, begin, end] = update.range;
    for (uint64_t offset = begin; offset < end;) {
      std::optional<FileRange> changed = find_next_range(file, offset);
      if (!changed || changed->file != file || changed->begin >= end) changed = {file, end, end};
      if (offset < changed->begin) {
        mutation.data.push_back(
            {{file, offset, changed->begin}, slice_blocks(update.blocks, offset, changed->begin)});
      }
      offset = changed->end;
    }
  }
  return mutation;
}

uint64_t ChangeSet::estimate_memory_bytes() const {
  constexpr uint64_t kBytesPerElement = 64;
  return key_bytes_ + (keys_.size() + ranges_.size()) * kBytesPerElement;
}

}  // namespace mayfly
