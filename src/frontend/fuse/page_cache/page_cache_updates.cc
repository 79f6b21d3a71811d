// The part of `PageCache` that changes the kernel's size and pages.

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {
namespace {

/// The kernel's size cannot be changed while a truncate on this node waits for a failover.
constexpr Duration kLoadTimeout = 300s;
constexpr Duration kMaxLoadRetryDelay = 10ms;

/// The kernel is assumed to run a woken thread within this time.
constexpr Duration kMaxReplyDelay = 1s;

constexpr Duration kShortReadTimeout = 10s;
constexpr Duration kExtensionTimeout = 10s;

/// The kernel ignores a new size during a truncate or `fallocate`, which may wait for the READ.
constexpr Duration kResizeTimeout = 200ms;

/// A mapped page is never unused, and cannot be told from one whose reader is descheduled. So after
/// a file's first timeout, its extensions have the shorter one.
constexpr Duration kLastPageTimeout = 1s;
constexpr Duration kPinnedLastPageTimeout = 20ms;

/// The holder of the inode lock may be waiting for the update lock.
constexpr Duration kInodeLockTimeout = 10ms;

/// A load waits for the READs of its file, one of which may need the size of a later truncate.
constexpr size_t kMaxAttributeLoadCount = 2;

}  // namespace

Task<Result<MappedPages::PageData>> PageCache::read_pages(KernelFile file, uint64_t offset,
                                                          uint64_t length, pid_t thread) {
  const FilePointer cached = files_.at(file.id);
  const TimePoint start_time = executor_.get_time();
  cached->has_pages = true;
  const ByteRange range = {offset, offset + length};
  cached->pending_reads.push_back(range);
  const absl::Cleanup end_read = [&] {
    cached->pending_reads.erase(std::ranges::find(cached->pending_reads, range));
  };
  CO_RETURN_IF_ERROR(co_await page_extents_.add_pages({file.id, range.begin, range.end}));
  while (true) {
    const auto is_within_size = [&] {
      return cached->confirmed_size && range.end <= cached->confirmed_size->kernel.size;
    };
    CO_ASSIGN_OR_RETURN(
        MappedPages::PageData data,
        co_await mapped_pages_.read_pages(file, offset, length, std::cref(is_within_size)));
    if (data.length == length) co_return data;
    const uint64_t end = offset + data.length;
    cached->padding_offset = std::min(cached->padding_offset, end);
    if (cached->is_quiescent && cached->validated.size <= end) co_return data;
    if (!cached->confirmed_size || end < cached->confirmed_size->kernel.size)
      cached->expect_lower_size();
    if (end < cached->loaded_size) {
      cached->loaded_size = 0;
      pages_.invalidate_attributes(file.id);
    }
    if (file_system_.has_write_behind()) data.credit = {};  // The query can await deferred writes.
    CO_ASSIGN_OR_RETURN(const KernelAttributes kernel,
                        co_await descriptors_.get_attributes(file.id));
    if (kernel.size <= end) co_return data;
    const Duration elapsed = executor_.get_time() - start_time;
    if (elapsed > kResizeTimeout && cached->resize_time &&
        start_time < *cached->resize_time + kMaxReplyDelay) {
      record_resize(file.id);  // It may wait for the next page too.
      // A mapping or `sendfile` that overlaps a change of the size may show padding; a `read` not.
      if (std::ranges::all_of(cached->handles, &KernelFile::is_direct)) co_return data;
      // An error would kill the process with SIGBUS.
      if (is_in_page_fault_ && co_await is_in_page_fault_(thread)) co_return data;
      co_return Error{EINTR};
    }
    if (elapsed > kShortReadTimeout) {
      co_return make_error(EIO, "cannot lower the kernel's size of inode {} to {}", file.id, end);
    }
    data = {};
    if (cached->attribute_load_count < kMaxAttributeLoadCount) {
      ++cached->attribute_load_count;
      executor_.spawn(lower_kernel_size(cached, end));
    }
    co_await sleep_for(1ms);
  }
}

/// Replaces `KernelDescriptors::load_attributes`. After it has set a new size, the kernel discards
/// the bytes beyond it, even those that a cached `write` and later stores have meanwhile put there.
/// The inode lock excludes such a write. Without that lock the load is skipped, as if the kernel
/// had ignored it, unless it is for a READ, which the lock's holder may be waiting for. A write
/// that passes a load all the same meets `wait_for_smaller_loads`.
Task<Result<KernelAttributes>> PageCache::load_size(
    CachedFile& cached, KernelDescriptors::AttributesFunction fetch_attributes,
    bool is_for_pending_read) {
  const FileId file = cached.validated.id;
  CO_ASSIGN_OR_RETURN(const uint32_t min_link_count, co_await get_min_loaded_link_count(file));
  if (!cached.inode_lock) cached.inode_lock = std::make_shared<InodeLockHold>();
  const std::shared_ptr<InodeLockHold> hold = cached.inode_lock;
  ++hold->user_count;
  const auto has_cached_writes = [](const KernelFile& handle) {
    return handle.is_writable && !handle.is_direct;
  };
  bool is_protected = true;
  if (!cached.needs_link_count && std::ranges::any_of(cached.handles, has_cached_writes)) {
    if (!std::exchange(hold->is_requested, true)) executor_.spawn(hold_inode_lock(file, hold));
    const TimePoint deadline = executor_.get_time() + kInodeLockTimeout;
    while (!hold->is_locked && !hold->is_lent() && co_await hold->changed.wait(deadline)) {
    }
    is_protected = hold->is_locked || hold->is_lent();
  }
  if (!is_protected && !is_for_pending_read) {
    if (--hold->user_count == 0) hold->changed.notify_all();
    CO_RETURN_IF_ERROR(co_await fetch_attributes());
    co_return co_await descriptors_.get_attributes(file);
  }
  const bool is_borrower = !is_for_pending_read && !hold->is_locked && hold->is_lent();
  if (is_borrower) ++hold->borrower_count;
  std::optional<uint64_t> size;
  const auto fetch_and_record = [&]() -> Task<Result<Attributes>> {
    Result<Attributes> attributes = co_await fetch_attributes();
    if (!attributes) co_return attributes;
    cached.confirmed_size.reset();
    attributes->link_count = std::max(attributes->link_count, min_link_count);
    mapped_pages_.get_written_pages().record_truncation({file, attributes->size, kMaxFileSize});
    if (hold->is_requested && !hold->is_locked) hold->unprotected_sizes.insert(attributes->size);
    size = attributes->size;
    hold->pending_sizes.insert(*size);
    co_return attributes;
  };
  Result<KernelAttributes> kernel =
      co_await descriptors_.load_attributes(file, std::cref(fetch_and_record), is_for_pending_read);
  if (is_borrower) --hold->borrower_count;
  if (size) hold->pending_sizes.erase(hold->pending_sizes.find(*size));
  --hold->user_count;
  hold->changed.notify_all();
  co_return kernel;
}

Task<Status> PageCache::lend_inode_lock(FileId file, Task<Status> operation) {
  const FilePointer cached = find_file(file);
  if (!cached) co_return co_await operation;
  if (!cached->inode_lock) cached->inode_lock = std::make_shared<InodeLockHold>();
  const std::shared_ptr<InodeLockHold> hold = cached->inode_lock;
  ++hold->lender_count;
  hold->has_write_since_lending = false;
  hold->changed.notify_all();
  const Status status = co_await operation;
  --hold->lender_count;
  while (hold->borrower_count > 0) co_await hold->changed.wait();
  co_return status;
}

PageCache::Zeroing PageCache::find_zeroing(KernelFile file, uint64_t offset,
                                           std::span<const std::byte> bytes) {
  if (file.is_direct) return Zeroing::kNone;
  CachedFile& cached = *files_.at(file.id);
  cached.has_pages = cached.has_cached_write = true;
  const FileRange range = {file.id, offset, offset + bytes.size()};
  mapped_pages_.get_written_pages().exclude_range(range);
  if (!cached.inode_lock) return Zeroing::kNone;
  // Returns the part of `bytes` between `size` and the end of its page.
  const auto get_tail = [&](uint64_t size) {
    const uint64_t begin = std::clamp(size, offset, range.end);
    const uint64_t end = std::clamp(get_page_offset(size + get_page_size() - 1), begin, range.end);
    return bytes.subspan(begin - offset, end - begin);
  };
  Zeroing zeroing = Zeroing::kNone;
  InodeLockHold& hold = *cached.inode_lock;
  hold.has_write_since_lending = true;
  for (const uint64_t size : hold.unprotected_sizes) {
    // The kernel may have been in the middle of the tail when the server received it.
    const PageView tail = get_tail(size);
    const auto zero_count = std::ranges::count(tail, std::byte{0});
    if (zero_count == 0) continue;
    zeroing =
        std::max(zeroing, zero_count == std::ssize(tail) ? Zeroing::kLikely : Zeroing::kPossible);
  }
  if (hold.user_count == 0) hold.unprotected_sizes.clear();  // Later writes follow those loads.
  return zeroing;
}

Task<> PageCache::hold_inode_lock(FileId file, std::shared_ptr<InodeLockHold> hold) {
  const auto wait_for_release = [&]() -> Task<Status> {
    hold->is_locked = true;
    hold->unprotected_sizes.clear();
    hold->changed.notify_all();
    while (hold->user_count > 0) co_await hold->changed.wait();
    hold->is_locked = hold->is_requested = false;
    co_return {};
  };
  if (!co_await descriptors_.run_with_inode_lock(file, std::cref(wait_for_release))) {
    hold->is_requested = false;
  }
  if (!find_file(file)) descriptors_.close_file(file);
}

Task<> PageCache::lower_kernel_size(FilePointer cached, uint64_t max_size) {
  const FileId file = cached->validated.id;
  cached->expect_lower_size();
  uint64_t size = 0;
  const auto fetch_attributes = [&]() -> Task<Result<Attributes>> {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system_.measure_attributes(file));
    // A size that has grown again would expose the zeros in the old last page.
    if (cached->handles.empty() || attributes.size > max_size) co_return Error{EAGAIN};
    mark_outdated(file);
    cached->loaded_size = std::max(cached->loaded_size, attributes.size);
    cached->padding_offset = std::min(cached->padding_offset, attributes.size);
    mapped_pages_.record_lower_size(file, attributes.size);
    size = attributes.size;
    co_return attributes;
  };
  // The waiting READ checks the kernel's size itself.
  std::ignore = co_await load_size(*cached, std::cref(fetch_attributes),
                                   /*is_for_pending_read=*/true);
  --cached->attribute_load_count;
  if (size % get_page_size() != 0) std::ignore = co_await invalidate_range({file, size, size + 1});
}

