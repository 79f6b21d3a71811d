#pragma once

#include <algorithm>
#include <memory>

#include "base/byte_range_set.h"
#include "base/condition.h"
#include "fs/api/cache_observer.h"
#include "fs/api/file_system.h"
#include "fs/io/sync_tracker.h"
#include "fs/namespace/directory_activity.h"
#include "metadata/protocol/messages.h"

namespace mayfly {

/// What a node tracks for a file that it is changing or locking.
struct FileActivity {
  struct LockHolder {
    LockOwner owner;
    FileHandle handle;
    LeaseId lease;  ///< Under which the locks were granted; 0 while the first request is pending.
    std::optional<Epoch> lease_end;      ///< The epoch that ended `lease`, for a delegated lock.
    std::optional<int> session;          ///< Of the process that locked.
    std::vector<LockRange> ranges;       ///< Those that the owner was granted and has not unlocked.
    std::vector<LockRange> held_ranges;  ///< The same, without those whose unlock has begun.
    uint32_t process_id = 0;             ///< Of the last granted request.
    uint32_t unlock_count = 0;           ///< Of unlocks in flight.
    std::shared_ptr<const Empty> local_grant;  ///< Set if some may be local; see survivor_locks.h.
    TimePoint flush_time;
    bool is_closing = false;    ///< The release of `handle` is in progress.
    bool is_unlocking = false;  ///< An unlock is in progress, which its caller may have left.
    bool is_delegated = false;  ///< It has a shared `flock` lock that only this node knows of.
    bool is_sent = false;       ///< The primary may have a lock of the owner.
    bool may_exclude_readers = false;  ///< That may be an exclusive `flock` lock.
    bool is_revoked = false;           ///< See fs/locks/lock_fence.h.
  };

  uint32_t writable_handle_count = 0;
  uint32_t mutation_count = 0;  ///< Writes to the file, or creates in the directory, in flight.
  uint32_t damage_report_count = 0;      ///< See `mark_damaged`.
  uint32_t unreadable_report_count = 0;  ///< Those of them without `keeps_readable`.
  uint32_t damage_request_count = 0;     ///< The requests of fs/io/damage.cc that have been queued.
  uint32_t finished_damage_request_count = 0;
  bool is_reporting_read = false;  ///< The last of them is `DamageEvent::kRead`, and is pending.
  /// The inode's generation, while `Inode::unreported_damage_nodes` is known to have this node.
  std::optional<uint64_t> unreported_damage_generation;
  uint32_t kill_report_count = 0;  ///< See `mark_killed_writer`.
  bool is_writer = false;          ///< The node is registered and has not been drained since.
  bool is_polled = false;          ///< It has registered with `AddWriter::needs_polling`.
  bool is_registered_write_only = false;  ///< See `AddWriter::is_write_only`.
  bool is_changing_registration = false;
  bool is_unregistered =
      false;  ///< The primary has confirmed the removal, and no request has followed.
  bool is_appending = false;
  std::shared_ptr<AppendCall> append_call;  ///< See `FileSystem::set_append_call`.
  uint64_t append_serial = 0;          ///< Of the `ReserveAppend` of the attempt in flight, or 0.
  uint32_t timed_out_write_count = 0;  ///< Of those that may still take effect.
  absl::InlinedVector<uint64_t, 2> ordered_write_ends;  ///< See `OrderedWrite`.
  uint32_t overtaken_grant_count = 0;  ///< Of the consecutive `AddWriter` replies that were void.
  bool may_defer_flushes = false;      ///< See `PublishWrites::Reply`.
  bool was_created_here = false;       ///< This node has received the reply to the file's create.
  /// A request to extend the local range has no reply yet. Writes need that of a later `AddWriter`.
  bool is_placement_unknown = false;
  uint64_t deferral_serial = 0;  ///< A change voids the permissions to defer that are in flight.
  uint64_t written_end = 0;      ///< No write that this node has begun reaches beyond it.
  FileId creation_directory;     ///< Set if `was_created_here` with a name.
  std::optional<uint64_t> bulk_offset;  ///< See `WritePattern`.
  std::optional<WriteProgress> unpublished;
  uint64_t polled_serial = 0;  ///< Of the last `unpublished` that a poll has returned.
  uint64_t change_count = 0;   ///< Of the writes and truncates through handles that have ended.
  uint64_t propagated_change_count = 0;  ///< Those that no other node's kernel can have missed.
  ByteRangeSet changed_ranges;     ///< Of the others, unless a request with them is in flight.
  bool has_found_readers = false;  ///< `MountAction::kFindReaders` has failed with EBUSY.
  std::optional<uint64_t> probed_deferral_serial;  ///< `deferral_serial` at its last request.
  SyncTracker syncs;
  std::vector<LockHolder> lock_holders;
  std::vector<CallingProcess> writable_openers;  ///< One for each writable handle.
  DirectoryActivity directory;
  Condition changed;

