// The part of `PageCache` that follows other nodes' syncs. See metadata/files/mount_updates.h.

#include "frontend/fuse/page_cache/page_cache.h"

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
    std::ignore = co_await write_back_file(file);
    if (!find_file(file)) descriptors_.close_file(file);
  } else if (update.action == MountAction::kResize) {
    if (has_readers(file)) co_await serve_size_update(find_file(file));
  } else if (update.action == MountAction::kRevalidate) {
    mark_outdated(file);  // The writer may not have published its changes.
    const Result<Attributes> attributes = co_await file_system_.measure_attributes(file);
    if (attributes) std::ignore = co_await revalidate_file(*attributes);
  } else if (update.action == MountAction::kApplyChanges) {
    const Status status = co_await apply_changes(find_file(file), std::move(update.changes));
    if (status) state.page_extent = page_extents_.report_extent(file);
    if (!status && is_file_open(file)) mark_outdated(file);
  }
  state.has_readers = has_readers(file);
  co_return state;
}

/// Sends no request unless the file has been truncated, or a mapped page must be compared.
Task<Status> PageCache::apply_changes(FilePointer cached, FileChanges changes) {
  const FileId file = cached->validated.id;
  if (changes.truncate_count != cached->validated.truncate_count) {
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

}  // namespace mayfly
