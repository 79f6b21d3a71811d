#pragma once

#include <array>
#include <functional>
#include <optional>

#include <absl/container/btree_set.h>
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
/// record, because the first such open drops them.
///
/// The kernel drops a page even if a transfer into a mapping has pinned it, and the bytes are then
/// lost. So the server decides on every invalidation: opens keep the cache, the last close drops
/// it, and a file that may be mapped keeps its pages until another node writes to it.
///
/// Methods run on the executor.
class PageCache {
 public:
  /// See `PageInvalidator::invalidate_pages`.
  using InvalidateFunction = std::function<Task<Status>(FileRange, uint64_t minimum_size)>;

  PageCache(Executor& executor, FileSystem& file_system, uint64_t memory_bytes,
            InvalidateFunction invalidate);

  /// Registers `file`, even on failure, and drops the pages that are older than its `attributes`.
  Task<Status> add_file(KernelFile file, Attributes attributes);
  void remove_file(const KernelFile& file);

  /// Starts dropping the pages of `file` if `remove_file` has removed its last handle.
  Task<> drop_closed_file(FileId file);

  /// Returns the files that may have pages in a writable shared mapping.
  const absl::btree_set<FileId>& get_mappable_files() const { return mappable_files_; }
  TimePoint get_last_writeback_time() const { return last_writeback_time_; }

  /// Reads whole pages for the kernel.
  Task<Result<ReadResult>> read_pages(KernelFile file, uint64_t offset, uint64_t length);

  /// Records `bytes` that a `write` has put into the kernel's pages. Call it before storing them.
  Task<Status> record_write(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);

  /// Stores the modified bytes of the dirty pages in `bytes`. On failure, which is EIO if the
  /// modified bytes cannot be told, it marks the file as damaged.
  Task<Status> write_back(KernelFile file, uint64_t offset, std::span<const std::byte> bytes);

  bool has_pages(FileId file) const { return files_.at(file).has_pages; }

  /// Returns whether a descriptor that can read `file` is open.
  bool has_readers(FileId file) const;

  /// Makes the kernel drop its pages in `range` of an open file.
  Task<Status> drop_pages(FileRange range);

  /// Records that a write or a reply may have extended the kernel's size of `file` to `size`. Does
  /// nothing if the file is not open.
  void record_size(FileId file, uint64_t size);

  /// Makes the next `revalidate_file` treat the open `file` as changed, whatever its version.
  void mark_outdated(FileId file);

  /// Records that a `read` or a seek has asked for the size of the open `file`.
  void record_size_query(FileId file) { files_.at(file).has_size_queries = true; }

  /// Records the result of a truncate that the kernel applies to its pages itself.
  void record_truncate(const Attributes& attributes);

  /// Records a reply with `attributes`, and returns whether the kernel's inode must ignore them,
  /// because a new size or mtime would make it drop the pages of a mapping.
  bool record_reply(const Attributes& attributes);

  // For I/O that bypasses the kernel: see `KernelFiles`.
  bool is_file_open(FileId file) const;
  Task<Status> drop_dirty_pages(FileRange range);
  Task<Status> apply_external_write(FileRange range);

  /// Brings the kernel's size and pages up to date if the file is open and has changed. A reply
  /// with `attributes` is not enough: the kernel compares only size and mtime, and ignores the
  /// reply if a local write has completed since it sent the request.
  Task<Status> revalidate_file(Attributes attributes);

  /// As `revalidate_file`, for a request on the open file whose reply has no attributes.
  Task<Status> revalidate_pages(Attributes attributes);

 private:
  struct CachedFile {
    size_t open_count = 0;
    size_t read_write_count = 0;
    size_t read_only_count = 0;
    bool has_pages = false;
    bool has_size_queries = false;
    bool may_be_too_long = false;  ///< The kernel's size may predate a truncate.
    Attributes validated;          ///< The kernel has nothing older than this state of the inode.
    uint64_t size = 0;             ///< An upper bound of the kernel's size.
    uint64_t open_serial = 0;      ///< Identifies the last `add_file`.
    uint64_t outdated_serial = 0;  ///< Identifies the last `mark_outdated`.

    bool is_older_than(const Attributes& attributes) const;
    bool has_only_local_changes(const Attributes& attributes) const;
    bool needs_polling() const;

    /// Sets `may_be_too_long` if another node has shortened the file.
    void detect_truncate(const Attributes& attributes);
  };

  CachedFile* find_file(FileId file);
  auto& get_looked_up_size(FileId file) {
    return looked_up_sizes_[file.value % looked_up_sizes_.size()];
  }
  void erase_file(FileId file);
  void record_pages(FileId file);
  Task<Status> update_kernel(Attributes attributes);
  Task<> forget_file(FileId file, uint64_t open_serial, Credit credit);
  Task<> poll_read_only_files();
  Task<Status> poll_file(FileId file);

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
  absl::btree_set<FileId> mappable_files_;
  /// The sizes in recent replies, by hash. A file can shrink between its lookup and its open.
  std::array<std::pair<FileId, uint64_t>, 1021> looked_up_sizes_;
  uint64_t serial_ = 0;
  bool is_polling_ = false;
  CreditPool closed_file_slots_;
  TimePoint last_writeback_time_;
  ServedPages served_pages_;
  std::optional<FileRange> evicted_range_;  ///< Set while an eviction is in progress.
  Condition eviction_finished_;
};

}  // namespace mayfly