Task<Status> PageCache::revalidate_file(Attributes attributes, bool may_have_inode_lock) {
  const FilePointer cached = find_file(attributes.id);
  if (!cached || !cached->needs_update(attributes)) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_updated, co_await try_update(*cached, attributes));
  if (is_updated) co_return {};
  Task<Status> retries = retry_update(cached, attributes);
  // A GETATTR does not tell whether it is that of `lseek` or `chown`, which hold the inode lock.
  const CallingProcess process = co_await CurrentProcess();
  const bool is_request = may_have_inode_lock && process.get_session_id != nullptr;
  if (is_request && may_hold_inode_lock_) {
    if (co_await may_hold_inode_lock_(process.id))
      retries = lend_inode_lock(attributes.id, std::move(retries));
  }
  co_return co_await retries;
}

Task<> PageCache::revalidate_with_inode_lock(Attributes attributes) {
  const FileId file = attributes.id;
  const auto revalidate = [&] { return lend_inode_lock(file, revalidate_file(attributes)); };
  std::ignore = co_await descriptors_.run_with_inode_lock(file, std::cref(revalidate));
  if (!find_file(file)) descriptors_.close_file(file);
}

Task<Status> PageCache::retry_update(FilePointer cached, Attributes attributes) {
  ++cached->retry_count;
  const absl::Cleanup end_retries = [&] {
    if (--cached->retry_count == 0) retries_finished_.notify_all();
  };
  const TimePoint start_time = executor_.get_time();
  for (bool is_updated = false; !is_updated;) {
    const Duration elapsed = executor_.get_time() - start_time;
    if (elapsed > kLoadTimeout) {
      co_return make_error(EIO, "cannot set the kernel's size of inode {} to {}", attributes.id,
                           attributes.size);
    }
    co_await sleep_for(std::min(elapsed / 8, kMaxLoadRetryDelay));
    CO_ASSIGN_OR_RETURN(is_updated, co_await try_update(*cached, attributes));
  }
  co_return {};
}

