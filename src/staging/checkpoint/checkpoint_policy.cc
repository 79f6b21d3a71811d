#include "staging/checkpoint/checkpoint_policy.h"

#include <cmath>

#include "base/planted_bug.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

// The required pause halves until one of the program's is long enough, so it finds the longest.
constexpr Duration kInitialPause = 500ms;
constexpr Duration kPauseHalfLife = 1s;
// The same for a state that looks unfinished, but may be the program's way of ending a generation.
constexpr Duration kInitialDoubtfulPause = 5s;
constexpr Duration kDoubtfulPauseHalfLife = 4s;
/// A file that is unsynced for this long, while others are closed, is no part of their checkpoint.
constexpr Duration kUnsyncedTimeout = 30s;
/// How long the policy looks for a pause before it considers any instant.
constexpr Duration kPauseTimeout = 10s;
constexpr Duration kMaxBusyPause = 1s;
/// A marker that has been seen once is given up after this pause without it.
constexpr Duration kMarkerTimeout = 20s;

std::string describe_change(const std::string& path) {
  return path.empty() ? "it keeps changing" : fmt::format("it keeps changing, last at {:?}", path);
}

}  // namespace

CheckpointPolicy::CheckpointPolicy(Snapshot committed, std::string marker_pattern,
                                   bool is_marker_confirmed)
    : marker_pattern_(std::move(marker_pattern)),
      is_marker_confirmed_(is_marker_confirmed && !marker_pattern_.empty()),
      last_synced_(committed),
      accepted_(std::move(committed)) {}

bool CheckpointPolicy::is_marker(const std::string& path) const {
  return !path.empty() && get_pattern(path) == marker_pattern_;
}

bool CheckpointPolicy::ends_with_marker() const {
  return may_end_with_marker_ && is_marker(newest_path_);
}

void CheckpointPolicy::add_scan(CheckpointScan scan, TimePoint now) {
  is_stable_ = std::exchange(has_scan_, true) && scan.synced == scan_.synced;
  if (!is_stable_) begin_state(scan, now);
  scan_ = std::move(scan);
  last_scan_time_ = now;
  track_unsynced_files(now);
  obstacle_ = find_obstacle(now);
  if (obstacle_) return;
  if (!is_accepted_) {
    acceptance_time_ = now;
    if (!changes_.changed_paths.empty()) {
      is_marker_confirmed_ = ends_with_marker();
      if (!ends_with_marker()) marker_pattern_.clear();
    }
    for (const std::string& pattern : changes_.overwritten_patterns) {
      are_siblings_overwritten_together_.try_emplace(pattern, true);
    }
    accept_state();
  }
  learn_marker(now);
}

void CheckpointPolicy::begin_state(const CheckpointScan& next, TimePoint now) {
  Snapshot synced = next.synced;
  for (const auto& [path, entry] : next.unsynced) {
    if (const auto found = last_synced_.find(path); found != last_synced_.end())
      synced.insert(*found);
  }
  if (!is_accepted_ && marker_pattern_.empty()) infer_missed_marker(synced);
  versions_.add_scan(last_synced_, synced);
  versions_since_marker_.add_scan(last_synced_, synced);
  const std::set<std::string>& logs = versions_.get_logs();
  const SnapshotChanges step = compare_snapshots(last_synced_, synced, {}, logs);
  // During a failover, the marker may be written and removed between two scans.
  const auto is_marker_name = [this](const std::string& name) {
    return get_pattern(name) == get_last_component(marker_pattern_);
  };
  if (std::ranges::any_of(next.announced_names, is_marker_name) ||
      std::ranges::any_of(step.changed_paths,
                          [this](const auto& path) { return is_marker(path); })) {
    versions_since_marker_.reset_counts();
  }
  last_synced_ = std::move(synced);
  changes_ = compare_snapshots(accepted_, next.synced, next.unsynced, logs);
  newest_path_ = find_newest_path(next.synced, logs);
  may_end_with_marker_ = may_be_marker(last_synced_, newest_path_);
  if (versions_since_marker_.has_second_generation()) {
    marker_pattern_.clear();
    has_missed_generation_ = false;
    if (!changes_.mixed_pattern.empty()) {
      are_siblings_overwritten_together_[changes_.mixed_pattern] = false;
    }
  }
  previous_pause_ = now - std::exchange(state_start_time_, now);
  is_accepted_ = next.synced == accepted_;
  if (is_accepted_) waiting_since_.reset();
  if (!is_accepted_ && !waiting_since_) waiting_since_ = now;
}

