#include "frontend/fuse/page_cache/page_cache.h"

#include <algorithm>

#include "frontend/fuse/mount/task_timeout.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

/// Closed files whose invalidation is pending.
constexpr uint64_t kMaxClosedFileCount = 256;

/// The records of retained files take at most an eighth of the memory.
constexpr uint64_t kMemoryPerRetainedFile = 4 * kKiB;

/// `sendfile`, `splice` and mappings use the kernel's pages and size without any request, so files
/// are also revalidated this often. That costs a message only while another node is writing.
constexpr Duration kPollInterval = 250ms;

/// The kernel keeps a partly written page locked until the reply to its WRITE.
constexpr Duration kLockedPageTimeout = 20ms;

/// A page that has replaced the written one is not locked. But before Linux 5.10 all written pages
/// are, and a concurrent store into one makes it look replaced.
constexpr Duration kReplacedPageTimeout = 10s;

}  // namespace

PageCache::PageCache(Executor& executor, FileSystem& file_system, KernelPages& pages,
                     KernelDescriptors& descriptors, uint64_t memory_bytes,
                     LockInspector may_hold_inode_lock, FaultInspector is_in_page_fault)
    : executor_(executor),
      file_system_(file_system),
      pages_(pages),
      descriptors_(descriptors),
      may_hold_inode_lock_(std::move(may_hold_inode_lock)),
      is_in_page_fault_(std::move(is_in_page_fault)),
      mapped_pages_(executor, file_system, pages, descriptors, memory_bytes),
      closed_file_slots_(kMaxClosedFileCount),
      max_retained_count_(memory_bytes / kMemoryPerRetainedFile) {}

bool PageCache::CachedFile::is_older_than(const Attributes& attributes) const {
  // Unpublished writes change only `size`, and a sole survivor changes only `sync_count`.
  return validated.version < attributes.version ||
         (validated.version == attributes.version &&
          (validated.size < attributes.size || validated.sync_count != attributes.sync_count ||
           validated.has_writer != attributes.has_writer));
}

bool PageCache::CachedFile::needs_update(const Attributes& attributes) const {
  return !handles.empty() && (!is_quiescent || needs_link_count || is_older_than(attributes));
}

Task<Credit> PageCache::CachedFile::lock_updates() {
  if (!update_mutex) update_mutex = std::make_unique<CreditPool>(1);
  return update_mutex->acquire(1);
}

void PageCache::record_writeback_error(CachedFile& cached, const Error& error) {
  for (const KernelFile& file : cached.handles)
    cached.writeback_errors.try_emplace(file.handle, error.to_errno());
}