/// The reply to a truncate makes the kernel drop all pages, even pinned ones, unless it already has
/// that size. While the request is pending the size can be raised, but not lowered.
Task<> PageCache::extend_before_truncate_reply(FileId file, uint64_t size) {
  const FilePointer cached = find_file(file);
  if (!cached || cached->read_write_count == 0 || mapped_pages_.has_bytes_beyond_size(file))
    co_return;
  co_await raise_kernel_size(file, size);
}

/// The caller of the pending request must hold the inode lock.
Task<> PageCache::raise_kernel_size(FileId file, uint64_t size) {
  const auto is_too_short = [&]() -> Task<bool> {
    const Result<KernelAttributes> kernel = co_await descriptors_.get_attributes(file);
    co_return kernel && kernel->size < size;
  };
  if (co_await is_too_short()) {
    // After it has raised the size, the notification may wait for a page lock until the reply.
    const auto is_finished = std::make_shared<bool>();
    executor_.spawn([](Task<Status> extension, std::shared_ptr<bool> flag) -> Task<> {
      std::ignore = co_await extension;
      *flag = true;
    }(pages_.invalidate_pages({file}, size), is_finished));
    // Notifications that wait for that page lock may also have taken all threads.
    const TimePoint deadline = executor_.get_time() + kExtensionTimeout;
    while (!*is_finished && executor_.get_time() < deadline && co_await is_too_short())
      co_await sleep_for(100us);
  }
  if (!find_file(file)) descriptors_.close_file(file);
}

