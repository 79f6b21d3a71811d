#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "frontend/fuse/mount/kernel_sizes.h"
#include "frontend/fuse/mount/private_threads.h"
#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// Sends the notifications of FUSE. Destroy it after the executor has stopped.
///
/// If the daemon dies during a notification, its thread keeps the device open, and the mount hangs
/// until `MountWatchdog` aborts the connection.
class Notifier final : public KernelPages {
 public:
  Notifier(ThreadedExecutor& executor, int device)
      : executor_(executor), device_(device), threads_(executor) {}

  Status start_threads();

  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size) override;
  Task<Result<Page>> retrieve_page(FileId file, uint64_t offset) override;
  void invalidate_attributes(FileId file) const override;

  /// Returns once each call that has looked up `name` under the lock of the directory `node` has
  /// released that lock. The result is true if that also holds for the other names.
  Task<bool> wait_for_directory_lock(uint64_t node, std::string name);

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
  const int device_;
  PrivateThreads threads_;
  KernelSizes sizes_;
  absl::flat_hash_map<uint64_t, Retrieval*> retrievals_;  ///< By the id in the notification.
  uint64_t last_retrieval_id_ = 0;
};

}  // namespace mayfly
