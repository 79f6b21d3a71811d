// The part of `PageCache` that passes a truncate or `fallocate` on to other nodes' kernels.
//
// A kernel raises SIGBUS for a page beyond its size, and omits from a writeback the stores into its
// last page that lie beyond it. It sends no request in either case. So an extension reaches all
// kernels before the call returns.

#include "frontend/fuse/page_cache/page_cache.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

/// The updates of many files can take all threads while they wait for resizes on their own node.
constexpr Duration kSizeUpdateTimeout = 5s;

}  // namespace

Task<Status> PageCache::propagate_resize(FileId file, uint64_t size) {
  ++resizes_[file].count;
  size_update_changed_.notify_all();
  const Status status = co_await file_system_.update_mounts(file, MountAction::kResize);
  if (--resizes_.at(file).count == 0 && resizes_.extract(file).mapped().has_deferred_update)
    executor_.spawn(revalidate_resized_file(file, size));
  co_return status.get_code() == ESTALE ? Status() : status;
}

/// The kernel's size cannot change during a resize on this node, which may be waiting for the node
/// that has sent this update.
Task<> PageCache::serve_size_update(FilePointer cached) {
  const auto is_finished = std::make_shared<bool>();
  const auto update_size = [](PageCache* self, FileId file, std::shared_ptr<bool> flag) -> Task<> {
    const Result<KernelAttributes> kernel = co_await self->descriptors_.get_attributes(file);
    if (!self->find_file(file)) self->descriptors_.close_file(file);
    if (kernel) co_await self->revalidate_resized_file(file, kernel->size);
    *flag = true;
    self->size_update_changed_.notify_all();
  };
  const FileId id = cached->validated.id;
  if (const auto resizes = resizes_.find(id); resizes != resizes_.end()) {
    resizes->second.has_deferred_update = true;
    co_return;
  }
  executor_.spawn(update_size(this, id, is_finished));
  const TimePoint deadline = executor_.get_time() + kSizeUpdateTimeout;
  while (!*is_finished && !resizes_.contains(id) && co_await size_update_changed_.wait(deadline)) {
  }
}

/// Revalidates `file` if it has another size than `size`, or if a truncate has removed bytes that
/// the kernel may have. The next `read` reports a failure.
Task<> PageCache::revalidate_resized_file(FileId file, uint64_t size) {
  const Result<Attributes> attributes = co_await file_system_.get_attributes(file);
  const FilePointer cached = find_file(file);
  if (!attributes || !cached) co_return;
  const bool is_truncated = attributes->truncate_count != cached->validated.truncate_count;
  if (attributes->size != size || (is_truncated && cached->has_pages))
    std::ignore = co_await revalidate_file(*attributes);
}

}  // namespace mayfly
