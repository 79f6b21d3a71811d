#pragma once

#include <memory>

#include "base/executor.h"
#include "base/result.h"
#include "storage/store.h"

namespace mayfly {

/// Makes the kernel write back and drop cached pages, on a thread that starts at the first use.
///
/// An invalidation waits, immune even to SIGKILL, for the pending reads and writebacks of its
/// pages. If the daemon dies meanwhile, the thread keeps the device open, and the mount would hang.
/// So the thread has a descriptor table of its own and is never joined: the daemon's other
/// descriptors close, and `MountWatchdog` aborts the connection, which frees the thread.
class PageInvalidator {
 public:
  PageInvalidator(Executor& executor, int device);
  ~PageInvalidator();

  /// Raises the kernel's size of the file to `minimum_size`, then invalidates `range`.
  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size);

 private:
  class Worker;

  std::shared_ptr<Worker> worker_;
};

}  // namespace mayfly