void PageCache::record_resize(FileId file) {
  const FilePointer cached = find_file(file);
  if (!cached) return;
  cached->resize_time = executor_.get_time();
  cached->expect_lower_size();
}

Task<> PageCache::prepare_forced_reply(Attributes& attributes, bool is_truncate) {
  // The kernel holds writebacks back during a truncate, so that reply cannot wait for an update.
  if (is_truncate) {
    co_await extend_before_truncate_reply(attributes.id, attributes.size);
    record_resize(attributes.id);
  } else {
    std::ignore = co_await lend_inode_lock(attributes.id, revalidate_file(attributes));
  }
  const FilePointer cached = find_file(attributes.id);
  Credit lock;
  if (cached && !is_truncate) {
    lock = co_await cached->lock_updates();
    if (!cached->handles.empty()) {
      // The revalidation may have found a newer size than that in `attributes`.
      if (const auto kernel = co_await get_kernel_attributes(*cached))
        attributes.size = kernel->size;
    }
  }
  while (cached && cached->is_raising_size) co_await size_update_changed_.wait();
  const TimePoint deadline = executor_.get_time() + kMaxReplyDelay;
  get_forced_reply_deadline(attributes.id) = deadline;
  if (!cached) co_return;
  mapped_pages_.get_written_pages().record_truncation(
      {attributes.id, attributes.size, kMaxFileSize});
  cached->is_quiescent = false;
  cached->expect_lower_size();
  // The inode of a closed file adopts the next LOOKUP, which would erase the mark.
  if (cached->handles.empty()) co_return;
  // `stat` reports the ctime of its own GETATTR, never this one.
  attributes.ctime_ns += static_cast<int64_t>(1 + ++serial_ % 1000);
  cached->forced_reply = {attributes.ctime_ns, deadline};
}

