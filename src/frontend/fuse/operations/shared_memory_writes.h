#pragma once

#include <absl/container/node_hash_map.h>

#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/operations/client_mutations.h"
#include "frontend/fuse/operations/file_operations.h"

namespace mayfly {

/// Stores the writes that arrive through shared memory, without the kernel's inode lock, and leaves
/// the kernel's inode as a WRITE request would. See journal/shared-memory-writes.md.
///
/// Nothing delays the exit of a process whose request is in shared memory, but the kernel waits for
/// the FLUSH of its descriptor. So each FLUSH is a *barrier*: it waits for the handle's writes in
/// flight, and begins a new *epoch*, in which the queued ones are refused. A client that is still
/// alive repeats its request. Methods run on the executor.
class SharedMemoryWrites final : public ClientMutations {
 public:
  SharedMemoryWrites(FileSystem& file_system, FileOperations& files, PageCache& page_cache,
                     Notifier& notifier)
      : file_system_(file_system), files_(files), page_cache_(page_cache), notifier_(notifier) {}

  Task<Result<ClientWriteResult>> write_bytes(ClientWrite write) override;

  /// Precedes a FLUSH, and serves `kCancelWritesCommand`.
  Task<> run_barrier(FileHandle handle);

  /// Precedes a RELEASE, which must follow without a suspension.
  Task<> remove_handle(FileHandle handle);

  /// Leaves the writes of `handle` to the mount from now on.
  void exclude_handle(FileHandle handle) { handles_[handle].is_excluded = true; }

  /// These surround a SETATTR with a size, up to `PageCache::prepare_forced_reply`.
  void begin_truncate(FileId file);
  void end_truncate(FileId file);

  /// Serves `kAnnounceWatchCommand`. Only the kernel can raise inotify events.
  void disable_writes() { is_disabled_ = true; }

 private:
  struct Handle {
    uint32_t epoch = 0;
    size_t store_count = 0;  ///< Of the writes whose data may still change the file.
    size_t barrier_count = 0;
    bool is_excluded = false;
  };

  /// Exists while a write or a truncate is in progress.
  struct File {
    size_t user_count = 0;
    size_t truncate_count = 0;
    uint64_t ended_truncate_count = 0;
    std::shared_ptr<KernelSize> size;  ///< Is set by the first write.
    uint64_t stored_end = 0;           ///< Of the writes with `stored_end_serial`.
    uint64_t stored_end_serial = 0;
    CreditPool size_mutex{1};
  };

  std::optional<FileHandle> find_handle(const ClientWrite& write) const;
  bool allows_write(FileId file) const;
  /// Changes at the end of each truncate and of each open with O_TRUNC, and when the update for
  /// another node's truncate arrives.
  uint64_t get_truncate_serial(FileId file) const;
  bool is_truncated_since(FileId file, uint64_t serial) const;
  Task<Status> store_bytes(KernelFile file, const ClientWrite& write);
  Task<Status> update_kernel(FileRange range, uint64_t truncate_serial);
  Task<Status> update_kernel_after_truncate(FileRange range);
  Task<> revalidate_kernel_size(FileId file);
  void release_file(FileId file);

  FileSystem& file_system_;
  FileOperations& files_;
  PageCache& page_cache_;
  Notifier& notifier_;
  absl::node_hash_map<FileHandle, Handle> handles_;
  absl::node_hash_map<FileId, File> active_files_;
  bool is_disabled_ = false;
  Condition changed_;
};

}  // namespace mayfly
