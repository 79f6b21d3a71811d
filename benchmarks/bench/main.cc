#include <cstdlib>
#include <filesystem>
#include <optional>

#include <CLI/CLI.hpp>

#include "bench/applications.h"
#include "bench/environment.h"
#include "bench/group.h"
#include "bench/main_job.h"
#include "bench/operations.h"

namespace mayfly::bench {
namespace {

constexpr int kUsageExitCode = 2;
constexpr uint64_t kDefaultProcessesPerDirectory = 2;
constexpr uint64_t kMaxProcessCount = 100'000;
constexpr uint64_t kMaxItemCount = 1'000'000'000;
constexpr uint64_t kMaxSize = 1024 * kGiB;
constexpr int64_t kMaxTimeoutSeconds = 1'000'000;

struct Arguments {
  MainJobOptions main_job;
  OperationsOptions operations;
  ApplicationsOptions applications;
  GroupOptions group;
  std::optional<uint64_t> process_count;
  std::optional<uint64_t> group_count;
  std::string coordinator_address;
  bool prints_json = false;
};

void add_count_option(CLI::App& command, const char* name, uint64_t& count, const char* help) {
  command.add_option(name, count, help)
      ->check(CLI::Range(uint64_t{1}, kMaxItemCount))
      ->capture_default_str();
}

void add_size_option(CLI::App& command, const char* name, uint64_t& size, const char* help) {
  command.add_option(name, size, help)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(uint64_t{1}, kMaxSize).description(""))
      ->type_name("SIZE")
      ->capture_default_str();
}

void add_timeout_option(CLI::App& command, const char* name, std::chrono::seconds& timeout,
                        const char* help) {
  const auto set_timeout = [&timeout](int64_t value) { timeout = std::chrono::seconds(value); };
  const std::map<std::string, int64_t> units = {{"s", 1}, {"m", 60}, {"h", 3600}};
  command.add_option_function<int64_t>(name, set_timeout, help)
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->check(CLI::Range(int64_t{1}, kMaxTimeoutSeconds).description(""))
      ->type_name("SECONDS")
      ->default_str(std::to_string(timeout.count()));
}

void add_rank_options(CLI::App& command, Arguments& arguments) {
  GroupOptions& group = arguments.group;
  command
      .add_option("--processes", arguments.process_count,
                  "Ranks that this group forks (default: 2 for each directory)")
      ->check(CLI::Range(uint64_t{0}, kMaxProcessCount));
  auto* address = command.add_option("--coordinator", arguments.coordinator_address,
                                     "HOST:PORT of group 0, for a run of several groups");
  auto* index = command.add_option("--group", group.group_index,
                                   "Index of this group (default: the launcher's rank)");
  auto* count = command.add_option("--groups", arguments.group_count,
                                   "Number of groups (default: the launcher's size)");
  count->check(CLI::Range(uint64_t{1}, kMaxProcessCount))->needs(index, address);
  index->needs(count);
  add_timeout_option(command, "--startup-timeout", group.coordinator.startup_timeout,
                     "Time for all groups to connect");
  add_timeout_option(command, "--phase-timeout", group.coordinator.phase_timeout,
                     "Time for each phase");
  add_timeout_option(command, "--peer-timeout", group.peer_timeout,
                     "Time after which an unreachable machine counts as lost");
}

void add_fault_options(CLI::App& command, GroupOptions& group) {
  command.add_flag("--tolerate-node-loss", group.coordinator.max_lost_node_count,
                   "Move the ranks of one lost node, or with =N of N, to the surviving nodes");
  auto* phase = command.add_option("--midpoint-phase", group.coordinator.midpoint_phase,
                                   "Phase in which --midpoint-command starts");
  auto* shell_command = command.add_option("--midpoint-command", group.midpoint_command,
                                           "Shell command to start halfway through that phase");
  phase->needs(shell_command);
  shell_command->needs(phase);
}

CLI::App& add_command(CLI::App& app, const char* name, const char* help, Arguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, help);
  command.add_flag("--json", arguments.prints_json, "Print the report as JSON");
  add_rank_options(command, arguments);
  return command;
}

/// Adds a command that runs on the mounts of a store.
CLI::App& add_store_command(CLI::App& app, const char* name, const char* help,
                            Arguments& arguments) {
  CLI::App& command = add_command(app, name, help, arguments);
  command.add_option("DIRECTORY", arguments.group.directories,
                     "One mount for each local node (default: MAYFLY_MOUNTS, else MAYFLY_ROOT)");
  add_fault_options(command, arguments.group);
  return command;
}

void add_dataset_options(CLI::App& command, Dataset& dataset) {
  command.add_option("--seed", dataset.seed, "Seed of all sizes and contents")
      ->capture_default_str();
  add_count_option(command, "--projections", dataset.projection_count, "Number of projections");
  add_size_option(command, "--projection-size", dataset.mean_projection_size,
                  "Mean size of a projection");
}

/// Adds a command that runs on an archive directory.
CLI::App& add_archive_command(CLI::App& app, const char* name, const char* help,
                              Arguments& arguments) {
  CLI::App& command = add_command(app, name, help, arguments);
  command.add_option("ARCHIVE", arguments.group.directories, "Archive directory")
      ->required()
      ->expected(1);
  add_dataset_options(command, arguments.main_job.dataset);
  return command;
}

