#include "cli/job/run_job.h"

#include <sys/resource.h>

#include <csignal>
#include <set>

#include "cli/commands/preload.h"
#include "cli/exit_codes.h"
#include "cli/job/command_process.h"
#include "cli/job/damaged_files.h"
#include "cli/job/job_ownership.h"
#include "cli/job/job_policy.h"
#include "cli/job/job_staging.h"
#include "cli/job/scheduler_watch.h"
#include "cli/job/store_sampler.h"
#include "cli/output/summary_file.h"
#include "client/preload/worker_variables.h"
#include "daemon/oom_priority.h"
#include "daemon/processes.h"
#include "daemon/slurm_client.h"
#include "launcher/launch_monitor.h"
#include "launcher/lost_hosts.h"
#include "launcher/mount_paths.h"
#include "launcher/srun_wrapper.h"
#include "launcher/teardown.h"
#include "staging/checkpoint/enclosing_stage_in.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

rlimit get_descriptor_limit() {
  rlimit limit{};
  MAYFLY_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit;
}

/// As `report_error`, for an error that decides the job's exit code.
int report_failure(JobSummary& summary, const Error& error, int exit_code) {
  summary.error = error.to_string();
  return report_error(error, exit_code);
}

/// After `mayfly down`, the state directory may belong to the store of another job.
bool is_store_recorded(const StoreAccess& store, const LaunchMonitor& monitor,
                       const std::filesystem::path& state_directory) {
  if (!monitor.has_exited()) return true;
  const Result<StoreAccess> recorded = load_store(state_directory);
  const auto message = std::as_bytes(std::span("store"));
  return recorded && recorded->secret.compute_mac(message) == store.secret.compute_mac(message);
}

/// The part of `mayfly run` between bring-up and teardown.
class Job {
 public:
  Job(const Arguments& arguments, StoreAccess store, const LaunchMonitor& monitor,
      const TerminationSignals& signals, JobSummary& summary)
      : arguments_(arguments),
        store_(std::move(store)),
        monitor_(monitor),
        signals_(signals),
        summary_(summary),
        sampler_(store_, summary.timeline, summary.start_time),
        staging_(arguments, store_, signals, summary),
        policy_(make_ending_policy(arguments, monitor)) {}

  int run_phases() {
    report_excluded_ranks(store_.nodes);
    if (const Status status = check_common_mount_path(store_); !status) {
      return report_failure(summary_, status.get_error(), kExitBringUpFailed);
    }
    if (const Status status = staging_.check_paths(); !status) {
      return report_failure(summary_, status.get_error(), kExitUsage);
    }
    if (const Status status = register_job(); !status) {
      return report_failure(summary_, status.get_error(), kExitStoreFailed);
    }
    const Status stage_in_status = staging_.stage_in();
    if (const int number = signals_.take_signal()) return get_signal_exit_code(number);
    if (!stage_in_status) return report_stage_in_failure(stage_in_status.get_error());

    export_variables();
    if (const Status status = staging_.prepare_stage_out(); !status) {
      return report_failure(summary_, status.get_error(), kExitStoreFailed);
    }
    return run_command_and_stage_out(staging_.get_heartbeat());
  }

 private:
  Status register_job() {
    RETURN_IF_ERROR(staging_.register_job());
    return staging_.get_heartbeat().set_ending_policy(policy_);
  }

  int run_command_and_stage_out(PlanHeartbeat& heartbeat) {
    const SchedulerWatch scheduler(store_, heartbeat, policy_, get_fixed_end_time_ns());
    JobOwnership ownership(store_, heartbeat, arguments_.owner_timeout, [this] {
      return is_store_recorded(store_, monitor_, arguments_.get_state_directory());
    });
    const CommandOutcome outcome = supervise_command(scheduler, ownership);
    summary_.command_exit_code = outcome.exit_code;
    summary_.was_command_terminated = outcome.was_terminated;
    summary_.end_phase("command");

    if (has_results() ? !ownership.confirm_ownership(signals_) : ownership.is_lost()) {
      return report_lost_ownership(ownership);
    }
    const std::string unfinished_cause = describe_unfinished_command(outcome, scheduler);
    // A teardown since the last heartbeat may be what has ended COMMAND.
    bool is_lost = false;
    staging_.record_command_ending(unfinished_cause, [&] { return is_lost = ownership.is_lost(); });
    if (is_lost) return report_lost_ownership(ownership);
    const Status stage_out_status = staging_.stage_out();
    monitor_.set_exit_policy({OwnerExitPolicy::Action::kTearDown});
    int exit_code = outcome.exit_code;
    if (exit_code == 0 && has_results() && !unfinished_cause.empty()) {
      exit_code = report_failure(
          summary_, make_error(ECANCELED, "the job is unfinished: {}", unfinished_cause),
          get_signal_exit_code(SIGTERM));
    }
    return conclude_job(exit_code, stage_out_status);
  }

