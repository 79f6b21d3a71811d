#pragma once

#include <sys/types.h>

#include <absl/container/flat_hash_map.h>

#include "fs/api/file_system.h"

namespace mayfly {

struct ReadRequest {
  FileHandle handle;
  pid_t thread = 0;  ///< 0 stands for all threads outside the daemon's PID namespace.
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_direct = false;  ///< It fills the caller's buffer, not the page cache.
};

/// Keeps the EIO of READ requests that the kernel may not have returned. A call that has read some
/// bytes returns their count when a later request fails, which looks like the end of the file. The
/// error lasts until that offset is read through the same handle, or `close` has returned it.
class HiddenReadErrors {
 public:
  void record_success(const ReadRequest& request, uint64_t read_length);
  void record_failure(const ReadRequest& request);

  /// Returns EIO if `handle` has an error, and forgets that of `thread`. The close of a duplicate,
  /// as in a child, must not take the error from the reader.
  Status take_close_error(FileHandle handle, pid_t thread);

  void remove_handle(FileHandle handle) { failed_offsets_.erase(handle); }

 private:
  /// Where the next request of a thread's call would begin.
  using Continuations = absl::flat_hash_map<pid_t, std::pair<FileHandle, uint64_t>>;

  /// Returns whether the direct `request` begins where the last one of its thread has ended.
  bool take_continuation(const ReadRequest& request);

  Continuations continuations_;
  Continuations old_continuations_;  ///< Takes the former when it is full, which bounds both.
  absl::flat_hash_map<FileHandle, absl::flat_hash_map<pid_t, uint64_t>> failed_offsets_;
};

}  // namespace mayfly
