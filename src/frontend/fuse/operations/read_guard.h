#pragma once

#include "frontend/fuse/operations/direct_reads.h"
#include "frontend/fuse/operations/hidden_read_errors.h"
#include "frontend/fuse/operations/write_guard.h"

namespace mayfly {

/// Passes READ, FLUSH and RELEASE requests on, and makes `close` report the `HiddenReadErrors`.
/// Methods run on the executor.
class ReadGuard {
 public:
  ReadGuard(FileOperations& files, DirectReads& direct_reads, WriteGuard& write_guard)
      : files_(files), direct_reads_(direct_reads), write_guard_(write_guard) {}

  Task<Result<ReadReply>> read_file(Caller caller, uint64_t request_id, fuse_file_info info,
                                    uint64_t offset, uint64_t length);
  /// Serves `kTakeReadErrorCommand`.
  Task<Result<IoctlReply>> take_read_error(fuse_file_info info, pid_t thread);
  Task<Status> flush_file(fuse_file_info info, pid_t thread);
  Task<Status> release_file(fuse_file_info info);

 private:
  FileOperations& files_;
  DirectReads& direct_reads_;
  WriteGuard& write_guard_;
  HiddenReadErrors errors_;
};

}  // namespace mayfly
