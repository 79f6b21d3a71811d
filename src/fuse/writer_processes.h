#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "fs/file_system.h"
#include "fuse/process_probe.h"

namespace mayfly {

/// Knows which processes have modified a file through each writable handle, in
/// order to tell the death of one of them from a close. Methods run on the executor.
///
/// A close does not remove a process from a handle's writers, because it may have a duplicate of
/// the descriptor. If it has none, its death sends no FLUSH.
class WriterProcesses {
 public:
  enum class FlushCause : uint8_t {
    kClose,               ///< Or `execve`, or an exit that no signal caused.
    kFirstCloseOfOpener,  ///< A `kClose` of a process that has also written the file.
    kKilledWriter,
    kKilledSyncedWriter,  ///< An fsync has followed all its modifications.
    kNonWriter,  ///< It has only inherited the descriptor, and a writer has yet to close it.
  };

  struct Flush {
    FlushCause cause = FlushCause::kClose;
    ThreadState state = ThreadState::kUnknown;  ///< Of a killed writer.
  };

  Task<> add_handle(FileId file, FileHandle handle, pid_t thread);

  /// Records that the process that opened `handle` has created or truncated the file.
  void record_emptying(FileHandle handle);

  /// Returns a killed state if the file was emptied for a process that died before its first write.
  ThreadState remove_handle(FileId file, FileHandle handle);

  Task<> record_write(FileHandle handle, pid_t thread);

  /// For a write whose request names no thread: from a mapping, or through shared memory.
  void record_write_of_opener(FileHandle handle);

  void record_sync(FileId file);
  Task<Flush> classify_flush(FileHandle handle, pid_t thread);

  /// Records a FLUSH of a handle that may be mapped. The death of its opener may then send no
  /// other.
  void record_mappable_flush(FileId file, FileHandle handle);

  /// Returns a killed state if such an opener has been killed since the last call. The kernel
  /// writes a dying process's dirty pages back before it can be reaped, so call this for each
  /// writeback.
  Task<ThreadState> take_killed_mapper(FileId file);

 private:
  struct Writer {
    bool is_open = true;     ///< Until the process's next FLUSH.
    bool is_synced = false;  ///< An fsync has followed its modifications.
  };

  struct Handle {
    pid_t opener = 0;
    absl::flat_hash_map<pid_t, Writer> writers;
    bool is_unwritten = false;  ///< The open emptied the file, and no write or fsync has followed.
    bool was_closed = false;    ///< By a writer.
    ThreadState holder_state = ThreadState::kUnknown;  ///< The maximum over the non-writers.
  };

  Handle* find_handle(FileHandle handle);
  void add_writer(FileHandle handle, pid_t process);

  ProcessProbe probe_;
  absl::flat_hash_map<FileHandle, Handle> handles_;
  absl::btree_set<std::pair<FileId, FileHandle>> file_handles_;
  absl::btree_map<std::pair<FileId, FileHandle>, pid_t> mappers_;
};

}  // namespace mayfly
