#pragma once

#include "base/units.h"
#include "staging/checkpoint_scan.h"

namespace mayfly::staging {

/// Decides from consecutive scans which states of a checkpoint directory may be committed.
///
/// Only a state that the directory had at one instant is ever accepted, so a program that survives
/// a crash on a local disk is safe. The other rules keep a whole checkpoint from being replaced by
/// one that the program is still writing:
///
/// - No file that has been synced before has unsynced writes, unless the program goes on without
///   syncing it, as with a log.
/// - No file was being overwritten by a process or a node that has died. If a node's failure leaves
///   that unknown, the program must have gone on since.
/// - The state has lasted for a while. That time halves until one of the program's pauses is long
///   enough, so it finds the longest.
/// - A *marker* is a small file, unlike the others in name, after which the program pauses. A state
///   whose newest file is the marker needs no pause. After one, only another such state may replace
///   or remove files, until the program has evidently stopped writing the marker.
class CheckpointPolicy {
 public:
  /// `committed` ends with the marker of `marker_pattern`, unless that is empty.
  CheckpointPolicy(Snapshot committed, std::string marker_pattern);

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

  /// As `get_obstacle`, for the state after which the program has ended.
  std::optional<std::string> get_final_obstacle(bool has_program_succeeded) const;

  /// Returns the marker's path without digits if the last accepted state ends with it, or "".
  std::string get_marker_pattern() const { return requires_marker_ ? marker_pattern_ : ""; }

 private:
  struct UnsyncedFile {
    ContentVersion contents;
    TimePoint since;
  };

  void begin_state(const Snapshot& next, TimePoint now);
  void track_unsynced_files(TimePoint now);
  void learn_marker(Duration pause);
  bool ends_with_marker() const {
    return !newest_pattern_.empty() && newest_pattern_ == marker_pattern_;
  }
  std::optional<std::string> find_unsynced_obstacle(std::optional<TimePoint> now) const;
  std::optional<std::string> find_unconfirmed_obstacle() const;
  std::optional<std::string> find_marker_obstacle() const;
  std::optional<std::string> find_obstacle(TimePoint now) const;
  void accept_state();

  Snapshot accepted_;
  CheckpointScan scan_;
  bool has_scan_ = false;
  bool is_stable_ = false;
  bool is_accepted_ = false;
  std::optional<std::string> obstacle_ = "it has not been scanned";
  TimePoint state_start_time_;
  std::optional<TimePoint> waiting_since_;  ///< The first change after the accepted state.
  std::map<std::string, UnsyncedFile> unsynced_files_;
  std::string newest_pattern_;  ///< Of the state's newest file if that could be a marker, or "".
  std::string marker_pattern_;
  Duration marker_pause_{};
  bool requires_marker_ = false;
  std::map<std::string, ContentVersion> first_rewrites_;  ///< Since the accepted state.
  size_t long_pause_count_ = 0;                           ///< The same.
  bool has_long_pause_ = false;                           ///< The current state is counted there.
};

/// Returns the path of the file or symlink of `snapshot` that changed last, or "".
std::string find_newest_path(const Snapshot& snapshot);

}  // namespace mayfly::staging
