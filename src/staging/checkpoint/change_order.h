#pragma once

#include <deque>

#include "base/units.h"
#include "staging/checkpoint/checkpoint_scan.h"

namespace mayfly::staging {

/// An `AnnounceChange`, and the time of its arrival.
struct RecordedChange {
  FileId inode;
  std::string name;
  TimePoint time;
};

/// Orders the changes of a checkpoint directory by the leader's steady clock alone.
///
/// An entry's `order_ns` is a time before its last change was complete: when a node announced that
/// change, or when the last scan that did not find it began. A node waits for the announcement, so
/// a change that begins after another has ended gets the later time.
class ChangeOrder {
 public:
  /// `changes` are the last ones before `start_time`, oldest first. All earlier ones get one time.
  ChangeOrder(const std::deque<RecordedChange>& changes, TimePoint start_time);

  /// See `AnnounceChange`.
  void record_change(FileId inode, const std::string& name, TimePoint now) {
    announcements_[{inode, name}] = now;
  }

  /// Sets the `order_ns` of all entries of `scan`, which began at `start_time`.
  void order_scan(CheckpointScan& scan, TimePoint start_time);

 private:
  struct Version {
    int64_t ctime_ns = 0;  ///< Only its changes count.
    TimePoint time;
  };

  TimePoint find_announcement(FileId inode, const std::string& name) const;

  TimePoint last_scan_start_time_;
  std::map<std::pair<FileId, std::string>, TimePoint> announcements_;
  std::map<FileId, Version> versions_;
  std::map<std::pair<FileId, std::string>, FileId> entries_;  ///< By directory and name.
};

}  // namespace mayfly::staging
