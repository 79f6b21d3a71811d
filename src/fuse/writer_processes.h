#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fs/file_system.h"
#include "fuse/process_probe.h"

namespace mayfly {

/// Knows which processes have modified a file through each writable handle since its last fsync, in
/// order to tell the death of one of them from a close. Methods run on the executor.
///
/// A close does not remove a process from a handle's writers, because it may have a duplicate of
/// the descriptor. If it has none, its death sends no FLUSH.
class WriterProcesses {
 public:
  enum class FlushCause : uint8_t {
    kClose,  ///< Or `execve`, or an exit that no signal caused.
    kKilledWriter,
    kKilledSyncedWriter,  ///< An fsync has followed all its modifications.
    kNonWriter,  ///< It has only inherited the descriptor, and a writer has yet to close it.
  };

  Task<> add_handle(FileHandle handle, pid_t thread);

  /// Records that the process that opened `handle` has created or truncated the file.
  void record_emptying(FileHandle handle);

  /// Returns whether the file was emptied for a process that was killed before its first write.
  bool remove_handle(FileHandle handle);

  Task<> record_write(FileHandle handle, pid_t thread);

  /// For a write whose request names no thread: from a mapping, or through shared memory.
  void record_write_of_opener(FileHandle handle);

  void record_sync(FileHandle handle);
  Task<FlushCause> classify_flush(FileHandle handle, pid_t thread);

 private:
  struct Handle {
    pid_t opener = 0;
    absl::flat_hash_map<pid_t, bool> writers;   ///< True until the process's next FLUSH.
    absl::flat_hash_set<pid_t> synced_writers;  ///< The `writers` before the last fsync.
    bool is_unwritten = false;  ///< The open emptied the file, and no write or fsync has followed.
    bool has_killed_holder = false;
  };

  Handle* find_handle(FileHandle handle);
  void add_writer(FileHandle handle, pid_t process);

  ProcessProbe probe_;
  absl::flat_hash_map<FileHandle, Handle> handles_;
};

}  // namespace mayfly
