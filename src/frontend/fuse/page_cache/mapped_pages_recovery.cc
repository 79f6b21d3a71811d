// The part of `MappedPages` that stores what `WrittenPages` finds in dropped pages.

#include "frontend/fuse/page_cache/mapped_pages.h"

namespace mayfly {

Task<MappedPages::Recovery> MappedPages::recover_range(FileRange range) {
  const std::shared_ptr<MappedFile> mapped = find_file(range.file);
  if (!mapped) co_return Recovery();
  if (mappable_files_.contains(range.file)) {
    const Credit credit = co_await mapped->transfers.acquire(1);
    co_await recover_pages(*mapped, range, /*is_replaced_only=*/false);
  }
  co_return std::exchange(mapped->recovery, {});
}

Task<> MappedPages::supersede_range(FileRange range) {
  const std::shared_ptr<MappedFile> mapped = find_file(range.file);
  if (!mapped) co_return;
  written_pages_.exclude_range(range);
  co_await mapped->recovery_mutex.acquire(1);
}

/// Call it with a credit of `mapped.transfers`.
Task<> MappedPages::recover_pages(MappedFile& mapped, FileRange range, bool is_replaced_only) {
  const Credit lock = co_await mapped.recovery_mutex.acquire(1);
  if (mapped.handles.empty()) co_return;
  const Status status =
      co_await written_pages_.recover_pages(range, is_replaced_only, make_store_function(mapped));
  if (!status)
    mapped.recovery.status = co_await report_failed_writeback(range.file, range.begin, status);
}

/// Call it without a credit of any `MappedFile::transfers`.
Task<> MappedPages::evict_written_pages() {
  if (!written_pages_.find_excess_file()) co_return;
  const Credit lock = co_await written_page_eviction_mutex_.acquire(1);
  while (const std::optional<FileId> file = written_pages_.find_excess_file()) {
    const std::shared_ptr<MappedFile> mapped = files_.at(*file);
    const Credit credit = co_await mapped->transfers.acquire(1);
    const Credit recovery_lock = co_await mapped->recovery_mutex.acquire(1);
    if (mapped->handles.empty()) continue;
    const Status status = co_await written_pages_.evict_pages(*file, make_store_function(*mapped));
    if (!status) mapped->recovery.status = co_await report_failed_writeback(*file, 0, status);
  }
}

WrittenPages::StoreFunction MappedPages::make_store_function(MappedFile& mapped) {
  return std::bind_front(&MappedPages::store_recovered_page, this, std::ref(mapped));
}

Task<Status> MappedPages::store_recovered_page(MappedFile& mapped, uint64_t offset, PageView base,
                                               PageView modified) {
  const KernelFile file = mapped.handles.front();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(file.id));
  // A store never extends a file.
  const size_t length = std::clamp(attributes.size, offset, offset + modified.size()) - offset;
  ChangedRanges changes(offset, /*max_gap=*/get_page_size());
  changes.compare_page(offset, base, modified.first(length));
  for (const auto [begin, end] : changes.get_ranges()) {
    mapped.recovery.stale_offsets.insert(offset);
    mapped.is_modified = true;
    CO_RETURN_IF_ERROR(co_await file_system_.write_masked_bytes(
        file.handle, begin, modified.subspan(begin - offset, end - begin), changes.get_mask()));
  }
  co_return {};
}

}  // namespace mayfly
