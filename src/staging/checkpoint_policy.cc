#include "staging/checkpoint_policy.h"

#include <cmath>

#include <absl/strings/ascii.h>

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kInitialPause = 500ms;
constexpr Duration kPauseHalfLife = 1s;
/// One such pause without a marker may be a stalled program. Two show that it writes none.
constexpr Duration kLongPause = 20s;
/// A file that is unsynced for this long, while others are closed, is no part of their checkpoint.
constexpr Duration kUnsyncedTimeout = 30s;
constexpr uint64_t kSmallFileSize = 64;
/// A larger marker has at most this fraction of the size of the largest file.
constexpr uint64_t kMarkerSizeDivisor = 16;

std::string remove_digits(std::string path) {
  std::erase_if(path, absl::ascii_isdigit);
  return path;
}

/// Returns the newest file's path without digits if that file could be a marker, or "".
std::string find_newest_pattern(const Snapshot& snapshot) {
  const std::string newest_path = find_newest_path(snapshot);
  if (newest_path.empty()) return "";
  const std::string pattern = remove_digits(newest_path);
  uint64_t max_size = 0;
  for (const auto& [path, entry] : snapshot) {
    if (entry.type == EntryType::kDirectory || path == newest_path) continue;
    if (remove_digits(path) == pattern) return "";
    max_size = std::max(max_size, entry.contents.size);
  }
  const SnapshotEntry& newest = snapshot.at(newest_path);
  const bool is_small =
      newest.type == EntryType::kSymlink ||
      newest.contents.size <= std::max(kSmallFileSize, max_size / kMarkerSizeDivisor);
  return is_small ? pattern : "";
}

}  // namespace

std::string find_newest_path(const Snapshot& snapshot) {
  const Snapshot::value_type* newest = nullptr;
  // Restored files have ctimes in the order of their arrival, but keep their mtimes.
  const auto get_order = [](const SnapshotEntry& entry) {
    return std::pair(entry.ctime_ns, entry.attributes.mtime_ns);
  };
  for (const Snapshot::value_type& item : snapshot) {
    if (item.second.type == EntryType::kDirectory) continue;
    if (newest == nullptr || get_order(item.second) > get_order(newest->second)) newest = &item;
  }
  return newest == nullptr ? "" : newest->first;
}

CheckpointPolicy::CheckpointPolicy(Snapshot committed, std::string marker_pattern)
    : accepted_(std::move(committed)),
      marker_pattern_(std::move(marker_pattern)),
      requires_marker_(!marker_pattern_.empty()) {}

void CheckpointPolicy::add_scan(CheckpointScan scan, TimePoint now) {
  is_stable_ = std::exchange(has_scan_, true) && scan.synced == scan_.synced;
  if (!is_stable_) begin_state(scan.synced, now);
  scan_ = std::move(scan);
  track_unsynced_files(now);
  const Duration pause = now - state_start_time_;
  if (is_stable_) learn_marker(pause);
  if (!is_accepted_ && pause >= kLongPause && !std::exchange(has_long_pause_, true) &&
      ++long_pause_count_ == 2) {
    requires_marker_ = false;
  }
  obstacle_ = find_obstacle(now);
  if (!obstacle_ && !is_accepted_) accept_state();
}

void CheckpointPolicy::begin_state(const Snapshot& next, TimePoint now) {
  state_start_time_ = now;
  has_long_pause_ = false;
  is_accepted_ = next == accepted_;
  newest_pattern_.clear();
  if (is_accepted_) return waiting_since_.reset();
  if (!waiting_since_) waiting_since_ = now;
  newest_pattern_ = find_newest_pattern(next);
  for (const auto& [path, entry] : next) {
    const auto accepted = accepted_.find(path);
    if (accepted == accepted_.end() || accepted->second == entry) continue;
    if (remove_digits(path) == marker_pattern_) {
      first_rewrites_.clear();
      return;
    }
  }
  for (const auto& [path, entry] : next) {
    const auto accepted = accepted_.find(path);
    if (accepted == accepted_.end() || accepted->second == entry) continue;
    // A file that is replaced or emptied twice without a new marker is not governed by it.
    const ContentVersion& first = first_rewrites_.try_emplace(path, entry.contents).first->second;
    if (first.file != entry.contents.file ||
        first.truncate_count != entry.contents.truncate_count) {
      requires_marker_ = false;
    }
  }
}

void CheckpointPolicy::track_unsynced_files(TimePoint now) {
  std::map<std::string, UnsyncedFile> files;
  for (const auto& [path, entry] : scan_.unsynced) {
    ContentVersion contents = entry.contents;
    contents.size = 0;
    const auto known = unsynced_files_.find(path);
    const bool is_known = known != unsynced_files_.end() && known->second.contents == contents;
    files[path] = {contents, is_known ? known->second.since : now};
  }
  unsynced_files_ = std::move(files);
}

