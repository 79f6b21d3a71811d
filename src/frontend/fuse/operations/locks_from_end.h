#pragma once

#include "frontend/fuse/inspection/caller_inspector.h"
#include "frontend/fuse/mount/private_files.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// Lets a mount that only writes a file do without a call for each new size, so that the closes of
/// a shared log cost requests in proportion to the nodes.
///
/// For such a file the kernel needs the size only to resolve an `fcntl` lock with SEEK_END. This
/// class reads such a lock from its caller's memory, and moves its range to the file's end. See
/// journal/round-trips-of-mutations.md. Methods run on the executor.
class LocksFromEnd {
 public:
  /// Without `can_inspect`, the mount keeps the kernel's sizes current.
  LocksFromEnd(FileSystem& file_system, PageCache& page_cache, PrivateFiles& private_files,
               CallerInspector& inspector, bool can_inspect)
      : file_system_(file_system),
        page_cache_(page_cache),
        private_files_(private_files),
        inspector_(inspector),
        can_inspect_(can_inspect) {}

  /// Returns `MountState::ignores_size` for a reply about `file`.
  bool try_ignore_size(FileId file);

  /// Call it during an open for writing by a process outside the daemon's PID namespace.
  Task<Status> add_hidden_opener(FileId file);

  /// Returns the range that `thread` has asked for. Fails with ENOLCK if the call is hidden and the
  /// kernel's size was outdated, which it corrects for the repetition.
  Task<Result<LockRange>> correct_range(FileId file, LockRange range, pid_t thread);

 private:
  Task<Result<LockRange>> check_hidden_range(FileId file, LockRange range);

  FileSystem& file_system_;
  PageCache& page_cache_;
  PrivateFiles& private_files_;
  CallerInspector& inspector_;
  bool can_inspect_;
  bool has_ignored_size_ = false;
};

}  // namespace mayfly
