#pragma once

#include <thread>

#include "fuse/file_operations.h"
#include "fuse/read_destination.h"

namespace mayfly {

/// Serves the reads that bypass the page cache.
///
/// The kernel pins the buffer of such a read. If that is a shared mapping of the mount, an
/// invalidation removes the pinned pages from their file, and the bytes are lost without an error.
/// So while a file may be mapped, a read with O_DIRECT is redirected to the page cache, and any
/// other is refused if its buffer is such a mapping. Methods run on the executor.
class DirectReads {
 public:
  DirectReads(ThreadedExecutor& executor, FileSystem& file_system, FileOperations& files,
              PageCache& page_cache)
      : executor_(executor), file_system_(file_system), files_(files), page_cache_(page_cache) {}

  /// Fails with EINVAL if the buffer is a mapping. If that cannot be told, it fails with EINTR
  /// after a writeback, which precedes the loss of a pinned page.
  Task<Result<ReadReply>> read_file(Caller caller, fuse_file_info info, uint64_t offset,
                                    uint64_t length);

 private:
  Task<ReadDestination> inspect_caller(Caller caller);

  /// Returns a time before the buffer of the caller's present read was pinned.
  TimePoint record_read_time(Caller caller);

  ThreadedExecutor& executor_;
  FileSystem& file_system_;
  FileOperations& files_;
  PageCache& page_cache_;
  absl::flat_hash_map<pid_t, TimePoint> last_read_times_;
  CreditPool inspection_turn_{1};
  ReadDestination destination_ = ReadDestination::kUnknown;
  Condition inspected_;
  std::jthread inspector_;
};

}  // namespace mayfly
