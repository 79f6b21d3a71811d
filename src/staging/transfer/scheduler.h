#pragma once

#include <functional>
#include <map>
#include <set>

#include "staging/archive/hang_detector.h"
#include "staging/stage_out/publisher.h"
#include "staging/transfer/takeover.h"

namespace mayfly::staging {

/// A node, or the primary of a shard.
using WorkTarget = std::variant<NodeId, ShardId>;

/// Runs work on other nodes, and guarantees that two attempts of the same work never overlap.
///
/// A job is a tree of calls, and an attempt ends only after its children have ended, unless its
/// node is evicted. When a call is lost, the parent revokes the child on all nodes and waits until
/// each of its descendants has ended or has lost its lease. Only then does the successor start.
///
/// A node that is late answers with a `Handover`, and the parent repeats the work on an idle node.
class Scheduler {
 public:
  /// Executes work on this node. Fails only if the attempt is cancelled.
  using WorkHandler = std::function<Task<Result<WorkResult>>(Attempt&, const Work&)>;

  /// Undoes a lost attempt before its successor starts. An error prevents the successor.
  using LossHandler = std::function<Task<Status>(AttemptId)>;

  /// Returns whether another node may run work that this one has not started.
  using MovePredicate = std::function<bool(const Job&, const Work&)>;

  Scheduler(const StagingEnvironment& environment, Publisher& publisher, TakeoverPlanner& takeover,
            WorkHandler work_handler, MovePredicate is_movable);

  /// Makes a local `attempt` subject to revocation until it is destroyed.
  void register_attempt(Attempt& attempt) { attempts_.push_back(attempt); }

  HangDetector& get_hang_detector() { return hang_detector_; }

  /// Runs `work` on `target`, or on this node if that fails, until an attempt
  /// completes. Fails with EBUSY if the node refuses a `DirectoryWork`, with ECANCELED if `parent`
  /// is cancelled, or with the error of `on_loss`, which may be null.
  Task<Result<WorkResult>> run_work(Attempt& parent, WorkTarget target, Work work,
                                    LossHandler on_loss);

  /// Waits until neither `attempt` nor a descendant runs under a valid lease id. Fails with
  /// ECANCELED if this node is evicted first: an ancestor of `caller` then repeats the revocation.
  Task<Status> revoke_attempt(const Attempt& caller, AttemptId attempt);

  /// Revokes `attempt`, but waits only until neither it nor a descendant can change a name in the
  /// store. They may still wait for the archive.
  Task<Status> fence_attempt(const Attempt& attempt);

  /// Abandons a stage-in that is overdue on this node, if another is idle, and returns that node.
  /// One that is overdue and cancelled needs no such node.
  Task<std::optional<NodeId>> abandon_if_overdue(Attempt& attempt, bool is_directory);

 private:
  struct ServedWork;

  NodeId choose_node(WorkTarget target, size_t failure_count) const;
  Task<bool> broadcast_revocation(AttemptId attempt, bool RevokeAttempt::Reply::* is_busy);
  Task<Result<WorkResult>> serve_work(NodeId sender, RunWork request);
  Task<std::optional<NodeId>> find_successor(ServedWork& served);
  Task<> store_result(NodeId sender, std::shared_ptr<ServedWork> served);
  Task<Result<WorkResult>> claim_and_run_work(NodeId sender, ServedWork& served);
  Task<bool> is_archive_broken(const Attempt& attempt, NodeId sender);
  Task<Status> serve_claim(ClaimWork request);
  Task<Result<RevokeAttempt::Reply>> serve_revocation(RevokeAttempt request);

  const StagingEnvironment& environment_;
  Publisher& publisher_;
  TakeoverPlanner& takeover_;
  const WorkHandler work_handler_;
  const MovePredicate is_movable_;
  IntrusiveList<Attempt> attempts_;
  HangDetector hang_detector_{environment_, attempts_};
  std::map<AttemptId, const Attempt*> unclaimed_attempts_;  ///< The values are their parents.
  size_t directory_attempt_count_ = 0;
  std::set<std::string>
      suspect_directories_;  ///< Archive directories that have failed on this node.
};

}  // namespace mayfly::staging
