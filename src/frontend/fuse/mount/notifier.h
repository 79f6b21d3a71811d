#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "base/credit_pool.h"
#include "frontend/fuse/mount/kernel_sizes.h"
#include "frontend/fuse/mount/private_threads.h"
#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// Sends the notifications of FUSE. Destroy it after the executor has stopped.
class Notifier final : public KernelPages {
 public:
  /// See `FuseConnection::clone`.
  Notifier(ThreadedExecutor& executor, FileDescriptor clone)
      : executor_(executor),
        clone_(std::move(clone)),
        threads_(executor),
        reply_threads_(executor) {}

  /// See `MountDescriptors::notifier_pipe`.
  Status start_threads(int notifier_pipe);

  /// Enables `send_blocking_reply`. The kernel accepts a reply only from the `device` that has read
  /// its request.
  Status start_reply_threads(int device);

  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size) override;
  Task<Result<Page>> retrieve_page(FileId file, uint64_t offset) override;

  /// On a mount without OPEN, a caller must have a reference to the inode. See `has_inode`.
  void invalidate_attributes(FileId file) const override;

  /// Raises the kernel's size on the calling thread. No READ may lock a page of `file` meanwhile.
  Task<> raise_size(FileId file, uint64_t size);

  /// Returns once each call that has looked up `name` under the lock of the directory `node` has
  /// released that lock. The result is true if that also holds for the other names.
  Task<bool> wait_for_directory_lock(uint64_t node, std::string name);

  /// Drops the cached `names` of the directory `node`, and returns whether it has found each.
  Task<std::vector<bool>> drop_entries(uint64_t node, std::vector<std::string> names);

  /// As `invalidate_attributes`, but also for an inode without a reference. Returns whether the
  /// kernel has the inode. It waits for a running eviction of the inode, which on a mount without
  /// OPEN waits for the READ requests of a readahead.
  Task<bool> has_inode(FileId file);

  /// Has the changes of this object and of `PrivateFiles`.
  KernelSizes& get_sizes() { return sizes_; }

  /// Sends a reply that may wait for a page lock. `code` is an errno value, or 0 with `bytes`.
  Task<> send_blocking_reply(uint64_t request_id, int code, std::vector<std::byte> bytes);

  /// Handles `message` and returns true if it answers `retrieve_page`. Thread-safe.
  bool process_message(std::span<const std::byte> message);

 private:
  struct Retrieval {
    std::optional<Page> page;
    Condition completed;
  };

  Task<Status> run_notification(PrivateThreads::Operation operation);

  ThreadedExecutor& executor_;
  const FileDescriptor clone_;
  const int device_ = clone_.get();
  int reply_device_ = -1;
  PrivateThreads threads_;
  PrivateThreads reply_threads_;
  /// The drop of a name may evict an inode under the directory's lock, for which other drops wait.
  CreditPool entry_drop_slots_{PrivateThreads::kMaxThreadCount / 4};
  KernelSizes sizes_;
  absl::flat_hash_map<uint64_t, Retrieval*> retrievals_;  ///< By the id in the notification.
  uint64_t last_retrieval_id_ = 0;
};

}  // namespace mayfly
