#pragma once

#include <functional>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "fs/file_system.h"
#include "fuse/served_pages.h"

namespace mayfly {

/// One open file description of the kernel.
struct KernelFile {
  FileId id;
  FileHandle handle;
  bool is_writable = false;
  bool is_read_write = false;  ///< Only such a file can have a writable shared mapping.
  bool is_direct = false;      ///< `read` and `write` bypass the page cache.
};

/// The server's model of the kernel's page cache.
///
/// The kernel writes back whole pages, whose unmodified bytes may be older than what another node
/// has stored since. So while a file is open for reading and writing, this class records each page
/// that the kernel receives, and writes back only the difference. Pages from before that need no
/// record, because every open drops them. Methods run on the executor.
class PageCache {
 public:
  /// See `PageInvalidator::invalidate_pages`.
  using InvalidateFunction = std::function<Task<Status>(FileRange, uint64_t minimum_size)>;

  PageCache(Executor& executor, FileSystem& file_system, uint64_t memory_bytes,
            InvalidateFunction invalidate);

  void add_file(const KernelFile& file, const Attributes& attributes);
  void remove_file(const KernelFile& file);

  /// Reads whole pages for the kernel.
  Task<Result<ReadResult>> read_pages(KernelFile file, uint64_t offset, uint64_t length);

  /// Records `bytes` that a `write` has put into the kernel's pages. Call it before storing them.
  Task<Status> record_write(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);

  /// Stores the modified bytes of the dirty pages in `bytes`. On failure, which is EIO if the
  /// modified bytes cannot be told, it marks the file as damaged.
  Task<Status> write_back(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);

  /// Makes the kernel drop its pages in `range` of an open file.
  Task<Status> drop_pages(FileRange range);

  /// Records that a write or a reply may have extended the kernel's size of `file` to `size`. Does
  /// nothing if the file is not open.
  void record_size(FileId file, uint64_t size);

  /// Makes the next `revalidate_file` treat the open `file` as changed, whatever its version.
  void mark_outdated(FileId file) { files_.at(file).version = 0; }

  // For I/O that bypasses the kernel: see `KernelFiles`.
  bool is_file_open(FileId file) const { return files_.contains(file); }
  Task<Status> drop_dirty_pages(FileRange range);
  Task<Status> apply_external_write(FileRange range);

  /// Brings the kernel's size and pages up to date if the file is open and has changed. A reply
  /// with `attributes` is not enough: the kernel compares only size and mtime, and ignores the
  /// reply if a local write has completed since it sent the request.
  Task<Status> revalidate_file(Attributes attributes);

 private:
  struct CachedFile {
    size_t open_count = 0;
    size_t read_write_count = 0;
    bool has_pages = false;
    uint64_t version = 0;  ///< The kernel has nothing older than this version of the inode.
    uint64_t size = 0;     ///< An upper bound of the kernel's size.
  };

  Task<> wait_for_capacity(FileRange range);
  Task<> evict_segment();
  Task<Status> record_partial_write(KernelFile file, uint64_t offset,
                                    std::span<const std::byte> bytes);
  Task<Status> write_changes(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);
  Task<Result<ChangedRanges>> find_changes(KernelFile file, uint64_t offset,
                                           std::span<const std::byte> bytes);

  Executor& executor_;
  FileSystem& file_system_;
  const InvalidateFunction invalidate_;
  absl::flat_hash_map<FileId, CachedFile> files_;
  ServedPages served_pages_;
  std::optional<FileRange> evicted_range_;  ///< Set while an eviction is in progress.
  Condition eviction_finished_;
};

}  // namespace mayfly
