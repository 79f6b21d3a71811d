// The part of `PageCache` for writes that bypass the kernel.

#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

bool PageCache::has_pages(FileId file) const {
  const FilePointer cached = find_file(file);
  return cached && cached->has_pages;
}

uint64_t PageCache::get_remote_resize_count(FileId file) const {
  const FilePointer cached = find_file(file);
  return cached ? cached->remote_resize_count : 0;
}

bool PageCache::allows_external_write(FileId file) const {
  const FilePointer cached = find_file(file);
  // A reader may wait for IN_MODIFY, also to open the file again. Only the inode lock keeps a write
  // from coming between the requests of an append.
  return cached && !cached->has_pages && !cached->has_had_reader &&
         std::ranges::none_of(cached->handles, &KernelFile::is_append);
}

Task<Status> PageCache::apply_external_extension(FileRange range,
                                                 std::function<Task<>()> raise_size) {
  const FilePointer cached = find_file(range.file);
  if (!cached) co_return {};
  if (cached->has_pages || cached->forced_reply || cached->is_updating() || has_readers(range.file))
    co_return co_await apply_external_write(range);
  // A reader's open waits for this lock, so no READ locks the page that `raise_size` needs.
  const Credit lock = co_await cached->lock_updates();
  cached->is_quiescent = false;
  cached->confirmed_size.reset();
  co_await raise_size();
  co_return {};
}

}  // namespace mayfly
