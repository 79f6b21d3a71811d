#pragma once

#include "base/units.h"
#include "staging/checkpoint/checkpoint_manifest.h"

namespace mayfly::staging {

/// Chooses when to cut a directory whose program declares nothing: once it has been unchanged and
/// clean for `kQuietDuration`, and at the latest `interval` after its first uncut change. Every cut
/// is a true instant, so no choice can make a commit wrong.
///
/// `latest` always has the entries of the latest cut.
class InstantSchedule {
 public:
  static constexpr Duration kQuietDuration = 1s;
  static constexpr Duration kMinScanDelay = 100ms;

  explicit InstantSchedule(Duration interval) : interval_(interval) {}

  /// Records a scan without a lock.
  void add_scan(Snapshot entries, const Snapshot& latest, TimePoint now);
  void add_failed_scan(TimePoint now);

  /// Delays the next round, which would probably fail too, by an interval.
  void add_failed_round(TimePoint now) {
    dirty_time_ = now;
    quiet_duration_ = now - change_time_ + interval_;
  }

  bool is_round_due(TimePoint now) const { return is_quiet(now) || is_overdue(now); }

  /// Returns whether a round that has found `entries` makes them a cut.
  bool accept_state(const Snapshot& entries, const Snapshot& latest, TimePoint now);

  /// Returns whether the last scan will be cut if it lasts, and no round has refused it.
  bool awaits_quiet_state() const { return is_candidate_ && quiet_duration_ == kQuietDuration; }

  size_t get_entry_count() const { return entries_.size(); }

  Duration get_scan_delay(Duration scan_duration, TimePoint now) const;

 private:
  void record_change(TimePoint now);
  bool is_quiet(TimePoint now) const {
    return is_candidate_ && now - change_time_ >= quiet_duration_;
  }
  bool is_overdue(TimePoint now) const { return dirty_time_ && now - *dirty_time_ >= interval_; }

  Duration interval_;
  Snapshot entries_;                     ///< Of the last scan.
  TimePoint change_time_;                ///< Of the first scan that has found `entries_`.
  std::optional<TimePoint> dirty_time_;  ///< Of the first scan that may have differed from a cut.
  Duration quiet_duration_ = kQuietDuration;  ///< Grows with each round for the same state.
  bool is_candidate_ = false;                 ///< `entries_` is clean, and better than the cut.
};

}  // namespace mayfly::staging