/// The pause after the first marker can be too short to be seen. A marker was written after files
/// that have been overwritten since.
void CheckpointPolicy::infer_missed_marker(const Snapshot& next) {
  if (versions_.has_second_version() || is_bug_planted("checkpoint_misses_first_marker")) return;
  std::set<std::string> ignored_paths = versions_.get_logs();
  std::optional<std::pair<int64_t, int64_t>> overwritten_order;
  for (const auto& [path, entry] : next) {
    const auto old = last_synced_.find(path);
    const bool is_overwritten =
        old == last_synced_.end()
            ? entry.contents.truncate_count != 0 && entry.contents.sync_count > 1
            : old->second != entry && !accepted_.contains(path);
    if (entry.type == EntryType::kDirectory || !is_overwritten) continue;
    ignored_paths.insert(path);
    overwritten_order = std::min(overwritten_order.value_or(entry.get_order()), entry.get_order());
  }
  if (!overwritten_order) return;
  for (const auto& [path, entry] : next) {
    if (entry.get_order() > *overwritten_order) ignored_paths.insert(path);
  }
  const std::string path = find_newest_path(next, ignored_paths);
  if (accepted_.contains(path) || !may_be_marker(next, path)) return;
  // A file that is older than the first versions was written before them, and marks nothing.
  const bool follows_first_versions = std::ranges::all_of(last_synced_, [&](const auto& item) {
    return item.second.type == EntryType::kDirectory || !ignored_paths.contains(item.first) ||
           next.at(item.first) == item.second ||
           item.second.get_order() <= next.at(path).get_order();
  });
  if (!follows_first_versions) return;
  marker_pattern_ = get_pattern(path);
  has_missed_generation_ = true;
  versions_since_marker_.reset_counts();
}

void CheckpointPolicy::track_unsynced_files(TimePoint now) {
  std::map<std::string, UnsyncedFile> files;
  for (const auto& [path, entry] : scan_.unsynced) {
    ContentVersion contents = entry.contents;
    contents.size = 0;
    const auto known = unsynced_files_.find(path);
    const bool is_known = known != unsynced_files_.end() && known->second.contents == contents;
    UnsyncedFile& file = files[path] = is_known ? known->second : UnsyncedFile{contents, now};
    if (!precedes_marker(path)) continue;
    const int64_t marker_ctime_ns = scan_.synced.at(newest_path_).ctime_ns;
    if (file.marker_pattern != get_pattern(newest_path_)) {
      file.marker_pattern = get_pattern(newest_path_);
      file.marker_ctime_ns = marker_ctime_ns;
      file.marker_time = now;
    }
    file.is_log |= file.marker_ctime_ns != marker_ctime_ns;
  }
  unsynced_files_ = std::move(files);
}

/// Returns whether the newest file may be a marker, and has followed the unsynced file `path`.
bool CheckpointPolicy::precedes_marker(const std::string& path) const {
  return (may_end_with_marker_ || is_marker(newest_path_)) &&
         scan_.unsynced.at(path).get_order() < scan_.synced.at(newest_path_).get_order();
}

bool CheckpointPolicy::has_new_unsynced_file(TimePoint min_time) const {
  return std::ranges::any_of(unsynced_files_,
                             [&](const auto& item) { return item.second.since >= min_time; });
}

bool CheckpointPolicy::has_paused(TimePoint now, Duration initial_pause, Duration half_life) const {
  const std::chrono::duration<double> waiting_time = now - *waiting_since_;
  return now - state_start_time_ >= initial_pause * std::exp2(-waiting_time / half_life);
}

/// A file that begins each generation is followed by writes, or by the shorter pause.
void CheckpointPolicy::learn_marker(TimePoint now) {
  if (!marker_pattern_.empty() || !may_end_with_marker_ || changes_.changed_paths.empty() ||
      has_new_unsynced_file(state_start_time_)) {
    return;
  }
  const bool is_overwritten_alone =
      changes_.changed_paths.size() == 1 && changes_.destroyed_path == newest_path_;
  if (is_overwritten_alone && now - state_start_time_ <= previous_pause_) return;
  marker_pattern_ = get_pattern(newest_path_);
}