void add_main_job_options(CLI::App& command, MainJobOptions& options) {
  add_dataset_options(command, options.dataset);
  add_count_option(command, "--slab-reads", options.slab_read_count, "Slab reads of each rank");
  add_size_option(command, "--checkpoint-size", options.checkpoint_size,
                  "Checkpoint size of each rank");
  command.add_option("--copy-in", options.copy_in_archive, "First copy ARCHIVE/raw to the store")
      ->type_name("ARCHIVE");
  command
      .add_option("--copy-out", options.copy_out_archive,
                  "Last copy the results to ARCHIVE/results and verify them")
      ->type_name("ARCHIVE")
      ->check(CLI::ExistingDirectory.description(""));
}

void add_operations_options(CLI::App& command, OperationsOptions& options) {
  command.add_option("--seed", options.seed, "Seed of all contents")->capture_default_str();
  command
      .add_option("--suites", options.suites,
                  "Comma-separated suites (default: all but checkpoint and makedirs)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(get_suite_names()));
  add_count_option(command, "--empty-files", options.empty_file_count, "Empty files of each rank");
  add_count_option(command, "--small-files", options.small_file_count, "Small files of each rank");
  add_size_option(command, "--large-size", options.large_file_size, "Large file size of each rank");
  add_count_option(command, "--shared-records", options.shared_record_count,
                   "Records of each rank in the shared file");
  add_count_option(command, "--cached-reads", options.cached_read_count,
                   "Slab reads of each rank from the cached file");
}

void add_applications_options(CLI::App& command, ApplicationsOptions& options) {
  command.add_option("--seed", options.seed, "Seed of all names, orders and contents")
      ->capture_default_str();
  command.add_option("--suites", options.suites, "Comma-separated suites (default: all)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(get_application_suite_names()));
  add_count_option(command, "--projections", options.projection_count, "Number of projections");
  add_size_option(command, "--projection-size", options.projection_size, "Size of a projection");
  add_count_option(command, "--passes", options.pass_count,
                   "Slabs of each rank in each projection");
  add_count_option(command, "--tree-files", options.tree_file_count, "Small files of each rank");
}

/// Applies the defaults that come from the environment, and checks the options against each other.
Result<GroupOptions> resolve_group_options(const Arguments& arguments) {
  GroupOptions group = arguments.group;
  if (group.directories.empty()) {
    ASSIGN_OR_RETURN(group.directories, get_default_directories());
  }
  // An empty path, as from an unset shell variable, would put the files in the root directory.
  if (std::ranges::any_of(group.directories, &std::string::empty)) {
    return make_error(EINVAL, "a directory argument is the empty string");
  }
  group.process_count =
      arguments.process_count.value_or(kDefaultProcessesPerDirectory * group.directories.size());

  LauncherTask task = {group.group_index, arguments.group_count.value_or(1)};
  if (!arguments.coordinator_address.empty()) {
    ASSIGN_OR_RETURN(group.coordinator_address, Address::parse(arguments.coordinator_address));
    if (!arguments.group_count) {
      ASSIGN_OR_RETURN(task, get_launcher_task());
    }
  }
  if (task.index >= task.count) {
    return make_error(EINVAL, "--group {} is not below --groups {}", task.index, task.count);
  }
  if (group.process_count == 0 && (task.index != 0 || task.count == 1)) {
    return make_error(EINVAL, "--processes 0 is valid only for group 0 of several groups");
  }
  group.group_index = task.index;
  group.coordinator.group_count = task.count;
  return group;
}

Status run_workload(const Workload& workload, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const GroupOptions group, resolve_group_options(arguments));
  if (group.group_index != 0) return run_worker_group(workload, group);
  ASSIGN_OR_RETURN(const RunReport report, run_coordinator_group(workload, group));
  fmt::print("{}", arguments.prints_json ? format_json(report) : format_table(report));
  return {};
}

Status generate_archive(const Arguments& arguments) {
  const std::string& archive = arguments.group.directories.front();
  std::error_code error;
  std::filesystem::create_directories(archive, error);
  if (error) return make_system_error(error.value(), fmt::format("mkdir {}", archive));
  return run_workload(make_generate_workload(arguments.main_job.dataset), arguments);
}

int run_command_line(int argument_count, char** argument_values) {
  CLI::App app("Benchmarks a file system with POSIX calls and checks every byte.", "mayfly-bench");
  app.require_subcommand(1);
  Arguments arguments;
  Status status;

  add_archive_command(app, "generate", "Write the main job's inputs to ARCHIVE/raw", arguments)
      .callback([&] { status = generate_archive(arguments); });

  CLI::App& run = add_store_command(app, "run", "Run the phases of the main job", arguments);
  add_main_job_options(run, arguments.main_job);
  run.callback(
      [&] { status = run_workload(make_main_job_workload(arguments.main_job), arguments); });

  add_archive_command(app, "check", "Check the main job's results in ARCHIVE/results", arguments)
      .callback([&] {
        status = run_workload(make_check_workload(arguments.main_job.dataset), arguments);
      });

  CLI::App& operations = add_store_command(
      app, "operations", "Time single operations, as mdtest and IOR do", arguments);
  add_operations_options(operations, arguments.operations);
  operations.callback(
      [&] { status = run_workload(make_operations_workload(arguments.operations), arguments); });

  CLI::App& applications = add_store_command(
      app, "applications", "Make the system calls of tifffile, dxchange and h5py", arguments);
  add_applications_options(applications, arguments.applications);
  applications.callback([&] {
    status = run_workload(make_applications_workload(arguments.applications), arguments);
  });

  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (!status) print_error(status.get_error());
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace mayfly::bench

int main(int argc, char** argv) {
  try {
    return mayfly::bench::run_command_line(argc, argv);
  } catch (const std::exception& exception) {
    mayfly::bench::print_error({EIO, exception.what()});
    return EXIT_FAILURE;
  }
}
