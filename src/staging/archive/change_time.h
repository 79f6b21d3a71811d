#pragma once

// What the ctime of an archive file proves. Lustre keeps whole seconds, so a file can change within
// the second of its last change and keep its ctime. See journal/whole-second-ctimes.md.

#include <map>
#include <mutex>

#include "base/units.h"
#include "staging/archive/archive.h"

namespace mayfly::staging {

/// Returns whether every later change gives another ctime, however soon `ctime_ns` was recorded.
/// Otherwise, only `ArchiveFile::get_settled_attributes` gives that guarantee.
bool is_ctime_exact(int64_t ctime_ns);

/// Returns whether the ctimes prove that the first change was not later than the second.
bool is_ctime_not_after(int64_t first_ctime_ns, int64_t second_ctime_ns);

/// Returns whether a write to a file that has `attributes` could leave all of them equal.
bool can_hide_write(const ArchiveAttributes& attributes);

/// A lower bound of the clock of each file system: the newest ctime that it has shown, plus the
/// time since then. It needs no write access. Thread-safe.
class ArchiveClocks {
 public:
  /// This host's clocks, read after the call that has returned a ctime.
  struct LocalTime {
    TimePoint steady;
    int64_t wall_ns = 0;
  };

  /// Records that a file on `device` has `ctime_ns`. Returns the time, of about a second at most,
  /// after which every change gives that file another ctime.
  Duration observe_ctime(uint64_t device, int64_t ctime_ns, LocalTime now);

 private:
  std::mutex mutex_;
  std::map<uint64_t, Duration> min_offsets_;  ///< From the steady clock, by device.
};

}  // namespace mayfly::staging
