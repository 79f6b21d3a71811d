#pragma once

// The requests of a node's file system client to shard primaries, and the calls back to it.

#include <algorithm>

#include "metadata/protocol/byte_mask.h"
#include "metadata/protocol/data_condition.h"
#include "metadata/protocol/file_lock.h"
#include "metadata/protocol/records.h"
#include "metadata/protocol/sync_report.h"
#include "replication/space/space.h"

/// Declares the constants of a `ShardRequest`.
#define MAYFLY_SHARD_REQUEST(name, channel, access)     \
  static constexpr std::string_view kName = name;       \
  static constexpr Channel kChannel = Channel::channel; \
  static constexpr Access kAccess = Access::access

namespace mayfly {

/// An upper bound of the space that a request's records add, if they hold `text_bytes` of names.
constexpr Space estimate_metadata_space(uint64_t text_bytes = 0) {
  return {kKiB + text_bytes, kKiB + text_bytes};
}

/// What a client knows of an inode.
struct InodeState {
  Attributes attributes;
  uint64_t generation = 0;
  uint64_t emptied_generation = 0;
  uint64_t chunk_limit = 0;
  std::optional<LocalRange> local_range;
  bool is_placement_final = false;
  std::string symlink_target;
  std::string annotation;
  int64_t birth_time_ns = 0;
  uint32_t kill_count = 0;
  bool is_unreadable = false;
  bool needs_read_report = false;  ///< A read must be reported with `DamageEvent::kRead`.
  bool is_spread = false;          ///< See `EntryShards::is_all`. It never becomes false again.
};

enum class Hold : uint8_t {
  kNone,
  kHeld,       ///< The primary sends a `Recall` before it truncates or frees the inode.
  kShared,     ///< It also does so before it changes the mode or raises a chunk limit of 0.
  kDelegated,  ///< It does so before any change, apart from those of this node's own writes.
};

/// What the holder of a delegation needs to read a file without writers from backups.
struct BackupReadGrant {
  Epoch epoch;          ///< The primary's, which covers all writes to the file.
  bool is_hot = false;  ///< Several other nodes hold the file.
};

struct InodeGrant {
  InodeState state;
  Hold hold = Hold::kNone;
  std::optional<BackupReadGrant> backup_reads;
  bool is_reader_grant = false;  ///< See metadata/files/reader_grants.h.
};

struct EntryGrant {
  FileId file;
  FileType type = FileType::kRegular;
  bool is_delegated = false;        ///< The primary sends a `Recall` before the entry changes.
  std::optional<InodeGrant> inode;  ///< Present if the inode is in the entry's shard.
  /// For each of `LookUp::ranges`, up to the size, in the version of `inode`. See
  /// `read_settled_ranges`.
  std::vector<std::optional<BlockList>> contents;
};

struct LookUp {
  MAYFLY_SHARD_REQUEST("metadata.look_up", kMetadata, kReadRecords);
  static constexpr size_t kMaxRangeCount = 8;
  using Reply = EntryGrant;

  EntryName name;
  std::vector<ByteRange> ranges;  ///< File data that the reply should have, if that costs no wait.
  bool requests_reader_grant = false;

  bool is_valid() const {
    return ranges.size() <= kMaxRangeCount && count_data_bytes() < kMinBulkBytes &&
           std::ranges::all_of(
               ranges,
               [](ByteRange range) {
                 return range.begin < range.end && range.get_length() < kMinBulkBytes;
               });
  }
  uint64_t count_data_bytes() const {
    uint64_t byte_count = 0;
    for (const ByteRange range : ranges) byte_count += range.get_length();
    return byte_count;
  }
};

/// Creates an entry and its inode, or fails with EEXIST. The sender becomes a writer of a new
/// regular file. It must hold the directory, with this shard among its entry shards.
struct CreateEntry {
  MAYFLY_SHARD_REQUEST("metadata.create_entry", kMetadata, kMutate);
  struct Reply {
    InodeGrant created;  ///< A delegation covers the entry too.
    /// Replaces EEXIST, and saves a `LookUp`, if the sender will open an existing file.
    std::optional<EntryGrant> existing;
  };

  EntryName name;
  FileType type = FileType::kRegular;
  uint32_t mode = 0;
  std::string symlink_target;
  FileOrigin origin = FileOrigin::kTruncated;
  std::optional<LocalRange> local_range;  ///< As in `AddWriter`, together with `needs_polling`.
  bool is_write_only = false;             ///< As in `AddWriter`.

  Space estimate_space() const {
    return estimate_metadata_space(name.name.size() + 2 * symlink_target.size());
  }
};

struct RemoveEntry {
  MAYFLY_SHARD_REQUEST("metadata.remove_entry", kMetadata, kMutate);
  using Reply = Empty;

  EntryName name;
  bool is_directory = false;
  FileId released;  ///< The sender has given up this file, which saves a `Recall`.
  EntryCondition condition;
  bool refuses_annotated = false;  ///< Fails with ENOTEMPTY for a directory with an annotation.
};

/// Goes to the shard of `source`. The sender must hold the target directory as for `CreateEntry`.
/// Fails with EALREADY if both names refer to the same file, which POSIX counts as a success.
struct RenameEntry {
  MAYFLY_SHARD_REQUEST("metadata.rename_entry", kMetadata, kMutate);
  using Reply = Empty;