std::optional<std::string> CheckpointPolicy::find_unsynced_obstacle(
    std::optional<TimePoint> now) const {
  if (is_bug_planted("checkpoint_ignores_unsynced_files")) return std::nullopt;
  for (const auto& [path, file] : unsynced_files_) {
    const auto accepted = accepted_.find(path);
    const bool is_new = accepted == accepted_.end();
    const bool is_old = now.value_or(state_start_time_) - file.since >= kUnsyncedTimeout;
    if (is_new && file.contents.sync_count == 0) {
      // It may be the temporary name of a file that the changed ones belong with.
      if (is_accepted_ || changes_.destroyed_path.empty() || is_old ||
          file.since <= acceptance_time_ ||
          (ends_with_marker() && changes_.changed_paths.size() > 1)) {
        continue;
      }
      return fmt::format("{:?} is being written", path);
    }
    // A log grows. The committed version of any other file belongs to an earlier generation.
    if (!is_new && scan_.abandoned_paths.contains(path) &&
        scan_.unsynced.at(path).contents.size <= accepted->second.contents.size &&
        !is_bug_planted("checkpoint_passes_over_dead_writer")) {
      return fmt::format("the writer of {:?} died before closing or syncing it", path);
    }
    const bool has_old_contents =
        is_new || (accepted->second.contents.file == file.contents.file &&
                   accepted->second.contents.truncate_count == file.contents.truncate_count);
    const bool is_passed_over = file.since < state_start_time_ && (ends_with_marker() || is_old);
    if (!has_old_contents || !is_passed_over) {
      return fmt::format("{:?} has writes that are neither closed nor synced", path);
    }
  }
  return std::nullopt;
}