  int report_stage_in_failure(const Error& error) {
    // `mayfly down` removes the store's record after the daemons have ended.
    constexpr Duration kRecordRemovalTimeout = 2s;
    const auto is_torn_down = [this] {
      return !is_store_recorded(store_, monitor_, arguments_.get_state_directory());
    };
    if (sampler_.take_final_sample().state == StoreState::kUnavailable &&
        poll_until(is_torn_down, kRecordRemovalTimeout)) {
      summary_.timeline.discard_teardown_events();
      return report_failure(summary_, {ECANCELED, "the store was torn down during the stage-in"},
                            kExitStageInFailed);
    }
    const bool is_refused = error.code == kSuppliesCheckpointFiles;
    return report_failure(summary_, error, is_refused ? kExitUsage : kExitStageInFailed);
  }

  int report_lost_ownership(const JobOwnership& ownership) {
    ownership.wait_for_daemons(signals_);
    return report_failure(summary_,
                          {EIO,
                           "the daemons have ended the job while this process was silent, "
                           "or the store was torn down; the report says what is staged out"},
                          kExitStoreFailed);
  }

  /// Takes the last look at the store, and returns the job's exit code.
  int conclude_job(int exit_code, const Status& stage_out_status) {
    StoreStatus store_status;
    const bool is_store_available =
        wait_until_available([&] { return store_status = sampler_.take_final_sample(); });
    summary_.discarded = query_discarded_paths(store_status, store_.secret, policy_);
    if (is_store_available) {
      const Status status = staging_.finish_stage_in();
      if (!status) exit_code = report_failure(summary_, status.get_error(), kExitStageInFailed);
      // COMMAND was ended before it could create what the stage-out then misses.
      if (staging_.is_input_too_large()) return exit_code;
    }
    if (!stage_out_status) {
      return report_failure(summary_, stage_out_status.get_error(), kExitStageOutFailed);
    }
    if (!is_store_available) {
      return report_failure(summary_, {EIO, "the store has lost data or is unavailable"},
                            kExitStoreFailed);
    }
    const Status damage = check_damaged_files(store_, store_status);
    return damage ? exit_code : report_failure(summary_, damage.get_error(), kExitStoreFailed);
  }

  bool has_results() const { return !staging_.get_plan().transfers.empty(); }

  int64_t get_fixed_end_time_ns() const {
    if (!arguments_.time_left) return 0;
    return Duration(summary_.wall_start_time.time_since_epoch() + *arguments_.time_left).count();
  }

  void export_variables() const {
    std::vector<std::string> mounts;
    for (const NodeDescription& node : store_.get_local_nodes()) mounts.push_back(node.mount);
    const std::set<std::string> hosts = list_host_names(store_.nodes);
    ::setenv("MAYFLY_HOSTS", fmt::format("{}", fmt::join(hosts, ",")).c_str(), 1);
    ::setenv("MAYFLY_ROOT", store_.get_nearest_node().mount.c_str(), 1);
    ::setenv("MAYFLY_MOUNTS", fmt::format("{}", fmt::join(mounts, ":")).c_str(), 1);
    export_state_directory(arguments_.get_state_directory());
    ::setenv(preload::kCheckedRootVariable, store_.get_nearest_node().mount.c_str(), 1);
    ::setenv(preload::kCheckedJobVariable, find_job_variable().c_str(), 1);
    ::setenv(preload::kLaunchingHostVariable, get_local_host_name().c_str(), 1);
    enable_srun_wrapper(arguments_.get_state_directory());
    if (const Status status = arguments_.disables_preload ? Status() : enable_preload(); !status) {
      report_error({ENOENT, status.get_error().to_string() + "; COMMAND uses FUSE alone"}, 0);
    }
  }

