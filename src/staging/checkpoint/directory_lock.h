#pragma once

#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/checkpoint_watch.h"

namespace mayfly::staging {

/// Returns a number that changes whenever a node joins, whose watches know no earlier round.
inline uint64_t get_join_count(const View& view) {
  return view.get_eviction_count() + view.get_member_count();
}

/// The leader's side of one round. The methods fail with kConflict if the lock has not held on
/// every node. Await `release_lock` in any case.
class DirectoryLock {
 public:
  using InodeLister = std::function<Task<std::vector<WatchedInode>>(const CheckpointScan&)>;

  /// The references must outlive the lock.
  DirectoryLock(
      const StagingEnvironment& environment, const Transfer& checkpoint, uint64_t serial,
      ProgressHandler on_progress = [] {})
      : environment_(environment),
        checkpoint_(checkpoint),
        round_{checkpoint.store_path, serial},
        on_progress_(std::move(on_progress)) {}

  Task<Result<std::vector<CutTrigger>>> acquire_lock(std::vector<std::string> result_paths,
                                                     bool has_declarations);

  /// Returns a scan during which all inodes that `list_inodes` returns for it were watched. It is
  /// the state of one instant if `confirm_lock` then succeeds.
  Task<Result<CheckpointScan>> scan_directory(InodeLister list_inodes);

  /// Returns how long `acquire_lock` has waited for the program to complete its markers.
  Duration get_marker_wait_duration() const { return marker_wait_duration_; }

  /// Returns the files that the nodes list for `ConfirmLock`.
  Task<Result<std::vector<FileId>>> confirm_lock(const std::vector<CutTrigger>& triggers);

  /// Keeps the lock from expiring. Call it after each step of the round.
  void record_progress();
  Task<> release_lock(UnlockDirectory::Outcome outcome);

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> collect_replies(const Request& request);
  Task<Status> call_all_nodes(std::function<Task<Status>(NodeId)> call_node);
  Status check_calls(const Status& status) const;
  Task<Status> watch_inodes(std::span<const WatchedInode> inodes);

  const StagingEnvironment& environment_;
  const Transfer& checkpoint_;
  const RoundId round_;
  const ProgressHandler on_progress_;
  const std::vector<NodeId> nodes_ = get_participants(environment_);
  const uint64_t join_count_ = get_join_count(environment_.membership.get_view());
  Duration marker_wait_duration_{};
  TimePoint renewal_time_ = environment_.executor.get_time();
};

/// Sends `cut` to the holders of the plan. A holder that misses it cannot commit it as a successor.
Task<> replicate_cut(const StagingEnvironment& environment, std::string store_path, CutReplica cut,
                     ProgressHandler on_progress);

/// Returns once each holder of the plan has `request`, or has been evicted. Fails if `attempt`
/// ends.
Task<Status> replicate_saved_results(const StagingEnvironment& environment, const Attempt& attempt,
                                     ReplicateSavedResults request);

/// As above, for the revocation of the cuts up to `round`.
Task<Status> revoke_cuts(const StagingEnvironment& environment, const Attempt& attempt,
                         RoundId round);

}  // namespace mayfly::staging
