#pragma once

#include "base/units.h"
#include "staging/checkpoint/checkpoint_changes.h"
#include "staging/checkpoint/checkpoint_scan.h"

namespace mayfly::staging {

/// Decides from consecutive scans which states of a checkpoint directory may be committed.
///
/// A state that the directory had at one instant is what a crash leaves on a local disk. The rules
/// here keep a whole checkpoint from being replaced by such a state while the program is still
/// writing the next one. They infer where the generations of a program without a declared marker
/// end, and docs/checkpoints.md lists them.
class CheckpointPolicy {
 public:
  /// `committed` ends with the marker of `marker_pattern`, unless that is empty.
  CheckpointPolicy(Snapshot committed, std::string marker_pattern,
                   bool is_marker_confirmed = false);

  /// `now` is the end of the scan.
  void add_scan(CheckpointScan scan, TimePoint now);

  /// Notes a scan that failed, so the next one confirms nothing.
  void add_failed_scan(std::string cause) {
    is_stable_ = has_scan_ = false;
    obstacle_ = std::move(cause);
  }

  const CheckpointScan& get_scan() const { return scan_; }

  /// Returns whether the last two scans found the same synced entries.
  bool is_stable() const { return is_stable_; }

  /// Returns why the synced entries of the last scan may not be committed, or nothing if they may.
  /// An unsynced file then keeps its committed version, if it has one.
  const std::optional<std::string>& get_obstacle() const { return obstacle_; }

  /// As `get_obstacle`, for the state after which the program has ended. `failure` is absent if it
  /// has succeeded.
  std::optional<std::string> get_final_obstacle(std::optional<CommandEnding> failure) const;

  /// Returns whether the program never pauses, and its files evidently belong to no common
  /// generation or are all new. A state of any instant may then be committed.
  bool accepts_any_instant(TimePoint now) const;

  /// Notes that such a state is being committed.
  void accept_instant();

  /// Returns the pattern of the inferred marker, or "".
  const std::string& get_marker_pattern() const { return marker_pattern_; }
  bool is_marker_confirmed() const { return is_marker_confirmed_; }

 private:
  struct UnsyncedFile {
    ContentVersion contents;
    TimePoint since;
    /// The first version of a marker that has followed the file's writes, and when it was seen.
    std::string marker_pattern;
    int64_t marker_ctime_ns = 0;
    TimePoint marker_time;
    bool is_log = false;  ///< It has stayed open until another version of that marker.
  };

  bool is_marker(const std::string& path) const;
  bool ends_with_marker() const;
  void begin_state(const CheckpointScan& next, TimePoint now);
  void infer_missed_marker(const Snapshot& next);
  void track_unsynced_files(TimePoint now);
  bool precedes_marker(const std::string& path) const;
  bool has_new_unsynced_file(TimePoint min_time) const;
  bool has_paused(TimePoint now, Duration initial_pause, Duration half_life) const;
  void learn_marker(TimePoint now);
  void accept_state();
  bool has_replaced_all_but_marker() const;

  // Without `now`, no time will pass.
  std::optional<std::string> find_unsynced_obstacle(std::optional<TimePoint> now) const;
  std::optional<std::string> find_open_part_obstacle(std::optional<TimePoint> now) const;
  std::optional<std::string> find_unconfirmed_obstacle() const;
  std::optional<std::string> find_marker_obstacle(std::optional<TimePoint> now) const;
  std::optional<std::string> find_sibling_obstacle(std::optional<TimePoint> now) const;
  std::optional<std::string> find_generation_obstacle(std::optional<TimePoint> now,
                                                      bool needs_marker = true) const;
  std::optional<std::string> find_obstacle(TimePoint now) const;

  std::string marker_pattern_;
  bool is_marker_confirmed_ = false;  ///< It has ended two generations.
  std::map<std::string, bool> are_siblings_overwritten_together_;  ///< By pattern.
  bool has_independent_files_ = false;

  CheckpointScan scan_;
  Snapshot last_synced_;  ///< The last synced version of each file of `scan_`.
  std::map<std::string, UnsyncedFile> unsynced_files_;
  TimePoint last_scan_time_;
  bool has_scan_ = false;
  bool is_stable_ = false;
  std::optional<std::string> obstacle_ = "it has not been scanned";

  // The current state.
  TimePoint state_start_time_;
  Duration previous_pause_{};
  SnapshotChanges changes_;  ///< From `accepted_`.
  std::string newest_path_;
  bool may_end_with_marker_ = false;
  bool is_accepted_ = false;

  // The accepted state, and what has happened since.
  Snapshot accepted_;
  TimePoint acceptance_time_ = TimePoint::min();
  std::optional<TimePoint> waiting_since_;
  VersionTracker versions_;
  VersionTracker versions_since_marker_;
  bool has_missed_generation_ = false;
};

}  // namespace mayfly::staging
