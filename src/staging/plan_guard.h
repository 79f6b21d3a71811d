#pragma once

#include "staging/coordinator.h"

namespace mayfly::staging {

/// How long the owner of a plan may be silent before the daemons run the plan.
inline constexpr Duration kPlanTimeout = 15s;

/// The plan is kept on this many members, those with the lowest ranks.
inline constexpr size_t kPlanHolderCount = 5;

/// What a node knows about the plan. States are merged by taking the one with the greater version.
struct PlanState {
  struct Version {
    bool is_finished = false;  ///< The daemons have run the plan and written its report.
    uint64_t sequence = 0;     ///< Of the owner's last `RenewPlan`.
    uint64_t local_renewal_count = 0;

    friend auto operator<=>(const Version&, const Version&) = default;
  };

  Version version;
  std::optional<StageOutPlan> plan;
};

/// Keeps the stage-out plan on the lowest-ranked members, and runs it on the lowest once none of
/// them has heard from its owner for `kPlanTimeout`. The plan is not kept in the store's files,
/// because it must also work while the store is read-only or full.
class PlanGuard {
 public:
  PlanGuard(const StagingEnvironment& environment, Coordinator& coordinator);

  /// Records a heartbeat. Fails with EAGAIN unless another node or a sole survivor holds it.
  Task<Status> renew_plan(RenewPlan request);

  /// Returns whether this node holds a plan with transfers, which its owner has not withdrawn.
  bool has_plan() const { return state_.plan && !state_.plan->transfers.empty(); }

  /// Returns the plan as this node knows it: absent before the first heartbeat, after the owner has
  /// withdrawn it, and on most nodes that are not holders. Copy it before a suspension point.
  const std::optional<StageOutPlan>& get_plan() const { return state_.plan; }

  /// Calls `callback` on the executor after each change of the value of `get_plan`.
  void add_plan_callback(std::function<void()> callback) {
    plan_callbacks_.push_back(std::move(callback));
  }

  /// Returns whether this node is running the final stage-out in place of the owner, or the daemons
  /// have finished it.
  bool has_begun_final_stage_out() const { return is_running_plan_ || state_.version.is_finished; }

  /// While the result exists, this node renews the plan itself. An open connection from the same
  /// host proves that the owner is alive, even if it is stopped.
  std::shared_ptr<void> attach_local_owner() const { return local_owner_token_; }

 private:
  void merge_state(PlanState state);
  Task<size_t> exchange_state();
  Task<> monitor_owner();
  Task<> run_plan_once();
  Task<> announce_finished_plan();
  void notify_daemon();

  const StagingEnvironment& environment_;
  Coordinator& coordinator_;
  const std::shared_ptr<void> local_owner_token_ = std::make_shared<Empty>();
  PlanState state_;
  std::vector<std::function<void()>> plan_callbacks_;
  size_t silent_tick_count_ = 0;
  bool is_monitoring_ = false;
  bool is_running_plan_ = false;
  bool has_notified_daemon_ = false;
};

}  // namespace mayfly::staging
