#pragma once

#include <sys/types.h>

#include <vector>

#include "base/ids.h"

namespace mayfly {

/// Returns the id that the kernel has last given to a process or thread, or 0. Call it outside the
/// executor.
pid_t read_last_process_id();

/// The processes that may still refer to a writable handle while `caller` closes a descriptor.
struct HolderSearch {
  FileId file;
  dev_t device = 0;
  bool is_mappable = false;
  pid_t caller = 0;  ///< The thread, or 0 if it is exiting.
  /// The caller's first, then the opener and the writers. Their children and the members of their
  /// process groups are searched too, if they are younger than the handle.
  std::vector<pid_t> processes;
  pid_t last_process_id = 0;  ///< See `read_last_process_id`; at the open.
};

enum class FileHolder : uint8_t {
  kUnknown,  ///< /proc hides a process, or has too many entries to search.
  kNone,
  kCallerMapping,
  kOther,
};

/// Searches /proc for a writable descriptor or mapping of the file. A FLUSH does not say whether
/// there is one, and the RELEASE follows only after `close` has returned. It waits for page faults
/// and for `execve`: call it on `PrivateThreads`.
FileHolder find_file_holder(const HolderSearch& search);

/// Returns whether `search.caller` has a writable mapping of the file and its parent has none, so
/// that it has not inherited the mapping. Call it on `PrivateThreads`.
bool has_own_mapping(const HolderSearch& search);

/// Returns whether a thread of `search.processes` is in an uninterruptible sleep in `close`, or in
/// a call on a descriptor or mapping of the file. Call it on `PrivateThreads`.
bool has_writeback_waiter(const HolderSearch& search);

}  // namespace mayfly
