#pragma once

#include <set>

#include <absl/container/flat_hash_map.h>

#include "staging/checkpoint/cut_messages.h"
#include "staging/checkpoint/large_tables.h"
#include "staging/checkpoint/open_handles.h"
#include "staging/checkpoint/polled_call.h"
#include "staging/checkpoint/result_tracker.h"
#include "staging/job/attempt.h"

namespace mayfly::staging {

/// What a mutation changes: a file, or with `name` an entry of a directory.
struct MutationTarget {
  FileId inode;
  std::string_view name;
};

/// A mutation is in flight from `CheckpointWatches::admit_mutation` until this is destroyed.
struct WatchedMutation : ListHook {
  explicit WatchedMutation(MutationTarget target, MutationTarget source = {})
      : target(target), source(source) {}

  MutationTarget target;
  MutationTarget source;  ///< Of a rename.
};

/// A cut that a holder of the plan keeps for the leader's successor.
struct CutReplica {
  uint64_t serial = 0;
  std::optional<uint32_t> directory_mode;
  SharedSnapshot entries;              ///< Null without a cut.
  std::vector<uint64_t> first_passes;  ///< See `ReplicateCut`.
  bool is_revoked = false;
};

/// One node's side of the rounds of one checkpoint directory.
///
/// The node learns the directory's inodes from each round, and between rounds from its own lookups
/// and creates, because an application reaches a new inode only through those.
class CheckpointWatch {
 public:
  /// The references must outlive the watch.
  CheckpointWatch(const StagingEnvironment& environment, const std::string& store_path,
                  const IntrusiveList<WatchedMutation>& mutations)
      : environment_(environment),
        mutations_(mutations),
        round_{store_path},
        components_(split_path(store_path)) {}

  Task<Result<std::vector<CutTrigger>>> lock_directory(NodeId leader, LockDirectory request);
  Task<Result<std::vector<CutTrigger>>> complete_markers(uint64_t serial);
  Task<Status> watch_inodes(WatchInodes request);
  void renew_lock(uint64_t serial);
  Task<Result<std::vector<FileId>>> confirm_lock(ConfirmLock request, OpenHandles& handles);
  void unlock_directory(const UnlockDirectory& request);
  void add_replica_part(ReplicateCut request);
  void record_saved_results(ReplicateSavedResults request);
  void revoke_replicas(uint64_t serial);
  void record_preserved_files(uint64_t watch_version, const std::vector<FileId>& files);

  uint64_t get_last_serial() const { return round_.serial; }
  bool has_declarations() const { return has_declarations_; }
  const CutReplica& get_replica() const { return replica_; }

  bool covers_target(MutationTarget target) const;

  /// Notes that `entry` names `file`.
  void add_entry(MutationTarget entry, FileId file, FileType type);

  /// Returns whether `mutation`, which changes no byte before `offset`, may begin now.
  bool admits_mutation(const WatchedMutation& mutation, uint64_t offset);

  /// Waits for a change of the condition for which `admits_mutation` has returned false.
  Task<Status> wait_for_admission(const WatchedMutation& mutation);

  /// Notes that `mutation` has been admitted.
  void record_mutation(const WatchedMutation& mutation, uint64_t offset);

  /// If a change of `target` may make a marker visible, waits until all nodes have locked the
  /// directory, and exempts `target` from that lock. `complete_marker` ends the exemption of a
  /// file.
  Task<> start_marker(MutationTarget target, bool is_directory);

  /// Ends the exemption of `target`, and passes it to `file` if that is set.
  void transfer_marker(MutationTarget target, std::optional<FileId> file);

  /// Notes that an application has opened `file` for reading while it has unsynced writes.
  void record_early_read(FileId file);

  /// Waits for a round, if `trigger` completes a marker. After the I/O timeout, the state is
  /// skipped.
  Task<> complete_marker(CutTrigger trigger);

  /// Returns once a cut has been taken after the call began. `call` is null for a system call,
  /// which cannot return before this function. Fails with EAGAIN if `call` is abandoned.
  Task<Status> declare_instant(std::shared_ptr<PolledCall> call);

  /// Waits until no uncommitted cut needs the results that the removal of `entry` takes away.
  Task<Status> wait_for_saved_results(MutationTarget entry);

  /// Returns the latest round whose markers are complete, or 0 if no removal waits for results.
  uint64_t get_marked_serial() const { return may_have_unsaved_results_ ? scanned_serial_ : 0; }
  ResultTracker& get_results() { return results_; }

 private:
  struct Inode {
    WatchedInode state;
    uint64_t serial = 0;  ///< Of the round that listed it, or that preceded its lookup.
  };
  struct PendingTrigger : ListHook {
    CutTrigger trigger;
    uint64_t serial = 0;                              ///< Of the round that has been told of it.
    std::optional<UnlockDirectory::Outcome> outcome;  ///< Of the round that has served it.
    std::shared_ptr<PolledCall> call;

