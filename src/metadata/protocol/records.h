#pragma once

// The metadata records of a shard. A key is a type letter, a big-endian id and a suffix:
//
//   A file                   appends      beside the inode; see appends.cc
//   E directory name         Entry        in the shard that the name hashes to
//   I file                   Inode        in the shard that the id names
//   K file link              Empty        a link that was added, beside the inode
//   L file kind type owner   locks        beside the inode
//   L file x                 Epoch        of the last exclusive `flock` lock; see locks.cc
//   U file                   nodes        the users of an orphan, beside the inode
//   T transaction            Intent       in the shard that began the transaction
//   D transaction            Status       a rename's decision, beside its target entry
//   R directory              PendingMove  beside the inode; see directory_moves.h
//   N 0                      uint64_t     the last serial number of a file or transaction
//   X file                   FileId       beside the inode; see damaged_files.h
//   M ...                    imports      see import_records.h

#include <variant>

#include "cluster/placement/chunk_map.h"
#include "metadata/protocol/attributes.h"
#include "metadata/protocol/sync_report.h"
#include "replication/requests/request.h"

namespace mayfly {

using TransactionId = Id<struct TransactionTag, uint64_t>;

/// Returns EINVAL or ENAMETOOLONG unless `name` can be the name of an entry.
Status check_name(std::string_view name);

/// Returns the error of opening a file of `type` for reading or writing its data.
Status check_regular_file(FileType type);

/// Returns the error of removing or replacing a file of `type` as a directory or a non-directory.
Status check_removable(FileType type, bool expects_directory);

struct EntryName {
  FileId directory;
  std::string name;

  bool is_valid() const { return check_name(name).is_ok(); }
  friend bool operator==(const EntryName&, const EntryName&) = default;
};

inline ShardId get_entry_shard(const Layout& layout, const EntryName& name) {
  return layout.get_entry_shard(name.directory, name.name);
}

/// Identifies one of the names of `file`, across renames.
struct Link {
  FileId file;
  TransactionId id;  ///< The transaction that added it, or `kOriginalLink`.
};

/// The name with which a file was created.
inline constexpr TransactionId kOriginalLink{};

struct Entry {
  struct Preparation {
    TransactionId transaction;
    /// The transaction waits for no directory and no other transaction, so any request may wait
    /// for it.
    bool is_awaitable = false;
  };

  FileId file;
  FileType type = FileType::kRegular;
  TransactionId link_id = kOriginalLink;
  /// Set while a transaction is deciding the entry's fate. Other requests for it wait.
  std::optional<Preparation> preparation;

  Link get_link() const { return {file, link_id}; }
  bool is_prepared_by(TransactionId transaction) const {
    return preparation && preparation->transaction == transaction;
  }
};

/// A node under one lease id. Whatever it has registered ends with that lease id.
struct LeasedNode {
  NodeId node;
  LeaseId lease;

  friend auto operator<=>(const LeasedNode&, const LeasedNode&) = default;
};

/// A node that may have unpublished changes of a directory's entries.
struct EntryWriter {
  LeasedNode node;
  uint64_t request_serial = 0;  ///< Of its latest registration.
};

/// The shards that may hold a directory's entries, so that a small directory is cheap to list.
struct EntryShards {
  bool is_all = false;
  std::vector<ShardId> shards;

  bool contains(ShardId shard) const;
  void insert(ShardId shard);
  std::vector<ShardId> to_list(uint32_t shard_count) const;
};

/// The highest serial numbers in the `SyncReport`s and `WriteProgress` of a registered writer.
struct WriterSync {
  LeasedNode writer;
  uint64_t synced_serial = 0;
  uint64_t announced_serial = 0;
  uint64_t progress_serial = 0;
  uint64_t open_serial = 0;
  LeaseId first_lease = kNeverRegistered;  ///< The lowest in its reports.
  OpenState open_state = OpenState::kUnknown;
  bool needs_polling = false;    ///< See `AddWriter`.
  bool may_delay_mtime = false;  ///< It has requested polling since the mtime was last set.
  bool is_write_only = false;    ///< All its requests since it became a writer have said so.
};

/// A former writer whose handle may have outlasted its last flush. See released_handles.h.
struct Closer {
  LeasedNode node;
  uint64_t serial = 0;
};

struct Inode {
  FileType type = FileType::kRegular;
  uint32_t mode = 0;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  std::optional<int64_t> atime_ns;
  uint64_t version = 0;
  bool has_original_link = true;
  uint32_t added_link_count = 0;
  bool is_importing = false;

