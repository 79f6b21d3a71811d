#pragma once

#include <atomic>

#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/operations/file_operations.h"
#include "frontend/fuse/operations/read_destination.h"

namespace mayfly {

/// Serves the reads that bypass the page cache.
///
/// The kernel pins the buffer of such a read. If that is a shared mapping of the mount, an
/// invalidation removes the pinned pages from their file, and the bytes are lost without an error.
/// So while a file may be mapped, a read with O_DIRECT is redirected to the page cache, and the
/// server itself writes the bytes of any other into the mapped file. Methods run on the executor.
class DirectReads {
 public:
  DirectReads(ThreadedExecutor& executor, FileSystem& file_system, FileOperations& files,
              PageCache& page_cache, Notifier& notifier, CallerInspector& inspector,
              uint64_t memory_bytes)
      : executor_(executor),
        file_system_(file_system),
        files_(files),
        page_cache_(page_cache),
        notifier_(notifier),
        inspector_(inspector),
        write_behind_read_memory_(memory_bytes) {}

  void set_mount_device(dev_t device) { mount_device_ = device; }

  /// If the buffer's address is unknown, it fails with EINTR if a page that may be pinned has
  /// been replaced, or has no record in `WrittenPages`.
  Task<Result<ReadReply>> read_file(Caller caller, uint64_t request_id, fuse_file_info info,
                                    uint64_t offset, uint64_t length);

 private:
  Task<Result<ReadResult>> read_bytes(Caller caller, fuse_file_info info, FileRange source,
                                      const ReadDestination& destination);
  Task<ReadDestination> inspect_caller(Caller caller, FileRange source);
  bool may_miss_bytes(const ReadDestination& destination, TimePoint earliest_pin_time);
  Task<Status> write_mapped_buffer(FileRange target, std::span<const std::byte> bytes);

  /// Returns a time before the buffer of the caller's present read was pinned.
  TimePoint record_read_time(Caller caller);

  ThreadedExecutor& executor_;
  FileSystem& file_system_;
  FileOperations& files_;
  PageCache& page_cache_;
  Notifier& notifier_;
  CallerInspector& inspector_;
  /// Bounds the data of the reads that may wait for deferred writes, which need the credit of
  /// `ReadResult` but none of this pool.
  CreditPool write_behind_read_memory_;
  absl::flat_hash_map<pid_t, TimePoint> last_read_times_;
  std::atomic<dev_t> mount_device_ = 0;
};

}  // namespace mayfly
