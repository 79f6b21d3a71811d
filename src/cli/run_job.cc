#include "cli/run_job.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <set>

#include "cli/exit_codes.h"
#include "cli/job_staging.h"
#include "cli/preload.h"
#include "cli/store_sampler.h"
#include "cli/summary_file.h"
#include "daemon/oom_priority.h"
#include "launcher/launch_monitor.h"
#include "launcher/teardown.h"

namespace mayfly {
namespace {

constexpr Duration kCommandPollInterval = 10ms;
/// How long COMMAND may take to exit after a forwarded signal. The rest is for stage-out.
constexpr Duration kCommandExitTimeout = 10s;

bool has_terminal() { return FileDescriptor(::open("/dev/tty", O_RDONLY | O_CLOEXEC)).get() >= 0; }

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
        staging_(arguments, store_, signals, summary) {}

  int run_phases() {
    report_excluded_ranks(store_.nodes);
    if (const Status status = staging_.check_paths(); !status) {
      return report_failure(summary_, status.get_error(), kExitUsage);
    }
    const Status stage_in_status = staging_.stage_in();
    if (const int number = signals_.take_signal()) return get_signal_exit_code(number);
    if (!stage_in_status) {
      sampler_.take_final_sample();
      return report_failure(summary_, stage_in_status.get_error(), kExitStageInFailed);
    }

    export_variables();
    if (const Status status = staging_.prepare_stage_out(); !status) {
      return report_failure(summary_, status.get_error(), kExitStoreFailed);
    }
    int exit_code = run_command();
    summary_.command_exit_code = exit_code;
    summary_.end_phase("command");

    std::signal(SIGPIPE, SIG_IGN);  // The reader of the progress lines may have ended with COMMAND.
    const Status stage_out_status = staging_.stage_out(describe_unfinished_command(exit_code));
    monitor_.set_exit_policy({.keeps_store = false});
    const bool is_store_available =
        wait_until_available([this] { return sampler_.take_final_sample(); });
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
    return exit_code;
  }

 private:
  void export_variables() const {
    std::vector<std::string> mounts;
    for (const NodeDescription& node : store_.get_local_nodes()) mounts.push_back(node.mount);
    std::set<std::string> hosts;
    for (const NodeDescription& node : store_.nodes) {
      if (!node.is_excluded()) hosts.insert(node.host_name);
    }
    ::setenv("MAYFLY_HOSTS", fmt::format("{}", fmt::join(hosts, ",")).c_str(), 1);
    ::setenv("MAYFLY_ROOT", store_.get_nearest_node().mount.c_str(), 1);
    ::setenv("MAYFLY_MOUNTS", fmt::format("{}", fmt::join(mounts, ":")).c_str(), 1);
    ::setenv("MAYFLY_STATE_DIR", arguments_.get_state_directory().c_str(), 1);
    if (const Status status = arguments_.disables_preload ? Status() : enable_preload(); !status) {
      report_error({ENOENT, status.get_error().to_string() + "; COMMAND uses FUSE alone"}, 0);
    }
  }

  /// Returns an empty text if COMMAND has finished its work. It may exit with 0 after a signal.
  std::string describe_unfinished_command(int exit_code) const {
    if (exit_code != 0) return fmt::format("COMMAND exited with code {}", exit_code);
    return has_signalled_command_ ? "COMMAND was ended by a termination signal" : "";
  }

  int run_command() {
    const bool has_plan = !staging_.get_plan().transfers.empty();
    const auto prepare_child = [&](pid_t target) {
      // The child names itself, because this process may be killed just after the fork.
      monitor_.set_exit_policy({has_plan, target});
      ::setrlimit(RLIMIT_NOFILE, &descriptor_limit_);
      raise_own_oom_score();
    };
    // A process outside the foreground group could not read the terminal.
    const SpawnOptions options{.has_own_group = !has_terminal(), .before_exec = prepare_child};
    Result<SpawnedProcess> command = SpawnedProcess::start(arguments_.command, options);
    if (!command) return report_error(command.get_error(), kExitCommandNotExecutable);
    const int exit_code = wait_for_command(*command);
    monitor_.set_exit_policy({has_plan});
    return exit_code;
  }

  int wait_for_command(SpawnedProcess& command) {
    TimePoint kill_time = kNoDeadline;
    while (!command.has_exited()) {
      wait_for_input({signals_.get_descriptor()}, get_steady_time() + kCommandPollInterval);
      const bool is_input_too_large = staging_.is_input_too_large();
      if (const int number =
              is_input_too_large && kill_time == kNoDeadline ? SIGTERM : signals_.take_signal()) {
        command.send_signal(number);
        has_signalled_command_ = true;
        kill_time = std::min(kill_time, get_steady_time() + kCommandExitTimeout);
      }
      if (get_steady_time() >= kill_time) command.send_signal(SIGKILL);
    }
    return command.get_exit_code();
  }

  const Arguments& arguments_;
  const StoreAccess store_;
  const LaunchMonitor& monitor_;
  const TerminationSignals& signals_;
  JobSummary& summary_;
  const rlimit descriptor_limit_ = get_descriptor_limit();  ///< Before `sampler_` raises it.
  StoreSampler sampler_;
  JobStaging staging_;
  bool has_signalled_command_ = false;
};

int run_with_store(const Arguments& arguments, JobSummary& summary) {
  const TerminationSignals signals;
  const Result<LaunchMonitor> monitor = LaunchMonitor::launch_store(arguments.launch, signals);
  summary.end_phase("bring-up");
  if (!monitor) return report_failure(summary, monitor.get_error(), kExitBringUpFailed);
  const Result<StoreAccess> store = load_store(arguments.get_state_directory());
  if (store) summary.nodes = store->nodes;
  const int exit_code = store ? Job(arguments, *store, *monitor, signals, summary).run_phases()
                              : report_failure(summary, store.get_error(), kExitStoreFailed);
  const Status status = shut_down_store(arguments.get_state_directory());
  summary.end_phase("teardown");
  if (status || status.get_code() == ENOENT) return exit_code;
  return report_failure(summary, status.get_error(), kExitStoreFailed);
}

}  // namespace

int run_job(const Arguments& arguments) {
  if (const Status status = begin_job_staging(arguments); !status) {
    return report_error(status.get_error(), kExitUsage);
  }
  const Result<std::vector<SummaryFile>> files = open_summary_files(arguments.summary_paths);
  if (!files) return report_error(files.get_error(), kExitUsage);
  JobSummary summary{.command = arguments.command};
  summary.exit_code = run_with_store(arguments, summary);

  std::signal(SIGPIPE, SIG_IGN);
  if (!summary.nodes.empty()) std::fputs(format_summary_text(summary).c_str(), stderr);
  for (const SummaryFile& file : *files) {
    // The exit code describes the job's data, so a lost summary does not change it.
    if (const Status status = write_summary(file, summary); !status)
      report_error(status.get_error(), 0);
  }
  return summary.exit_code;
}

}  // namespace mayfly
