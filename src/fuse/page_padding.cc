// The part of `PageCache` that keeps a `read` from returning the zeros that pad the last page.
//
// The kernel returns every byte of a cached page below its size. So that size must fall before the
// kernel gets a page that a truncate has shortened. And it may rise only after the old last page is
// replaced, and once no `read` holds that page and has yet to load the size.

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "fuse/page_cache.h"

namespace mayfly {
namespace {

/// The kernel ignores a new size during a truncate, an extending write or `fallocate`, which may
/// wait for a page of the READ. It repeats a readahead that has failed, one page at a time.
constexpr Duration kShortReadTimeout = 10s;
constexpr Duration kShortReadaheadTimeout = 100ms;

/// Ends the wait of a request for an update, which may need a page that the request has locked.
constexpr Duration kPageLockTimeout = 200ms;
constexpr Duration kPollInterval = 100us;

/// The GETATTR of SEEK_END holds the inode lock, and looks like that of a `read`.
constexpr Duration kInodeLockTimeout = 20ms;

/// A new READ of the page, or its writeback during a truncate, waits for the lower size.
constexpr Duration kDetachTimeout = 50ms;

/// A page that is read during a grace period normally stays for the next one.
constexpr size_t kMaxGracePeriodCount = 3;

/// A mapped page is never unused, so this delays each extension of a file whose end is mapped.
constexpr Duration kUnusedPageTimeout = 20ms;

/// A load waits for the READs of its file, one of which may need the size of a later truncate.
constexpr size_t kMaxAttributeLoadCount = 2;

}  // namespace

Task<Result<Attributes>> PageCache::begin_read(
    FileId file, pid_t thread, KernelDescriptors::AttributesFunction get_attributes) {
  const FilePointer cached = files_.at(file);
  while (true) {
    const uint64_t exposure_count = cached->exposure_count;
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await get_attributes());
    CO_RETURN_IF_ERROR(co_await revalidate_file(attributes));
    // No `read` starts during a grace period, or the update that follows it.
    Credit lock;
    if (cached->is_updating()) lock = co_await cached->lock_updates();
    if (cached->exposure_count != exposure_count) continue;
    reading_threads_.add_thread(file, thread);
    co_return attributes;
  }
}

Task<Result<ReadResult>> PageCache::read_pages(KernelFile file, uint64_t offset, uint64_t length) {
  const FilePointer cached = files_.at(file.id);
  const Duration timeout = length > get_page_size() ? kShortReadaheadTimeout : kShortReadTimeout;
  std::optional<TimePoint> deadline;
  const std::pair range(offset, offset + length);
  const absl::Cleanup end_wait = [&] {
    if (deadline) cached->waiting_reads.erase(cached->waiting_reads.find(range));
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(ReadResult data, co_await read_stored_pages(file, offset, length));
    const uint64_t end = offset + data.length;
    if (data.length == length || !cached->size.may_exceed(end, executor_.get_time())) {
      co_return data;
    }
    // Lowering the size would drop pinned pages.
    if (cached->read_write_count > 0 && !reading_threads_.has_threads(file.id)) {
      cached->size.mark_too_long();
      ++cached->exposure_count;
      co_return data;
    }
    if (!deadline) {
      deadline = executor_.get_time() + timeout;
      cached->waiting_reads.insert(range);
    }
    CO_ASSIGN_OR_RETURN(const bool is_lowered, co_await request_lowering(cached, end));
    if (is_lowered) co_return data;
    if (executor_.get_time() > *deadline) {
      co_return make_error(EIO, "cannot lower the kernel's size of inode {} to {}", file.id, end);
    }
    data = {};
    co_await sleep_for(1ms);
  }
}

/// Returns no byte beyond the kernel's size: recent kernels clear such bytes when a write skips
/// them, which a writeback would take for stores.
Task<Result<ReadResult>> PageCache::read_stored_pages(KernelFile file, uint64_t offset,
                                                      uint64_t length) {
  const FilePointer cached = files_.at(file.id);
  cached->has_pages = true;
  while (true) {
    const SizeBounds bounds = cached->size.get_bounds();
    const uint64_t extension_serial = cached->extension.serial;
    if (offset + length > bounds.min) cached->record_padding();
    CO_ASSIGN_OR_RETURN(ReadResult data,
                        co_await mapped_pages_.read_pages(file, offset, length, bounds.max));
    if (data.length == length) co_return data;
    const uint64_t end = offset + data.length;
    if (end >= bounds.max && end < cached->size.get_bounds().max) continue;
    cached->record_padding();
    if (end < bounds.min) record_cut(*cached, end);
    cached->size.record_short_read(end);
    if (cached->extension.serial == extension_serial) {
      cached->extension.max_size = std::min(cached->extension.max_size, end);
    }
    co_return data;
  }
}

