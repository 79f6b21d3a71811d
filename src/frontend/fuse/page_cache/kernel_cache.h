#pragma once

// The interfaces through which the server changes the kernel's cache of a file. Methods run on the
// executor. Unless its comment says otherwise, a method may wait for the file's READ requests and
// writebacks, and the kernel holds writebacks back until a truncate has its reply.

#include <functional>
#include <vector>

#include "frontend/fuse/page_cache/page_merge.h"
#include "fs/api/file_system.h"
#include "storage/store.h"

namespace mayfly {

/// The cached attributes of the kernel's inode.
struct KernelAttributes {
  uint64_t size = 0;
  uint32_t link_count = 0;
  int64_t ctime_ns = 0;
  uint32_t mode = 0;  ///< Within `kModeMask`.
};

/// Identifies a referenced page. Later references have larger values.
using PageReference = uint64_t;

/// The operations that FUSE offers as notifications.
class KernelPages {
 public:
  virtual ~KernelPages() = default;

  /// Writes back and drops the pages in `range`, which may be empty, even if they are pinned. Then
  /// raises the kernel's size to `minimum_size`. The kernel's inode ignores the attributes in the
  /// replies to all earlier requests.
  virtual Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size) = 0;

  /// Makes the kernel's inode ignore the attributes in the replies to all pending requests; `stat`
  /// still reports them. Thread-safe, and never blocks.
  virtual void invalidate_attributes(FileId file) const = 0;

  /// Returns the page at `offset` up to the kernel's size, or no bytes if the kernel lacks it.
  /// Waits for no READ and no writeback. Older kernels return arbitrary bytes for a page that they
  /// have allocated and not yet read, so check the result.
  virtual Task<Result<Page>> retrieve_page(FileId file, uint64_t offset) = 0;
};

/// The operations that need a descriptor of the file.
class KernelDescriptors {
 public:
  using AttributesFunction = std::function<Task<Result<Attributes>>()>;

  virtual ~KernelDescriptors() = default;

  /// Drops the clean pages in `ranges` that are neither mapped nor pinned. Returns ranges in which
  /// the kernel had no page at some time during the call. All are ascending and page-aligned.
  virtual Task<Result<std::vector<FileRange>>> drop_unused_pages(std::vector<FileRange> ranges) = 0;

  /// Returns the ranges in which no page is dirty or under writeback, or none before Linux 6.5.
  /// Waits for no READ and no writeback.
  virtual Task<Result<std::vector<FileRange>>> find_clean_ranges(FileId file) = 0;

  /// Returns once all stores into mappings have been written back. It takes the kernel's inode
  /// lock, so neither a WRITE nor a GETATTR or SETATTR may wait for it.
  virtual Task<Status> write_back_pages(FileId file) = 0;

  /// As `write_back_pages` without the inode lock. Before Linux 6.16 it returns once the server has
  /// received the writebacks.
  virtual Task<Status> start_writeback(FileId file) = 0;

  /// Runs `operation` under the kernel's inode lock, which excludes writes and removals of names.
  virtual Task<Status> run_with_inode_lock(FileId file,
                                           std::function<Task<Status>()> operation) = 0;

  /// Waits for no READ and no writeback.
  virtual Task<Result<KernelAttributes>> get_attributes(FileId file) = 0;

  /// Makes the kernel request `fetch_attributes`, and returns its attributes afterwards. This is a
  /// compare-and-swap: the kernel ignores the result if its inode has changed since the request, or
  /// if a truncate, `fallocate` or cached extending write is pending. It sets a new size without
  /// waiting for a READ, and may then drop all pages. With `is_for_pending_read`, the call does not
  /// queue behind the others, which may be waiting for that READ.
  virtual Task<Result<KernelAttributes>> load_attributes(FileId file,
                                                         AttributesFunction fetch_attributes,
                                                         bool is_for_pending_read) = 0;

  /// Takes a reference to each page of `range`, up to the first failure. It keeps the page readable
  /// after an invalidation, and `drop_unused_pages` from dropping it.
  virtual Task<std::vector<PageReference>> reference_pages(FileRange range) = 0;

  /// Returns the current contents, or no bytes for a released page. Waits for no page lock.
  virtual Task<Result<std::vector<Page>>> read_referenced_pages(
      std::span<const PageReference> references) = 0;

  /// Allows the release of the references before `end`.
  virtual void release_pages(PageReference end) = 0;

  /// Starts closing the descriptor that earlier calls may have opened.
  virtual void close_file(FileId file) = 0;
};

}  // namespace mayfly
