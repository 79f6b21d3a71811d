#include "staging/checkpoint/checkpoint_changes.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace mayfly::staging {
namespace {

constexpr uint64_t kSmallFileSize = 64;
/// A larger marker has at most this fraction of the size of the largest file.
constexpr uint64_t kMarkerSizeDivisor = 4;
constexpr size_t kMaxVersionsPerGeneration = 3;

bool is_file(const SnapshotEntry& entry) { return entry.type != EntryType::kDirectory; }

bool is_same_inode_without_truncate(const ContentVersion& left, const ContentVersion& right) {
  return left.file == right.file && left.truncate_count == right.truncate_count;
}

struct SiblingCounts {
  size_t unchanged_count = 0;
  size_t overwritten_count = 0;
  std::set<uint32_t> added_sync_counts;
};

}  // namespace

std::string get_pattern(std::string path) {
  std::erase_if(path, absl::ascii_isdigit);
  return path.empty() ? "0" : path;
}

std::string find_newest_path(const Snapshot& snapshot, const std::set<std::string>& ignored_paths) {
  const Snapshot::value_type* newest = nullptr;
  const auto get_order = [](const SnapshotEntry& entry) {
    return std::pair(entry.get_order(), entry.attributes.mtime_ns);
  };
  for (const Snapshot::value_type& item : snapshot) {
    if (!is_file(item.second) || ignored_paths.contains(item.first)) continue;
    if (newest == nullptr || get_order(item.second) > get_order(newest->second)) newest = &item;
  }
  return newest == nullptr ? "" : newest->first;
}

bool may_be_marker(const Snapshot& snapshot, const std::string& path) {
  if (path.empty()) return false;
  const std::string pattern = get_pattern(path);
  uint64_t max_size = 0;
  for (const auto& [other_path, entry] : snapshot) {
    if (!is_file(entry) || other_path == path) continue;
    if (get_pattern(other_path) == pattern) return false;
    max_size = std::max(max_size, entry.contents.size);
  }
  const SnapshotEntry& entry = snapshot.at(path);
  return entry.type == EntryType::kSymlink ||
         entry.contents.size <= std::max(kSmallFileSize, max_size / kMarkerSizeDivisor);
}

SnapshotChanges compare_snapshots(const Snapshot& earlier, const Snapshot& later,
                                  const Snapshot& unsynced,
                                  const std::set<std::string>& ignored_paths) {
  SnapshotChanges changes;
  std::map<std::string, SiblingCounts> siblings;
  for (const auto& [path, old] : earlier) {
    if (!is_file(old) || ignored_paths.contains(path) || unsynced.contains(path)) continue;
    const auto found = later.find(path);
    if (found == later.end() || found->second != old) {
      changes.changed_paths.push_back(path);
      changes.destroyed_path = path;
    }
    if (found == later.end()) continue;
    SiblingCounts& counts = siblings[get_pattern(path)];
    ++(found->second == old ? counts.unchanged_count : counts.overwritten_count);
    const ContentVersion& contents = found->second.contents;
    if (contents.file == old.contents.file) {
      counts.added_sync_counts.insert(contents.sync_count - old.contents.sync_count);
    }
  }
  for (const auto& [path, entry] : later) {
    if (is_file(entry) && !earlier.contains(path) && !ignored_paths.contains(path)) {
      changes.changed_paths.push_back(path);
    }
  }
  for (const auto& [pattern, counts] : siblings) {
    if (counts.overwritten_count == 0) continue;
    if (counts.unchanged_count != 0) {
      changes.mixed_pattern = pattern;
    } else if (counts.added_sync_counts.size() > 1) {
      changes.has_unequal_siblings = true;
    } else if (counts.overwritten_count > 1) {
      changes.overwritten_patterns.insert(pattern);
    }
  }
  return changes;
}

void VersionTracker::add_scan(const Snapshot& earlier, const Snapshot& later) {
  std::set<FileId> later_files;
  for (const auto& [path, entry] : later) {
    later_files.insert(entry.contents.file);
    const auto old = earlier.find(path);
    if (!is_file(entry) || (old != earlier.end() && old->second.contents == entry.contents))
      continue;
    const bool is_appended = old != earlier.end() &&
                             is_same_inode_without_truncate(old->second.contents, entry.contents) &&
                             entry.contents.size > old->second.contents.size;
    // A shell closes a duplicate before it writes, so a scan can find a new file closed and empty.
    if (is_appended && old->second.contents.size == 0) continue;
    // A counter that is overwritten in place grows once in a while.
    const auto [score, is_new] = append_scores_.try_emplace(path, 0);
    if (!is_new) score->second = std::clamp(score->second + (is_appended ? 1 : -1), -1, 1);
    if (score->second > 0) {
      logs_.insert(path);
    } else {
      logs_.erase(path);
      add_version(path, entry.contents);
    }
  }
  for (const auto& [path, entry] : earlier) {
    if (!is_file(entry) || later.contains(path)) continue;
    append_scores_.erase(path);
    logs_.erase(path);
    const bool is_recent = versions_.erase(path) != 0;
    if (later_files.contains(entry.contents.file)) continue;
    // A temporary file has no older sibling that has been removed too.
    if (!is_recent) removed_patterns_.insert(get_pattern(path));
    has_second_generation_ |= is_recent && removed_patterns_.contains(get_pattern(path));
  }
}

void VersionTracker::add_version(const std::string& path, const ContentVersion& contents) {
  Versions& versions = versions_.try_emplace(path, contents).first->second;
  has_second_version_ |= ++versions.count > 1;
  has_second_generation_ |= !is_same_inode_without_truncate(versions.first, contents) ||
                            versions.count > kMaxVersionsPerGeneration;
}

void VersionTracker::reset_counts() {
  versions_.clear();
  removed_patterns_.clear();
  has_second_version_ = has_second_generation_ = false;
}

}  // namespace mayfly::staging