    bool is_abandoned() const { return call && call->is_abandoned(); }
  };
  /// The timeout of a call that waits for a round.
  struct RoundTimeout {
    TimePoint deadline;
    uint64_t max_renewed_round_count = 0;  ///< The progress of later rounds does not extend it.
  };
  struct StartedMarker {
    uint64_t serial = 0;      ///< Of the first round that has exempted it, or 0.
    bool is_flushed = false;  ///< A `CutTrigger::Kind::kFlushedMarker` is due.
  };
  using TargetKey = std::pair<FileId, std::string>;

  static TargetKey make_key(MutationTarget target) {
    return {target.inode, std::string(target.name)};
  }
  bool is_exempt(const WatchedMutation& mutation) const;
  bool is_locked_out(const WatchedMutation& mutation);
  std::vector<CutTrigger> list_triggers();

  const WatchedInode* find_inode(FileId id) const;
  bool covers_mutation(const WatchedMutation& mutation) const {
    return covers_target(mutation.target) || covers_target(mutation.source);
  }
  bool is_leader_alive() const;
  /// Once this returns false, it does until the next round.
  bool check_lock();
  Task<Status> drain_mutations(uint64_t serial);
  bool is_overwrite_protected(FileId file) const;
  Task<> poll_preserved_files();
  void request_round();
  RoundTimeout start_round_timeout() const;
  bool has_expired(RoundTimeout& timeout) const;
  Task<Status> confirm_callers();
  Task<Status> wait_for_round(PendingTrigger& pending);
  Task<uint64_t> query_creation_serial(std::vector<uint64_t> entry_keys);
  Status check_leader_timeout(TimePoint deadline) const;

  const StagingEnvironment& environment_;
  const IntrusiveList<WatchedMutation>& mutations_;
  RoundId round_;
  const std::vector<std::string> components_;
  NodeId leader_;
  LeaseId leader_lease_;
  std::optional<TimePoint> lock_expiry_;
  TimePoint renewal_time_ = TimePoint::min();  ///< Of the latest `RenewLock`.
  uint64_t renewed_serial_ = 0;
  uint64_t renewed_round_count_ = 0;
  PathFilter marker_names_;  ///< Excludes the last components of the markers' paths.
  absl::flat_hash_map<FileId, Inode> inodes_;
  size_t added_inode_count_ = 0;
  IntrusiveList<PendingTrigger> triggers_;
  std::vector<std::shared_ptr<PolledCall>> listed_calls_;  ///< Those that this round knows of.
  std::map<TargetKey, StartedMarker> started_markers_;
  uint64_t exempting_serial_ = 0;  ///< Of the round whose `complete_markers` is waiting, or 0.
  /// The markers that were read before their completion, and whether a change has followed.
  std::map<FileId, bool> early_reads_;
  bool has_declarations_ = false;
  bool has_drain_ended_ = false;
  bool is_round_incomplete_ = false;
  bool has_overtaken_round_ = false;  ///< A change has followed the loss of that round's lock.
  Condition lock_changed_;
  std::map<FileId, size_t> overwrite_counts_;  ///< Of the calls that wait for `PreserveFiles`.
  std::set<FileId> unrequested_files_;         ///< Those of them that no request has named yet.
  uint64_t watch_version_ = 0;                 ///< See `PreserveFiles`.
  bool is_polling_leader_ = false;
  TimePoint leader_reply_time_;
  Condition overwrites_changed_;
  Condition files_preserved_;
  ResultTracker results_{environment_};
  bool may_have_unsaved_results_ = false;
  uint64_t scanned_serial_ = 0;  ///< Of the latest round that has sent its inodes.
  CutReplica replica_;
  uint64_t partial_serial_ = 0;
  Snapshot partial_entries_;             ///< The parts of that round's cut that have arrived.
  ReplicateSavedResults saved_results_;  ///< The latest. It may overtake a `ReplicateCut`.
};

/// What the leader does for the nodes' requests.
class CutListener {
 public:
  virtual ~CutListener() = default;

  virtual void request_round(const RequestRound& request) = 0;
  virtual std::vector<FileId> preserve_files(NodeId sender, const PreserveFiles& request) = 0;
  virtual bool preserve_results(const PreserveResults& request) = 0;
};

/// This node's watches and, where it is the leader, its listeners.
class CheckpointWatches {
 public:
  explicit CheckpointWatches(const StagingEnvironment& environment);

  /// A watch is never destroyed.
  CheckpointWatch& get_watch(const std::string& store_path);
  std::map<std::string, CheckpointWatch>& get_watches() { return watches_; }

  /// `listener` may be null.
  void set_listener(const std::string& store_path, CutListener* listener) {
    listeners_[store_path] = listener;
  }

  OpenHandles& get_open_handles() { return open_handles_; }

  /// Waits until all watches admit `mutation`, which changes no byte before `offset`.
  Task<Status> admit_mutation(WatchedMutation& mutation, uint64_t offset = UINT64_MAX);

 private:
  const StagingEnvironment& environment_;
  IntrusiveList<WatchedMutation> mutations_;
  std::map<std::string, CheckpointWatch> watches_;  ///< By store path.
  std::map<std::string, CutListener*> listeners_;
  OpenHandles open_handles_{environment_};
};

}  // namespace mayfly::staging
