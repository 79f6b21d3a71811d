#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Finds the files that are unclosed on this node although their inodes show no unsynced writes.
///
/// An inode counts the close of any descriptor as a sync. It also knows nothing of handles that
/// have not written, of dirty pages, or of the write-behind buffer.
class OpenHandles {
 public:
  explicit OpenHandles(const StagingEnvironment& environment) : environment_(environment) {}

  // The methods ignore a `handle` that has not been added.
  void add_handle(FileHandle handle, FileId file) { handles_[handle] = {file}; }
  void remove_handle(FileHandle handle) { handles_.erase(handle); }

  /// `is_writeback` is set if the bytes come from a mapping.
  void begin_write(FileHandle handle, bool is_writeback);
  void end_write(FileHandle handle, bool is_writeback, bool has_stored_data);

  /// Records the close of a descriptor that may have a duplicate.
  void record_flush(FileHandle handle);
  void record_last_close(FileHandle handle);
  void record_sync(FileHandle handle);

  /// Extends an fsync to the writes through all handles of `file`.
  void record_file_sync(FileId file);

  /// Returns whether a handle has written `file`, and no fsync or last close has followed.
  bool has_unsynced_writes(FileId file) const;

  /// Returns the unclosed ones among the files that `is_selected`, whose mutations must be delayed
  /// meanwhile. It waits for the releases that may follow a close, and has dirty pages written
  /// back; a file counts as unclosed if either times out. `marker_files` is as in `ConfirmLock`.
  Task<std::vector<FileId>> find_unclosed_files(std::function<bool(FileId)> is_selected,
                                                absl::flat_hash_set<FileId> marker_files);

 private:
  enum class State : uint8_t { kUnwritten, kWritten, kSynced, kClosed };
  struct Handle {
    FileId file;
    State state = State::kUnwritten;
    /// Pending writes whose system call or store instruction has already completed.
    uint32_t buffered_write_count = 0;
    TimePoint release_deadline = TimePoint::min();  ///< Set by a close, until the next write.
  };
  using FileSet = absl::flat_hash_set<FileId>;

  Handle* find_handle(FileHandle handle);
  bool is_buffered(bool is_writeback) const {
    return is_writeback || environment_.has_write_behind;
  }
  Task<> write_back_mappings(FileId file, bool may_be_inode_locked,
                             std::shared_ptr<FileSet> pending_files);

  const StagingEnvironment& environment_;
  absl::flat_hash_map<FileHandle, Handle> handles_;  ///< The writable ones.
};

}  // namespace mayfly::staging
