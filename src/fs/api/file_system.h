#pragma once

#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/credit_pool.h"
#include "base/data_map.h"
#include "base/result.h"
#include "base/task.h"
#include "cluster/placement/layout.h"
#include "fs/namespace/directory_cursor.h"
#include "metadata/protocol/attributes.h"
#include "metadata/protocol/byte_mask.h"
#include "metadata/protocol/file_lock.h"
#include "metadata/protocol/mount_action.h"

namespace mayfly {

struct AppendCall;
class ChainedWrite;

/// An open file of this node.
using FileHandle = Id<struct FileHandleTag, uint64_t>;

struct OpenOptions {
  bool is_writable = false;
  bool truncates = false;     ///< O_TRUNC.
  bool is_exclusive = false;  ///< O_EXCL; for `create_file` only.
  bool ignores_size = false;  ///< Attributes as of `get_attributes_for_opening` suffice.
  /// `create_file` opens an existing file only if its mode grants this access to `user`.
  int required_access = 0;
  uid_t user = 0;
  bool is_probe = false;  ///< With `is_exclusive`: the application has not asked for O_EXCL.
};

struct OpenedFile {
  FileHandle handle;
  Attributes attributes;
};

struct WholeFile {
  uint32_t mode = 0;
  int64_t mtime_ns = 0;
  std::span<const std::byte> contents;  ///< At most `kMaxIoSize` bytes and one chunk.
};

/// What the range of a write must hold.
struct WriteCondition {
  /// One for each written byte, with zeros for a hole. If it is empty, the range must be a hole.
  std::span<const std::byte> expected_bytes;
  const ByteMask* mask = nullptr;  ///< If set, only its offsets are compared and written.
};

/// The arguments of `fallocate`.
struct Allocation {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool keeps_size = false;
  bool erases_data = false;  ///< The range reads as zeros afterwards.
  bool is_hole = false;      ///< The caller does not intend to write the range.
};

struct ReadResult {
  uint64_t length = 0;  ///< Less than requested only at the end of the file.
  BlockList blocks;     ///< Verified. The rest of the `length` bytes are holes.
  Credit credit;        ///< Other reads and writes wait for it: do not hold it across one.
};

/// Bytes of file data as an application counts them: one copy.
struct FileSystemUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

/// After a successful call, says whether `EntryCondition::directory_path` is known to have led to
/// the directory when the call took effect. It is shared, because a request can outlive its call.
using PathLeaseFlag = std::shared_ptr<bool>;

/// File semantics for all front ends of one node (see docs/semantics.md). Methods run on the
/// executor and may overlap freely. They hide failover, and fail with POSIX errno values: ENOSPC,
/// EROFS with too few nodes, EIO after the I/O timeout, and ESTALE for a `FileId` whose inode has
/// been freed, after which the caller repeats its lookup. A mutation that fails with EIO may still
/// take effect, and a failed write may have written a part of its range.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  /// The size covers the writes that have returned on any node. While this node has only writable
  /// handles of the file, it may lack those that other nodes have not flushed.
  virtual Task<Result<Attributes>> look_up(FileId directory, std::string name) = 0;
  virtual Task<Result<Attributes>> get_attributes(FileId file) = 0;

