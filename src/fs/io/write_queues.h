#pragma once

#include <deque>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "base/condition.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// The writes that a node has accepted and not yet stored, by file.
///
/// A file's writes start in order, and one waits for every earlier one that it overlaps. After a
/// failure the file is marked as damaged, its remaining writes are dropped, and the error stays
/// until its last writable handle is removed. Methods run on the executor.
class WriteQueues {
 public:
  WriteQueues(Executor& executor, FileSystem& file_system, uint64_t memory_bytes)
      : executor_(executor), file_system_(file_system), memory_(memory_bytes) {}

  void add_handle(FileHandle handle, FileId file, bool is_writable);

  /// No write through `handle` may be pending.
  void remove_handle(FileHandle handle);

  /// Returns the empty id for a handle that was not added.
  FileId get_file(FileHandle handle) const;

  /// Copies `bytes`. If no memory is free and the file has no pending write that would free some,
  /// it stores them instead. Fails with the error of an earlier write.
  Task<Status> add_write(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes);

  /// Returns whether `file` has a writable handle.
  bool has_queue(FileId file) const { return queues_.contains(file); }

  /// Waits for the writes to `file` that were added before this call.
  Task<> wait_for_writes(FileId file);

  /// Returns the failure of a write to the file, if `handle` is writable.
  Status get_status(FileHandle handle) const;

 private:
  struct Write {
    FileHandle handle;
    uint64_t offset = 0;
    std::vector<std::byte> bytes;
    std::vector<Credit> credits;
    bool has_ended = false;

    uint64_t get_end() const { return offset + bytes.size(); }
  };

  struct Queue {
    FileId file;
    size_t writable_handle_count = 0;
    std::deque<Write> writes;  ///< From the oldest that has not ended.
    uint64_t first_serial = 0;
    size_t started_count = 0;  ///< Of `writes`.
    Status status;
    Condition write_ended;
  };

  struct Handle {
    FileId file;
    bool is_writable = false;
  };

  std::shared_ptr<Queue> find_queue(FileId file) const;
  std::shared_ptr<Queue> find_writable_queue(FileHandle handle) const;
  void start_writes(const std::shared_ptr<Queue>& queue);
  Task<> store_write(std::shared_ptr<Queue> queue, Write& write);

  Executor& executor_;
  FileSystem& file_system_;
  CreditPool memory_;
  absl::flat_hash_map<FileHandle, Handle> handles_;
  absl::flat_hash_map<FileId, std::shared_ptr<Queue>> queues_;
};

}  // namespace mayfly
