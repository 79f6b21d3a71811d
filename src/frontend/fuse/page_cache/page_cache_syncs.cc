// The part of `PageCache` that serves syncs, and follows those of other nodes. See
// metadata/files/mount_updates.h.

#include "base/kernel_version.h"
#include "frontend/fuse/mount/task_timeout.h"
#include "frontend/fuse/page_cache/page_cache.h"
#include "fs/api/client.h"

namespace mayfly {

Task<Status> PageCache::propagate_writes(FileId file) {
  return lend_inode_lock(file, file_system_.update_mounts(file, MountAction::kApplyChanges));
}

// The next `read` reports a failed revalidation, and a failed writeback marks the file.
Task<MountState> PageCache::update_mount(MountUpdate update) {
  const FileId file = update.file;
  if (!is_file_open(file)) co_return {};
  MountState state;
  if (update.action == MountAction::kWriteBack) {
    std::ignore = co_await (update.may_be_inode_locked ? write_back_locked_file(file)
                                                       : write_back_file(file));
    if (!find_file(file)) descriptors_.close_file(file);
  } else if (update.action == MountAction::kResize) {
    ++find_file(file)->remote_resize_count;
    find_file(file)->has_concurrent_update = true;
    if (has_readers(file)) co_await serve_size_update(find_file(file));
  } else if (update.action == MountAction::kRevalidate) {
    mark_outdated(file);  // The writer may not have published its changes.
    const Result<Attributes> attributes = co_await file_system_.measure_attributes(file);
    if (attributes) std::ignore = co_await revalidate_file(*attributes);
  } else if (update.action == MountAction::kApplyChanges) {
    const FilePointer cached = find_file(file);
    const bool may_lose_size = cached->may_lose_size();
    cached->has_concurrent_update = true;
    const Status status = co_await apply_changes(cached, std::move(update.changes));
    // Without an extent, the primary's next round has the size again.
    if (status && !may_lose_size && !cached->may_lose_size())
      state.page_extent = page_extents_.report_extent(file);
    if (!status && is_file_open(file)) mark_outdated(file);
  }
  state.has_readers = has_readers(file);
  co_return state;
}

// After a failure, or ahead of the copying, a merge that lacks its copy fails.
Task<> PageCache::prepare_for_remote_writer(FileId file) {
  // A large mapping or a slow link must not block the other node's open.
  constexpr Duration kCopyTimeout = 5s;
  if (!mapped_pages_.is_unshared(file)) co_return;
  const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  if (!attributes || !attributes->has_several_writers || !mapped_pages_.is_unshared(file))
    co_return;
  mapped_pages_.mark_shared(file);
  co_await wait_with_timeout(executor_, discard_status(mapped_pages_.copy_resident_bases(file)),
                             kCopyTimeout);
}

/// Sends no request unless the file has been truncated, or a mapped page must be compared.
Task<Status> PageCache::apply_changes(FilePointer cached, FileChanges changes) {
  const FileId file = cached->validated.id;
  if (changes.truncate_count != cached->validated.truncate_count) {
    ++cached->remote_resize_count;
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
    CO_RETURN_IF_ERROR(co_await revalidate_file(attributes));
    if (changes.truncate_count != attributes.truncate_count) changes.min_size = 0;
  }
  if (cached->has_pages && !changes.ranges.empty()) {
    const Credit lock = co_await cached->lock_updates();
    for (const auto [begin, end] : changes.ranges) {
      CO_RETURN_IF_ERROR(co_await drop_stale_pages(*cached, {file, begin, end}));
    }
  }
  if (changes.min_size == 0 || cached->handles.empty()) co_return {};
  co_return co_await apply_external_write({file, changes.min_size, changes.min_size});
}

Task<> PageCache::check_omitted_tail(FileId file, bool has_inode_lock) {
  std::optional<MappedPages::OmittedTail> tail = mapped_pages_.take_omitted_tail(file);
  if (!tail || does_writeback_zero_pages()) co_return;
  const FilePointer cached = files_.at(file);
  const auto inspect = [&] { return inspect_tail(cached, *std::move(tail)); };
  const Status status = co_await (
      has_inode_lock ? inspect() : descriptors_.run_with_inode_lock(file, std::cref(inspect)));
  if (!status) record_writeback_error(*cached, status.get_error());
}

/// Fails if a process has stored beyond the kernel's size, into a range that another node has added
/// and not synced. The store is not written: it may be older than that range. The kernel shows the
/// tail only below its size, and from Linux 6.17 the writeback has zeroed it.
Task<Status> PageCache::inspect_tail(FilePointer cached, MappedPages::OmittedTail tail) {
  const FileId file = cached->validated.id;
  const FileRange range = {file, tail.offset, tail.offset + tail.base.size()};
  Page page;
  {
    const Credit lock = co_await cached->lock_updates();
    CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await get_kernel_attributes(*cached));
    if (kernel.size != range.begin) co_return {};
    cached->is_quiescent = false;
    CO_RETURN_IF_ERROR(co_await pages_.invalidate_pages({file}, range.end));
    CO_ASSIGN_OR_RETURN(page, co_await pages_.retrieve_page(file, get_page_offset(range.begin)));
    CO_RETURN_IF_ERROR(co_await mapped_pages_.invalidate_pages(range));
  }
  const size_t first_index = range.begin % get_page_size();
  for (size_t index = 0; index < tail.base.size() && first_index + index < page.size(); ++index) {
    const std::byte value = page[first_index + index];
    if (value == std::byte{0} || value == tail.base[index] || value == tail.stored[index]) continue;
    co_return co_await mapped_pages_.report_failed_writeback(
        file, range.begin + index,
        make_error(EIO, "the store lies beyond size {}, which is the last that this node had seen",
                   range.begin));
  }
  co_return {};
}

}  // namespace mayfly