  // Regular files.
  bool is_damaged = false;
  bool is_unreadable = false;  ///< Implies `is_damaged`. See fs/io/damage.h.
  /// The nodes with a failed writeback whose error no program is known to have received.
  std::vector<NodeId> unreported_damage_nodes;
  bool was_damage_read = false;  ///< Since `unreported_damage_nodes` was last empty.
  bool needs_trim = false;       ///< A truncate has yet to erase the data beyond `size`.
  /// A truncate has emptied the file, and no node has been allowed to write since.
  bool is_unwritten = false;
  /// Counts truncates, or how often the mtime of a directory was set. Sizes and times from an older
  /// generation are void.
  uint64_t generation = 0;
  uint64_t emptied_generation = 0;  ///< The generation that the last truncate to size 0 began.
  uint64_t chunk_limit = 1;  ///< No chunk from this index on holds data. Writers raise it first.
  uint64_t append_end = 0;   ///< The end of the last range that was assigned to an append.
  FileOrigin origin = FileOrigin::kTruncated;
  std::optional<LocalRange> local_range;
  /// Until this is set, only the creator has written, and it may extend `local_range`.
  bool is_placement_final = false;
  std::vector<LeasedNode> writers;
  /// The writers that may have completed flushes without a message. See `collect_flushes`.
  std::vector<LeasedNode> deferring_writers;
  uint32_t registration_count = 0;  ///< See `Attributes`.
  uint32_t sync_count = 1;          ///< See `Attributes`.
  /// A poll found no unsynced writes, and no node has been allowed to write since.
  bool is_synced = false;
  bool is_closed = false;    ///< With `is_synced`: that poll found no unclosed writes either.
  uint64_t closed_size = 0;  ///< Of the last poll. See `Attributes`.
  std::vector<WriterSync> writer_syncs;
  std::vector<Closer> closers;
  /// These four lists have each evicted node once, with the earliest lease id that it was listed
  /// for.
  std::vector<LeasedNode> lost_writers;
  std::vector<LeasedNode> unconfirmed_writers;  ///< See `WriteInterruption::kUnknown`.
  std::vector<LeasedNode> unclosed_writers;     ///< Evicted with `OpenState::kOpen`.
  /// The nodes of those three lists whose mark a later writer has superseded. Each may return.
  std::vector<LeasedNode> superseded_writers;
  bool has_killed_writer = false;
  bool has_killed_synced_writer = false;
  uint32_t kill_count = 0;           ///< How often a death has been recorded.
  bool has_crashed_writer = false;   ///< The signal of a killed writer was no termination request.
  bool has_superseded_kill = false;  ///< As `superseded_writers`, for a killed process.

  // Directories.
  FileId parent;
  uint32_t move_count = 0;  ///< Increases whenever `parent` is set.
  EntryShards entry_shards;
  std::vector<EntryWriter> entry_writers;
  int64_t birth_time_ns = 0;

  std::string symlink_target;
  std::string annotation;

  uint32_t count_links() const { return added_link_count + (has_original_link ? 1 : 0); }
};

/// Tells the inode, in another shard, that the entry of `link` is gone.
struct DropLinkIntent {
  Link link;
};

/// Adds the link of the prepared entry `name` to its inode.
struct CreateLinkIntent {
  RequestId request;
  EntryName name;
};

/// Frees an unlinked inode once no node has it open.
struct OrphanIntent {
  FileId file;
};

/// The fields of an inode that locate its data.
struct FileChunks {
  FileId file;
  uint64_t chunk_limit = 0;
  std::optional<LocalRange> local_range;
};

/// Erases the chunks of a freed inode.
struct EraseChunksIntent {
  FileChunks chunks;
};

/// Moves the prepared entry `source`.
struct RenameIntent {
  RequestId request;
  EntryName source;
  EntryName target;
  bool may_replace = true;
  EntryCondition condition;
  uint64_t change_id = 0;  ///< See `IsChangeAwaited`.
};

/// Erases a finished rename's records in other shards.
struct ForgetRenameIntent {
  ShardId target_shard;
  std::optional<FileId> moved_directory;
};

/// Frees the directory, or drops the link, of the prepared entry `name`: either for a `RemoveEntry`
/// request or to put a renamed entry in its place.
struct RemoveEntryIntent {
  EntryName name;
  std::variant<RequestId, Entry> purpose;
  bool refuses_annotated = false;
};

/// Work that spans shards. It is replicated before it starts and each step is idempotent, so a new
/// primary finishes it by running it again.
using Intent = std::variant<DropLinkIntent, OrphanIntent, EraseChunksIntent, RenameIntent,
                            ForgetRenameIntent, RemoveEntryIntent, CreateLinkIntent>;

/// The key of a record whose value is a `T`.
template <typename T>
struct RecordKey {
  std::string bytes;
};

std::string make_key(char type, uint64_t id, std::string_view suffix = {});
uint64_t get_key_id(std::string_view key);

RecordKey<Entry> make_entry_key(const EntryName& name);
RecordKey<Inode> make_inode_key(FileId file);
RecordKey<Empty> make_link_key(Link link);
RecordKey<Intent> make_intent_key(TransactionId transaction);
RecordKey<Status> make_decision_key(TransactionId transaction);
RecordKey<uint64_t> make_serial_key();
std::string make_lock_prefix(FileId file);

template <typename T>
std::optional<T> load_record(const ShardStore& store, const RecordKey<T>& key) {
  const std::optional<std::string_view> bytes = store.get_record(key.bytes);
  if (!bytes) return std::nullopt;
  return Decoder(*bytes).read_value<T>();
}

template <typename T>
void put_record(Mutation& mutation, RecordKey<T> key, const std::type_identity_t<T>& value) {
  mutation.records.push_back({std::move(key.bytes), encode(value).bytes});
}

template <typename T>
void erase_record(Mutation& mutation, RecordKey<T> key) {
  mutation.records.push_back({std::move(key.bytes)});
}

/// Stores `inode` with its next version.
void put_inode(Mutation& mutation, FileId file, Inode& inode);

/// Visits the records whose keys start with `prefix`, from the key `prefix + first_suffix` on,
/// while `visitor(suffix, value)` returns true.
void scan_prefix(const ShardStore& store, std::string_view prefix, std::string_view first_suffix,
                 ShardStore::RecordVisitor visitor);

}  // namespace mayfly