/// Records that a truncate has cut the kernel's pages at `size`. Those beyond it can hold zeros
/// without a record, because recent kernels send no READ for a page beyond their size.
void PageCache::record_cut(CachedFile& cached, uint64_t size) {
  cached.cut_size = std::min(cached.cut_size, size);
  cached.was_lowered = true;
  mapped_pages_.limit_refresh(cached.validated.id, size);
  ++cached.exposure_count;
}

Task<Status> PageCache::drop_cut_pages(CachedFile& cached) {
  if (!cached.is_cut()) co_return {};
  const uint64_t offset = get_page_offset(std::exchange(cached.cut_size, kMaxFileSize));
  co_return co_await pages_.invalidate_pages({cached.validated.id, offset, kMaxFileSize}, 0);
}

/// Returns whether the kernel's size is at most `end`, and otherwise starts lowering it.
Task<Result<bool>> PageCache::request_lowering(FilePointer cached, uint64_t end) {
  const FileId file = cached->validated.id;
  const uint64_t pending_size = cached->extension.pending_size;
  const Result<uint64_t> size =
      co_await wait_for_size(descriptors_.get_size(file), kShortReadTimeout);
  if (!size) co_return make_error(EIO, "cannot query the kernel's size of inode {}", file);
  if (*size <= end) co_return pending_size <= end;
  // The notification that has raised the size may be waiting for a page of this READ.
  if (*size >= cached->extension.pending_size) cached->extension.pending_size = 0;
  if (cached->attribute_load_count < kMaxAttributeLoadCount) {
    ++cached->attribute_load_count;
    executor_.spawn(lower_kernel_size(cached, end));
  }
  co_return false;
}

Task<> PageCache::lower_kernel_size(FilePointer cached, uint64_t max_size) {
  const FileId file = cached->validated.id;
  if (const Result<Attributes> attributes = co_await file_system_.measure_attributes(file)) {
    co_await detach_last_page(*cached, attributes->size);
  }
  // The waiting READ checks the kernel's size itself.
  std::ignore = co_await descriptors_.load_attributes(
      file, std::bind_front(&PageCache::measure_for_lowering, this, cached, max_size));
  if (--cached->attribute_load_count == 0) lowering_finished_.notify_all();
  if (!find_file(file)) descriptors_.close_file(file);
}

Task<Result<Attributes>> PageCache::measure_for_lowering(FilePointer cached, uint64_t max_size) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(cached->validated.id));
  // A size that has grown again would expose the zeros in the old last page.
  if (cached->handles.empty() || attributes.size > max_size) co_return Error{EBUSY};
  record_cut(*cached, attributes.size);
  cached->size.record_short_read(attributes.size);
  co_return attributes;
}

/// Precedes a reply that lowers the size to `size`. The kernel then clears the rest of that page,
/// which a `read` with the old size may be copying. A dropped page keeps its bytes.
Task<> PageCache::detach_last_page(const CachedFile& cached, uint64_t size) {
  const FileRange range = {cached.validated.id, get_page_offset(size), size};
  const auto has_page = [&](const auto& read) { return read.first < size && size < read.second; };
  if (range.begin == size || !reading_threads_.has_threads(range.file) ||
      std::ranges::any_of(cached.waiting_reads, has_page)) {
    co_return;
  }
  const auto drop_page = [](KernelPages& pages, FileRange page) -> Task<Result<uint64_t>> {
    CO_RETURN_IF_ERROR(co_await pages.invalidate_pages(page, 0));
    co_return page.end;
  };
  std::ignore = co_await wait_for_size(drop_page(pages_, range), kDetachTimeout);
}

/// Until a lowering ends, the kernel discards the pages beyond the new size, even dirty ones. So no
/// mapping may reach them.
Task<> PageCache::wait_for_lowering(const CachedFile& cached, TimePoint deadline) {
  while (cached.read_write_count > 0 && cached.attribute_load_count > 0) {
    if (!co_await lowering_finished_.wait(deadline)) break;
  }
}

