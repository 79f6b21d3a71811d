// The part of `PageCache` that raises the sizes in other nodes' kernels.
//
// A kernel raises SIGBUS for a page beyond its size, and omits from a writeback the stores into its
// last page that lie beyond it. It sends no request in either case. So an extension reaches all
// kernels before the truncate, `fallocate` or sync returns.
//
// A round of calls for each `write` would cost too much, so a write protects only the last page.
// Before a kernel gets that page for a file with O_RDWR, its node announces it to all writers, and
// then raises the kernel's size to that of the file. The next write of each writer has the page
// dropped before it returns. So a store into a range that a completed write has added lies within
// the kernel's size, or raises SIGBUS. The cached mode announces nothing, since its own writes
// use that page.

#include "fs/client.h"
#include "fuse/page_cache.h"
#include "fuse/task_timeout.h"

namespace mayfly {
namespace {

/// The updates of many files can take all threads while they wait for resizes on their own node.
constexpr Duration kSizeUpdateTimeout = 5s;

/// A concurrent truncate can lower the size again, and then waits for the pending READ.
constexpr Duration kRaiseTimeout = 250ms;
constexpr int kMaxRaiseCount = 40;

}  // namespace

Task<Result<MappedPages::PageData>> PageCache::read_announced_pages(KernelFile file,
                                                                    uint64_t offset,
                                                                    uint64_t length, pid_t thread) {
  CO_ASSIGN_OR_RETURN(MappedPages::PageData data,
                      co_await read_pages(file, offset, length, thread));
  if (!data.has_last_page) co_return data;
  data = {};
  CO_RETURN_IF_ERROR(co_await announce_last_page(*files_.at(file.id)));
  co_return co_await read_pages(file, offset, length, thread);
}

/// Call it for a pending READ of the last page, and read the page afterwards.
Task<Status> PageCache::announce_last_page(CachedFile& cached) {
  const FileId file = cached.validated.id;
  ++cached.last_page_count;
  CO_RETURN_IF_ERROR(co_await file_system_.update_mounts(file, MountAction::kAnnounceLastPage));
  uint64_t size = kMaxFileSize;
  for (int raise_count = 0; raise_count < kMaxRaiseCount; ++raise_count) {
    CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await descriptors_.get_attributes(file));
    if (kernel.size >= size) co_return {};
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system_.measure_attributes(file));
    size = std::min(size, attributes.size);
    if (kernel.size >= size) co_return {};
    cached.written_end = std::max(cached.written_end, size);
    co_await wait_with_timeout(executor_, raise_kernel_size(file, size), kRaiseTimeout);
    mark_outdated(file);
  }
  co_return make_error(EIO, "cannot raise the kernel's size of inode {} to {}", file, size);
}

Task<Status> PageCache::drop_last_pages(FileId file) {
  const Status status = co_await file_system_.update_mounts(file, MountAction::kDropLastPage);
  co_return status.get_code() == ESTALE ? Status() : status;
}

/// A resize on this node holds the page's writeback back, and may be waiting for the node that has
/// sent this update. The drop then finishes later.
Task<> PageCache::serve_last_page_drop(FilePointer cached) {
  const uint64_t count = cached->last_page_count;
  if (cached->dropped_last_page_count >= count) co_return;
  executor_.spawn(drop_last_page(cached));
  const TimePoint deadline = executor_.get_time() + kSizeUpdateTimeout;
  while (cached->dropped_last_page_count < count && cached->propagating_resize_count == 0 &&
         co_await size_update_changed_.wait(deadline)) {
  }
}

Task<> PageCache::drop_last_page(FilePointer cached) {
  const FileId file = cached->validated.id;
  const uint64_t count = cached->last_page_count;
  const Result<KernelAttributes> kernel = co_await descriptors_.get_attributes(file);
  if (!find_file(file)) descriptors_.close_file(file);
  if (!kernel || kernel->size % get_page_size() != 0) {
    const FileRange range =
        kernel ? FileRange{file, kernel->size, kernel->size + 1} : FileRange{file, 0, kMaxFileSize};
    std::ignore = co_await pages_.invalidate_pages(range, 0);  // It fails only without the mount.
  }
  cached->dropped_last_page_count = std::max(cached->dropped_last_page_count, count);
  size_update_changed_.notify_all();
}

Task<Status> PageCache::propagate_resize(FileId file, uint64_t size) {
  const FilePointer cached = find_file(file);
  if (cached) ++cached->propagating_resize_count;
  size_update_changed_.notify_all();
  const Status status = co_await file_system_.update_mounts(file, MountAction::kRaiseSize);
  if (cached && --cached->propagating_resize_count == 0 &&
      std::exchange(cached->has_deferred_size_update, false)) {
    executor_.spawn(update_size_beyond(file, size));
  }
  co_return status.get_code() == ESTALE ? Status() : status;
}

Task<Status> PageCache::propagate_writes(FileId file) {
  const FilePointer cached = files_.at(file);
  const uint64_t write_count = cached->write_count;
  if (cached->propagated_write_count >= write_count) co_return {};
  CO_RETURN_IF_ERROR(
      co_await lend_inode_lock(file, file_system_.update_mounts(file, MountAction::kRaiseSize)));
  cached->propagated_write_count = std::max(cached->propagated_write_count, write_count);
  co_return {};
}

/// The kernel's size cannot change during a resize on this node, which may be waiting for the node
/// that has sent this update.
Task<> PageCache::serve_size_update(FilePointer cached) {
  const auto is_finished = std::make_shared<bool>();
  const auto update_size = [](PageCache* self, FileId file, std::shared_ptr<bool> flag) -> Task<> {
    const Result<KernelAttributes> kernel = co_await self->descriptors_.get_attributes(file);
    if (!self->find_file(file)) self->descriptors_.close_file(file);
    if (kernel) co_await self->update_size_beyond(file, kernel->size);
    *flag = true;
    self->size_update_changed_.notify_all();
  };
  if (cached->propagating_resize_count > 0) {
    cached->has_deferred_size_update = true;
    co_return;
  }
  executor_.spawn(update_size(this, cached->validated.id, is_finished));
  const TimePoint deadline = executor_.get_time() + kSizeUpdateTimeout;
  while (!*is_finished && cached->propagating_resize_count == 0 &&
         co_await size_update_changed_.wait(deadline)) {
  }
}

/// Revalidates `file` if it is longer than `size`. The next `read` reports a failure.
Task<> PageCache::update_size_beyond(FileId file, uint64_t size) {
  const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  if (attributes && attributes->size > size) std::ignore = co_await revalidate_file(*attributes);
}

}  // namespace mayfly
