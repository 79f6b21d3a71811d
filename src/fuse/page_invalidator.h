#pragma once

#include <deque>
#include <memory>

#include "base/condition.h"
#include "base/credit_pool.h"
#include "runtime/threaded_executor.h"
#include "storage/store.h"

namespace mayfly {

/// Makes the kernel write back and drop cached pages, on a thread of its own.
///
/// An invalidation waits, immune even to SIGKILL, for the pending reads and writebacks of its
/// pages. If the daemon dies meanwhile, the thread keeps the device open, and the mount would hang.
/// So the thread has a descriptor table of its own and is never joined: the daemon's other
/// descriptors close, and `MountWatchdog` aborts the connection, which frees the thread. Lacking
/// those descriptors, it must never run executor callbacks, so it communicates through a socket.
///
/// Destroy it after the executor has stopped.
class PageInvalidator {
 public:
  explicit PageInvalidator(ThreadedExecutor& executor) : executor_(executor) {}

  Status start_thread(int device);

  /// Raises the kernel's size of the file to `minimum_size`, then invalidates `range`, which may
  /// be empty.
  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size);

  /// Makes the kernel's inode ignore the attributes in the replies to all pending requests; `stat`
  /// still reports them. Thread-safe, and never blocks.
  void invalidate_attributes(FileId file) const;

 private:
  /// Few enough messages for the socket's buffer.
  static constexpr uint64_t kMaxPendingCount = 32;

  struct PendingInvalidation {
    int code = 0;
    Condition completed;
  };

  bool receive_result();

  ThreadedExecutor& executor_;
  int device_ = -1;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  CreditPool capacity_{kMaxPendingCount};
  std::deque<PendingInvalidation*> pending_;  ///< In the order of their results.
};

}  // namespace mayfly