  /// As `look_up`, for a caller that reads the file next: a small file's data comes with the reply.
  virtual Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) = 0;

  /// As `look_up` and `get_attributes`, but without other nodes' unflushed writes. While this node
  /// has the file open for writing, the size, times and version may lack all their writes: further
  /// opens then send no message. The times of a directory may be of any age, so a path walk sends
  /// no message for them.
  virtual Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) = 0;
  virtual Task<Result<Attributes>> get_attributes_for_opening(FileId file) = 0;

  /// Returns true only if both names referred to one file at one instant of the call. It is false
  /// too if the file is recalled meanwhile.
  virtual Task<Result<bool>> are_hard_links(FileId directory, std::string name,
                                            FileId other_directory, std::string other_name) = 0;

  /// As `get_attributes`, with the annotation of the same state of the inode.
  virtual Task<Result<AnnotatedAttributes>> get_annotated_attributes(FileId file) = 0;

  /// As `get_attributes`, but the size always covers the unflushed writes of all nodes. That costs
  /// a call to each writer if other nodes write.
  virtual Task<Result<Attributes>> measure_attributes(FileId file) = 0;

  /// As `get_attributes`, but first collects the size from every node that has the file open for
  /// writing, and drops the registrations of those that have closed it. The times of a directory
  /// cover the completed changes of all nodes.
  virtual Task<Result<Attributes>> collect_attributes(FileId file) = 0;

  /// Returns once the mounts of the members that have `file` open have performed `action`.
  virtual Task<Status> update_mounts(FileId file, MountAction action) = 0;

  virtual Task<Result<Attributes>> set_attributes(FileId file, AttributeChange change) = 0;

  virtual Task<Result<Attributes>> make_directory(FileId directory, std::string name,
                                                  uint32_t mode) = 0;
  virtual Task<Result<Attributes>> make_symlink(FileId directory, std::string name,
                                                std::string target) = 0;

  /// Creates a FIFO or a socket. The store holds only its name and attributes.
  virtual Task<Result<Attributes>> make_special_file(FileId directory, std::string name,
                                                     FileType type, uint32_t mode) = 0;

  /// Gives `file` a further name. Fails with EPERM for a directory, with EMLINK at `kMaxLinkCount`,
  /// and with ESTALE if it has no name.
  virtual Task<Result<Attributes>> make_link(FileId directory, std::string name, FileId file) = 0;

  virtual Task<Result<std::string>> read_symlink(FileId file) = 0;
  virtual Task<Status> unlink_file(FileId directory, std::string name) = 0;
  virtual Task<Status> remove_directory(FileId directory, std::string name) = 0;

  /// As `unlink_file`, but fails with ECANCELED unless `condition` holds.
  virtual Task<Status> unlink_file_if(FileId directory, std::string name,
                                      EntryCondition condition) = 0;

  /// As `remove_directory`, but fails with ECANCELED if the name refers to another than `expected`.
  virtual Task<Status> remove_directory_if(FileId directory, std::string name, FileId expected) = 0;

  /// As `remove_directory`, but also fails with ENOTEMPTY if the directory has an annotation.
  virtual Task<Status> remove_unannotated_directory(FileId directory, std::string name) = 0;

  /// As `rename_file`, but fails with ECANCELED unless `condition` holds for the new name.
  /// `was_path_leased` may be null.
  virtual Task<Status> rename_file_if(FileId directory, std::string name, FileId new_directory,
                                      std::string new_name, EntryCondition condition,
                                      PathLeaseFlag was_path_leased) = 0;

  /// Fails with EEXIST if the new name exists and `may_replace` is false.
  virtual Task<Status> rename_entry(FileId directory, std::string name, FileId new_directory,
                                    std::string new_name, bool may_replace) = 0;

  /// As `rename_entry`, but fails with ECANCELED unless the new name refers to `expected`.
  virtual Task<Status> replace_entry(FileId directory, std::string name, FileId new_directory,
                                     std::string new_name, FileId expected) = 0;

  /// As `rename_entry`, but fails with EISDIR if the old name is a directory.
  virtual Task<Status> rename_file(FileId directory, std::string name, FileId new_directory,
                                   std::string new_name, bool may_replace) = 0;

  /// Returns the next entries, in no particular order and without "." and "..", and advances
  /// `cursor`. An empty result is the end of the listing. Unavailable shards are listed last.
  virtual Task<Result<std::vector<DirectoryEntry>>> read_directory(DirectoryCursor& cursor) = 0;

  /// Returns up to `max_count` entries that follow `after_name`. The cost depends on `max_count`
  /// and on the number of shards, not on the directory's size. Fails if a shard is unavailable.
  virtual Task<Result<DirectoryPage>> read_sorted_entries(FileId directory, std::string after_name,
                                                          uint32_t max_count) = 0;

  /// Creates and opens a regular file, or opens the existing one. Fails with EISDIR if the name is
  /// a directory and with EEXIST if it has any other type.
  virtual Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                               OpenOptions options) = 0;
  virtual Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) = 0;

  /// Creates a closed regular file atomically, with one mutation. Fails with EEXIST if the name
  /// exists. `file.contents` must stay valid until the task ends.
  virtual Task<Status> create_whole_file(FileId directory, std::string name, WholeFile file) = 0;

  /// Returns a handle for `set_lock` and `close_file`. It does not keep `directory` from removal.
  virtual Result<FileHandle> open_directory(FileId directory) = 0;

  /// Creates a writable file that no lookup finds. It is freed when it is closed or this node is
  /// evicted, unless `link_file` has been called with the same `directory` and `name`.
  virtual Task<Result<OpenedFile>> create_unnamed_file(FileId directory, std::string name,
                                                       uint32_t mode) = 0;

  /// Atomically gives an unnamed file its name and `annotation`, replacing any file of that name.
  /// Fails with ECANCELED unless `condition` holds, and may then be repeated. No write may be in
  /// flight, and `handle` is read-only from the first call on. `was_path_leased` may be null.
  virtual Task<Status> link_file(FileHandle handle, FileId directory, std::string name,
                                 std::string annotation, EntryCondition condition,
                                 PathLeaseFlag was_path_leased) = 0;

  /// Returns the writes that have returned on any node, and never zeros in place of a write or an
  /// append in flight that extends the file. Fails with EIO, as opening does, for a damaged file.
  virtual Task<Result<ReadResult>> read_file(FileHandle handle, uint64_t offset,
                                             uint64_t length) = 0;

  /// As `read_file`, for bytes that no program receives. It reports no `DamageEvent::kRead`.
  virtual Task<Result<ReadResult>> read_for_comparison(FileHandle handle, uint64_t offset,
                                                       uint64_t length) = 0;

  /// Searches `range`, which must not be empty, from its start for the chunks that have data. The
  /// cost depends on those and on the number of shards, not on the holes. The result holds only for
  /// a file that did not change during the call.
  virtual Task<Result<DataMap>> find_data(FileId file, ByteRange range) = 0;

  /// Succeeds once two nodes hold all of `bytes`, which must stay valid until then. With
  /// `link`, it fails with ECANCELED and stores nothing if the preceding piece fails.
  virtual Task<Status> write_file(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes,
                                  ChainedWrite* link = nullptr) = 0;

  /// As `write_file`, but changes only the offsets in `mask`, which starts at or before `offset`.
  virtual Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                          std::span<const std::byte> bytes,
                                          const ByteMask& mask) = 0;

  /// As `write_file`, but each chunk's primary stores its part only if `condition` holds for it.
  /// The parts are written in ascending order. A refusal gives ECANCELED if nothing was stored, and
  /// EALREADY if an earlier part, or an attempt before an eviction, may have been.
  virtual Task<Status> write_file_if(FileHandle handle, uint64_t offset,
                                     std::span<const std::byte> bytes,
                                     WriteCondition condition) = 0;

  /// Writes `bytes` at the end of the file, apart from all other appends. Returns their offset.
  /// After ENOSPC, `*stored_prefix` is the range of the leading `bytes` that the file keeps, which
  /// may be empty. It has no value if that is unknown, as after an eviction.
  virtual Task<Result<uint64_t>> append_file(FileHandle handle, std::span<const std::byte> bytes,
                                             std::optional<ByteRange>* stored_prefix = nullptr) = 0;

  /// Makes this node's next appends to the file of `handle` a part of `call`, which may be null.
  virtual void set_append_call(FileHandle handle, std::shared_ptr<AppendCall> call) = 0;

  /// Returns whether `write_file` may return before its bytes are stored.
  virtual bool has_write_behind() const { return false; }

  /// Implements `fallocate`. It reserves no space, but fails with ENOSPC if `get_usage` shows too
  /// little for the part of the range beyond the size. It never shrinks the file.
  virtual Task<Status> allocate_range(FileHandle handle, Allocation allocation) = 0;

  /// As `set_attributes` with a size, for `ftruncate`: it counts as a write through `handle`.
  virtual Task<Result<Attributes>> truncate_file(FileHandle handle, AttributeChange change) = 0;

  /// Publishes the size and mtime that result from this node's completed writes. It stands for
  /// the close of a descriptor, which `close_file` follows unless there are duplicates.
  virtual Task<Status> flush_file(FileHandle handle) = 0;

  /// As `flush_file`, if no other descriptor or mapping refers to `handle`. The file then counts as
  /// closed even if this node is evicted just before `close_file`.
  virtual Task<Status> flush_last_descriptor(FileHandle handle) = 0;

  /// As `flush_file`, for an fsync. It covers all of this node's handles, which remain unclosed.
  virtual Task<Status> sync_file(FileHandle handle) { return flush_file(handle); }

  /// Flushes and releases `handle`, which is invalid afterwards even if the flush fails. Releases
  /// the locks of the owners that last locked through it.
  virtual Task<Status> close_file(FileHandle handle) = 0;

  /// Takes, changes or releases a lock across all nodes. Fails with EAGAIN on a conflict, unless
  /// `wait` can be stopped: it then waits, and fails with EINTR once `wait` is stopped. Releasing
  /// flushes first, and sends no message if the owner has no lock. If the lock is revoked while
  /// this node is evicted, I/O through `handle` fails with EIO until the owner unlocks, and so do
  /// the opens, reads and mutations of each `CallingProcess` in the session of the one that locked.
  virtual Task<Status> set_lock(FileHandle handle, FileLock lock, std::stop_token wait) = 0;

  /// Returns a lock that conflicts with `lock`, if any.
  virtual Task<Result<std::optional<FileLock>>> test_lock(FileHandle handle, FileLock lock) = 0;

  /// Estimates the whole store's usage from this node's share.
  virtual Task<Result<FileSystemUsage>> get_usage() = 0;

  /// Declares an instant of each of the job's checkpoints, and returns once it has been cut. Fails
  /// with ENOENT if the job has none.
  virtual Task<Status> declare_checkpoint() { co_return Error{ENOENT}; }
};

}  // namespace mayfly
