#pragma once

#include "staging/job/client_io_probe.h"
#include "staging/job/drain.h"

namespace mayfly::staging {

enum class PlanPhase : uint8_t {
  kOwned,
  kTakenOver,  ///< The daemons run the plan, even if its owner returns.
  kFinished,   ///< They have written its report.
};

/// What a node knows about the plan. States are merged by taking the one with the greater version.
struct PlanState {
  struct Version {
    PlanPhase phase = PlanPhase::kOwned;
    uint64_t sequence = 0;  ///< Of the owner's last `RenewPlan`.
    uint64_t local_renewal_count = 0;

    friend auto operator<=>(const Version&, const Version&) = default;
  };

  Version version;
  std::optional<StageOutPlan> plan;
  EndingPolicy ending_policy;
  EndingCause ending_cause = EndingCause::kOwnerTimeout;  ///< Valid after the takeover.
};

/// Keeps the stage-out plan on the nodes of `select_plan_holders`, and runs it on the first once
/// that one's `OwnerFailureDetector` has found a cause. The plan is not kept in the store's files,
/// because it must also work while the store is read-only or full.
class PlanGuard {
 public:
  PlanGuard(const StagingEnvironment& environment, Worker& worker, Coordinator& coordinator);

  Drain& get_drain() { return drain_; }

  /// Records a heartbeat. Fails with EAGAIN unless another node or a sole survivor holds it, and
  /// with `kPlanTakenOver` after a takeover.
  Task<Status> renew_plan(RenewPlan request);

  void record_event(JobEvent event);

  /// Returns whether this node holds a plan with transfers, which its owner has not withdrawn.
  bool has_plan() const { return state_.plan && !state_.plan->transfers.empty(); }

  /// Returns the plan as this node knows it: absent before the first heartbeat, after the owner has
  /// withdrawn it, and on most nodes that are not holders. Copy it before a suspension point.
  const std::optional<StageOutPlan>& get_plan() const { return state_.plan; }

  /// While the result exists, this node renews the plan itself. An open connection from the same
  /// host proves that the owner is alive, even if it is stopped.
  std::shared_ptr<void> attach_local_owner() const { return local_owner_token_; }

 private:
  bool has_begun_final_stage_out() const { return state_.version.phase != PlanPhase::kOwned; }
  void merge_state(PlanState state);
  Task<size_t> exchange_state();
  Task<> monitor_owner();
  Task<> inspect_silent_owner();
  void shorten_end_time();
  bool is_first_holder() const;
  bool is_plan_runner();
  Task<> run_plan_once();
  std::optional<TimePoint> get_signal_time() const;
  std::string get_job_to_end() const;
  Task<Status> stop_workers_and_run_plan();
  Task<bool> save_backlog();
  Task<> terminate_job();
  void send_notice(const std::string& text);
  Task<> send_ending_notice();
  Task<> announce_finished_plan();
  void notify_daemon();

  const StagingEnvironment& environment_;
  Coordinator& coordinator_;
  const std::shared_ptr<void> local_owner_token_ = std::make_shared<Empty>();
  PlanState state_;
  Drain drain_;
  OwnerFailureDetector detector_;
  ClientIoProbe client_io_probe_{environment_};
  bool is_monitoring_ = false;
  bool is_running_plan_ = false;
  bool has_notified_daemon_ = false;
};

}  // namespace mayfly::staging
