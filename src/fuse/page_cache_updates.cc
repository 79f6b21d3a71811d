// The part of `PageCache` that changes the kernel's size and pages.

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "fuse/page_cache.h"

namespace mayfly {
namespace {

/// The kernel's size cannot be lowered while a truncate on this node waits for a failover.
constexpr Duration kShrinkTimeout = 300s;
constexpr Duration kMaxShrinkRetryDelay = 10ms;

/// The preparation of a truncate can need a page lock whose holder waits for the truncate.
constexpr Duration kTruncatePreparationTimeout = 2s;

/// The kernel ignores a new size during a truncate or `fallocate`, which may wait for the READ.
constexpr Duration kShortReadTimeout = 10s;

/// A mapped page is never unused, so this also delays each extension of a file whose end is mapped.
constexpr Duration kLastPageTimeout = 20ms;

/// A load waits for the READs of its file, one of which may need the size of a later truncate.
constexpr size_t kMaxAttributeLoadCount = 2;

/// Fails with ETIMEDOUT at `deadline`, and then lets `task` continue.
Task<Result<uint64_t>> wait_for_size(Executor& executor, Task<Result<uint64_t>> task,
                                     TimePoint deadline) {
  struct State {
    std::optional<Result<uint64_t>> size;
    Condition finished;
  };
  const auto state = std::make_shared<State>();
  executor.spawn([](Task<Result<uint64_t>> query, std::shared_ptr<State> shared) -> Task<> {
    shared->size = co_await query;
    shared->finished.notify_one();
  }(std::move(task), state));
  if (!state->size) co_await state->finished.wait(deadline);
  co_return state->size.value_or(Error{ETIMEDOUT});
}

}  // namespace

Task<Result<ReadResult>> PageCache::read_pages(KernelFile file, uint64_t offset, uint64_t length) {
  const FilePointer cached = files_.at(file.id);
  const TimePoint deadline = executor_.get_time() + kShortReadTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(ReadResult data, co_await read_stored_pages(file, offset, length));
    const uint64_t end = offset + data.length;
    if (data.length == length || cached->read_write_count > 0 ||
        !cached->size.may_exceed(end, executor_.get_time())) {
      co_return data;
    }
    const Result<uint64_t> kernel_size = co_await wait_for_size(
        executor_, descriptors_.get_size(file.id), executor_.get_time() + kShortReadTimeout);
    if (kernel_size && *kernel_size <= end) co_return data;
    if (!kernel_size || executor_.get_time() > deadline) {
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

Task<Result<ReadResult>> PageCache::read_stored_pages(KernelFile file, uint64_t offset,
                                                      uint64_t length) {
  const FilePointer cached = files_.at(file.id);
  cached->has_pages = true;
  CO_ASSIGN_OR_RETURN(ReadResult data, co_await mapped_pages_.read_pages(file, offset, length));
  if (data.length < length) cached->size.record_short_read(offset + data.length);
  co_return data;
}

Task<> PageCache::lower_kernel_size(FilePointer cached, uint64_t max_size) {
  const FileId file = cached->validated.id;
  // The waiting READ checks the kernel's size itself.
  std::ignore = co_await descriptors_.load_attributes(
      file, std::bind_front(&PageCache::measure_for_lowering, this, cached, max_size));
  --cached->attribute_load_count;
  if (!find_file(file)) descriptors_.close_file(file);
}

Task<Result<Attributes>> PageCache::measure_for_lowering(FilePointer cached, uint64_t max_size) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(cached->validated.id));
  // A size that has grown again would expose the zeros in the old last page.
  if (cached->handles.empty() || cached->read_write_count > 0 || attributes.size > max_size) {
    co_return Error{EBUSY};
  }
  if (attributes.truncate_count >= cached->lowering.truncate_count) {
    cached->lowering = {attributes.truncate_count, attributes.size};
  }
  cached->size.record_short_read(attributes.size);
  cached->size.record_patches(attributes.size);  // Another shrink may have gone further.
  co_return attributes;
}

Task<Status> PageCache::revalidate_file(Attributes attributes) {
  const FilePointer cached = find_file(attributes.id);
  if (!cached) co_return {};
  cached->skip_known_truncates(attributes);
  if (!cached->needs_update(attributes)) co_return {};
  CO_ASSIGN_OR_RETURN(bool is_updated, co_await try_update(*cached, attributes));
  if (is_updated) co_return {};

  ++cached->shrink_retry_count;
  const absl::Cleanup end_retries = [&] {
    if (--cached->shrink_retry_count == 0) shrink_finished_.notify_all();
  };
  const TimePoint start_time = executor_.get_time();
  while (!is_updated) {
    const Duration elapsed = executor_.get_time() - start_time;
    if (elapsed > kShrinkTimeout) {
      co_return make_error(EIO, "cannot lower the kernel's size of inode {}", attributes.id);
    }
    co_await sleep_for(std::min(elapsed / 8, kMaxShrinkRetryDelay));
    CO_ASSIGN_OR_RETURN(is_updated, co_await try_update(*cached, attributes));
  }
  co_return {};
}

Task<> PageCache::prepare_forced_reply(Attributes& attributes, bool is_truncate) {
  const Attributes stored = attributes;
  FilePointer cached = find_file(stored.id);
  if (cached && is_truncate) cached->record_truncate(stored);
  if (is_truncate && is_open_for_mapping(stored.id)) {
    attributes.size = co_await select_truncate_reply(cached, stored.size);
  } else if (is_truncate) {
    get_recent_truncate(stored.id) = {stored.id, executor_.get_time()};
  } else if (may_be_mapped(stored.id) && co_await revalidate_file(stored)) {
    if (const Result<uint64_t> size = co_await get_kernel_size(*cached)) attributes.size = *size;
  }
  cached = find_file(stored.id);
  if (!cached) {
    get_replied_sizes(stored.id) = {stored.id, {attributes.size, attributes.size}};
    descriptors_.close_file(stored.id);
  } else if (is_truncate && attributes.size != stored.size) {
    cached->size.mark_too_long();
  } else {
    cached->size.record_forced_size(attributes.size, executor_.get_time());
    if (stored.truncate_count < cached->validated.truncate_count) cached->size.mark_too_long();
  }
}

/// Returns false if the kernel's size is still too large.
Task<Result<bool>> PageCache::try_update(CachedFile& cached, Attributes attributes) {
  const Credit lock = co_await cached.lock_updates();
  cached.skip_known_truncates(attributes);
  if (!cached.needs_update(attributes)) co_return true;
  const uint64_t outdated_serial = cached.outdated_serial;
  const bool is_outdated =
      cached.is_older_than(attributes) && !cached.has_only_local_changes(attributes);
  if (cached.is_longer_than(attributes)) {
    CO_ASSIGN_OR_RETURN(const bool is_shrunk, co_await try_shrink(cached, attributes.size));
    if (!is_shrunk) co_return false;
    cached.skip_known_truncates(attributes);
  }
  FileRange range = {attributes.id, 0, is_outdated ? kMaxFileSize : 0};
  if (attributes.is_damaged && cached.has_pages) {
    // Nothing can be read to patch them, and an access to a mapping must fail too.
    range.end = 0;
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages({attributes.id, 0, kMaxFileSize}, 0));
  }
  if (is_outdated) CO_RETURN_IF_ERROR(co_await drop_last_page(cached, attributes.size));
  if (cached.read_write_count == 0) {
    // The invalidation may wait for a READ that finds a later truncate, which must not be undone.
    CO_RETURN_IF_ERROR(co_await update_pages(cached, std::exchange(range, {attributes.id}), 0));
  }
  const bool is_cut = attributes.truncate_count < cached.lowering.truncate_count;
  CO_RETURN_IF_ERROR(co_await update_pages(
      cached, range, is_cut ? std::min(attributes.size, cached.lowering.size) : attributes.size));
  if (cached.outdated_serial != outdated_serial) co_return true;
  if (is_outdated) cached.has_unrecorded_pages = false;
  cached.skip_known_truncates(attributes);
  if (cached.is_older_than(attributes)) cached.validated = attributes;
  co_return true;
}

