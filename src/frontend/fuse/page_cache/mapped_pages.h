#pragma once

#include <map>
#include <memory>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "frontend/fuse/page_cache/kernel_cache.h"
#include "frontend/fuse/page_cache/served_pages.h"
#include "frontend/fuse/page_cache/shared_bases.h"
#include "frontend/fuse/page_cache/written_pages.h"

namespace mayfly {

/// One open file description of the kernel.
struct KernelFile {
  FileId id;
  FileHandle handle;
  bool is_writable = false;
  bool is_read_write = false;   ///< Only such a file can have a writable shared mapping.
  bool is_append = false;       ///< It was opened with O_APPEND.
  bool is_direct = false;       ///< `read` and `write` bypass the page cache.
  bool is_for_mapping = false;  ///< It was opened with `ipc::kMappingOpenFlags`.
  bool has_size_check = false;  ///< And with `ipc::kClientChecksSizeFlag`.
  bool is_moving = false;       ///< It was opened with `ipc::kMoveOpenFlags`, and has had no FLUSH.
};

/// Merges the kernel's pages of the files that are open for reading and writing into the store.
///
/// The kernel writes back whole pages, whose unmodified bytes may be older than what another node
/// has stored since. So this class records the base of each page that the kernel receives, and
/// writes back only the difference. The server never modifies a page: it invalidates it.
///
/// The kernel locks a page during its READ, and often during its writeback. So these requests never
/// wait for anything that needs a page lock. Methods run on the executor.
class MappedPages {
 public:
  struct MappedFile;

  /// Keeps the store and the records of a file from being compared until it is destroyed.
  struct Transfer {
    std::shared_ptr<MappedFile> file;
    Credit credit;
  };

  struct UnrecordedWrite {
    FileRange range;
    bool may_be_locked = false;  ///< The `write` may hold the page's lock until its reply.
  };

  /// Keep `transfer` until the reply has been sent. Any thread may destroy it.
  struct PageData : ReadResult {
    std::shared_ptr<Transfer> transfer;
  };

  /// The part of a page that a writeback has omitted, because the kernel's size was too low.
  struct OmittedTail {
    uint64_t offset = 0;
    Page base;    ///< From `offset` to the end of the page or file.
    Page stored;  ///< Likewise.
  };

  /// The outcome of storing the bytes that transfers have put into dropped pages.
  struct Recovery {
    Status status;
    absl::btree_set<uint64_t> stale_offsets;  ///< Of the kernel's pages that may lack those bytes.
  };

  MappedPages(Executor& executor, FileSystem& file_system, KernelPages& pages,
              KernelDescriptors& descriptors, uint64_t memory_bytes);

  /// For files with `is_read_write`. The pages from before the first of them have no record.
  void add_file(const KernelFile& file);
  Task<> remove_file(KernelFile file);

  /// Returns the files that may have pages in a writable shared mapping.
  const absl::btree_set<FileId>& get_mappable_files() const { return mappable_files_; }

  WrittenPages& get_written_pages() { return written_pages_; }

  /// See `SharedBases`.
  void set_client_memory(ClientMemory& memory) { shared_bases_.set_client_memory(memory); }

  bool contains_file(FileId file) const { return files_.contains(file); }

  /// Returns whether `file` is open for reading and writing, and `mark_shared` has not followed.
  bool is_unshared(FileId file) const {
    return files_.contains(file) && !shared_bases_.contains_file(file);
  }

  /// Records that another node writes `file`. The bases of its later pages get a copy, and so do
  /// those that `drop_stale_pages` keeps.
  void mark_shared(FileId file) {
    if (files_.contains(file)) shared_bases_.add_file(file);
  }

  /// Follows `mark_shared`. Copies the bases of the pages that the kernel may have, while there is
  /// space.
  Task<Status> copy_resident_bases(FileId file);

  /// Recovers the dropped pages in `range`, and returns its file's outcome since the previous call.
  Task<Recovery> recover_range(FileRange range);

  /// Precedes a write of `range`, which no earlier transfer into a dropped page may overwrite.
  Task<> supersede_range(FileRange range);

  /// Returns whether the kernel may have a recorded page that overlaps `range`.
  bool has_pages(FileRange range) const {
    return !served_pages_.list_resident_ranges(range).empty();
  }

  /// Returns whether a page of `file` has stored bytes beyond the size that the kernel had.
  bool has_bytes_beyond_size(FileId file) const;

  /// Records that the kernel is about to lower its size to `size`, and to zero the rest of that
  /// page.
  void record_lower_size(FileId file, uint64_t size);

  /// Returns, once each, the offsets of the pages whose bytes beyond the size begin before `end`.
  std::vector<uint64_t> take_pages_beyond_size(FileId file, uint64_t end);

  /// Waits for the READ and WRITE requests of `file` that are in progress.
  Task<> wait_for_transfers(FileId file) { co_await lock_transfers(file); }

  /// As above, and holds further ones back until the result is destroyed.
  Task<Transfer> lock_transfers(FileId file);

  /// Stores `bytes` at `offset`, as the writeback of a mapping of `file` would. Returns the handle
  /// that it has used, if the file is still open.
  Task<Result<std::optional<FileHandle>>> store_bytes(FileId file, uint64_t offset,
                                                      std::span<const std::byte> bytes);

  /// Returns the tail that the last such writeback of `file` has omitted since the previous call.
  std::optional<OmittedTail> take_omitted_tail(FileId file);