  /// Returns whether the inode has yet to learn that the file is damaged or incomplete.
  bool has_pending_marks() const { return damage_report_count > 0 || kill_report_count > 0; }

  void record_change(ByteRange range) {
    ++change_count;
    changed_ranges.add_range(range);
  }

  void record_propagation(uint64_t count) {
    if (count == change_count) changed_ranges = {};
    propagated_change_count = std::max(propagated_change_count, count);
  }

  void end_deferral() {
    may_defer_flushes = false;
    ++deferral_serial;
  }

  void suspend_writing() {
    is_writer = is_polled = false;
    end_deferral();
  }
};

/// See `ReaderGrantTable`.
enum class ReaderGrantState : uint8_t {
  kNone,
  kValid,
  kEnded,  ///< With the hold. Handles that were opened under it may remain.
};

/// What a node knows about one file.
struct FileState : ListHook {
  using GroupHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  InodeState inode;  ///< Always has the id; the rest is current only under a delegation.
  Hold hold = Hold::kNone;
  ReaderGrantState reader_grant = ReaderGrantState::kNone;
  std::optional<BackupReadGrant> backup_reads;  ///< Of the latest delegation.
  CacheObserver* observer = nullptr;            ///< Set while it may have the attributes.
  uint32_t reference_count = 0;
  uint32_t read_only_handle_count = 0;
  uint32_t opening_handle_count = 0;  ///< Those of both modes whose `open` has not succeeded.
  uint64_t filled_size = 0;  ///< In this generation, a range before it that has no data is a hole.
  uint64_t hold_serial = 0;  ///< Increases whenever the hold ends.
  TimePoint times_expiry;    ///< When the delegation stops covering the mtime and the ctime.
  std::optional<EntryName> name;  ///< Set while the entry is delegated.
  EntryShards entry_shards;       ///< Those in which this node may create, under its hold.
  std::unique_ptr<FileActivity> activity;
  GroupHook group_hook;  ///< See `FileCache::groups_`.

  FileId get_id() const { return inode.attributes.id; }
  ShardId get_shard() const { return get_inode_shard(get_id()); }
  FileActivity& get_activity();

  /// Returns whether an owner on this node may have an exclusive `flock` lock.
  bool may_have_exclusive_flock() const {
    return activity && std::ranges::any_of(activity->lock_holders,
                                           &FileActivity::LockHolder::may_exclude_readers);
  }

  bool has_unpublished_entry_changes() const {
    return activity && activity->directory.unpublished &&
           activity->directory.unpublished->generation == inode.generation;
  }

  bool is_damaged() const {
    return inode.attributes.is_damaged || (activity && activity->damage_report_count > 0);
  }

  void withdraw_attributes() {
    if (observer != nullptr) std::exchange(observer, nullptr)->withdraw_attributes(get_id());
  }

  /// Adopts `state` unless a newer one is known.
  void update_inode(InodeState state);

  /// Returns the attributes with this node's unpublished writes and changes of entries.
  Attributes get_attributes() const;
};

/// Counts as a mutation in flight, for which a draining recall waits. `file` must outlive it.
class MutationGuard {
 public:
  explicit MutationGuard(FileState& file) : activity_(&file.get_activity()) {
    ++activity_->mutation_count;
  }

 private:
  struct Releaser {
    void operator()(FileActivity* activity) const {
      if (--activity->mutation_count == 0) activity->changed.notify_all();
    }
  };

  std::unique_ptr<FileActivity, Releaser> activity_;
};

}  // namespace mayfly
