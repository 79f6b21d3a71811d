#pragma once

#include "staging/checkpoint/checkpoint_drain.h"
#include "staging/job/mount_handover.h"

namespace mayfly::staging {

/// This node's part in the drain. The leader is the holder of the plan that has had its lease
/// longest, so a node that rejoins with an outdated plan or phase does not take over. A successor
/// needs no state but the archive's. See also `MountHandover`.
class Drain {
 public:
  /// `plan` is the one that this node holds. The arguments must outlive the object.
  Drain(const StagingEnvironment& environment, Worker& worker, Coordinator& coordinator,
        const std::optional<StageOutPlan>& plan);
  ~Drain();

  MountHandover& get_handover() { return handover_; }

  /// Passes `request` to all holders, and returns the leader's answer.
  Task<Result<DrainState>> advance_drain(AdvanceDrain request);

 private:
  class Leader;

  NodeId find_leader() const;
  bool is_leader() const;
  void set_phase(DrainPhase phase);
  void update_leader();
  Task<> monitor_role();
  Task<> run_leader(std::shared_ptr<Leader> leader);
  void abandon_hung_leader();
  Task<Result<DrainState>> serve_request(AdvanceDrain request);

  const StagingEnvironment& environment_;
  Worker& worker_;
  Coordinator& coordinator_;
  const std::optional<StageOutPlan>& plan_;
  MountHandover handover_{environment_, worker_.get_locks(),
                          worker_.get_scheduler().get_hang_detector()};
  DrainPhase phase_ = DrainPhase::kIdle;
  std::shared_ptr<Leader> leader_;
  std::shared_ptr<void> role_;  ///< See `MountHandover::begin_role`.
};

}  // namespace mayfly::staging