/// Precedes anything that raises the kernel's size to `size`, and may raise it. The caller holds
/// the update lock.
Task<Status> PageCache::prepare_extension(CachedFile& cached, uint64_t size) {
  const FileId file = cached.validated.id;
  if (cached.is_cut()) {
    cached.size.mark_too_long();
    CO_RETURN_IF_ERROR(co_await drop_cut_pages(cached));
  }
  co_await wait_for_lowering(cached, kNoDeadline);
  cached.size.begin_change(0);
  const SizeBounds bounds = cached.size.get_bounds();
  if (size <= bounds.min) {
    cached.begin_extension(size);
    co_return {};
  }
  uint64_t kernel_size = bounds.max;
  if (cached.padding.may_exist() && bounds.min != bounds.max) {
    CO_ASSIGN_OR_RETURN(kernel_size, co_await descriptors_.get_size(file));
  }
  const bool has_padding = cached.padding.may_exist() && kernel_size < size;
  const FileRange range = {file, has_padding ? get_page_offset(kernel_size) : size, size};
  if (cached.is_refreshed_in_place()) {
    co_return co_await extend_in_place(cached, range);
  }
  cached.begin_extension(size);
  if (!has_padding) co_return {};
  const uint64_t padding_serial = cached.padding.serial;
  CO_RETURN_IF_ERROR(co_await drop_unused_page(cached, range.begin));
  // A dropped page stays with the `read` that holds it.
  CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages(range, 0));
  CO_RETURN_IF_ERROR(co_await reading_threads_.wait_for_grace_period(file));
  cached.padding.clear_until(padding_serial);
  co_return {};
}

/// Refreshes the padded pages in `range`, which may be empty, and raises the size to its end.
Task<Status> PageCache::extend_in_place(CachedFile& cached, FileRange range) {
  const bool has_padding = range.begin < range.end;
  if (has_padding) CO_RETURN_IF_ERROR(co_await exclude_readers(cached, range));
  if (has_padding && std::exchange(cached.was_lowered, false)) {
    // A readahead from before a lowering can leave pages of zeros beyond the size.
    const FileRange rest = {range.file, range.begin + get_page_size(), kMaxFileSize};
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages(rest, 0));
  }
  const bool had_no_last_page = !cached.padding.may_exist();
  const auto inode_lock = std::make_shared<InodeLock>();
  absl::Cleanup unlock_inode = [&] {
    inode_lock->is_needed = false;
    inode_lock->released.notify_all();
  };
  co_await exclude_writes(cached, range.end, inode_lock);
  if (had_no_last_page && cached.padding.may_exist()) {
    std::move(unlock_inode).Invoke();
    co_return co_await prepare_extension(cached, range.end);
  }
  const uint64_t padding_serial = cached.padding.serial;
  cached.begin_extension(range.end);
  CO_RETURN_IF_ERROR(co_await update_pages(cached, range, range.end));
  if (range.begin < get_page_offset(range.end)) cached.padding.clear_until(padding_serial);
  co_return co_await raise_size(cached, range.end);
}

/// Returns whether the page at `offset` has become unused in time. This protects `sendfile`, whose
/// threads the server does not know.
Task<Result<bool>> PageCache::drop_unused_page(const CachedFile& cached, uint64_t offset) {
  const std::vector<FileRange> page = {{cached.validated.id, offset, offset + get_page_size()}};
  const TimePoint deadline = executor_.get_time() + kUnusedPageTimeout;
  while (executor_.get_time() < deadline) {
    CO_ASSIGN_OR_RETURN(const auto dropped, co_await descriptors_.drop_unused_pages(page));
    if (!dropped.empty()) co_return true;
    co_await sleep_for(1ms);
  }
  co_return false;
}

/// A patch of the first page in `range` raises the size, waits for the page's lock, and then
/// copies. So the readers that sleep on that lock must wake before the grace period. After a READ,
/// its thread holds the lock until it next runs.
Task<Status> PageCache::exclude_readers(const CachedFile& cached, FileRange range) {
  uint64_t padding_serial = cached.padding.serial;
  CO_ASSIGN_OR_RETURN(const bool is_dropped, co_await drop_unused_page(cached, range.begin));
  bool is_loaded = !is_dropped;
  for (size_t pass = 0; pass < kMaxGracePeriodCount; ++pass) {
    if (is_loaded) CO_RETURN_IF_ERROR(co_await descriptors_.read_page(range.file, range.begin));
    CO_RETURN_IF_ERROR(co_await reading_threads_.wait_for_grace_period(range.file));
    is_loaded = std::exchange(padding_serial, cached.padding.serial) != cached.padding.serial;
    if (!is_loaded) break;
  }
  co_return {};
}

