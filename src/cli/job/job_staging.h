#pragma once

#include <list>

#include "cli/commands/arguments.h"
#include "cli/job/drain_monitor.h"
#include "cli/job/stage_in_monitor.h"
#include "cli/output/job_summary.h"
#include "cli/output/store_status.h"
#include "daemon/store_access.h"
#include "staging/checkpoint/checkpoint_claim.h"
#include "staging/job/plan_heartbeat.h"

namespace mayfly {

/// Replaces an earlier job's report with that of an unfinished job, and checks what needs no store,
/// so that a usage error costs no bring-up.
Status begin_job_staging(const Arguments& arguments);

/// Polls for as long as a failover may take. Returns whether the store is available.
bool wait_until_available(absl::FunctionRef<StoreStatus()> query_status);

/// The staging steps of `mayfly run`, declared in the order of their calls. The constructor's
/// arguments must outlive the object. Its destructor withdraws the plan from the daemons.
class JobStaging {
 public:
  JobStaging(const Arguments& arguments, const StoreAccess& store,
             const TerminationSignals& signals, JobSummary& summary);

  /// A destination that fails only after COMMAND would lose the results at teardown. Also records
  /// the file system of each destination.
  Status check_paths();

  /// Gives the daemons a plan without transfers, so that they watch this process during the
  /// stage-in.
  Status register_job();

  /// Also restores the checkpoints. Returns once COMMAND may start.
  Status stage_in();

  /// Gives the plan to the daemons, and starts their drain.
  Status prepare_stage_out();

  /// Requires a successful `prepare_stage_out`.
  PlanHeartbeat& get_heartbeat() const { return *heartbeat_; }

  const StageOutPlan& get_plan() const { return plan_; }

  /// Returns whether the input is known not to fit, so that COMMAND should be ended.
  bool is_input_too_large() const {
    return stage_in_monitor_ && stage_in_monitor_->is_input_too_large();
  }

  /// Adds the ending to the plan, and sends that to the daemons until they have it, `is_cancelled`
  /// or a timeout. Unless `unfinished_cause` is empty, the report does not verify.
  void record_command_ending(std::string unfinished_cause, absl::FunctionRef<bool()> is_cancelled);

  /// Runs the final stage-out, and records it in the summary.
  Status stage_out();

  /// Fails if an overlapped stage-in has failed. The store must be available.
  Status finish_stage_in();

 private:
  std::vector<std::string> list_destination_logs() const;
  StagingClientOptions make_client_options() const;
  Status run_stage_in(std::vector<Transfer> transfers);
  Result<std::vector<FileRecord>> list_input_files(Transfer stage_in,
                                                   const std::string& directory) const;
  Status exclude_checkpoint_files(std::vector<Transfer>& stage_ins,
                                  const std::vector<Transfer>& restores) const;
  Status protect_earlier_results();
  Result<std::vector<Transfer>> prepare_restores();
  Result<std::vector<Transfer>> prepare_restores_with_retries();
  bool can_overlap_stage_in(const std::vector<Transfer>& inputs, const Status& mount_status) const;
  Result<std::optional<ArchiveMount>> inspect_destination(const std::string& path) const;
  std::optional<ArchiveMount> find_report_mount() const;
  std::optional<Duration> get_remaining_time() const;

  const Arguments& arguments_;
  const StoreAccess& store_;
  const TerminationSignals& signals_;
  JobSummary& summary_;
  StageOutPlan plan_;
  std::vector<StagedInput> copied_inputs_;  ///< See staging/checkpoint/input_history.h.
  std::list<staging::CheckpointClaim> claims_;
  std::optional<StageInMonitor> stage_in_monitor_;
  std::unique_ptr<PlanHeartbeat> heartbeat_;
  DrainClient drain_;
  std::optional<DrainMonitor> drain_monitor_;
};

}  // namespace mayfly