void CheckpointPolicy::learn_marker(Duration pause) {
  if (newest_pattern_.empty()) return;
  if (newest_pattern_ == marker_pattern_) {
    marker_pause_ = pause;
  } else if (pause > std::min(marker_pause_, kLongPause) &&
             !find_obstacle(state_start_time_ + pause)) {
    marker_pattern_ = newest_pattern_;
    marker_pause_ = pause;
    requires_marker_ = true;
  }
}

/// Without `now`, no time will pass.
std::optional<std::string> CheckpointPolicy::find_unsynced_obstacle(
    std::optional<TimePoint> now) const {
  if (is_bug_planted("checkpoint_ignores_unsynced_files")) return std::nullopt;
  for (const auto& [path, file] : unsynced_files_) {
    const auto accepted = accepted_.find(path);
    const bool is_new = accepted == accepted_.end();
    if (is_new && file.contents.sync_count == 0) continue;
    // A log grows. The committed version of any other file belongs to an earlier generation.
    if (!is_new && scan_.abandoned_paths.contains(path) &&
        scan_.unsynced.at(path).contents.size <= accepted->second.contents.size &&
        !is_bug_planted("checkpoint_passes_over_dead_writer")) {
      return fmt::format("the writer of {:?} died before closing or syncing it", path);
    }
    const bool has_old_contents =
        is_new || (accepted->second.contents.file == file.contents.file &&
                   accepted->second.contents.truncate_count == file.contents.truncate_count);
    const bool is_passed_over =
        file.since < state_start_time_ &&
        (ends_with_marker() || now.value_or(state_start_time_) - file.since >= kUnsyncedTimeout);
    if (!has_old_contents || !is_passed_over) {
      return fmt::format("{:?} has writes that are neither closed nor synced", path);
    }
  }
  return std::nullopt;
}

// The eviction of a writer sets the file's ctime.
std::optional<std::string> CheckpointPolicy::find_unconfirmed_obstacle() const {
  if (scan_.unconfirmed_paths.empty()) return std::nullopt;
  const std::string newest_path = find_newest_path(scan_.synced);
  for (const std::string& path : scan_.unconfirmed_paths) {
    const SnapshotEntry& entry = scan_.synced.at(path);
    const auto accepted = accepted_.find(path);
    const bool has_program_gone_on =
        (ends_with_marker() && path != newest_path) ||
        Duration(scan_.synced.at(newest_path).ctime_ns - entry.ctime_ns) >= kUnsyncedTimeout;
    if (has_program_gone_on || (accepted != accepted_.end() && accepted->second == entry)) continue;
    return fmt::format("the node that wrote {:?} failed, and may not have closed it", path);
  }
  return std::nullopt;
}

std::optional<std::string> CheckpointPolicy::find_marker_obstacle() const {
  if (!requires_marker_ || ends_with_marker() || is_bug_planted("checkpoint_ignores_marker")) {
    return std::nullopt;
  }
  for (const auto& [path, entry] : accepted_) {
    const auto current = scan_.synced.find(path);
    if (current == scan_.synced.end() ? scan_.unsynced.contains(path) : current->second == entry) {
      continue;
    }
    return fmt::format("{:?} has changed, but the marker {:?} has not been written since", path,
                       marker_pattern_);
  }
  return std::nullopt;
}

std::optional<std::string> CheckpointPolicy::find_obstacle(TimePoint now) const {
  if (!is_stable_ && !is_bug_planted("checkpoint_scans_once")) return "it keeps changing";
  if (auto obstacle = find_unsynced_obstacle(now)) return obstacle;
  if (is_accepted_) return std::nullopt;
  if (auto obstacle = find_unconfirmed_obstacle()) return obstacle;
  if (find_newest_path(scan_.synced).empty() && !find_newest_path(accepted_).empty()) {
    return "all its files have been removed";
  }
  if (ends_with_marker()) return std::nullopt;
  if (auto obstacle = find_marker_obstacle()) return obstacle;
  const std::chrono::duration<double> waiting_time = now - *waiting_since_;
  if (now - state_start_time_ < kInitialPause * std::exp2(-waiting_time / kPauseHalfLife)) {
    return "it keeps changing";
  }
  return std::nullopt;
}

std::optional<std::string> CheckpointPolicy::get_final_obstacle(bool has_program_succeeded) const {
  if (!is_stable_) return obstacle_;
  if (auto obstacle = find_unsynced_obstacle(std::nullopt)) return obstacle;
  if (has_program_succeeded || is_accepted_) return std::nullopt;
  if (auto obstacle = find_unconfirmed_obstacle()) return obstacle;
  if (find_newest_path(scan_.synced).empty() && !find_newest_path(accepted_).empty()) {
    return "all its files have been removed";
  }
  return find_marker_obstacle();
}

void CheckpointPolicy::accept_state() {
  Snapshot next = scan_.synced;
  for (const auto& [path, entry] : scan_.unsynced) next.insert(accepted_.extract(path));
  accepted_ = std::move(next);
  is_accepted_ = true;
  requires_marker_ = ends_with_marker();
  waiting_since_.reset();
  first_rewrites_.clear();
  long_pause_count_ = 0;
}

}  // namespace mayfly::staging
