#pragma once

#include <absl/container/node_hash_map.h>

#include "frontend/fuse/operations/file_operations.h"
#include "frontend/fuse/operations/hidden_write_errors.h"
#include "frontend/fuse/operations/namespace_operations.h"
#include "frontend/fuse/operations/shared_memory_writes.h"

namespace mayfly {

/// Corrects two effects of the kernel's `fuse_direct_IO`, which serves AIO, io_uring and, in the
/// cached mode, O_DIRECT. Methods run on the executor.
///
/// - It sends all requests of a call at once, so those of an append must be stored in their order.
/// - After a failed write beyond its size it truncates the file to that size, which may lack the
///   writes of other nodes. That request equals the one of an `ftruncate`.
///
/// It also reports the `HiddenWriteErrors` of synchronous calls, and orders the kernel's requests
/// with `SharedMemoryWrites`.
class WriteGuard {
 public:
  WriteGuard(FileSystem& file_system, FileOperations& files, WriteCalls& calls,
             SharedMemoryWrites& shared_writes, NamespaceOperations& names, PageCache& page_cache,
             KernelDescriptors& descriptors, CallerInspector& inspector)
      : file_system_(file_system),
        files_(files),
        calls_(calls),
        shared_writes_(shared_writes),
        names_(names),
        page_cache_(page_cache),
        descriptors_(descriptors),
        inspector_(inspector) {}

  /// Call it in the order of the kernel's requests.
  Task<Result<size_t>> write_file(fuse_file_info info, pid_t thread, uint64_t offset,
                                  FuseChannel::Payload payload);

  /// Skips a truncate that may be the rollback of a write, and fails with EINTR if it would have
  /// changed the size.
  Task<Result<Attributes>> set_attributes(Caller caller, FileId file, struct stat values,
                                          int fields, std::optional<FileHandle> handle);

  /// Precedes the successful reply to a `set_attributes` with a size.
  void finish_truncate(FileId file) { shared_writes_.end_truncate(file); }

  /// These serve `kCancelWritesCommand` and `kAnnounceWatchCommand`.
  Task<Result<IoctlReply>> cancel_writes(fuse_file_info info);
  Task<Result<IoctlReply>> announce_watch();

  Task<Status> flush_file(fuse_file_info info, pid_t thread);
  Task<Status> sync_file(fuse_file_info info);
  Task<Status> release_file(fuse_file_info info);

 private:
  /// The kernel's inode lock serializes appends, so all requests in a queue belong to one call.
  struct AppendQueue {
    CreditPool mutex{1};
    size_t request_count = 0;
    Status status;
  };

  Task<Result<size_t>> append_in_order(FileHandle handle, size_t length,
                                       Task<Result<size_t>> append);
  Task<Result<Attributes>> change_attributes(Caller caller, FileId file, struct stat values,
                                             int fields, std::optional<FileHandle> handle);
  Task<bool> is_in_asynchronous_call(pid_t thread);
  Task<Result<bool>> may_be_rollback(pid_t thread, FileId file, FileHandle handle, uint64_t size);

  FileSystem& file_system_;
  FileOperations& files_;
  WriteCalls& calls_;
  SharedMemoryWrites& shared_writes_;
  NamespaceOperations& names_;
  PageCache& page_cache_;
  KernelDescriptors& descriptors_;
  CallerInspector& inspector_;
  absl::node_hash_map<FileHandle, AppendQueue> append_queues_;
  absl::node_hash_map<FileHandle, HiddenWriteErrors> hidden_errors_;
  absl::flat_hash_map<FileHandle, uint64_t> failed_write_ends_;  ///< Since the last truncate.
};

}  // namespace mayfly
