#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/mount/private_threads.h"
#include "fs/prefetch/file_visit.h"

namespace mayfly {

/// Reads the ranges that clients are predicted to map into the main mount's page cache, which
/// retains them after the close. Its threads are ordinary callers of that mount, so its pages are
/// as current as any others. See journal/mapping-readahead.md. Methods run on the executor.
class PagePrefetcher {
 public:
  /// `id_directory` is a descriptor in the table of `threads`.
  PagePrefetcher(Executor& executor, PrivateThreads& threads, int id_directory)
      : executor_(executor), threads_(threads), id_directory_(id_directory) {}

  void add_ranges(FileId file, std::span<const ByteRange> ranges);

 private:
  struct RecentFile {
    RangeList ranges;
    TimePoint expiry_time;
    bool is_queued = false;
  };

  Task<> run_jobs();

  Executor& executor_;
  PrivateThreads& threads_;
  const int id_directory_;
  absl::flat_hash_map<FileId, RecentFile> files_;
  std::deque<FileId> queue_;
  size_t task_count_ = 0;
};

}  // namespace mayfly
