#pragma once

#include "base/executor.h"
#include "base/ids.h"

namespace mayfly {

/// A modification or close of a file, which is announced at `due_time` unless a sync or the last
/// close has followed. Its destruction cancels it.
struct PendingAnnouncement : ListHook {
  FileId file;
  uint64_t serial = 0;
  bool is_close = false;
  TimePoint due_time;
};

/// A node's pending announcements, which one task serves. Most files are closed within the delay,
/// and then cost neither a timer nor an allocation.
struct AnnouncementQueue {
  IntrusiveList<PendingAnnouncement> entries;  ///< By ascending `due_time`.
  bool has_task = false;
};

}  // namespace mayfly
