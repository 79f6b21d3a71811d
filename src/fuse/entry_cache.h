#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/file_cache.h"
#include "fuse/caller.h"

namespace mayfly {

/// Lets the kernel cache the entries of frequently used directories, which saves a LOOKUP for each
/// component of a path.
///
/// Invalidating an entry needs its parent's inode lock, whose holder may be waiting for the very
/// recall. So entries only time out, and an `EntryLease` delays every change until they have. The
/// timeout starts when the calling thread handles the reply, which its next request proves. Methods
/// run on the executor.
class EntryCache {
 public:
  static constexpr Duration kEntryTimeout = 20ms;

  /// How long after the reply a thread that sends no further request is assumed to have handled it.
  static constexpr Duration kMaxReplyDelay = 1s;

  /// Directories with fewer lookups in quick succession are not cached, and change without delay.
  static constexpr uint32_t kMinLookupCount = 64;

  EntryCache(Executor& executor, FileCache& file_cache)
      : executor_(executor), file_cache_(file_cache) {}

  /// Returns the entry timeout, which may be 0, for the reply that `name` is `directory`.
  Duration grant_timeout(Caller caller, const EntryName& name, FileId directory);

  /// Records that `caller` has sent a synchronous request, and so has handled its earlier replies.
  void confirm_replies(Caller caller);

 private:
  struct Usage {
    uint32_t lookup_count = 0;
    TimePoint last_lookup_time;
  };

  /// Returns whether `directory` is used frequently.
  bool count_lookup(FileId directory);
  Task<> hold_lease(pid_t thread, EntryLease lease);

  Executor& executor_;
  FileCache& file_cache_;
  absl::flat_hash_map<FileId, Usage> usage_;
  absl::flat_hash_map<pid_t, uint64_t> unconfirmed_serials_;
  Condition confirmed_;
  size_t lease_count_ = 0;
};

}  // namespace mayfly
