#pragma once

#include <map>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/condition.h"
#include "frontend/fuse/operations/owner_ranges.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// The locks on regular files, as they affect the kernel's cache: releasing one writes mappings
/// back, and taking one revalidates. Methods run on the executor.
///
/// That does not suffice for a program that uses a mapping as shared memory, as SQLite does in WAL
/// mode and LMDB always. Each process of such a program keeps a shared `fcntl` lock on one byte,
/// its *presence lock*, which tells a newcomer not to initialize the memory. A node that has
/// modified a file through a mapping under a presence lock *reserves* the file until its last
/// presence lock ends. On other nodes, a lock request of an owner with a presence lock then fails
/// with ENOLCK. An LMDB process that joins makes no lock call after its stores, so its node
/// reserves the file when it grants the presence lock.
class FileLocks {
 public:
  FileLocks(FileSystem& file_system, PageCache& page_cache)
      : file_system_(file_system), page_cache_(page_cache) {}

  /// As `FileSystem::set_lock`.
  Task<Status> set_lock(KernelFile file, FileLock lock, std::stop_token wait);

  /// Releases the `fcntl` locks of a process that closes a descriptor. The kernel has already
  /// written the pages back.
  Task<Status> release_process_locks(KernelFile file, uint64_t owner);

  /// Precedes an unlock or the close of `file`, either of which may end a fence. The stores that
  /// were made under a revoked lock must reach the fence first, whatever their file.
  Task<> discard_fenced_stores(KernelFile file);

  /// Call it after closing the handle of `file`, which releases the locks of open file
  /// descriptions.
  Task<> remove_handle(KernelFile file);

 private:
  /// The oldest lock of an owner, if it covers one byte. It is exclusive during initialization.
  struct PresenceLock {
    uint64_t offset = 0;
    FileHandle handle;
    LockType type = LockType::kUnlocked;  ///< Unlocked while it is being requested.
  };

  struct LockedFile {
    absl::flat_hash_map<uint64_t, PresenceLock> presence_locks;  ///< By owner.
    std::optional<FileHandle> reservation;                       ///< The handle that holds it.
  };

  struct Owner {
    OwnerRanges ranges;
    /// Of `release_inherited_locks`. Its unlocks must not end a lock that is requested meanwhile.
    size_t running_release_count = 0;
  };

  /// Calls `FileSystem::set_lock`, and keeps `owners_` current.
  Task<Status> send_lock(KernelFile file, FileLock lock, std::stop_token wait);
  Task<> release_inherited_locks(KernelFile file);
  void erase_unused_owner(FileId file, uint64_t owner_id);
  PresenceLock* find_presence_lock(FileId file, LockOwner owner);
  bool keeps_presence_lock(FileId file, const FileLock& lock);
  Task<Status> apply_lock(KernelFile file, FileLock lock, std::stop_token wait);
  Task<Status> revalidate_shared_memory(FileId locked_file, LockOwner owner);
  Task<Status> reserve_file(FileId file);
  Task<Status> reserve_lmdb_lock_file(KernelFile file, FileLock lock);
  Task<Status> undo_lock(KernelFile file, FileLock lock);
  Task<Status> check_reservation(KernelFile file, FileLock lock, Attributes attributes);
  Task<> release_unused_reservation(FileId file);

  FileSystem& file_system_;
  PageCache& page_cache_;
  absl::flat_hash_map<FileId, LockedFile> files_;
  absl::flat_hash_set<FileId> ever_locked_files_;        ///< Until their last close.
  std::map<std::pair<FileId, uint64_t>, Owner> owners_;  ///< Of `fcntl` locks.
  Condition release_finished_;
  CreditPool reservation_mutex_{1};
};

}  // namespace mayfly
