#include "frontend/fuse/operations/shared_memory_writes.h"

#include <absl/cleanup/cleanup.h>

#include "fs/io/chained_write.h"

namespace mayfly {

Task<Result<ClientWriteResult>> SharedMemoryWrites::write_bytes(ClientWrite write) {
  using enum ClientWriteResult::Outcome;
  const std::optional<FileHandle> handle = find_handle(write);
  if (!handle) co_return ClientWriteResult{kAmbiguousHandle};
  // New writes must not starve a barrier.
  while (handles_.contains(*handle) && handles_.at(*handle).barrier_count > 0)
    co_await changed_.wait();
  if (!files_.has_handle(write.file, *handle)) co_return ClientWriteResult{kRefused};
  const KernelFile file = files_.get_file({.fh = handle->value});
  if (!file.is_writable || !allows_write(file.id)) co_return ClientWriteResult{kRefused};
  const Handle& state = handles_[*handle];
  if (state.is_excluded) co_return ClientWriteResult{kRefused};
  if (write.epoch != state.epoch) co_return ClientWriteResult{kOutdatedEpoch, *handle, state.epoch};

  File& active = active_files_[file.id];
  ++active.user_count;
  const absl::Cleanup releaser = [&] { release_file(file.id); };
  if (!active.size) active.size = notifier_.get_sizes().get_size(file.id);
  active.size->emptying_handles.erase(file.handle);
  page_cache_.record_use(file);
  const uint64_t truncate_serial = get_truncate_serial(file.id);
  CO_RETURN_IF_ERROR(co_await store_bytes(file, write));
  // No barrier waits for this, since its caller may hold a lock that this needs.
  CO_RETURN_IF_ERROR(co_await update_kernel(
      {file.id, write.offset, write.offset + write.bytes.size()}, truncate_serial));
  if (is_truncated_since(file.id, truncate_serial)) co_await revalidate_kernel_size(file.id);
  // A watcher that has appeared meanwhile gets its event from the repetition.
  co_return ClientWriteResult{allows_write(file.id) ? kStored : kRefused, *handle};
}

bool SharedMemoryWrites::allows_write(FileId file) const {
  return !is_disabled_ && page_cache_.allows_external_write(file);
}

uint64_t SharedMemoryWrites::get_truncate_serial(FileId file) const {
  const File& active = active_files_.at(file);
  return active.ended_truncate_count + active.size->emptying_count +
         page_cache_.get_remote_resize_count(file);
}

bool SharedMemoryWrites::is_truncated_since(FileId file, uint64_t serial) const {
  return active_files_.at(file).truncate_count > 0 || get_truncate_serial(file) != serial;
}

std::optional<FileHandle> SharedMemoryWrites::find_handle(const ClientWrite& write) const {
  if (write.handle != FileHandle()) return write.handle;
  return files_.get_writers().find_only_handle(write.file, write.process);
}

Task<Status> SharedMemoryWrites::store_bytes(KernelFile file, const ClientWrite& write) {
  Handle& state = handles_.at(file.handle);
  ++state.store_count;
  const absl::Cleanup end_store = [&] {
    if (--state.store_count == 0 && state.barrier_count > 0) changed_.notify_all();
  };
  file.is_direct = true;
  CO_RETURN_IF_ERROR(co_await page_cache_.begin_write(file, write.offset, write.bytes));
  const Status status =
      co_await file_system_.write_file(file.handle, write.offset, write.bytes, write.link);
  if (write.link != nullptr) write.link->finish(status.is_ok());
  if (status) {
    files_.get_writers().add_writer(file.handle, write.process);
  } else {
    co_await page_cache_.abort_write(file,
                                     {file.id, write.offset, write.offset + write.bytes.size()});
  }
  // An open file's inode is freed only during an eviction.
  co_return status.get_code() == ESTALE ? Error{EIO} : status;
}

/// Mappings, `sendfile` and appends use the kernel's size without a request.
Task<Status> SharedMemoryWrites::update_kernel(FileRange range, uint64_t truncate_serial) {
  File& active = active_files_.at(range.file);
  KernelSize& size = *active.size;
  const auto is_truncated = [&] { return is_truncated_since(range.file, truncate_serial); };
  if (is_truncated()) co_return co_await update_kernel_after_truncate(range);
  if (page_cache_.has_pages(range.file)) co_return co_await page_cache_.apply_external_write(range);
  if (range.end <= size.minimum) co_return {};
  // One notification serves all writes that have waited for the previous one.
  if (std::exchange(active.stored_end_serial, truncate_serial) != truncate_serial)
    active.stored_end = 0;
  active.stored_end = std::max(active.stored_end, range.end);
  const Credit lock = co_await active.size_mutex.acquire(1);
  if (is_truncated()) co_return co_await update_kernel_after_truncate(range);
  if (range.end <= size.minimum) co_return {};
  range.end = active.stored_end;
  const bool is_emptying = !size.emptying_handles.empty();
  const auto raise_size = [&] { return notifier_.raise_size(range.file, range.end); };
  CO_RETURN_IF_ERROR(co_await page_cache_.apply_external_extension(range, std::cref(raise_size)));
  if (!is_emptying && !is_truncated()) size.raise_minimum(range.end);
  co_return {};
}

/// The kernel takes the size of the truncate, whichever of the two was stored first.
Task<Status> SharedMemoryWrites::update_kernel_after_truncate(FileRange range) {
  while (active_files_.at(range.file).truncate_count > 0) co_await changed_.wait();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.get_attributes(range.file));
  range.end = std::min(range.end, attributes.size);
  if (range.begin >= range.end) co_return {};
  co_return co_await page_cache_.apply_external_write(range);
}

/// A notification that waited for a lock or a thread may have undone a truncate in the kernel.
Task<> SharedMemoryWrites::revalidate_kernel_size(FileId file) {
  while (active_files_.at(file).truncate_count > 0) co_await changed_.wait();
  const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  if (!attributes || !page_cache_.is_file_open(file)) co_return;
  page_cache_.mark_outdated(file);
  // The next `read` reports a failure.
  std::ignore = co_await page_cache_.revalidate_file(*attributes, /*may_have_inode_lock=*/false);
}

Task<> SharedMemoryWrites::run_barrier(FileHandle handle) {
  if (!files_.get_file({.fh = handle.value}).is_writable) co_return;
  Handle& state = handles_[handle];
  ++state.epoch;
  if (state.store_count == 0) co_return;
  ++state.barrier_count;
  while (state.store_count > 0) co_await changed_.wait();
  --state.barrier_count;
  changed_.notify_all();
}

Task<> SharedMemoryWrites::remove_handle(FileHandle handle) {
  co_await run_barrier(handle);
  handles_.erase(handle);
}

void SharedMemoryWrites::begin_truncate(FileId file) {
  File& active = active_files_[file];
  ++active.user_count;
  ++active.truncate_count;
}

void SharedMemoryWrites::end_truncate(FileId file) {
  File& active = active_files_.at(file);
  --active.truncate_count;
  ++active.ended_truncate_count;
  release_file(file);
  changed_.notify_all();
}

void SharedMemoryWrites::release_file(FileId file) {
  if (--active_files_.at(file).user_count == 0) active_files_.erase(file);
}

}  // namespace mayfly