  EntryName source;
  EntryName target;
  bool may_replace = true;
  bool refuses_directory = false;  ///< Fails with EISDIR if `source` is one.
  FileId released;
  EntryCondition condition;  ///< On `target`.
  uint64_t change_id = 0;    ///< See `IsChangeAwaited`.
};

/// Asks the sender of a `RenameEntry` or `LinkFile` whether its caller still waits for the outcome.
/// These requests outlast their deadline, after which the caller may store newer data at the name.
struct IsChangeAwaited {
  static constexpr std::string_view kName = "metadata.is_change_awaited";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  uint64_t change_id = 0;
  LeaseId lease;  ///< Of the request. A restarted daemon uses the same ids again.
};

struct ListEntries {
  MAYFLY_SHARD_REQUEST("metadata.list_entries", kMetadata, kReadRecords);
  using Reply = DirectoryPage;

  FileId directory;
  std::string after_name;
  std::optional<uint32_t> max_count;
};

struct GetDirectory {
  MAYFLY_SHARD_REQUEST("metadata.get_directory", kMetadata, kReadRecords);
  struct Reply {
    EntryShards entry_shards;
  };

  FileId directory;
};

/// Registers the sender as an entry writer of `directory`, and allows it to create in `shards`.
struct AddEntryShard {
  MAYFLY_SHARD_REQUEST("metadata.add_entry_shard", kMetadata, kMutate);
  struct Reply {
    InodeGrant grant;
    bool is_spread = false;  ///< The sender may create in every shard.
  };

  FileId directory;
  std::vector<ShardId> shards;
};

/// Where the size of a file with writers comes from.
enum class SizeSource : uint8_t {
  kInode,     ///< What the writers have published.
  kProgress,  ///< See `collect_progress`.
  kWriters,   ///< See `poll_writers`.
};

struct GetInode {
  MAYFLY_SHARD_REQUEST("metadata.get_inode", kMetadata, kReadRecords);
  using Reply = InodeGrant;

  FileId file;
  SizeSource size_source = SizeSource::kInode;
  bool requests_reader_grant = false;
};

struct SetAttributes {
  MAYFLY_SHARD_REQUEST("metadata.set_attributes", kMetadata, kMutate);
  using Reply = InodeState;

  FileId file;
  AttributeChange change;

  Space estimate_space() const {
    const size_t length = change.annotation ? change.annotation->size() : 0;
    return length > 0 ? estimate_metadata_space(2 * length) : Space();
  }
};

/// Allows the sender to write the first `chunk_count` chunks, until a draining `Recall`.
struct AddWriter {
  MAYFLY_SHARD_REQUEST("metadata.add_writer", kMetadata, kMutate);
  using Reply = InodeGrant;

  FileId file;
  uint64_t chunk_count = 0;
  /// Replaces the inode's, unless its placement is final. A request without one makes it final, so
  /// that a delayed earlier request cannot move what the sender writes next.
  std::optional<LocalRange> local_range;
  /// The sender will write ranges that neither a `ReserveAppend` nor its `WriteData` tells the
  /// inode of. From now until its registration ends, other nodes' appends have it polled.
  bool needs_polling = false;
  SyncReport sync;
  /// No writable handle of the sender can read or map the file, so its mount has no pages.
  bool is_write_only = false;
};

/// The effect of a node's writes on an inode.
struct WriteProgress {
  uint64_t generation = 0;
  uint64_t end = 0;
  int64_t mtime_ns = 0;
  bool is_deferred = false;  ///< It was flushed without a message, and may have been collected.
  uint64_t serial = 0;  ///< Increases with each unpublished write of a node. See `record_progress`.

  friend bool operator==(const WriteProgress&, const WriteProgress&) = default;
};

struct PublishWrites {
  MAYFLY_SHARD_REQUEST("metadata.publish_writes", kMetadata, kMutate);
  struct Reply {
    InodeState state;
    bool may_defer = false;  ///< The sender's flushes need no message until `EndDeferral`.
    bool may_be_open_elsewhere = true;
  };

  FileId file;
  std::optional<WriteProgress> progress;
  bool removes_writer = false;
  bool requests_deferral = false;
  FileId released;
  SyncReport sync;
  uint64_t closer_serial = 0;  ///< Is set if `removes_writer` precedes the release of the handle.
};

/// Creates a regular file without an entry, and makes the sender its writer.
struct CreateUnnamedFile {
  MAYFLY_SHARD_REQUEST("metadata.create_unnamed_file", kMetadata, kMutate);
  using Reply = InodeGrant;

  uint32_t mode = 0;

  static Space estimate_space() { return estimate_metadata_space(); }
};

/// Publishes the sender's writes to an unnamed file of this shard, ends its registration, and makes
/// `name` refer to the file. The sender must hold the directory as for `CreateEntry`.
struct LinkFile {
  MAYFLY_SHARD_REQUEST("metadata.link_file", kMetadata, kMutate);
  using Reply = Empty;

