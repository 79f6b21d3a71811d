// The part of `PageCache` that raises the sizes in other nodes' kernels.
//
// A kernel raises SIGBUS for a page beyond its size, and omits from a writeback the stores into its
// last page that lie beyond it. It sends no request in either case. So an extension reaches all
// kernels before the truncate, `fallocate` or sync returns.

#include "frontend/fuse/page_cache/page_cache.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

/// The updates of many files can take all threads while they wait for resizes on their own node.
constexpr Duration kSizeUpdateTimeout = 5s;

}  // namespace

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
