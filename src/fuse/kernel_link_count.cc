// The part of `PageCache` that repairs the link count in the kernel's inode.
//
// The kernel lowers that count for each name that this node removes. It reaches 0 too early if the
// inode has missed a name that another node added, or has adopted the lower count before. The
// kernel then refuses `link` without a request. The reply to the preceding LOOKUP would repair it,
// but the kernel ignores that if the file is open, or was open at any time since the request.

#include "fuse/page_cache.h"

namespace mayfly {

Task<> PageCache::repair_link_count(Attributes attributes) {
  if (attributes.type != FileType::kRegular) co_return;
  const FileId file = attributes.id;
  const size_t index = file.value % hard_linked_files_.size();
  if (attributes.link_count > 1) hard_linked_files_.set(index);
  if (!find_file(file) && !hard_linked_files_.test(index)) co_return;
  // After an error the file or the mount is gone, or the store is unavailable, so `link` fails too.
  for (Result<bool> is_repaired = false; is_repaired && !*is_repaired;) {
    Task<Result<bool>> attempt =
        is_file_open(file) ? try_repair_open_file(find_file(file)) : try_repair_closed_file(file);
    is_repaired = co_await attempt;
  }
  if (!find_file(file)) descriptors_.close_file(file);
}

Task<Result<bool>> PageCache::try_repair_open_file(FilePointer cached) {
  const FileId file = cached->validated.id;
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel, co_await descriptors_.get_attributes(file));
  if (kernel.link_count > 0) co_return true;
  // Each write and each reply for the file makes the kernel ignore a load. The inode lock stops the
  // writes and lookups, and `needs_link_count` makes the other requests wait for the load.
  bool is_linked = true;
  const auto load_link_count = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.get_attributes(file));
    is_linked = attributes.is_linked;
    cached->needs_link_count = true;
    const Status status = co_await revalidate_file(attributes);
    cached->needs_link_count = false;
    co_return status;
  };
  CO_RETURN_IF_ERROR(co_await descriptors_.run_with_inode_lock(file, std::cref(load_link_count)));
  co_return !is_linked;
}

Task<Result<bool>> PageCache::try_repair_closed_file(FileId file) {
  Result<Attributes> loaded = Error{EIO};
  const auto fetch_attributes = [&]() -> Task<Result<Attributes>> {
    loaded = co_await file_system_.get_attributes(file);
    if (is_file_open(file)) loaded = Error{EAGAIN};  // Only an update may change its size.
    co_return loaded;
  };
  const Result<KernelAttributes> kernel = co_await descriptors_.load_attributes(
      file, std::cref(fetch_attributes), /*is_for_pending_read=*/false);
  if (loaded.get_code() == EAGAIN) co_return false;
  CO_RETURN_IF_ERROR(loaded);
  CO_RETURN_IF_ERROR(kernel);
  co_return kernel->link_count > 0 || !loaded->is_linked;
}

}  // namespace mayfly