/// Recent kernels load the size at the start of a `write`, and later clear the cached bytes from
/// there to its offset. So no `write` may be in between while the size rises to `size`. Returns
/// once `lock` is held, or a request that holds the kernel's inode lock may be waiting for the
/// caller.
Task<> PageCache::exclude_writes(const CachedFile& cached, uint64_t size,
                                 std::shared_ptr<InodeLock> lock) {
  const auto is_excluded = [&] {
    return lock->is_held || cached.inode_lock_holder_count > 0 ||
           size <= cached.size.get_final_bounds().min;
  };
  if (!cached.has_pages || is_excluded()) co_return;
  executor_.spawn(hold_inode_lock(cached.validated.id, lock));
  const TimePoint deadline = executor_.get_time() + kInodeLockTimeout;
  while (!is_excluded() && executor_.get_time() < deadline) {
    co_await lock->acquired.wait(executor_.get_time() + 1ms);
  }
}

Task<> PageCache::hold_inode_lock(FileId file, std::shared_ptr<InodeLock> lock) {
  const auto wait_for_release = [](std::shared_ptr<InodeLock> held) -> Task<> {
    held->is_held = true;
    held->acquired.notify_all();
    while (held->is_needed) co_await held->released.wait();
  };
  co_await descriptors_.run_with_inode_lock(file, std::bind_front(wait_for_release, lock));
  if (!find_file(file)) descriptors_.close_file(file);
}

/// Follows `prepare_extension`. It stops at the end of a truncate that a READ has found since.
Task<Status> PageCache::raise_size(CachedFile& cached, uint64_t size) {
  size = std::min({size, cached.extension.max_size, cached.cut_size});
  if (size <= cached.size.get_bounds().min) co_return {};
  cached.extension.max_size = 0;  // A repetition could undo a later lowering.
  cached.size.record_patches(size);
  cached.extension.pending_size = size;
  const Status raised = co_await pages_.invalidate_pages({cached.validated.id}, size);
  cached.extension.pending_size = 0;
  if (raised) cached.size.finish_extension(size, executor_.get_time());
  co_return raised;
}

/// The kernel raises its size, which was at least `previous_size`, over the bytes that the write of
/// `range` has skipped. If another node has written them, the old last page must be refreshed.
Task<Status> PageCache::finish_cached_write(CachedFile& cached, FileRange range,
                                            uint64_t previous_size) {
  if (range.end <= previous_size) co_return {};
  co_await wait_for_lowering(cached, executor_.get_time() + KernelSize::kMaxReplyDelay);
  if (range.begin <= previous_size || !cached.padding.may_exist()) co_return {};
  const uint64_t padding_serial = cached.padding.serial;
  const bool has_new_last_page = cached.padding.max_offset < get_page_offset(range.end);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.get_attributes(range.file));
  if (!cached.has_only_local_changes(attributes)) {
    mark_outdated(range.file);
    ++cached.exposure_count;
    if (reading_threads_.has_threads(range.file)) CO_RETURN_IF_ERROR(co_await fill_gap(range));
  }
  if (has_new_last_page) cached.padding.clear_until(padding_serial);
  co_return {};
}

/// Refreshes the last page up to the start of the write of `range`, for the present readers. The
/// WRITE may have locked a page that this or another update waits for, so it cannot wait for ever.
Task<Status> PageCache::fill_gap(FileRange range) {
  const FilePointer cached = files_.at(range.file);
  const auto result = std::make_shared<std::optional<Status>>();
  executor_.spawn([](PageCache& cache, FilePointer file, uint64_t size,
                     std::shared_ptr<std::optional<Status>> status) -> Task<> {
    const Credit lock = co_await file->lock_updates();
    *status = file->handles.empty() ? Status() : co_await cache.prepare_extension(*file, size);
  }(*this, cached, range.begin, result));
  const TimePoint deadline = executor_.get_time() + kPageLockTimeout;
  while (!result->has_value() && cached->extension.pending_size < range.begin) {
    if (executor_.get_time() > deadline) {
      co_return co_await reading_threads_.wait_for_grace_period(range.file);
    }
    co_await sleep_for(kPollInterval);
  }
  co_return result->value_or(Status());
}

}  // namespace mayfly
