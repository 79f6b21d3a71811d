#pragma once

#include <deque>
#include <mutex>

#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// Holds references to pages of the page cache, which stay readable after the kernel has dropped
/// them from their file. `splice` queues a page on a socket without copying it, and MSG_PEEK reads
/// its current contents. Pipes would use up a quota that the job's processes share.
///
/// Thread-safe. Call it on one pool of `PrivateThreads`, whose exit closes the sockets.
class PageReferences {
 public:
  /// See `KernelDescriptors::reference_pages`.
  std::vector<PageReference> add_pages(int descriptor, FileRange range);

  /// Fills `pages` with the contents of `references`. Returns an errno value or 0.
  int read_pages(std::span<const PageReference> references, std::vector<Page>& pages);

  /// See `KernelDescriptors::release_pages`.
  void release_pages(PageReference end);

 private:
  struct Batch {
    int sender = -1;  ///< -1 once the batch is full.
    int receiver = -1;
    PageReference first_reference = 0;
    std::vector<size_t> offsets = {0};  ///< Of each page in the stream, and of the stream's end.

    PageReference get_end() const { return first_reference + offsets.size() - 1; }
  };

  std::optional<PageReference> queue_page(int pipe, size_t length);

  std::mutex mutex_;
  std::deque<Batch> batches_;
  PageReference next_reference_ = 0;
};

}  // namespace mayfly