Task<Status> PageCache::add_file(KernelFile file, Attributes attributes, bool is_emptied,
                                 bool is_truncating) {
  // Pages would cost each write an invalidation.
  if (file.is_writable) co_await forget_retained_file(file.id);
  FilePointer& slot = files_[file.id];
  if (!slot) {
    slot = std::make_shared<CachedFile>(attributes);
    if (file.has_size_check && !attributes.has_writer &&
        executor_.get_time() >= get_forced_reply_deadline(file.id)) {
      pages_.invalidate_attributes(file.id);  // No earlier reply changes the size after the check.
      slot->is_quiescent = slot->is_size_assumed = true;
    }
  } else if (slot->handles.empty() && !end_retention(*slot, attributes)) {
    // The kernel adopts the replies since the last close, and may not have applied all of them.
    pages_.invalidate_attributes(file.id);
    slot->is_quiescent = false;
    slot->confirmed_size.reset();
  }
  CachedFile& cached = *slot;
  if (!file.has_size_check && std::exchange(cached.is_size_assumed, false))
    cached.is_quiescent = false;
  // A writer can change pages without changing the version.
  if (cached.read_write_count == 0 &&
      (file.is_writable || (cached.has_pages && cached.validated.has_writer))) {
    mark_outdated(file.id);
  }
  cached.open_serial = ++serial_;
  const bool is_first_reader = (!file.is_writable || file.is_read_write) && !has_readers(file.id);
  if (is_truncating) cached.truncating_handles.insert(file.handle);
  cached.has_concurrent_update = !cached.handles.empty() || attributes.has_several_writers;
  cached.handles.push_back(file);
  if (file.is_read_write) {
    if (cached.read_write_count++ == 0) cached.has_unrecorded_pages = cached.has_pages;
    mapped_pages_.add_file(file);
    if (attributes.has_several_writers && !cached.has_pages) mapped_pages_.mark_shared(file.id);
  }
  if (!file.is_writable) {
    ++cached.read_only_count;
    cached.has_had_reader = true;
    if (!std::exchange(is_polling_, true)) executor_.spawn(poll_read_only_files());
  }
  if (is_emptied) cached.expect_lower_size();
  if (is_emptied) mapped_pages_.get_written_pages().record_truncation({file.id, 0, kMaxFileSize});
  // Opens wait in place of RELEASE requests, which would take the background slots of READs.
  co_await closed_file_slots_.acquire(1);
  if (is_emptied) cached.has_unrecorded_pages = false;
  // The primary would not repeat a size that it has delivered since the truncate.
  if (cached.may_lose_size()) CO_RETURN_IF_ERROR(co_await page_extents_.revoke_report(file.id));
  // No page may be read during `apply_external_extension`.
  if (is_first_reader && !cached.has_pages && cached.is_updating()) co_await cached.lock_updates();
  // This ends the deferrals of the nodes that have found no reader; see fs/cache/mount_updates.cc.
  if (is_first_reader) CO_RETURN_IF_ERROR(co_await file_system_.get_attributes(file.id));
  // The kernel uses its size for its pages, and for the descriptor's offset after an append.
  if (is_emptied || (!file.is_append && !has_readers(file.id))) co_return {};
  if (executor_.get_time() < get_forced_reply_deadline(file.id)) {
    // The caller of that reply holds the inode lock until it has applied it.
    CO_RETURN_IF_ERROR(co_await descriptors_.write_back_pages(file.id));
  }
  co_return co_await revalidate_file(attributes);
}

Task<> PageCache::remove_file(KernelFile file) {
  if (file.is_read_write) co_await mapped_pages_.remove_file(file);
  CachedFile& cached = *files_.at(file.id);
  cached.handles.erase(std::ranges::find(cached.handles, file.handle, &KernelFile::handle));
  cached.writeback_errors.erase(file.handle);
  if (!file.is_writable) --cached.read_only_count;
  if (file.is_read_write) --cached.read_write_count;
  record_use(file);
  if (!cached.handles.empty()) co_return;
  if (!file.is_writable && cached.is_quiescent && !cached.is_updating()) {
    retain_file(cached);
  } else if (!cached.has_pages && !cached.is_updating()) {
    erase_file(file.id);
  }
}

bool PageCache::end_truncating_open(KernelFile file) {
  const FilePointer cached = find_file(file.id);
  if (!cached || cached->truncating_handles.erase(file.handle) == 0) return false;
  return cached->has_concurrent_update && has_readers(file.id);
}

void PageCache::record_use(KernelFile file) {
  if (end_truncating_open(file)) executor_.spawn(restore_size(file.id));
}

Task<> PageCache::restore_size(FileId file) {
  const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  if (attributes)
    std::ignore = co_await revalidate_file(*attributes, /*may_have_inode_lock=*/false);
}

bool PageCache::is_file_open(FileId file) const {
  const FilePointer cached = find_file(file);
  return cached && !cached->handles.empty();
}

bool PageCache::is_kernel_current(const Attributes& attributes) const {
  const auto cached = files_.find(attributes.id);
  return cached == files_.end() || !cached->second->needs_update(attributes);
}

bool PageCache::has_readers(FileId file) const {
  const FilePointer cached = find_file(file);
  return cached && cached->read_only_count + cached->read_write_count > 0;
}

