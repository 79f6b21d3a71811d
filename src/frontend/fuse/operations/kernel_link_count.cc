// The part of `PageCache` that maintains the link count in the kernel's inode.
//
// The kernel lowers that count after each removal of a name, and at 0 refuses `link` without a
// request. That comes too early if the inode has missed a name that another node added, or has
// adopted the lower count during the removal. So the inode of a file with several names ignores
// replies, like that of an open file, and a lookup corrects it under the inode lock.

#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

bool PageCache::may_be_hard_linked(FileId file) const {
  return hard_linked_files_.test(file.value % hard_linked_files_.size());
}

bool PageCache::must_ignore_reply(const Attributes& attributes) const {
  return attributes.type == FileType::kRegular &&
         (is_file_open(attributes.id) || may_be_hard_linked(attributes.id));
}

/// A load must not lower the kernel's count, because a pending removal would lower it again.
Task<Result<uint32_t>> PageCache::get_min_loaded_link_count(FileId file) {
  if (!may_be_hard_linked(file)) co_return 0U;
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await descriptors_.get_attributes(file));
  co_return kernel.link_count;
}

bool PageCache::needs_load(const KernelAttributes& kernel, const Attributes& attributes) const {
  return kernel.link_count < attributes.link_count ||
         (!is_file_open(attributes.id) &&
          (kernel.mode != attributes.mode || kernel.size != attributes.size));
}

Task<> PageCache::repair_link_count(Attributes attributes) {
  const FileId file = attributes.id;
  if (attributes.link_count > 1) hard_linked_files_.set(file.value % hard_linked_files_.size());
  if (!must_ignore_reply(attributes)) co_return;
  // After an error the file or the mount is gone, or the store is unavailable, so `link` fails too.
  const Result<KernelAttributes> kernel = co_await descriptors_.get_attributes(file);
  if (kernel && needs_load(*kernel, attributes)) {
    std::ignore = co_await descriptors_.run_with_inode_lock(
        file, std::bind_front(&PageCache::load_link_count, this, file));
  }
  if (!find_file(file)) descriptors_.close_file(file);
}

/// Each write and each reply for the file makes the kernel ignore a load. The inode lock stops the
/// writes and lookups, and `needs_link_count` makes the requests of descriptors wait.
Task<Status> PageCache::load_link_count(FileId file) {
  while (true) {
    Result<Attributes> loaded = co_await file_system_.get_attributes(file);
    CO_RETURN_IF_ERROR(loaded);
    if (is_file_open(file)) {
      const FilePointer cached = find_file(file);
      cached->needs_link_count = true;
      const Status status = co_await revalidate_file(*loaded);
      cached->needs_link_count = false;
      CO_RETURN_IF_ERROR(status);
    } else {
      const auto fetch_attributes = [&]() -> Task<Result<Attributes>> {
        loaded = co_await file_system_.get_attributes(file);
        if (is_file_open(file)) co_return Error{EAGAIN};  // Only an update may change its size.
        co_return loaded;
      };
      std::ignore = co_await descriptors_.load_attributes(file, std::cref(fetch_attributes),
                                                          /*is_for_pending_read=*/false);
      CO_RETURN_IF_ERROR(loaded);
    }
    CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await descriptors_.get_attributes(file));
    if (!needs_load(kernel, *loaded)) co_return {};
  }
}

}  // namespace mayfly
