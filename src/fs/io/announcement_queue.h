#pragma once

#include "base/executor.h"
#include "base/ids.h"

namespace mayfly {

/// The close of a descriptor. If a handle that has modified the file is still unreleased at
/// `due_time`, it has a duplicate, and is announced as open again. Its destruction cancels it.
struct PendingAnnouncement : ListHook {
  FileId file;
  uint64_t serial = 0;
  TimePoint due_time;
};

/// A node's pending announcements, which one task serves. Most files are closed within the delay,
/// and then cost neither a timer nor an allocation.
struct AnnouncementQueue {
  IntrusiveList<PendingAnnouncement> entries;  ///< By ascending `due_time`.
  bool has_task = false;
};

}  // namespace mayfly