Task<Result<MappedPages::Transfer>> PageCache::begin_write(KernelFile file, uint64_t offset,
                                                           std::span<const std::byte> bytes,
                                                           bool may_be_zeroed) {
  CachedFile& cached = *files_.at(file.id);
  const FileRange range = {file.id, offset, offset + bytes.size()};
  cached.written_end = std::max(cached.written_end, range.end);
  if (cached.confirmed_size && cached.confirmed_size->kernel.size < range.end)
    cached.confirmed_size.reset();
  if (file.is_direct) {
    co_await mapped_pages_.supersede_range(range);
    co_return MappedPages::Transfer();
  }
  cached.has_pages = cached.has_cached_write = true;
  CO_RETURN_IF_ERROR(co_await page_extents_.add_pages(range));
  CO_ASSIGN_OR_RETURN(MappedPages::Transfer transfer,
                      co_await mapped_pages_.record_write(file, offset, bytes));
  if (may_be_zeroed) {
    const uint64_t last_offset = std::max(offset, get_page_offset(range.end - 1));
    transfer.file->unrecorded_writes = {
        {{file.id, offset, last_offset}},
        {{file.id, last_offset, range.end}, /*may_be_locked=*/true}};
  }
  co_return transfer;
}

Task<Status> PageCache::finish_write(KernelFile file, FileRange range, uint64_t stored_offset) {
  const FilePointer cached = files_.at(file.id);
  const uint64_t stored_end = stored_offset + range.end - range.begin;
  if (const Status ordered = co_await wait_for_smaller_loads(file, stored_end); !ordered) {
    co_await abort_write(file, range);
    co_return ordered;
  }
  if (!file.is_direct) {
    if (stored_offset != range.begin) {
      co_await abort_write(file, range);
    }
    const auto unrecorded = mapped_pages_.finish_write(file.id);
    // Only the last page can be locked, so at most two invalidations are needed.
    for (auto first = unrecorded.begin(); first != unrecorded.end();) {
      const auto last = std::ranges::find(first + 1, unrecorded.end(), true,
                                          &MappedPages::UnrecordedWrite::may_be_locked);
      co_await invalidate_written_pages(
          {file.id, first->range.begin, (last - 1)->range.end},
          first->may_be_locked ? kLockedPageTimeout : kReplacedPageTimeout);
      first = last;
    }
    // From now on, a zero in those bytes is a store.
    for (const uint64_t offset : mapped_pages_.take_pages_beyond_size(file.id, range.end)) {
      const FileRange page = {file.id, offset, offset + get_page_size()};
      const Duration timeout = range.end <= page.end ? kLockedPageTimeout : kReplacedPageTimeout;
      co_await invalidate_written_pages(page, timeout);
      co_await raise_kernel_size(file.id, range.end);
      co_await invalidate_written_pages(page, timeout);
    }
    cached->has_cached_write = false;
    co_return {};
  }
  // Each completed write makes the kernel ignore a load.
  const auto wait_for_retries = [&]() -> Task<Status> {
    while (cached->retry_count > 0) co_await retries_finished_.wait();
    co_return {};
  };
  if (cached->retry_count > 0)
    CO_RETURN_IF_ERROR(co_await lend_inode_lock(file.id, wait_for_retries()));
  if (!cached->has_pages) co_return {};
  co_return co_await apply_external_write({file.id, stored_offset, stored_end});
}

Task<> PageCache::abort_write(KernelFile file, FileRange range) {
  const FilePointer cached = files_.at(file.id);
  mark_outdated(file.id);
  if (!file.is_direct) {
    mapped_pages_.finish_write(file.id);
    // After an error, the kernel may read into the same pages again.
    mapped_pages_.get_written_pages().exclude_range(
        {file.id, get_page_offset(range.begin), get_page_offset(range.end + get_page_size() - 1)});
  }
  if (cached->has_pages) co_await invalidate_written_pages(range, kLockedPageTimeout);
  cached->has_cached_write = false;
}

/// It takes no update lock, whose holder may be waiting for a page that the `write` has locked.
Task<> PageCache::invalidate_written_pages(FileRange range, Duration timeout) {
  // The invalidation fails only if the mount is gone.
  if (!co_await wait_with_timeout(executor_, discard_status(pages_.invalidate_pages(range, 0)),
                                  timeout))
    mark_outdated(range.file);  // The next `read` then waits for it.
}

