#include "launcher/srun_scripts.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include <absl/strings/str_replace.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"
#include "launcher/slurm_client_path.h"
#include "launcher/srun_options.h"

namespace mayfly {
namespace {

/// The path of an unnamed file of srun, in which the prolog leaves the step's nodes.
constexpr const char* kStepNodesVariable = "MAYFLY_STEP_NODES_FILE";
/// srun copies the command into an array of 1,024 pointers for a script, without a bounds check.
constexpr size_t kMaxScriptArgumentCount = 1000;
/// Linux refuses an argument of 128 KiB.
constexpr size_t kMaxPackedArgumentBytes = 32 * kKiB;
/// A restart of slurmctld must not fail a step. A step that cannot be checked for longer does fail.
constexpr Duration kControllerTimeout = 10min;

/// Like slurmstepd, this looks for the program in the working directory after PATH.
constexpr const char* kUnpackScript = R"(eval "set -- $*"
if ! type -P -- "$1" > /dev/null && [ -x "./$1" ]; then set -- "./$1" "${@:2}"; fi
exec -- "$@")";

template <typename Query>
auto wait_for_controller(Query query) {
  decltype(query()) result = Error{EAGAIN};
  poll_until([&] { return (result = query()).is_ok(); }, kControllerTimeout, 5s);
  return result;
}

Status record_step_nodes() {
  ASSIGN_OR_RETURN(const std::string node_list, wait_for_controller(query_step_nodes));
  const std::string path = get_variable(kStepNodesVariable);
  return write_whole_text(FileDescriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC)), node_list,
                          path);
}

Status check_step_nodes() {
  ASSIGN_OR_RETURN(const std::string node_list, read_whole_file(get_variable(kStepNodesVariable)));
  ASSIGN_OR_RETURN(const auto lost_nodes,
                   wait_for_controller([&] { return query_lost_nodes(node_list); }));
  if (lost_nodes.empty()) return {};
  return make_error(EHOSTDOWN, "its tasks on {} may not have finished", fmt::join(lost_nodes, ","));
}

struct Script {
  const char* option;
  const char* option_variable;
  const char* setting;  ///< In slurm.conf.
  /// Has the program that the user has asked for, or nothing for the site's.
  const char* replaced_variable;
  /// Has the path by which srun starts this program. It names a descriptor of srun, since a step
  /// may outlive the state directory, and srun skips a missing script.
  const char* path_variable;
  Status (*handle_nodes)();
};

constexpr std::array<Script, 2> kScripts = {{
    {"--prolog", "SLURM_PROLOG", "SrunProlog", "MAYFLY_USER_PROLOG", "MAYFLY_PROLOG_PATH",
     record_step_nodes},
    {"--epilog", "SLURM_EPILOG", "SrunEpilog", "MAYFLY_USER_EPILOG", "MAYFLY_EPILOG_PATH",
     check_step_nodes},
}};

/// Stores the path of the inheritable `descriptor` in the environment's `variable`.
Status export_descriptor_path(int descriptor, const char* variable) {
  if (descriptor < 0) return make_system_error(errno, fmt::format("cannot open {}", variable));
  ::setenv(variable, fmt::format("/proc/self/fd/{}", descriptor).c_str(), 1);
  return {};
}

std::string find_replaced_script(const Script& script) {
  std::string program = get_variable(script.replaced_variable);
  if (program.empty()) {
    if (const Result<std::string> value = query_slurm_setting(script.setting)) program = *value;
  }
  return program;
}

int run_replaced_script(const std::string& program, CommandLine command) {
  // As in srun, this skips "none" and an unset "(null)".
  if (::access(program.c_str(), R_OK | X_OK) != 0) return EXIT_SUCCESS;
  command.insert(command.begin(), std::filesystem::absolute(program));
  Result<SpawnedProcess> process = SpawnedProcess::start(command);
  return process ? process->wait_for_exit() : EXIT_FAILURE;
}

int run_script(const Script& script, const CommandLine& command) {
  block_warning_signals();  // srun ignores the death of a script, which would skip the check.
  const pid_t srun = ::getppid();
  Status status;
  std::string program;
  {
    std::error_code error;
    const ScopedSlurmClientPath path(
        std::filesystem::read_symlink(fmt::format("/proc/{}/exe", srun), error));
    status = script.handle_nodes();
    program = find_replaced_script(script);
  }
  const int exit_code = run_replaced_script(program, command);
  if (!status && ::getppid() == srun) {
    ::dprintf(STDERR_FILENO, "mayfly: the step fails: %s\n",
              status.get_error().to_string().c_str());
    ::kill(srun, SIGKILL);
  }
  return exit_code;
}

}  // namespace

// dash would drop exported functions, and variables
// whose names are not identifiers. With -p, bash reads no BASH_ENV.
CommandLine pack_arguments(const CommandLine& command) {
  CommandLine packed = {"/bin/bash", "--norc", "-p", "-c", kUnpackScript, "bash", ""};
  for (const std::string& word : command) {
    if (packed.back().size() + word.size() > kMaxPackedArgumentBytes) packed.emplace_back();
    packed.back() += fmt::format(" '{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
  }
  return packed;
}

Result<CommandLine> add_srun_scripts(const std::string& srun, CommandLine arguments) {
  const auto may_name_script = [](const std::string& word) {
    return word.starts_with("--ep") || word.starts_with("--prol");
  };
  // srun uses the last of equal options. Parsing is slow, so without a user's script ours go first.
  CommandLine command;
  std::vector<SrunOption> options;
  if (arguments.size() > kMaxScriptArgumentCount ||
      std::ranges::any_of(arguments, may_name_script)) {
    options = split_off_command(srun, arguments, command);
  } else {
    command.swap(arguments);
  }
  if (command.size() > kMaxScriptArgumentCount) {
    if (!can_wrap_command(options, command)) {
      return make_error(
          E2BIG, "a step with --multi-prog, --bcast or several components may have {} arguments",
          kMaxScriptArgumentCount);
    }
    arguments.insert(arguments.begin(), make_job_name_option(command));
    command = pack_arguments(command);
  }
  RETURN_IF_ERROR(export_descriptor_path(::memfd_create("step-nodes", 0), kStepNodesVariable));
  for (const Script& script : kScripts) {
    RETURN_IF_ERROR(export_descriptor_path(::open("/proc/self/exe", O_PATH), script.path_variable));
    std::string program = get_variable(script.option_variable);
    for (const SrunOption& option : options) {
      if (option.matches('\0', script.option)) program = option.value;
    }
    ::setenv(script.replaced_variable, program.c_str(), 1);
    arguments.push_back(fmt::format("{}={}", script.option, get_variable(script.path_variable)));
  }
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

std::optional<int> try_run_srun_script(const CommandLine& command_line) {
  for (const Script& script : kScripts) {
    const std::string path = get_variable(script.path_variable);
    if (!path.empty() && !command_line.empty() && command_line.front() == path)
      return run_script(script, {command_line.begin() + 1, command_line.end()});
  }
  return std::nullopt;
}

}  // namespace mayfly
