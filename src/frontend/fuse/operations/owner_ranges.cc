#include "frontend/fuse/operations/owner_ranges.h"

#include <algorithm>

#include "metadata/locks/locks.h"

namespace mayfly {

void OwnerRanges::begin_request(FileHandle handle, LockRange range) {
  if (range.type != LockType::kUnlocked) {
    requests_.emplace_back(handle, range);
    return;
  }
  for (auto& [other, ranges] : granted_ranges_) ranges = overlay_lock_range(ranges, range);
  absl::erase_if(granted_ranges_, [](const auto& entry) { return entry.second.empty(); });
}

void OwnerRanges::end_request(FileHandle handle, LockRange range, bool is_granted) {
  if (range.type == LockType::kUnlocked) return;
  requests_.erase(std::ranges::find_if(requests_, [&](const auto& request) {
    return request.first == handle && request.second.begin == range.begin &&
           request.second.end == range.end;
  }));
  if (is_granted) granted_ranges_[handle] = overlay_lock_range(granted_ranges_[handle], range);
}

std::vector<LockRange> OwnerRanges::remove_handle(FileHandle handle) {
  auto entry = granted_ranges_.extract(handle);
  if (!entry || !find_handle()) return {};
  std::vector<LockRange> unlocks = std::move(entry.mapped());
  const auto keep_range = [&](LockRange range) {
    unlocks = overlay_lock_range(unlocks, {LockType::kUnlocked, range.begin, range.end});
  };
  for (const auto& [other, ranges] : granted_ranges_) std::ranges::for_each(ranges, keep_range);
  for (const auto& [other, range] : requests_) keep_range(range);
  for (LockRange& range : unlocks) range.type = LockType::kUnlocked;
  return unlocks;
}

std::optional<FileHandle> OwnerRanges::find_handle() const {
  if (!granted_ranges_.empty()) return granted_ranges_.rbegin()->first;
  return requests_.empty() ? std::nullopt : std::optional(requests_.back().first);
}

}  // namespace mayfly