Task<Status> PageCache::invalidate_range(FileRange range) {
  const FilePointer cached = find_file(range.file);
  if (!cached || !cached->has_pages) co_return {};
  const Credit lock = co_await cached->lock_updates();
  co_return co_await mapped_pages_.invalidate_pages(range);
}

Task<Status> PageCache::apply_external_write(FileRange range) {
  const FilePointer cached = find_file(range.file);
  if (!cached) co_return {};
  const Credit lock = co_await cached->lock_updates();
  if (find_file(range.file) != cached) co_return {};
  cached->is_quiescent = false;
  cached->confirmed_size.reset();
  // The size matters even without pages: page faults and splice do not ask for it again.
  if (!cached->has_pages && !cached->forced_reply) {
    co_return co_await pages_.invalidate_pages({range.file}, range.end);
  }
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await get_kernel_attributes(*cached));
  if (kernel.size < range.end) {
    // Other nodes may have written between the kernel's size and this write.
    CO_ASSIGN_OR_RETURN(const uint64_t padding_offset, co_await drop_padding(*cached, kernel.size));
    range.begin = std::min(range.begin, padding_offset);
    CO_RETURN_IF_ERROR(co_await mapped_pages_.invalidate_pages(range, range.end));
  }
  co_return co_await mapped_pages_.invalidate_pages(range);
}

/// Returns false if the kernel's size is still wrong.
Task<Result<bool>> PageCache::try_update(CachedFile& cached, Attributes attributes) {
  const uint64_t call_serial = ++serial_;
  const Credit lock = co_await cached.lock_updates();
  if (!cached.needs_update(attributes)) co_return true;
  cached.is_quiescent = false;
  const uint64_t outdated_serial = cached.outdated_serial;
  const bool may_lose_size = cached.may_lose_size();
  if (cached.is_older_than(attributes)) {
    if (attributes.has_several_writers) mapped_pages_.mark_shared(attributes.id);
    CO_RETURN_IF_ERROR(
        co_await drop_stale_pages(cached, {attributes.id, 0, kMaxFileSize}, attributes.is_damaged));
    if (cached.outdated_serial == outdated_serial) {
      cached.has_unrecorded_pages = false;
      cached.validated = attributes;
    }
  }
  const Result<bool> is_updated = co_await try_update_size(cached, attributes, call_serial);
  if (cached.outdated_serial != outdated_serial || cached.forced_reply ||
      cached.has_overdue_reply || may_lose_size) {
    cached.is_quiescent = false;
  }
  co_return cached.handles.empty() ? true : is_updated;
}

/// Also updates the link count of `attributes`, and all of them after a truncate.
Task<Result<Attributes>> PageCache::fetch_latest_attributes(Attributes& attributes,
                                                            uint64_t kernel_size) {
  CO_ASSIGN_OR_RETURN(Attributes latest, co_await file_system_.get_attributes(attributes.id));
  if (latest.size < kernel_size) {
    CO_ASSIGN_OR_RETURN(latest, co_await file_system_.measure_attributes(attributes.id));
  }
  if (latest.truncate_count != attributes.truncate_count) attributes = latest;
  attributes.link_count = latest.link_count;
  latest.size = std::max(latest.size, attributes.size);
  co_return latest;
}

