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

}  // namespace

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
  CO_RETURN_IF_ERROR(co_await update_pages(cached, range, attributes.size));
  if (cached.outdated_serial != outdated_serial) co_return true;
  if (is_outdated) cached.has_unrecorded_pages = false;
  cached.skip_known_truncates(attributes);
  if (cached.is_older_than(attributes)) cached.validated = attributes;
  co_return true;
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
    Result<ReadResult> data = co_await read_pages(reader, offset, get_page_size());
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
  struct Preparation {
    std::optional<Result<uint64_t>> reply_size;
    Condition finished;
  };
  if (size == 0) co_return size;
  const auto preparation = std::make_shared<Preparation>();
  executor_.spawn([](PageCache* self, FilePointer file, uint64_t new_size,
                     std::shared_ptr<Preparation> state) -> Task<> {
    state->reply_size = co_await self->prepare_truncate(*file, new_size);
    state->finished.notify_one();
  }(this, std::move(cached), size, preparation));
  if (!preparation->reply_size) {
    co_await preparation->finished.wait(executor_.get_time() + kTruncatePreparationTimeout);
  }
  co_return preparation->reply_size && *preparation->reply_size ? **preparation->reply_size : size;
}

/// The kernel keeps its pages only if the reply has the size that it already has. A larger size can
/// be set beforehand, but a smaller one only afterwards, by the next revalidation. Until then, the
/// kernel has no page at or beyond the new end, so an access there sends a READ, which lowers the
/// size too.
Task<Result<uint64_t>> PageCache::prepare_truncate(CachedFile& cached, uint64_t size) {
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
