#pragma once

#include <deque>
#include <map>
#include <ranges>

#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/page_cache/kernel_cache.h"

namespace mayfly {

/// Recovers the bytes that a transfer puts into a pinned page after the kernel has dropped it.
///
/// A pin for writing makes its page dirty, so the page is written back before it is dropped. This
/// class keeps a reference to each recently written page, and a snapshot of its contents. Once the
/// page is dropped, a difference between the two is a store that no writeback will deliver.
///
/// Methods run on the executor, and never wait for a page lock without a timeout. Run one
/// `recover_pages` or `evict_pages` at a time for each file.
class WrittenPages {
 public:
  /// Stores the bytes of `modified`, a page at `offset`, that differ from `base`.
  using StoreFunction =
      std::function<Task<Status>(uint64_t offset, PageView base, PageView modified)>;

  WrittenPages(Executor& executor, KernelPages& pages, KernelDescriptors& descriptors,
               uint64_t capacity_bytes)
      : executor_(executor),
        pages_(pages),
        descriptors_(descriptors),
        max_page_count_(capacity_bytes / get_page_size()) {}

  void add_file(FileId file) { files_.try_emplace(file); }
  void remove_file(FileId file);

  /// Records the `bytes` of a writeback. Call it before the reply, which may let the pages go.
  Task<> add_pages(FileId file, uint64_t offset, std::span<const std::byte> bytes);

  /// Records that the kernel is reading `range` into new pages.
  void mark_replaced(FileRange range);

  /// Ignores `range` in the present records, because a later change of the file supersedes it.
  void exclude_range(FileRange range);

  /// As `exclude_range`, for a `range` that the kernel is about to drop. It zeroes the parts that
  /// are not whole pages, possibly after another writeback.
  void record_truncation(FileRange range);

  /// Calls `store_page` for the dropped pages in `range` that have changed, or with
  /// `is_replaced_only` for those of them that the kernel has read again.
  Task<Status> recover_pages(FileRange range, bool is_replaced_only, StoreFunction store_page);

  /// Returns the file of the oldest record, if that is beyond the capacity.
  std::optional<FileId> find_excess_file() const;

  /// Recovers and removes the records of `file` that are beyond the capacity.
  Task<Status> evict_pages(FileId file, StoreFunction store_page);

  /// Returns the time of the last writeback of a page that the next page fault would not recover.
  TimePoint get_unprotected_time(FileId file) const {
    const auto state = files_.find(file);
    return state == files_.end() ? TimePoint() : state->second.unprotected_time;
  }

 private:
  struct RecordKey {
    FileId file;
    uint64_t offset = 0;
    uint64_t serial = 0;  ///< Identifies the writeback.

    friend auto operator<=>(const RecordKey&, const RecordKey&) = default;
  };

  struct Record {
    Page snapshot;  ///< Ends at the kernel's size.
    TimePoint writeback_time;
    size_t first_zeroable_index = 0;   ///< From this byte on, a zero is not a store.
    std::vector<bool> excluded_bytes;  ///< May be empty.
    std::optional<PageReference> reference;
    bool is_replaced = false;
  };
  using Records = std::map<RecordKey, Record>;

  struct FileState {
    std::deque<uint64_t> zeroed_offsets;  ///< Where the last truncations began to zero a page.
    TimePoint unprotected_time;
  };

  std::ranges::subrange<Records::iterator> find_records(FileRange range);
  Records::iterator erase_record(Records::iterator record);
  void mark_unprotected(const Records::value_type& record);
  Task<> reference_pages(FileRange range, uint64_t serial);
  void release_references();
  Task<Status> recover_references(std::vector<PageReference> references, StoreFunction store_page);
  Task<Status> recover_page(RecordKey key, Page contents, const StoreFunction& store_page);

  Executor& executor_;
  KernelPages& pages_;
  KernelDescriptors& descriptors_;
  const uint64_t max_page_count_;
  absl::flat_hash_map<FileId, FileState> files_;
  Records records_;
  std::map<PageReference, RecordKey> keys_by_reference_;
  PageReference reference_end_ = 0;
  uint64_t serial_ = 0;
  CreditPool reference_mutex_{1};
};

}  // namespace mayfly
