#pragma once

#include "fs/api/client.h"
#include "fs/io/write_filter.h"
#include "fs/io/writes.h"

namespace mayfly {

/// The operations on one handle. Each runs all its attempts, within `limits`.
class OpenFile {
 public:
  OpenFile(Client& client, FileHandle handle, FileRef file, bool is_writable,
           CallingProcess opener);

  FileState& get_state() const { return *file_; }

  /// Registers the handle with the inode's primary, and returns the current attributes.
  Task<Result<Attributes>> open(OpenOptions options, RetryLimits limits);

  /// Records that the handle's open has created the file.
  void record_creation();

  /// Makes the opener's fence apply to all writebacks of the file, if `options` allow a mapping.
  void add_writable_opener(const OpenOptions& options);

  // See the methods of `FileSystem`.
  Task<Result<ReadResult>> read(uint64_t offset, uint64_t length, RetryLimits limits);
  Task<Result<ReadResult>> read_for_comparison(uint64_t offset, uint64_t length,
                                               RetryLimits limits);
  Task<Status> write(uint64_t offset, std::span<const std::byte> bytes, WriteFilter filter,
                     RetryLimits limits);
  Task<Result<uint64_t>> append(std::span<const std::byte> bytes,
                                std::optional<ByteRange>* stored_prefix, RetryLimits limits);
  Task<Status> allocate(Allocation allocation, RetryLimits limits);
  Task<Result<Attributes>> truncate(AttributeChange change, RetryLimits limits);
  Task<Status> link(LinkFile request, PathLeaseFlag was_path_leased, RetryLimits limits);
  Task<Status> flush(CloseState next_state, RetryLimits limits);
  Task<Status> sync(RetryLimits limits);
  Task<Status> set_lock(FileLock lock, std::stop_token wait, RetryLimits limits);
  Task<Result<std::optional<FileLock>>> test_lock(FileLock lock, RetryLimits limits);
  Task<Status> close(RetryLimits limits);

 private:
  /// Applies the fence to the locks of this handle and of the session of `process`.
  Status check_access(CallingProcess process) const;
  template <typename Attempt>
  auto retry_with_locks(RetryLimits limits, Attempt attempt);

  /// As `track_write`, and also records the write for this handle. Only one that `stores_data` can
  /// complete the file of a dead writer.
  template <typename T>
  Task<T> run_write(Task<T> write, bool stores_data = false);

  void remove_writable_opener();
  /// Awaits `truncate` once the primary knows that the file has unsynced modifications.
  template <typename T>
  Task<T> run_as_writer(Task<T> truncate, RequestScope scope);

  void mark_modified();
  void record_append(uint64_t offset);
  Task<Status> truncate_on_open(RequestScope scope);
  /// Awaits `publication`, which is `publish_sync` or `publish_last_close`.
  Task<Status> sync_modifications(Task<Status> publication, RetryLimits limits);
  Task<Status> publish_sync(RetryLimits limits);
  Task<Status> publish_last_close(RetryLimits limits);

  Task<Status> wait_for_release(Task<Status> release, Deadline deadline);

  Client& client_;
  const FileHandle handle_;
  FileRef file_;
  bool is_writable_;
  bool is_opener_listed_ = false;
  bool is_registered_reader_ = false;  ///< See `UserRegistry`.
  const CallingProcess opener_;  ///< Stands for the caller of a writeback or a background write.
  bool is_opening_ = false;      ///< Stays set if `open` fails, so that `close` does not wait.
  /// Only the flush of such a handle clears the marks of dead writers.
  bool has_unsynced_modifications_ = false;
  HandleState state_;
  WriteEnds write_ends_;
  /// The inode's `kill_count` if it had a dead writer at the open, until the mark is cleared.
  std::optional<uint32_t> kill_count_;
};

}  // namespace mayfly