/// Ranks can pass a barrier, after which one writes the marker, and only then close their parts.
std::optional<std::string> CheckpointPolicy::find_open_part_obstacle(
    std::optional<TimePoint> now) const {
  if (unsynced_files_.empty() || !(may_end_with_marker_ || is_marker(newest_path_)) ||
      is_bug_planted("checkpoint_ignores_open_parts")) {
    return std::nullopt;
  }
  std::map<std::string, bool> is_pattern_written;  // Otherwise its files were only removed.
  for (const std::string& path : changes_.changed_paths) {
    is_pattern_written[get_pattern(path)] |= scan_.synced.contains(path);
  }
  const bool is_marker_alone = changes_.changed_paths.size() == 1;
  for (const auto& [path, file] : unsynced_files_) {
    if (file.contents.sync_count != 0) continue;
    const auto changed = is_pattern_written.find(get_pattern(path));
    const bool replaces_removed_part = changed != is_pattern_written.end() && !changed->second;
    const bool may_be_part =
        precedes_marker(path) &&
        (changed != is_pattern_written.end() ||
         (!file.is_log && (is_marker_alone || !scan_.abandoned_paths.contains(path)))) &&
        (is_marker_alone || now.value_or(last_scan_time_) - file.marker_time < kUnsyncedTimeout);
    if (replaces_removed_part || may_be_part) {
      return fmt::format("{:?} has not been closed or synced, but {:?} has", path, newest_path_);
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
        Duration(scan_.synced.at(newest_path).order_ns - entry.order_ns) >= kUnsyncedTimeout;
    if (has_program_gone_on || (accepted != accepted_.end() && accepted->second == entry)) continue;
    return fmt::format("the node that wrote {:?} failed, and may not have closed it", path);
  }
  return std::nullopt;
}

std::optional<std::string> CheckpointPolicy::find_marker_obstacle(
    std::optional<TimePoint> now) const {
  if (ends_with_marker() || is_bug_planted("checkpoint_ignores_marker")) return std::nullopt;
  if (marker_pattern_.empty() || (changes_.destroyed_path.empty() && !has_missed_generation_)) {
    return std::nullopt;
  }
  // What has been taken for the marker may have been the last file of a generation only by chance.
  const bool has_rewritten_each_file_once =
      !has_missed_generation_ && !versions_.has_second_version() &&
      changes_.mixed_pattern.empty() && !changes_.has_unequal_siblings &&
      std::ranges::any_of(changes_.changed_paths, [this](const std::string& path) {
        return is_marker(path) && scan_.synced.contains(path);
      });
  if (has_rewritten_each_file_once && now &&
      has_paused(*now, kInitialDoubtfulPause, kDoubtfulPauseHalfLife)) {
    return std::nullopt;
  }
  if (!is_marker_confirmed_ && changes_.mixed_pattern.empty() && now &&
      *now - state_start_time_ >= kMarkerTimeout) {
    return std::nullopt;
  }
  return fmt::format("the marker {:?} has not followed the change of {:?}", marker_pattern_,
                     changes_.destroyed_path.empty() ? newest_path_ : changes_.destroyed_path);
}

std::optional<std::string> CheckpointPolicy::find_sibling_obstacle(
    std::optional<TimePoint> now) const {
  const std::string& pattern = changes_.mixed_pattern;
  const bool is_doubtful =
      !pattern.empty() || (changes_.has_unequal_siblings && !ends_with_marker());
  if (!is_doubtful || is_bug_planted("checkpoint_ignores_siblings")) {
    return std::nullopt;
  }
  const auto known = are_siblings_overwritten_together_.find(pattern);
  const bool is_known = known != are_siblings_overwritten_together_.end();
  if (is_known && !known->second) return std::nullopt;
  if ((!is_known || ends_with_marker()) &&
      (!now || has_paused(*now, kInitialDoubtfulPause, kDoubtfulPauseHalfLife))) {
    return std::nullopt;
  }
  return fmt::format("{:?} has been overwritten, but files like it have not", newest_path_);
}

std::optional<std::string> CheckpointPolicy::find_generation_obstacle(std::optional<TimePoint> now,
                                                                      bool needs_marker) const {
  if (auto obstacle = find_unconfirmed_obstacle()) return obstacle;
  if (find_newest_path(scan_.synced).empty() && !find_newest_path(accepted_).empty()) {
    return "all its files have been removed";
  }
  if (changes_.changed_paths.empty() && !has_missed_generation_) return std::nullopt;
  if (auto obstacle = needs_marker ? find_marker_obstacle(now) : std::nullopt) return obstacle;
  if (auto obstacle = find_open_part_obstacle(now)) return obstacle;
  return find_sibling_obstacle(now);
}

std::optional<std::string> CheckpointPolicy::find_obstacle(TimePoint now) const {
  if (!is_stable_) return describe_change(newest_path_);
  if (auto obstacle = find_unsynced_obstacle(now)) return obstacle;
  if (is_accepted_) return std::nullopt;
  if (auto obstacle = find_generation_obstacle(now)) return obstacle;
  const bool needs_no_pause = ends_with_marker() && changes_.changed_paths.size() > 1;
  if (needs_no_pause || has_paused(now, kInitialPause, kPauseHalfLife)) return std::nullopt;
  return describe_change(newest_path_);
}

/// A file that is overwritten in place may have been closed by an exception.
bool CheckpointPolicy::has_replaced_all_but_marker() const {
  return std::ranges::all_of(accepted_, [&](const auto& item) {
    const auto& [path, entry] = item;
    const auto current = scan_.synced.find(path);
    const bool is_replaced = current == scan_.synced.end()
                                 ? !scan_.unsynced.contains(path)
                                 : current->second.contents.file != entry.contents.file;
    return entry.type == EntryType::kDirectory || is_replaced || is_marker(path) ||
           versions_.get_logs().contains(path);
  });
}

std::optional<std::string> CheckpointPolicy::get_final_obstacle(
    std::optional<CommandEnding> failure) const {
  if (!is_stable_) return obstacle_;
  if (auto obstacle = find_unsynced_obstacle(std::nullopt)) return obstacle;
  if (is_accepted_) return std::nullopt;
  if (!failure) return find_open_part_obstacle(std::nullopt);
  // A program that was not interrupted would have written a real marker.
  const bool is_marker_disproved =
      !is_marker_confirmed_ && !has_missed_generation_ && !newest_path_.empty() &&
      has_replaced_all_but_marker() &&
      failure->is_voluntary_after(scan_.synced.at(newest_path_).order_ns);
  return find_generation_obstacle(std::nullopt, !is_marker_disproved);
}

bool CheckpointPolicy::accepts_any_instant(TimePoint now) const {
  if (!has_scan_ || !waiting_since_ || now - *waiting_since_ < kPauseTimeout ||
      !marker_pattern_.empty() || newest_path_.empty()) {
    return false;
  }
  const bool is_busy = !is_stable_ || now - state_start_time_ < kMaxBusyPause;
  return is_busy && (changes_.destroyed_path.empty() || has_independent_files_ ||
                     versions_.has_second_generation());
}

void CheckpointPolicy::accept_instant() {
  has_independent_files_ = has_independent_files_ || versions_.has_second_generation();
  if (has_independent_files_) {
    for (const std::string& path : changes_.changed_paths) {
      are_siblings_overwritten_together_[get_pattern(path)] = false;
    }
  }
  accept_state();
  has_scan_ = false;
}

void CheckpointPolicy::accept_state() {
  Snapshot next = scan_.synced;
  for (const auto& [path, entry] : scan_.unsynced) next.insert(accepted_.extract(path));
  accepted_ = std::move(next);
  is_accepted_ = true;
  waiting_since_.reset();
  versions_.reset_counts();
  versions_since_marker_.reset_counts();
  has_missed_generation_ = false;
}

}  // namespace mayfly::staging