  EntryName name;
  std::string annotation;
  EntryCondition condition;
  FileId file;
  std::optional<WriteProgress> progress;
  FileId released;
  uint64_t change_id = 0;  ///< See `IsChangeAwaited`.

  Space estimate_space() const {
    return estimate_metadata_space(name.name.size() + annotation.size());
  }
};

/// Writes within one chunk.
struct WriteData {
  MAYFLY_SHARD_REQUEST("metadata.write_data", kData, kMutate);
  using Reply = std::optional<InodeState>;

  DataUpdate update;
  std::optional<WriteProgress> progress;  ///< Beside the inode: is published with the data.
  std::optional<ByteMask> mask;           ///< The bytes outside it keep their stored values.
  bool may_use_reserve = false;  ///< It is admitted like an overwrite, although it adds data.
  std::optional<DataCondition> condition;  ///< Unless it holds, the request fails with ECANCELED.
  std::optional<SyncReport> announcement;  ///< Only with `progress`. It saves an `AddWriter`.
  /// Unless the shard has executed this write, the request fails with ECANCELED.
  std::optional<RequestId> predecessor;

  bool is_valid() const { return (!mask && !condition) || count_data_bytes() <= kMaxIoSize; }
  Space estimate_space() const {
    return estimate_block_space(update.blocks) + estimate_metadata_space();
  }
  FileRange get_written_range() const { return update.range; }
  uint64_t count_data_bytes() const { return update.range.end - update.range.begin; }
};

/// Fails as a `WriteData` of `length` new bytes would, but stores and reserves nothing.
struct CheckWriteSpace {
  MAYFLY_SHARD_REQUEST("metadata.check_write_space", kMetadata, kMutate);
  using Reply = Empty;

  uint64_t length = 0;

  bool is_valid() const { return length <= kMaxIoSize; }
};

/// Reads within one chunk. Fails with EMSGSIZE if the range has too many blocks for a frame.
struct ReadData {
  MAYFLY_SHARD_REQUEST("metadata.read_data", kData, kReadData);
  using Reply = BlockList;

  FileRange range;
  bool repairs = false;  ///< An earlier reply failed its checksums.
  /// The sender can read the backup, so fail with EBUSY rather than wait behind other disk reads.
  bool accepts_refusal = false;

  bool is_valid() const { return range.end - range.begin <= kMaxIoSize; }
  uint64_t count_data_bytes() const { return range.end - range.begin; }
};

/// Takes back what a node has cached about `files` from `shard`.
struct Recall {
  static constexpr std::string_view kName = "metadata.recall";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    std::vector<FileId> files_in_use;  ///< The node still holds these.
    bool may_be_writing = false;
    SyncReport sync;  ///< Of the last of `files`.
  };

  ShardId shard;
  std::vector<FileId> files;
  /// The node also completes its writes to the files, and its creates in them, and starts no
  /// others without a new `AddWriter` or `AddEntryShard`.
  bool drains = false;
  /// The sender has granted nothing of `files` to a request with a higher serial number.
  uint64_t last_granted_serial = 0;
};

/// Makes a node publish its later flushes of `file`, and returns its unpublished writes.
struct EndDeferral {
  static constexpr std::string_view kName = "metadata.end_deferral";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    std::optional<WriteProgress> unpublished;
    SyncReport sync;
  };

  FileId file;
  LeaseId lease;  ///< A node with another one refuses: it may have restarted, and lost the answer.
};

/// A new primary asks which files of `shard` a node has in use. The node adopts `epoch` first,
/// which drops what it had cached from the old primary.
struct ReportHolds {
  static constexpr std::string_view kName = "metadata.report_holds";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    std::vector<FileId> files;
    std::vector<FileId> reader_files;  ///< Those that may be open under a reader grant.
  };

  ShardId shard;
  Epoch epoch;
};

/// Asks a node for the owner of a shared `flock` lock that it has granted under a delegation.
struct FindDelegatedLock {
  static constexpr std::string_view kName = "metadata.find_delegated_lock";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::optional<LockOwner>;

  FileId file;
  std::optional<LockOwner> ignored_owner;
};

enum class LockMode : uint8_t {
  kTest,
  kTry,
  kWait,  ///< Waits a short while for conflicts to end. The sender repeats the request.
};

struct SetLock {
  MAYFLY_SHARD_REQUEST("metadata.set_lock", kMetadata, kMutate);
  struct Conflict {
    NodeId node;
    FileLock lock;
  };
  struct Reply {
    std::optional<Conflict> conflict;
    bool owner_has_locks = false;
    Epoch epoch;  ///< Requests from this epoch on fence the writes of evicted holders.
  };

  FileId file;
  FileLock lock;
  LockMode mode = LockMode::kTry;
  /// For an exclusive `flock` lock, during which the sender grants no further locks itself.
  bool sender_has_delegated_locks = false;
};

}  // namespace mayfly
