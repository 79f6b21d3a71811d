#pragma once

#include <array>
#include <functional>

#include <absl/container/flat_hash_map.h>

#include "fs/api/cache_observer.h"
#include "fs/cache/cached_handles.h"
#include "fs/cache/entry_leases.h"
#include "fs/io/file_state.h"
#include "metadata/protocol/mount_update.h"
#include "replication/node_context.h"

namespace mayfly {

class FileCache;

struct FileReleaser {
  FileCache* cache = nullptr;
  void operator()(FileState* file) const;
};

/// Keeps a file in the cache, and makes the node report it as in use.
using FileRef = std::unique_ptr<FileState, FileReleaser>;

/// See `EntryLeases`. The references keep the node from giving up the delegations without a recall.
struct EntryLease {
  uint64_t serial = 0;
  FileRef file;
  FileRef parent;
};

/// Watches for recalls while a request that may grant something is in flight. A recall can overtake
/// the reply that it takes back, and the grant in that reply is then void.
class PendingGrant : public ListHook {
 public:
  PendingGrant(FileCache& cache, ShardId shard, LeaseId lease, bool creates_file = false);
  PendingGrant(const PendingGrant&) = delete;
  PendingGrant& operator=(const PendingGrant&) = delete;

  bool is_valid_for(FileId file) const;

  /// Keeps the grant valid across the recalls that were sent before the request with `serial` was
  /// served. Its handler must take the file's latch.
  void set_serial(uint64_t serial) { serial_ = serial; }

 private:
  friend class FileCache;

  void record_recall(FileId file);

  FileCache& cache_;
  const ShardId shard_;
  const LeaseId lease_;
  const TimePoint start_time_;
  const bool creates_file_;
  bool is_void_;
  uint64_t serial_ = 0;
  std::vector<FileId> recalled_files_;
};

/// A node's cached entries and inodes, and its side of the recall protocol. Files without a
/// reference are forgotten silently, least recently used first.
class FileCache {
 public:
  explicit FileCache(const NodeContext& context);

  FileRef get_file(FileId id);

  /// Returns the file of a delegated entry, or null.
  FileRef find_name(const EntryName& name);

  /// Returns whether `file` has at least the hold `minimum` and the node's lease is valid.
  bool has_hold(const FileState& file, Hold minimum) const;

  void install_name(const PendingGrant& pending, FileState& file, const EntryName& name);
  static void install_inode(const PendingGrant& pending, FileState& file, InodeGrant grant);

  /// Drops the delegations of `shard` for file `id`, those in flight included. See
  /// `Recall::last_granted_serial`.
  void take_back(FileId id, ShardId shard, bool ends_hold,
                 uint64_t last_granted_serial = UINT64_MAX);

  /// A create whose reply is still on its way may have made this node a writer of any file of
  /// `shard`.
  bool has_pending_create(ShardId shard) const;

  /// Gives up what `shard` has granted of `file`, unless another reference exists. Returns the
  /// `released` field of a request, which must be started before the task suspends.
  FileId release_file(FileState* file, ShardId shard);

  std::vector<FileRef> get_files_in_use();

  /// Keeps every node, this one included, from changing the entry `name` of file `id` and the mode
  /// of its directory until `end_entry_lease`, or until the node's lease expires. Returns nothing
  /// unless both are delegated.
  std::optional<EntryLease> begin_entry_lease(const EntryName& name, FileId id);
  void end_entry_lease(const EntryLease& lease) { entry_leases_.remove_lease(lease.serial); }

  /// There is at most one observer. Null removes it.
  void set_observer(CacheObserver* observer);
  CacheObserver* get_observer() const { return observer_; }

  /// Updates the node's mount. Without one, `UpdateMount` has no effect.
  using MountHandler = std::function<Task<MountState>(MountUpdate)>;
  void set_mount_handler(MountHandler handler) { mount_handler_ = std::move(handler); }
  const MountHandler& get_mount_handler() const { return mount_handler_; }

  void set_cached_handles(CachedHandles* handles) { cached_handles_ = handles; }
  CachedHandles* get_cached_handles() const { return cached_handles_; }

  /// Passes the name and the attributes of file `id` to the observer as far as they are delegated,
  /// as every installation does, and returns whether it has passed the attributes. Withdraws them
  /// before the delegation ends or the file gets a writer or an exclusive `flock` lock.
  bool export_file(FileId id);

  std::optional<LockOwner> find_delegated_lock(const FindDelegatedLock& query);

 private:
  friend struct FileReleaser;
  friend class PendingGrant;

  using FileGroup = boost::intrusive::list<
      FileState,
      boost::intrusive::member_hook<FileState, FileState::GroupHook, &FileState::group_hook>,
      boost::intrusive::constant_time_size<false>>;

  static constexpr size_t kGrantListCount = 512;

  static size_t get_grant_index(ShardId shard) { return shard.value % kGrantListCount; }
  size_t get_group_index(ShardId shard) const { return shard.value % (groups_.size() - 1); }
  size_t get_use_index(ShardId shard) const { return shard.value % files_in_use_.size(); }
  FileRef add_reference(FileState& file);
  void remove_reference(FileState& file);
  bool export_attributes(FileState& file);
  void drop_name(FileState& file);
  static void end_hold(FileState& file);
  void apply_view_change(std::span<const ShardId> changed);
  Status check_membership() const;
  bool has_interrupted_create(ShardId shard) const;
  Task<Result<Recall::Reply>> serve_recall(Recall recall);
  Task<Result<EndDeferral::Reply>> end_deferral(EndDeferral request);
  Task<Result<ReportHolds::Reply>> report_holds(NodeId primary, ReportHolds request);

  const NodeContext& context_;
  const size_t capacity_;
  LeaseId lease_;
  absl::flat_hash_map<FileId, std::unique_ptr<FileState>> files_;
  absl::flat_hash_map<std::pair<FileId, std::string_view>, FileState*> names_;
  /// By `get_use_index`. After a failover, the new primary of each shard asks for those of its own.
  std::vector<IntrusiveList<FileState>> files_in_use_;
  size_t used_file_count_ = 0;
  IntrusiveList<FileState> unused_files_;
  uint64_t unused_text_bytes_ = 0;  ///< The symlink targets and annotations of `unused_files_`.
  /// All files by the first primary of their inode's shard, so that a failover visits few of them.
  /// The last group has the files whose entry belongs to another group than their inode.
  std::vector<FileGroup> groups_;
  /// By `get_grant_index`. A rejoin can bring a request and a recall for each open file.
  std::array<IntrusiveList<PendingGrant>, kGrantListCount> pending_grants_;
  EntryLeases entry_leases_;
  CacheObserver* observer_ = nullptr;
  MountHandler mount_handler_;
  CachedHandles* cached_handles_ = nullptr;
};

}  // namespace mayfly
