#include "launcher/launch_commands.h"

#include <unistd.h>

#include <array>
#include <cstdlib>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"
#include "launcher/slurm_tasks.h"
#include "launcher/srun_options.h"

namespace mayfly {
namespace {

/// srun reads these as options. They describe the workers' tasks: in the daemons' step they
/// conflict with --ntasks-per-node or --whole, or restrict a daemon to the cores of one worker.
constexpr std::array kWorkerTaskVariables = {
    "SLURM_CPUS_PER_GPU",   "SLURM_CPUS_PER_TASK", "SLURM_EXACT",       "SLURM_EXCLUSIVE",
    "SLURM_NTASKS_PER_GPU", "SLURM_TRES_PER_TASK", "SRUN_CPUS_PER_TASK"};

constexpr const char* kCustomLauncherShell = "sh";

void append_words(CommandLine& command, const CommandLine& words) {
  command.insert(command.end(), words.begin(), words.end());
}

std::string format_size_option(const Size& size) {
  return size.percent > 0 ? fmt::format("{:f}%", size.percent) : fmt::format("{}B", size.bytes);
}

CommandLine make_daemon_command(const ClusterSettings& settings, const std::string& executable,
                                const Address& launch_monitor) {
  CommandLine command = {executable, "daemon"};
  const auto add_option = [&](const std::string& name, const std::string& value) {
    if (!value.empty()) append_words(command, {name, value});
  };
  add_option("--launch-monitor", launch_monitor.to_string());
  add_option("--state-dir", settings.state_directory);
  add_option("--mount", settings.mount_directory);
  for (const auto& directory : settings.disk_directories) add_option("--disk-dir", directory);
  add_option("--log-dir", settings.log_directory);
  add_option("--failure-domain", settings.failure_domain_rule);
  add_option("--interface", settings.interface);
  add_option("--s3-interface", settings.s3_interface);
  add_option("--memory", format_size_option(settings.memory));
  add_option("--deadline", fmt::format("{}ms", settings.deadline / 1ms));
  add_option("--io-timeout", fmt::format("{}ms", settings.io_timeout / 1ms));
  if (settings.grace_period) {
    add_option("--grace-period", fmt::format("{}ms", *settings.grace_period / 1ms));
  }
  if (settings.uses_write_behind) command.emplace_back("--write-behind");
  if (settings.disk) add_option("--disk", format_size_option(*settings.disk));
  if (settings.node_count != 0) add_option("--nodes", fmt::to_string(settings.node_count));
  if (settings.min_node_count != 0) {
    add_option("--min-nodes", fmt::to_string(settings.min_node_count));
  }
  if (settings.thread_count != 0) add_option("--threads", fmt::to_string(settings.thread_count));
  if (!settings.archive_limits.is_unlimited()) {
    add_option("--archive-bandwidth", fmt::to_string(settings.archive_limits.bytes_per_second));
    add_option("--archive-concurrency", fmt::to_string(settings.archive_limits.concurrency));
  }
  for (const auto& [name, ports] :
       {std::pair("--ports", settings.ports), std::pair("--s3-ports", settings.s3_ports)}) {
    if (ports.first != 0) add_option(name, fmt::format("{}-{}", ports.first, ports.last));
  }
  return command;
}

CommandLine make_mpirun_command(uint32_t node_count) {
  // With --enable-recovery, the other ranks outlive one that dies.
  CommandLine command = {"mpirun", "--enable-recovery", "--allow-run-as-root"};
  // Once a task has exited with an error, Open MPI 5 would end without waiting for the last one.
  // Open MPI 4 ignores this parameter.
  append_words(command, {"--mca", "state_base_error_non_zero_exit", "0"});
  // In a tree of launches or of routes, the crash of one host ends the tasks of other hosts.
  append_words(command, {"--mca", "plm_rsh_no_tree_spawn", "1"});
  append_words(command, {"--mca", "routed_radix", fmt::to_string(kMaxNodeCount)});
  append_words(command, {"--bind-to", "none", "--stdin", "none", "-x", kSecretVariable});
  if (node_count == 0) {
    append_words(command, {"--map-by", "ppr:1:node"});
  } else {
    append_words(command,
                 {"--map-by", "node", "--oversubscribe", "-n", fmt::to_string(node_count)});
  }
  return command;
}

CommandLine make_mpirun_command(const StepNodes& nodes) {
  CommandLine command = make_mpirun_command(nodes.count);
  // Otherwise mpirun discards the output of its srun, which names the nodes that have failed.
  command.emplace_back("--leave-session-attached");
  if (!nodes.usable_names.empty()) {
    append_words(command, {"--host", fmt::format("{}", fmt::join(nodes.usable_names, ","))});
  }
  return command;
}

CommandLine make_custom_command(const std::string& text, uint32_t node_count) {
  const std::string launcher =
      absl::StrReplaceAll(text, {{std::string(kNodeCountPlaceholder), fmt::to_string(node_count)}});
  return {kCustomLauncherShell, "-c", fmt::format(R"(exec {} "$@")", launcher), "sh"};
}

/// The environment variables of one major version of Open MPI, and its daemon.
struct MpiRuntime {
  const char* agent_variable;
  const char* head_daemon_variable;
  const char* daemon;
};

/// Each version needs its own variables.
constexpr std::array<MpiRuntime, 2> kMpiRuntimes = {{
    {"OMPI_MCA_orte_launch_agent", "OMPI_MCA_ras_base_launch_orted_on_hn", "orted"},
    {"PRTE_MCA_prte_launch_agent", "PRTE_MCA_ras_base_launch_orted_on_hn", "prted"},
}};

/// Returns the parameter `plm` of mpirun. Version 5 prefers its own variable to that of version 4.
std::string get_plm_selection() {
  if (std::string selection = get_variable("PRTE_MCA_plm"); !selection.empty()) {
    const Result<std::string> version = read_program_output({"mpirun", "--version"});
    if (!version || version->find(") 4.") == std::string::npos) return selection;
  }
  return get_variable("OMPI_MCA_plm");
}

/// In a Slurm job, mpirun starts its daemons with srun, unless the user selects ssh. Returns the
/// words before a launch agent that make the tasks of that step `kHoldStepTask`, or "".
std::string make_held_step_prefix() {
  const Result<std::filesystem::path> executable = get_executable_path();
  // Open MPI splits the agent at spaces.
  if (!executable || executable->string().find(' ') != std::string::npos) return "";
  if (!permits_slurm_component(get_plm_selection())) return "";
  return fmt::format("{} {} {} ", executable->string(), kSlurmTaskSubcommand, kHoldStepTask);
}

/// These variables put all ranks into the step, and `prefix` before the launch agent.
void export_held_step_variables(const std::string& prefix) {
  for (const MpiRuntime& runtime : kMpiRuntimes) {
    const std::string user_agent = get_variable(runtime.agent_variable);
    const std::string agent = prefix + (user_agent.empty() ? runtime.daemon : user_agent);
    ::setenv(runtime.agent_variable, agent.c_str(), 1);
    ::setenv(runtime.head_daemon_variable, "1", 1);
  }
}

/// An agent in the arguments of mpirun has priority over that in its environment.
CommandLine add_agent_prefix(CommandLine command, const std::string& prefix) {
  for (size_t index = 1; index + 1 < command.size(); ++index) {
    const std::string& word = command[index];
    if (word == "--launch-agent" || word == "-launch-agent" || word == "orte_launch_agent" ||
        word == "prte_launch_agent")
      command[++index].insert(0, prefix);
  }
  return command;
}

}  // namespace

Launcher detect_launcher(const VariableLookup& get_value) {
  if (!get_value("SLURM_JOB_ID").empty()) return Launcher::kSlurm;
  for (const char* name : {"PBS_NODEFILE", "LSB_JOBID", "PE_HOSTFILE",
                           "OMPI_MCA_orte_default_hostfile", "PRTE_MCA_prte_default_hostfile"}) {
    if (!get_value(name).empty()) return Launcher::kMpi;
  }
  return Launcher::kLocal;
}

std::string make_hydra_command(std::string_view program, uint32_t node_count) {
  // Without the first option, Hydra ends all tasks once one has failed.
  return fmt::format("{} -disable-auto-cleanup -bind-to none -genvall -ppn 1{}", program,
                     node_count == 0 ? "" : fmt::format(" -n {}", node_count));
}

bool is_mpirun_hydra(const std::string& search_path) {
  for (const std::string& directory : std::vector<std::string>(absl::StrSplit(search_path, ':'))) {
    std::error_code error;
    const auto program =
        std::filesystem::canonical(std::filesystem::path(directory) / "mpirun", error);
    if (!error) return program.filename() == "mpiexec.hydra";
  }
  return false;
}

bool permits_slurm_component(std::string_view selection) {
  if (selection.empty()) return true;
  const bool is_negated = selection.starts_with('^');
  const std::set<std::string> names =
      absl::StrSplit(std::string(selection.substr(is_negated ? 1 : 0)), ',');
  return names.contains("slurm") != is_negated;
}

void omit_lost_nodes(LaunchOptions& options) {
  if (!options.uses_all_job_nodes || options.settings.min_node_count != 0 ||
      get_initial_node_count() == 0 ||
      (options.launcher != Launcher::kSlurm && options.launcher != Launcher::kMpi)) {
    return;
  }
  const Result<std::vector<std::string>> names = query_node_names();
  options.has_lost_nodes = names && names->size() < get_initial_node_count();
  if (options.has_lost_nodes) options.settings.node_count = names->size();
}

std::vector<CommandLine> make_launch_commands(const LaunchOptions& options,
                                              const std::string& executable,
                                              const Address& launch_monitor,
                                              const std::optional<StepNodes>& step_nodes) {
  const uint32_t node_count = options.settings.node_count;
  const CommandLine daemon = make_daemon_command(options.settings, executable, launch_monitor);
  if (options.launcher == Launcher::kLocal) {
    std::vector<CommandLine> commands(node_count, daemon);
    for (uint32_t rank = 0; rank < node_count; ++rank) {
      append_words(commands[rank], {"--rank", fmt::to_string(rank)});
    }
    return commands;
  }
  CommandLine command;
  if (options.launcher == Launcher::kSlurm) {
    command = make_srun_command(step_nodes.value_or(StepNodes{node_count}));
  } else if (options.launcher == Launcher::kCustom) {
    command = make_custom_command(options.launcher_command, node_count);
  } else {
    command = step_nodes ? make_mpirun_command(*step_nodes) : make_mpirun_command(node_count);
  }
  append_words(command, options.launcher_arguments);
  append_words(command, daemon);
  // Slurm ends all processes of a step, so detaching would gain nothing there.
  if (options.launcher != Launcher::kSlurm) command.emplace_back("--detach");
  return {command};
}

CommandLine make_srun_command(const StepNodes& nodes) {
  CommandLine command = {"srun",       "--job-name=mayfly", "--ntasks-per-node=1",
                         "--mpi=none", "--input=none",      "--export=ALL"};
  // The step outlives any of its tasks and nodes.
  append_words(command, {"--no-kill", "--kill-on-bad-exit=0", "--wait=0"});
  // It shares all the job's cores and memory with the workers' steps, and blocks none of them.
  append_words(command, {"--overlap", "--whole", "--mem=0", "--cpu-bind=none"});
  if (nodes.count != 0) {
    append_words(command,
                 {fmt::format("--nodes={}", nodes.count), fmt::format("--ntasks={}", nodes.count)});
  }
  if (!nodes.excluded_names.empty()) {
    command.push_back(fmt::format("--exclude={}", fmt::join(nodes.excluded_names, ",")));
  }
  return command;
}

CommandLine make_task_command(const std::string& executable, const StepNodes& step_nodes,
                              const CommandLine& words) {
  CommandLine command = make_srun_command(step_nodes);
  append_words(command, {executable, kSlurmTaskSubcommand});
  append_words(command, words);
  return command;
}

Result<SpawnedProcess> start_launcher(const CommandLine& command, int output_descriptor) {
  const bool is_mpirun = command.front() == "mpirun";
  const bool may_start_srun = (is_mpirun || command.front() == kCustomLauncherShell) &&
                              !get_variable("SLURM_JOB_ID").empty();
  const std::string agent_prefix = is_mpirun && may_start_srun ? make_held_step_prefix() : "";
  const auto set_environment = [&](pid_t) {
    for (const char* name : kWorkerTaskVariables) ::unsetenv(name);
    for (const auto& stream : kSrunStreamVariables) ::unsetenv(stream.variable);
    // Otherwise one OOM kill ends the daemons of all nodes. srun has the option only since 24.11.
    ::setenv("SLURM_OOM_KILL_STEP", "0", 1);
    if (!may_start_srun) return;
    // The options of `make_srun_command`, for the srun that the launcher starts.
    for (const char* name : {"SLURM_NO_KILL", "SLURM_OVERLAP", "SLURM_WHOLE"}) {
      ::setenv(name, "set", 1);
    }
    if (!agent_prefix.empty()) export_held_step_variables(agent_prefix);
  };
  // srun has a helper process, which cancels the step if it outlives srun.
  return SpawnedProcess::start(add_agent_prefix(command, agent_prefix),
                               {.output_descriptor = output_descriptor,
                                .has_own_group = command.front() == "srun",
                                .blocked_signals = list_warning_signals(),
                                .before_exec = set_environment});
}

}  // namespace mayfly
