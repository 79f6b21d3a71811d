// The part of `MappedPages` that detects lost updates of mappings under shared `flock` locks.

#include "fuse/mapped_pages.h"

namespace mayfly {

void MappedPages::record_shared_flock(KernelFile file, bool is_held) {
  if (is_held) {
    shared_flocks_.emplace(file.id, file.handle);
  } else {
    shared_flocks_.erase({file.id, file.handle});
  }
}

bool MappedPages::has_shared_flock(FileId file) const {
  const auto first = shared_flocks_.lower_bound({file, FileHandle()});
  return first != shared_flocks_.end() && first->first == file;
}

/// Awaits `writeback` under a lock across all nodes. Two of them could otherwise each compare their
/// page with the store before the other's write.
Task<Status> MappedPages::serialize_writeback(MappedFile& mapped, FileHandle handle,
                                              Task<Status> writeback) {
  constexpr LockOwner kOwner = {LockKind::kWriteback};
  const Credit credit = co_await mapped.writeback_mutex.acquire(1);
  const std::stop_source never_stopped;
  Status status = co_await file_system_.set_lock(handle, {kOwner, {LockType::kExclusive}},
                                                 never_stopped.get_token());
  if (status) status = co_await writeback;
  // A request that has failed may still have taken the lock.
  const Status unlocked = co_await file_system_.set_lock(handle, {kOwner}, {});
  co_return status ? unlocked : status;
}

}  // namespace mayfly