/// Precedes an extension to `size`. Returns the offset from which cached pages may hold padding. A
/// `read` takes a reference to its pages first and the size second, so it would return that padding
/// even after an invalidation. This therefore waits until the last page has no reference.
Task<Result<uint64_t>> PageCache::drop_last_page(CachedFile& cached, uint64_t size) {
  if (!cached.has_pages || size <= cached.size.get_bounds().min) co_return kMaxFileSize;
  CO_ASSIGN_OR_RETURN(const uint64_t kernel_size, co_await get_kernel_size(cached));
  if (size <= kernel_size) co_return kMaxFileSize;
  const uint64_t offset = get_page_offset(kernel_size);
  const std::vector<FileRange> last_page = {
      {cached.validated.id, offset, offset + get_page_size()}};
  const TimePoint deadline = executor_.get_time() + kLastPageTimeout;
  while (offset < kernel_size && executor_.get_time() < deadline) {
    CO_ASSIGN_OR_RETURN(const auto dropped, co_await descriptors_.drop_unused_pages(last_page));
    if (!dropped.empty()) break;
    co_await sleep_for(1ms);
  }
  co_return kernel_size;
}

/// Returns whether the kernel's size is now at most that of the file, which was `size` earlier.
/// FUSE has no notification for that, but the kernel takes a short READ as the end of the file.
Task<Result<bool>> PageCache::try_shrink(CachedFile& cached, uint64_t size) {
  const FileId file = cached.validated.id;
  const uint64_t max_size = cached.size.get_bounds().max;
  cached.size.begin_change(0);
  CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages({file}, 0));
  CO_ASSIGN_OR_RETURN(uint64_t kernel_size, co_await descriptors_.get_size(file));
  if (kernel_size > size) {
    const Result<Attributes> current = co_await file_system_.measure_attributes(file);
    if (cached.handles.empty()) co_return true;
    CO_RETURN_IF_ERROR(current);
    size = current->size;
  }
  if (kernel_size > size) {
    const uint64_t offset = get_page_offset(size);
    CO_RETURN_IF_ERROR(
        co_await pages_.invalidate_pages({file, offset, offset + get_page_size()}, 0));
    const Status loaded = co_await descriptors_.load_page(
        file, offset, std::bind_front(&PageCache::read_last_page, this, file, offset));
    if (cached.handles.empty()) co_return true;
    CO_RETURN_IF_ERROR(loaded);
    CO_ASSIGN_OR_RETURN(kernel_size, co_await descriptors_.get_size(file));
    if (kernel_size > size) co_return false;
  }
  // A short READ drops no page.
  const uint64_t end = get_page_offset(kernel_size + get_page_size() - 1);
  if (cached.has_pages && end < max_size) {
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages({file, end, max_size}, 0));
  }
  cached.size.finish_shrink(kernel_size, executor_.get_time());
  co_return true;
}