  /// Returns an empty text if COMMAND has finished its work. It may exit with 0 after a signal.
  static std::string describe_unfinished_command(const CommandOutcome& outcome,
                                                 const SchedulerWatch& scheduler) {
    if (outcome.exit_code != 0)
      return fmt::format("COMMAND exited with code {}", outcome.exit_code);
    if (outcome.was_terminated) return "COMMAND was ended by a termination signal";
    return scheduler.query_signal_count() > 0 ? "the job's steps received a termination signal"
                                              : "";
  }

  CommandOutcome supervise_command(const SchedulerWatch& scheduler, JobOwnership& ownership) const {
    using Action = OwnerExitPolicy::Action;
    const Action exit_action = has_results() ? Action::kStageOut : Action::kTearDown;
    const auto prepare_child = [&](pid_t target) {
      // The child names itself, because this process may be killed just after the fork.
      monitor_.set_exit_policy({exit_action, target});
      ::setrlimit(RLIMIT_NOFILE, &descriptor_limit_);
      raise_own_oom_score();
    };
    const auto get_ending_signal = [&] {
      if (ownership.is_lost()) return select_srun_signal(policy_.slurm_job);
      return staging_.is_input_too_large() || scheduler.is_job_terminating() ? SIGTERM : 0;
    };
    const Result<CommandOutcome> outcome =
        run_command(arguments_.command, signals_,
                    {monitor_.get_grace_period(), prepare_child, get_ending_signal});
    monitor_.set_exit_policy({exit_action});
    if (!outcome) return {report_error(outcome.get_error(), kExitCommandNotExecutable)};
    return *outcome;
  }

  const Arguments& arguments_;
  const StoreAccess store_;
  const LaunchMonitor& monitor_;
  const TerminationSignals& signals_;
  JobSummary& summary_;
  const rlimit descriptor_limit_ = get_descriptor_limit();  ///< Before `sampler_` raises it.
  StoreSampler sampler_;
  JobStaging staging_;
  const EndingPolicy policy_;
};

int run_with_store(const Arguments& arguments, JobSummary& summary) {
  const TerminationSignals signals;
  LaunchOptions options = arguments.launch;
  // COMMAND's srun is the wrapper, which starts no task on such a host.
  options.allows_unguarded_hosts |= get_initial_node_count() != 0;
  const Result<LaunchMonitor> monitor = LaunchMonitor::launch_store(options, signals);
  summary.end_phase("bring-up");
  if (!monitor) return report_failure(summary, monitor.get_error(), kExitBringUpFailed);
  const Result<StoreAccess> store = load_store(arguments.get_state_directory());
  if (store) summary.nodes = store->nodes;
  const int exit_code = store ? Job(arguments, *store, *monitor, signals, summary).run_phases()
                              : report_failure(summary, store.get_error(), kExitStoreFailed);
  if (store && !is_store_recorded(*store, *monitor, arguments.get_state_directory()))
    return exit_code;
  const Status status = shut_down_store(arguments.get_state_directory(),
                                        {.should_kill_workers = summary.was_command_terminated});
  summary.end_phase("teardown");
  if (status || status.get_code() == ENOENT) return exit_code;
  return report_failure(summary, status.get_error(), kExitStoreFailed);
}

}  // namespace

int run_job(const Arguments& arguments) {
  block_warning_signals();
  if (const Status status = begin_job_staging(arguments); !status) {
    return report_error(status.get_error(), kExitUsage);
  }
  const Result<std::vector<SummaryFile>> files = open_summary_files(arguments.summary_paths);
  if (!files) return report_error(files.get_error(), kExitUsage);
  JobSummary summary{.command = arguments.command};
  summary.exit_code = run_with_store(arguments, summary);

  if (!summary.nodes.empty()) std::fputs(format_summary_text(summary).c_str(), stderr);
  for (const SummaryFile& file : *files) {
    // The exit code describes the job's data, so a lost summary does not change it.
    if (const Status status = write_summary(file, summary); !status)
      report_error(status.get_error(), 0);
  }
  return summary.exit_code;
}

}  // namespace mayfly
