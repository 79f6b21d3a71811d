#pragma once

#include <deque>

#include <absl/container/flat_hash_set.h>

#include "frontend/fuse/mount/private_threads.h"
#include "frontend/fuse/mount/reply.h"
#include "frontend/fuse/read_mount/read_nodes.h"

namespace mayfly {

/// Puts the names of predicted files into the kernel's cache, so that their first open sends no
/// LOOKUP. A private thread lists the root, and the reply to its READDIRPLUS has a batch of them.
/// See journal/read-mount-name-prefetch.md. Methods run on the executor.
class NamePrefetcher {
 public:
  /// `root` is a descriptor of the mount in the table of `threads`.
  NamePrefetcher(Executor& executor, ReadNodes& nodes, PrivateThreads& threads, int root)
      : executor_(executor), nodes_(nodes), threads_(threads), root_(root) {}

  /// Does nothing while no client uses the mount.
  void add_file(FileId file, uint64_t version);

  /// Serves a READDIRPLUS of a private thread, whose reply may have `max_size` bytes.
  Task<Result<EntryListReply>> list_entries(size_t max_size);

 private:
  struct QueuedFile {
    FileId file;
    uint64_t version = 0;
  };

  Task<> run_listings();

  Executor& executor_;
  ReadNodes& nodes_;
  PrivateThreads& threads_;
  const int root_;
  const std::shared_ptr<int> directory_ = std::make_shared<int>(-1);
  std::deque<QueuedFile> queue_;
  absl::flat_hash_set<FileId> queued_files_;
  bool is_listing_ = false;
};

}  // namespace mayfly