Task<Result<ReadResult>> PageCache::read_last_page(FileId file, uint64_t offset) {
  while (is_file_open(file)) {
    const KernelFile reader = files_.at(file)->handles.back();
    Result<ReadResult> data = co_await read_stored_pages(reader, offset, get_page_size());
    if (data.get_code() != EBADF) co_return data;
    co_await sleep_for(1ms);  // The handle is being released.
  }
  co_return Error{EBADF};
}

/// Updates the pages in `range`, which may be empty, and raises the size to `minimum_size`.
Task<Status> PageCache::update_pages(CachedFile& cached, FileRange range, uint64_t minimum_size) {
  if (minimum_size <= cached.size.get_bounds().min) minimum_size = 0;
  if (!cached.has_pages) range.end = range.begin;
  cached.size.begin_change(minimum_size);
  if (range.begin < range.end && cached.read_write_count > 0 && !cached.has_unrecorded_pages) {
    CO_ASSIGN_OR_RETURN(const uint64_t patched_end, co_await mapped_pages_.refresh_pages(range));
    cached.size.record_patches(patched_end);
    // The records end with the last descriptor that has O_RDWR, but the pages do not.
    if (cached.read_write_count > 0) range.end = range.begin;
  }
  if (range.begin == range.end && minimum_size == 0) co_return {};
  CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages(range, minimum_size));
  cached.size.finish_extension(minimum_size, executor_.get_time());
  co_return {};
}

/// Returns the size for the reply to a truncate of a file that may be mapped.
Task<uint64_t> PageCache::select_truncate_reply(FilePointer cached, uint64_t size) {
  if (size == 0) co_return size;
  const Result<uint64_t> reply_size =
      co_await wait_for_size(executor_, prepare_truncate(std::move(cached), size),
                             executor_.get_time() + kTruncatePreparationTimeout);
  co_return reply_size ? *reply_size : size;
}

/// The kernel keeps its pages only if the reply has the size that it already has. A larger size can
/// be set beforehand, but a smaller one only afterwards, by the next revalidation. Until then, the
/// kernel has no page at or beyond the new end, so an access there sends a READ, which lowers the
/// size too.
Task<Result<uint64_t>> PageCache::prepare_truncate(FilePointer pointer, uint64_t size) {
  CachedFile& cached = *pointer;
  const FileId file = cached.validated.id;
  const Credit lock = co_await cached.lock_updates();
  if (cached.handles.empty()) co_return size;
  CO_ASSIGN_OR_RETURN(const uint64_t kernel_size, co_await get_kernel_size(cached));
  if (kernel_size < size) {
    cached.size.record_short_read(kernel_size);
    CO_RETURN_IF_ERROR(co_await update_pages(cached, {file}, size));
  }
  // An append sends no request before it takes its offset from the kernel's size.
  if (kernel_size <= size || std::ranges::any_of(cached.handles, &KernelFile::is_append)) {
    co_return size;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<FileRange> used,
                      co_await mapped_pages_.drop_unused_pages({file, 0, kernel_size}));
  co_return used.empty() || used.back().end <= get_page_offset(size) ? kernel_size : size;
}

Task<Result<uint64_t>> PageCache::get_kernel_size(const CachedFile& cached) {
  const SizeBounds bounds = cached.size.get_bounds();
  if (bounds.min == bounds.max) co_return bounds.max;
  co_return co_await descriptors_.get_size(cached.validated.id);
}

/// The caller of a truncate drops all pages when it next runs, and holds the inode lock until then.
Task<Status> PageCache::wait_for_truncate(FileId file) {
  const auto [truncated_file, time] = get_recent_truncate(file);
  if (truncated_file != file || executor_.get_time() > time + KernelSize::kMaxReplyDelay) {
    co_return {};
  }
  co_return co_await descriptors_.write_back_pages(file);
}

}  // namespace mayfly