Task<> PageCache::write_back_pages(KernelFile file, uint64_t offset, std::span<std::byte> bytes) {
  const Status status = co_await mapped_pages_.write_back(file, offset, bytes);
  if (status) co_return;
  record_writeback_error(*files_.at(file.id), status.get_error());
  // The kernel keeps the refused bytes as clean pages. Their invalidation waits for this reply.
  mark_outdated(file.id);
  executor_.spawn(discard_status(invalidate_range({file.id, offset, offset + bytes.size()})));
}

Task<> PageCache::recover_dropped_pages(FileId file, ByteRange range) {
  const MappedPages::Recovery recovery =
      co_await mapped_pages_.recover_range({file, range.begin, range.end});
  const FilePointer cached = find_file(file);
  if (cached && !recovery.status) record_writeback_error(*cached, recovery.status.get_error());
  for (const uint64_t offset : recovery.stale_offsets) {
    // It fails only if the mount is gone.
    std::ignore = co_await invalidate_range({file, offset, offset + get_page_size()});
  }
}

Status PageCache::check_writebacks(KernelFile file) const {
  const auto& errors = files_.at(file.id)->writeback_errors;
  const auto found = errors.find(file.handle);
  return found == errors.end() ? Status() : Error{found->second};
}

Task<Status> PageCache::take_writeback_error(KernelFile file) {
  const Status status = check_writebacks(file);
  if (status) co_return status;
  files_.at(file.id)->writeback_errors.erase(file.handle);
  // The request is repeated after a failure.
  std::ignore =
      co_await file_system_.set_attributes(file.id, {.damage_event = DamageEvent::kErrorReported});
  co_return status;
}

bool PageCache::has_writable_handle(FileId file) const {
  const FilePointer cached = find_file(file);
  return cached && std::ranges::any_of(cached->handles, &KernelFile::is_writable);
}

Task<bool> PageCache::needs_revalidation_after_read(FileId file, uint64_t end) {
  const FilePointer cached = files_.at(file);
  if (cached->has_pages || end > cached->validated.size) co_return true;
  const Result<Attributes> attributes = co_await file_system_.measure_attributes(file);
  co_return attributes && cached->is_older_than(*attributes);
}

Task<Status> PageCache::write_back_range(FileRange range) {
  if (!mapped_pages_.has_pages(range)) co_return {};
  co_return co_await write_back_file(range.file, {range.begin, range.end});
}

Task<Status> PageCache::write_back_file(FileId file, ByteRange recovered_range) {
  if (!may_be_mapped(file)) co_return {};
  const FilePointer cached = files_.at(file);
  ++cached->write_back_count;
  const Status status = co_await descriptors_.write_back_pages(file);
  --cached->write_back_count;
  co_await recover_dropped_pages(file, recovered_range);
  co_return status;
}

Task<Status> PageCache::write_back_locked_file(FileId file) {
  if (!may_be_mapped(file)) co_return {};
  const Status status = co_await descriptors_.start_writeback(file);
  co_await mapped_pages_.wait_for_transfers(file);
  co_await recover_dropped_pages(file);
  if (!find_file(file)) descriptors_.close_file(file);
  co_return status;
}

void PageCache::mark_outdated(FileId file) {
  CachedFile& cached = *files_.at(file);
  cached.validated.version = 0;
  cached.is_quiescent = false;
  cached.outdated_serial = ++serial_;
}

PageCache::FilePointer PageCache::find_file(FileId file) const {
  const auto cached = files_.find(file);
  return cached == files_.end() ? nullptr : cached->second;
}

Task<> PageCache::poll_read_only_files() {
  while (!files_.empty()) {
    co_await sleep_for(kPollInterval);
    expire_retained_files();
    absl::btree_set<FileId> polled_files;
    for (const auto& [file, cached] : files_) {
      if (cached->needs_polling()) polled_files.insert(file);
    }
    // The next `read` reports a failure.
    for (const FileId file : polled_files) std::ignore = co_await poll_file(file);
  }
  is_polling_ = false;
}

Task<Status> PageCache::poll_file(FileId file) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
  const FilePointer cached = find_file(file);
  if (!cached || !cached->needs_polling()) co_return {};
  co_return co_await revalidate_file(attributes);
}

}  // namespace mayfly