/// Returns whether the kernel has a size that the file has had since the time of `attributes`,
/// which precedes `call_serial`.
Task<Result<bool>> PageCache::try_update_size(CachedFile& cached, Attributes attributes,
                                              uint64_t call_serial) {
  const FileId file = attributes.id;
  const uint64_t measurement_serial = ++serial_;
  const auto is_current = [&](const KernelAttributes& kernel, uint64_t max_size) {
    if (cached.needs_link_count && kernel.link_count < attributes.link_count) return false;
    cached.is_quiescent = !cached.validated.has_writer && kernel.size == cached.validated.size &&
                          kernel.mode == attributes.mode && !cached.is_older_than(attributes);
    confirm_size(cached, kernel, attributes);
    return attributes.size <= kernel.size && kernel.size <= max_size;
  };
  // At the first open, one load costs less than the descriptor for a measurement.
  std::optional<KernelAttributes> old_kernel;
  if (std::exchange(cached.was_loaded, true) || cached.has_pages || cached.forced_reply) {
    CO_ASSIGN_OR_RETURN(old_kernel, co_await recall_kernel_attributes(cached, attributes));
    CO_ASSIGN_OR_RETURN(const bool is_raised,
                        co_await try_raise_size(cached, attributes, *old_kernel));
    if (is_raised) {
      CO_ASSIGN_OR_RETURN(old_kernel, co_await get_kernel_attributes(cached));
    }
    // `execve` checks the kernel's mode.
    if (old_kernel->mode == attributes.mode && is_current(*old_kernel, attributes.size))
      co_return true;
  }
  const uint64_t old_size = old_kernel ? old_kernel->size : 0;
  if (attributes.size < old_size) {
    // The calls that wait for the lock while this node extends the file share one request.
    if (cached.verified_size_serial > call_serial && is_current(*old_kernel, old_size))
      co_return true;
    CO_ASSIGN_OR_RETURN(const Attributes latest,
                        co_await fetch_latest_attributes(attributes, old_size));
    if (is_current(*old_kernel, latest.size)) {
      cached.verified_size_serial = measurement_serial;
      co_return true;
    }
  }
  cached.is_quiescent = false;
  CO_RETURN_IF_ERROR(co_await drop_padding(cached, old_size));

  Result<Attributes> loaded = Error{EAGAIN};
  const auto fetch_attributes = [&]() -> Task<Result<Attributes>> {
    loaded = co_await fetch_latest_attributes(attributes, old_size);
    if (!loaded) co_return loaded;
    // A READ since `drop_padding` may have padded a page again. The size must neither expose that
    // padding, nor undo a `write` that has extended the file since `old_size` was measured.
    const uint64_t min_size = std::max(attributes.size, std::min(cached.written_end, loaded->size));
    if (cached.padding_offset < min_size) co_return Error{EAGAIN};
    loaded->size = std::min(loaded->size, cached.padding_offset);
    cached.loaded_size = std::max(cached.loaded_size, loaded->size);
    // The kernel adopts this only after the reply to a concurrent truncate.
    if (cached.forced_reply) loaded->ctime_ns = cached.forced_reply->ctime_ns;
    co_return loaded;
  };
  Result<KernelAttributes> kernel =
      co_await load_size(cached, std::cref(fetch_attributes), /*is_for_pending_read=*/false);
  if (kernel.get_code() != EAGAIN) CO_RETURN_IF_ERROR(kernel);
  CO_RETURN_IF_ERROR(loaded);
  if (!kernel) co_return false;
  if (kernel->size < attributes.size && cached.has_cached_write && !cached.forced_reply) {
    // The kernel ignores all loads during a sequence of cached extending writes.
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages({file}, attributes.size));
    kernel->size = attributes.size;
  }
  if (cached.has_pages && kernel->size != old_size) {
    // The kernel may have zeroed the page beyond the lower size.
    const uint64_t offset = std::min(old_size, kernel->size);
    CO_RETURN_IF_ERROR(co_await mapped_pages_.invalidate_pages({file, offset, offset + 1}));
  }
  co_return is_current(*kernel, loaded->size);
}

