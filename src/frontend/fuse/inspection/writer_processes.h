#pragma once

#include <atomic>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "frontend/fuse/inspection/caller_inspector.h"
#include "frontend/fuse/inspection/file_holders.h"
#include "frontend/fuse/inspection/process_probe.h"
#include "frontend/fuse/mount/mapped_file_table.h"
#include "frontend/fuse/page_cache/mapped_pages.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// Knows which processes have opened each writable handle or modified its file through it, in order
/// to tell the death of one of them from a close. Methods run on the executor.
///
/// A close does not remove a process from a handle's writers, because it may have a duplicate of
/// the descriptor. If it has none, its death sends no FLUSH.
class WriterProcesses {
 public:
  enum class FlushCause : uint8_t {
    kClose,      ///< Or `execve`, or an exit that no signal caused.
    kLastClose,  ///< A `kClose` that leaves no descriptor or mapping of the handle.
    kKilledWriter,
    kKilledSyncedWriter,  ///< An fsync has followed all its modifications.
    kNonWriter,  ///< It has only inherited the descriptor, and a writer has yet to close it.
  };

  struct Flush {
    FlushCause cause = FlushCause::kClose;
    ThreadState state = ThreadState::kUnknown;  ///< Of a killed writer.
  };

  /// Without an `inspector`, no close is known to be the last.
  explicit WriterProcesses(CallerInspector* inspector) : inspector_(inspector) {}

  /// Thread-safe.
  void set_mount_device(dev_t device) { mount_device_ = device; }

  /// As in `KernelFiles`.
  void add_mapped_files(pid_t process, const ipc::MappedFileTable& table);
  Task<> remove_mapped_files(pid_t process, const ipc::MappedFileTable& table);

  Task<> add_handle(KernelFile file, pid_t thread, bool has_preloaded_opener);

  /// Records that the process that opened `handle` has created or truncated the file.
  void record_emptying(FileHandle handle);

  /// Returns a killed state if the file was emptied for a process that died before its first write.
  ThreadState remove_handle(FileId file, FileHandle handle);

  Task<> record_write(FileHandle handle, pid_t thread);

  /// As `record_write`, for a known `process`. 0 stands for the handle's opener.
  void add_writer(FileHandle handle, pid_t process);

  /// Returns the writable handle of `file` that `process` has opened, unless it may have several.
  std::optional<FileHandle> find_only_handle(FileId file, pid_t process) const;

  /// For a write whose request names no thread.
  void record_write_of_opener(FileHandle handle);

  /// The kernel sends the stores of all mappings of `file` through the last mapped `handle`, so any
  /// process that can have mapped the file may have made them.
  void record_writeback(FileId file, FileHandle handle);

  /// Returns whether a mapping of `handle` may ever have been written back.
  bool has_writeback(FileHandle handle);

  void record_sync(FileId file);
  Task<Flush> classify_flush(FileHandle handle, pid_t thread);

  /// Returns a killed state if a process that has closed its descriptor of a mapping of `file`, and
  /// so sends no further FLUSH, has been killed since the last call. The kernel writes a dying
  /// process's dirty pages back, so call this for each writeback.
  Task<ThreadState> take_killed_mapper(FileId file);

  /// Precedes `remove_handle`. The writebacks of a mapping precede the release of its handle, so
  /// later ones are not those of its dead opener. Returns a killed state if a process has died with
  /// a mapping of the file, and earlier writebacks must be its own.
  Task<ThreadState> settle_mappers(FileHandle handle);

  /// Returns whether /proc shows a known user of a mapping of `file` waiting for its writeback.
  Task<bool> is_writeback_awaited(FileId file);

 private:
  struct Writer {
    bool is_open = true;     ///< Until the process's next FLUSH.
    bool is_synced = false;  ///< An fsync has followed its modifications.
    bool has_written = true;
  };

  struct Handle {
    FileId file;
    bool is_mappable = false;
    bool has_preloaded_opener = false;  ///< Its session, if it has one, reports its mappings.
    pid_t opener = 0;
    pid_t last_process_id = 0;  ///< See `HolderSearch`.
    absl::flat_hash_map<pid_t, Writer> writers;
    absl::flat_hash_map<pid_t, std::shared_ptr<const MapperProbe>> mappers;
    bool is_unwritten = false;   ///< The open emptied the file, and no write or fsync has followed.
    bool has_writeback = false;  ///< Of the file.
    bool has_unsynced_writeback = false;               ///< Of the file.
    bool has_opener_closed = false;                    ///< Any descriptor. Until then it has one.
    ThreadState holder_state = ThreadState::kUnknown;  ///< The maximum over the non-writers.
  };

  struct ClientSession {
    const ipc::MappedFileTable* mapped_files = nullptr;
    std::shared_ptr<const MapperProbe> mapper;       ///< An `execve` ends the session too.
    ThreadState exit_state = ThreadState::kUnknown;  ///< As a FLUSH has shown it.
    /// The mapped files of which the process has closed a descriptor or is a storing client, until
    /// its end has been judged for them. The FLUSH of its exit does that for the others.
    absl::flat_hash_set<FileId> unsettled_files;

    void add_unsettled_file(FileId file);
    bool has_unsettled_mapping(FileId file) const {
      return mapped_files->contains(file) && mapped_files->is_ending == 0 &&
             unsettled_files.contains(file);
    }
  };

  bool has_reported_mapping(FileId file, pid_t process) const;
  std::optional<pid_t> find_only_mapper(FileId file);
  std::vector<pid_t> list_storing_clients(FileId file) const;
  void forget_storing_clients(FileId file);
  void forget_unmapped_stores(FileId file, pid_t process);
  void record_client_flush(FileId file, pid_t process, ThreadState state);
  ClientSession* find_session(pid_t process, const ipc::MappedFileTable* table);
  Task<ThreadState> read_client_state(FileId file, pid_t process);
  Task<ThreadState> take_killed_client(FileId file, pid_t process);
  ThreadState take_ended_clients(FileId file);

  Task<bool> try_add_reported_mapper(FileHandle handle, pid_t process);
  std::vector<Handle*> get_handles(FileId file);
  Flush record_flush(Handle& handle, pid_t process, ThreadState state);
  /// `thread` is 0 if `process` is exiting.
  Task<FileHolder> find_holder(const Handle& handle, pid_t process, pid_t thread);
  Task<> add_mapper(FileHandle handle, pid_t process);
  Task<> watch_forked_mapper(std::weak_ptr<const MapperProbe> mapper);
  Handle* find_handle(FileHandle handle);

  CallerInspector* const inspector_;
  std::atomic<dev_t> mount_device_ = 0;
  ProcessProbe probe_;
  absl::flat_hash_map<FileHandle, Handle> handles_;
  absl::btree_set<std::pair<FileId, FileHandle>> file_handles_;
  absl::flat_hash_map<pid_t, ClientSession> sessions_;
  /// The clients that were the only mapper of the file at a writeback that no sync has followed.
  absl::btree_set<std::pair<FileId, pid_t>> storing_clients_;
  /// The killed clients whose sessions have ended, and whose writebacks may still arrive.
  absl::btree_map<std::pair<FileId, pid_t>, ThreadState> killed_clients_;
  /// The handles of a process share one, since it has a descriptor.
  absl::flat_hash_map<pid_t, std::weak_ptr<const MapperProbe>> mapper_probes_;
};

}  // namespace mayfly
