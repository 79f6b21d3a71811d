#include <pthread.h>

#include <csignal>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands/arguments.h"
#include "cli/commands/checkpoint_command.h"
#include "cli/commands/doctor.h"
#include "cli/commands/log_files.h"
#include "cli/commands/preload.h"
#include "cli/commands/s3_environment.h"
#include "cli/commands/staging_commands.h"
#include "cli/commands/status_commands.h"
#include "cli/exit_codes.h"
#include "cli/job/run_job.h"
#include "cli/output/store_status.h"
#include "cli/output/text_output.h"
#include "daemon/srun_link.h"
#include "daemon/supervisor.h"
#include "launcher/launch_monitor.h"
#include "launcher/slurm_tasks.h"
#include "launcher/srun_scripts.h"
#include "launcher/srun_wrapper.h"
#include "launcher/teardown.h"
#include "staging/archive/posix_archive.h"
#include "staging/precopy/recovery.h"
#include "staging/report/report_writer.h"
#include "staging/report/verify.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

Status start_store(const Arguments& arguments) {
  const TerminationSignals signals;
  ASSIGN_OR_RETURN(const auto monitor, LaunchMonitor::launch_store(arguments.launch, signals));
  ASSIGN_OR_RETURN(const StoreAccess store, load_store(arguments.get_state_directory()));
  const size_t ready_count = store.nodes.size() - report_excluded_ranks(store.nodes);
  RETURN_IF_ERROR(print_text(fmt::format("ready: {} nodes, mounted at {}\n", ready_count,
                                         store.get_nearest_node().mount)));
  monitor.set_exit_policy({OwnerExitPolicy::Action::kKeepStore});
  return {};
}

Status print_s3_environment(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(arguments.get_state_directory()));
  ASSIGN_OR_RETURN(const auto environment, query_s3_environment(store, arguments.endpoint_rank));
  return print_text(arguments.prints_json ? format_s3_json(environment)
                                          : format_s3_exports(environment));
}

Status recover_directory(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string path, make_absolute_path(arguments.recovered_directory));
  RETURN_IF_ERROR(check_report_paths({arguments.recovery.report_path}));
  RecoveryOptions options = arguments.recovery;
  options.reserved_paths = list_log_files();
  if (!options.report_path.empty()) options.reserved_paths.push_back(options.report_path);
  return recover_archive_directory(get_posix_archive(), path, options);
}

int run_subcommand(const Arguments& arguments) {
  Status status;
  switch (arguments.subcommand) {
    case Subcommand::kRun:
      return run_job(arguments);
    case Subcommand::kExec:
      enable_srun_wrapper(arguments.get_state_directory());
      return execute_with_preload(arguments.command);
    case Subcommand::kHelp:
      status = print_text(arguments.help_text);
      break;
    case Subcommand::kUp:
      status = start_store(arguments);
      break;
    case Subcommand::kStatus:
      status = print_status(arguments);
      break;
    case Subcommand::kMetrics:
      status = print_metrics(arguments);
      break;
    case Subcommand::kDoctor:
      status = diagnose_node(arguments.launch);
      break;
    case Subcommand::kS3Environment:
      status = print_s3_environment(arguments);
      break;
    case Subcommand::kStage:
      status = run_staging_command(arguments);
      break;
    case Subcommand::kCheckpoint:
      status = declare_checkpoint(arguments.get_state_directory());
      break;
    case Subcommand::kRecover:
      status = recover_directory(arguments);
      break;
    case Subcommand::kVerify:
      status = verify_report(arguments.staging.report_paths.report);
      break;
    case Subcommand::kDown:
      resume_cleanup_of_other_jobs(arguments.get_state_directory());
      status = shut_down_store(arguments.get_state_directory());
      if (status.get_code() == ENOENT) return report_error(status.get_error(), kExitSuccess);
      break;
    case Subcommand::kDaemon:
      status = run_supervisor(arguments.daemon);
      break;
  }
  return status ? kExitSuccess : report_error(status.get_error(), kExitFailure);
}

/// glibc gives each thread a stack of `ulimit -s`, and all count towards `ulimit -v` and `-d`.
/// Child processes keep the limit.
void limit_thread_stack_size() {
  constexpr size_t kMaxStackSize = size_t{8} << 20;
  pthread_attr_t attributes;
  if (::pthread_getattr_default_np(&attributes) != 0) return;
  size_t stack_size = 0;
  ::pthread_attr_getstacksize(&attributes, &stack_size);
  if (stack_size > kMaxStackSize && ::pthread_attr_setstacksize(&attributes, kMaxStackSize) == 0)
    ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace mayfly

int main(int argc, char** argv) {
  using namespace mayfly;
  limit_thread_stack_size();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("mayfly"));
  std::signal(SIGCHLD, SIG_DFL);  // If it is inherited as ignored, exit statuses are discarded.
  const std::filesystem::path name = std::filesystem::path(argc > 0 ? argv[0] : "").filename();
  if (name == get_srun_link_path({}).filename()) {
    const Result<CommandLine> command = rewrite_srun_command({argv + 1, argv + argc});
    if (command) execute_program(*command);
    return report_error(command.get_error(),
                        command.get_code() == EHOSTDOWN ? kExitStoreFailed : kExitFailure);
  }
  if (const std::optional<int> exit_code = try_run_srun_script({argv, argv + argc}))
    return *exit_code;
  if (argc > 1 && std::string_view(argv[1]) == kSlurmTaskSubcommand) {
    const Status status = run_slurm_task({argv + 2, argv + argc});
    return status ? kExitSuccess : report_error(status.get_error(), kExitFailure);
  }
  const Result<Arguments> arguments = parse_arguments({argv + 1, argv + argc}, get_variable);
  if (arguments) return run_subcommand(*arguments);
  return report_error(arguments.get_error(), kExitUsage);
}