void PageCache::confirm_size(CachedFile& cached, const KernelAttributes& kernel,
                             const Attributes& attributes) {
  cached.confirmed_size.reset();
  if (kernel.size == attributes.size && cached.written_end <= kernel.size && !cached.may_shrink &&
      !cached.has_cached_write &&
      executor_.get_time() >= get_forced_reply_deadline(attributes.id)) {
    cached.confirmed_size = {kernel, attributes.truncate_count};
  }
}

/// As `get_kernel_attributes`, but without a measurement if `attributes` have the confirmed size.
Task<Result<KernelAttributes>> PageCache::recall_kernel_attributes(CachedFile& cached,
                                                                   Attributes attributes) {
  const std::optional<ConfirmedSize>& confirmed = cached.confirmed_size;
  if (confirmed && confirmed->kernel.size == attributes.size &&
      confirmed->truncate_count == attributes.truncate_count && !cached.needs_link_count) {
    co_return confirmed->kernel;
  }
  co_return co_await get_kernel_attributes(cached);
}

/// Precedes an extension. Returns the offset from which cached pages may have held padding. A
/// `read` takes a reference to its pages first and the size second, so it would return that padding
/// even after an invalidation. This therefore waits until the last page has no reference.
Task<Result<uint64_t>> PageCache::drop_padding(CachedFile& cached, uint64_t kernel_size) {
  const uint64_t offset = std::min(kernel_size, cached.padding_offset);
  if (!cached.has_pages) co_return offset;
  const FileId file = cached.validated.id;
  const std::vector<FileRange> last_page = {
      {file, get_page_offset(kernel_size), get_page_offset(kernel_size) + get_page_size()}};
  const TimePoint deadline =
      executor_.get_time() +
      (cached.has_pinned_last_page ? kPinnedLastPageTimeout : kLastPageTimeout);
  while (!std::ranges::all_of(cached.handles, &KernelFile::is_direct)) {
    CO_ASSIGN_OR_RETURN(const auto dropped, co_await descriptors_.drop_unused_pages(last_page));
    if (!dropped.empty()) break;
    if (executor_.get_time() > deadline) {
      cached.has_pinned_last_page = true;
      break;
    }
    co_await sleep_for(1ms);
  }
  cached.padding_offset = kMaxFileSize;
  CO_RETURN_IF_ERROR(co_await mapped_pages_.invalidate_pages({file, offset, kMaxFileSize}));
  co_return offset;
}

Task<Status> PageCache::drop_stale_pages(CachedFile& cached, FileRange range, bool is_damaged) {
  if (!cached.has_pages) co_return {};
  // A damaged file may be unreadable, and an access to its mapping must then fail too.
  if (may_be_mapped(range.file) && !cached.has_unrecorded_pages && !is_damaged) {
    const Status compared = co_await mapped_pages_.drop_stale_pages(range);  // A fence fails it.
    // The records end with the last descriptor that has O_RDWR, but the pages do not.
    if (compared && may_be_mapped(range.file)) co_return {};
  }
  co_return co_await mapped_pages_.invalidate_pages(range);
}

/// Waits until the kernel has applied the last forced reply. Call it with the update lock.
Task<Result<KernelAttributes>> PageCache::get_kernel_attributes(CachedFile& cached) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const KernelAttributes kernel,
                        co_await descriptors_.get_attributes(cached.validated.id));
    if (!cached.forced_reply) co_return kernel;
    const bool is_applied = kernel.ctime_ns == cached.forced_reply->ctime_ns;
    if (is_applied || executor_.get_time() > cached.forced_reply->deadline) {
      cached.has_overdue_reply |= !is_applied;
      cached.forced_reply.reset();
    } else {
      co_await sleep_for(100us);
    }
  }
}

}  // namespace mayfly
