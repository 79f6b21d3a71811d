#pragma once

#include <atomic>
#include <functional>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "frontend/fuse/inspection/writer_processes.h"
#include "frontend/fuse/mount/channel.h"
#include "frontend/fuse/mount/client_interface.h"
#include "frontend/fuse/mount/reply.h"
#include "frontend/fuse/operations/file_locks.h"
#include "frontend/fuse/operations/kernel_files.h"
#include "frontend/fuse/operations/locks_from_end.h"
#include "frontend/fuse/operations/path_resolver.h"
#include "frontend/fuse/operations/write_calls.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// The FUSE operations on regular files. Methods run on the executor.
///
/// From Linux 6.6, `read` and `write` bypass the page cache. Older kernels cannot map such a
/// descriptor, so there O_RDONLY, and O_RDWR without O_APPEND, use the page cache, unless the
/// client library has opened them with `kDirectOpenFlag`.
class FileOperations final : public KernelFiles {
 public:
  FileOperations(FileSystem& file_system, PathResolver& resolver, PageCache& page_cache,
                 CallerInspector* inspector = nullptr, WriteCalls* write_calls = nullptr,
                 LocksFromEnd* locks_from_end = nullptr)
      : file_system_(file_system),
        resolver_(resolver),
        page_cache_(page_cache),
        locks_(file_system, page_cache),
        write_calls_(write_calls),
        locks_from_end_(locks_from_end),
        writers_(inspector) {}

  /// Makes all files bypass the page cache, apart from their mappings. Thread-safe.
  void enable_direct_reads() {
    uses_direct_reads_ = true;
    page_cache_.record_explicit_invalidation();
  }

  /// Thread-safe.
  void set_mount_device(dev_t device) { writers_.set_mount_device(device); }

  void set_read_mount_filter(std::function<bool(FileId)> is_open_on_read_mount) {
    is_open_on_read_mount_ = std::move(is_open_on_read_mount);
  }

  bool uses_direct_reads() const { return uses_direct_reads_; }

  KernelFile get_file(const fuse_file_info& info) const { return files_.at(info.fh); }

  WriterProcesses& get_writers() { return writers_; }

  /// Returns whether the kernel would refuse to map `file`, or drop pages that may be pinned.
  bool needs_cached_descriptor(KernelFile file) const;

  /// Records that a descriptor that bypasses the page cache replaces that of `handle`.
  void mark_direct(FileHandle handle) { files_.at(handle.value).is_direct = true; }

  /// Serves `kWriteBackCommand`.
  Task<Result<IoctlReply>> write_back_mappings(uint64_t inode_number);

  Task<Result<Attributes>> get_attributes(Caller caller, FileId file);
  Task<Result<Attributes>> get_open_file_attributes(Caller caller, fuse_file_info info);
  Task<Result<CreateReply>> create_file(Caller caller, FileId directory, std::string name,
                                        mode_t mode, int flags);

  /// Serves `kCreateAheadCommand`.
  Task<Result<IoctlReply>> create_ahead(Caller caller, uint64_t directory_inode);

  /// See `AnnouncedCalls::AbandonHandler`.
  Task<> abandon_create(AnnouncedCalls::DeferredCreate create, bool has_process_ended);

  Task<Result<OpenReply>> open_file(Caller caller, FileId file, int flags);
  Task<Result<ReadReply>> read_pages(fuse_file_info info, pid_t thread, uint64_t offset,
                                     uint64_t length);
  Task<Result<size_t>> write_file(fuse_file_info info, WriteAttempt& attempt,
                                  FuseChannel::Payload payload);
  Task<Status> allocate_range(fuse_file_info info, pid_t thread, int mode, uint64_t offset,
                              uint64_t length);
  Task<Status> sync_file(fuse_file_info info);
  Task<> record_truncate(FileHandle handle, pid_t thread) {
    return writers_.record_write(handle, thread);
  }

  /// Serves `kSetAppendModeCommand`.
  Task<Result<IoctlReply>> set_append_mode(Caller caller, fuse_file_info info, AppendMode mode);

  /// Handles the close of one descriptor: publishes writes and drops the process's POSIX locks.
  Task<Status> flush_file(fuse_file_info info, pid_t thread);

  /// Handles the end of the last descriptor or mapping, which also drops an flock lock.
  Task<Status> release_file(fuse_file_info info);

  /// With `should_wait`, waits for conflicting locks until `interruption` is stopped.
  Task<Status> set_lock(fuse_file_info info, FileLock lock, bool should_wait, pid_t thread,
                        std::stop_token interruption);
  Task<Result<std::optional<FileLock>>> test_lock(Caller caller, FileHandle handle, FileLock lock);

  bool may_be_mapped(FileId file) const override { return page_cache_.may_be_mapped(file); }
  bool has_handle(FileId file, FileHandle handle) const override;
  Task<> revalidate_after_read(FileHandle handle, uint64_t end) override;
  bool is_kernel_current(const Attributes& attributes) const override {
    return page_cache_.is_kernel_current(attributes);
  }
  bool is_catching_up() const override { return page_cache_.is_catching_up(); }
  Task<> catch_up() override { return page_cache_.catch_up(); }
  void add_mapped_files(pid_t process, const ipc::MappedFileTable& table) override {
    writers_.add_mapped_files(process, table);
  }
  Task<> remove_mapped_files(pid_t process, const ipc::MappedFileTable& table) override {
    return writers_.remove_mapped_files(process, table);
  }
  void record_handle_write(FileHandle handle) { writers_.record_write_of_opener(handle); }

 private:
  Task<Result<Attributes>> revalidate_for_reading(KernelFile file, bool may_have_inode_lock);

  /// Fails with `kCreateDeferred` instead of keeping other threads waiting for the kernel's lock.
  Task<Result<OpenedFile>> create_or_defer(Caller caller, EntryName name, mode_t mode, int flags);
  Task<Result<OpenedFile>> create_entry(AnnouncedCalls::DeferredCreate create);

  /// Returns the file of the caller's `kCreateAheadCommand`, with its current attributes.
  Task<Result<OpenedFile>> take_created_file(Caller caller);

  Task<Result<LockRange>> correct_lock_range(FileId file, FileLock lock, pid_t thread);

  /// As `sync_file`, but waits for no page lock.
  Task<Status> sync_handle(fuse_file_info info);
  Task<Status> collect_unmapped_stores(KernelFile file, int flags);
  Task<Result<OpenReply>> register_file(Caller caller, OpenedFile opened, int flags,
                                        bool has_emptied_file);
  Task<> mark_killed_writer(KernelFile file, ThreadState state, bool is_synced = false);

  FileSystem& file_system_;
  PathResolver& resolver_;
  PageCache& page_cache_;
  FileLocks locks_;
  WriteCalls* const write_calls_;  ///< WRITE requests need it.
  LocksFromEnd* const locks_from_end_;
  WriterProcesses writers_;
  absl::btree_map<std::pair<uint64_t, pid_t>, AppendMode> append_modes_;  ///< By handle and thread.
  std::function<bool(FileId)> is_open_on_read_mount_ = [](FileId) { return false; };
  std::atomic<bool> uses_direct_reads_ = false;
  CreditPool resident_overflow_{1};  ///< Using a payload in a file makes it resident.
  absl::flat_hash_map<uint64_t, KernelFile> files_;  ///< By handle.
};

}  // namespace mayfly