  /// Marks `file` as damaged, and returns `status`.
  Task<Status> report_failed_writeback(FileId file, uint64_t offset, Status status);

  /// Returns whether a writeback has changed `file` since the previous call.
  bool take_modification(FileId file);

  /// Records whether `file` has a shared `flock` lock. The holders of such locks may use a mapping
  /// as shared memory, so a writeback that would lose another node's update then fails.
  void record_shared_flock(KernelFile file, bool is_held);

  /// Reads whole pages for the kernel. It measures the kernel's size unless `is_within_size()`.
  Task<Result<PageData>> read_pages(KernelFile file, uint64_t offset, uint64_t length,
                                    std::function<bool()> is_within_size = {});

  /// Records `bytes` that a `write` has put into the kernel's pages. Store them before destroying
  /// the result, and then call `finish_write`.
  Task<Result<Transfer>> record_write(KernelFile file, uint64_t offset,
                                      std::span<const std::byte> bytes);

  /// Returns the parts of the write that must be invalidated, because their base lacks the bytes.
  std::vector<UnrecordedWrite> finish_write(FileId file);

  /// Stores the modified bytes of the dirty pages in `bytes`, which it may overwrite. On failure,
  /// which is EIO if the modified bytes cannot be told, it marks the file as damaged, and further
  /// writebacks of these pages fail until the kernel has read them again.
  Task<Status> write_back(KernelFile file, uint64_t offset, std::span<std::byte> bytes);

  // The following methods may wait for page locks. Call one at a time for each file.

  /// Replaces `KernelPages::invalidate_pages` for an open file.
  Task<Status> invalidate_pages(FileRange range, uint64_t minimum_size = 0);

  /// Drops the pages that overlap `range`, except those that are in use and equal to the store's.
  Task<Status> drop_stale_pages(FileRange range);

 private:
  std::shared_ptr<MappedFile> find_file(FileId file) const;
  Task<Transfer> begin_transfer(FileRange range);
  Task<> wait_for_capacity(FileRange range);
  Task<bool> try_drop_pages(FileRange range);
  Task<> evict_segment();
  Task<> remove_retired_segments();
  void copy_shared_base(FileId file, uint64_t offset, PageView contents);
  std::optional<Page> find_base_copy(FileId file, uint64_t offset, uint64_t checksum) const;
  Task<Result<std::optional<Page>>> find_base(KernelFile file, uint64_t offset, uint64_t checksum);
  Task<Status> record_partial_write(KernelFile file, uint64_t offset,
                                    std::span<const std::byte> bytes);
  Task<Status> write_changes(MappedFile& mapped, KernelFile file, uint64_t offset,
                             std::span<const std::byte> bytes);
  Task<Result<ChangedRanges>> find_changes(MappedFile& mapped, KernelFile file, uint64_t offset,
                                           std::span<const std::byte> bytes,
                                           std::span<std::byte> expected_bytes);
  Task<Result<std::vector<FileRange>>> find_stale_ranges(MappedFile& mapped, FileRange range);
  bool has_shared_flock(FileId file) const;

  // In mapped_pages_recovery.cc.
  Task<> recover_pages(MappedFile& mapped, FileRange range, bool is_replaced_only);
  Task<> evict_written_pages();
  WrittenPages::StoreFunction make_store_function(MappedFile& mapped);
  Task<Status> store_recovered_page(MappedFile& mapped, uint64_t offset, PageView base,
                                    PageView modified);

  Executor& executor_;
  FileSystem& file_system_;
  KernelPages& pages_;
  KernelDescriptors& descriptors_;
  absl::flat_hash_map<FileId, std::shared_ptr<MappedFile>> files_;
  absl::btree_set<FileId> mappable_files_;
  absl::btree_set<std::pair<FileId, FileHandle>> shared_flocks_;
  ServedPages served_pages_;
  SharedBases shared_bases_{executor_};
  WrittenPages written_pages_;
  CreditPool written_page_eviction_mutex_{1};
  std::optional<FileRange> evicted_range_;  ///< Set while an eviction is in progress.
  bool is_removing_segments_ = false;
  Condition eviction_finished_;
  CreditPool refresh_slots_{2};  ///< Each holds the pages of one batch.
};

struct MappedPages::MappedFile {
  /// A transfer takes one credit, and a comparison with the store takes all.
  Task<Credit> lock_exclusively() { return transfers.acquire(transfers.get_capacity()); }

  std::vector<KernelFile> handles;  ///< Empty once the file is closed.
  CreditPool transfers{UINT32_MAX};
  /// The bytes that lay beyond the kernel's size when it read their page, by page offset. The
  /// kernel may zero them at a writeback or an extension, so a zero there is not a store.
  std::map<uint64_t, ChangedRanges::Range> ranges_beyond_size;
  absl::btree_set<uint64_t> untaken_sizes;  ///< See `take_pages_beyond_size`.
  std::optional<FileRange> read_extent;     ///< Covers the READs since the last cached write.
  std::vector<UnrecordedWrite> unrecorded_writes;
  CreditPool recovery_mutex{1};  ///< Take it after a credit of `transfers`.
  Recovery recovery;
  std::optional<OmittedTail> omitted_tail;
  bool is_modified = false;
};

/// Returns the page at `offset` of `data`, padded with zeros.
Page copy_page(const ReadResult& data, uint64_t offset);

}  // namespace mayfly
