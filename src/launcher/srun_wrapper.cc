#include "launcher/srun_wrapper.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include <absl/strings/str_split.h>

#include "client/preload/srun_variables.h"
#include "daemon/slurm_client.h"
#include "daemon/srun_link.h"
#include "daemon/state_directory.h"
#include "daemon/state_discovery.h"
#include "daemon/system.h"
#include "launcher/slurm_client_path.h"
#include "launcher/srun_options.h"
#include "launcher/srun_scripts.h"
#include "launcher/unguarded_hosts.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

Result<std::string> find_real_srun() {
  if (std::string caller = get_variable(preload::kSrunProgramVariable); !caller.empty()) {
    ::unsetenv(preload::kSrunProgramVariable);
    return caller;
  }
  for (const std::string& directory :
       std::vector<std::string>(absl::StrSplit(get_variable("PATH"), ':'))) {
    const std::filesystem::path path = std::filesystem::path(directory) / "srun";
    std::error_code error;
    if (std::filesystem::equivalent(path, "/proc/self/exe", error)) continue;
    if (::access(path.c_str(), X_OK) == 0) return std::filesystem::absolute(path).string();
  }
  return Error{ENOENT, "srun is not on PATH"};
}

/// Otherwise a file of the wrapper would get the descriptor, and with it the tasks' output.
void open_closed_standard_streams() {
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

class SrunRewriter {
 public:
  SrunRewriter(std::string srun, const StoreAccess& store) : srun_(std::move(srun)) {
    for (const NodeDescription& node : store.get_local_nodes()) mounts_.push_back(node.mount);
    if (mounts_.empty()) mounts_.push_back(store.get_nearest_node().mount);
    for (const char* name : {"SLURM_REMOTE_CWD", "SLURM_WORKING_DIR"}) {
      if (const char* value = std::getenv(name)) directory_ = value;
    }
  }

  Result<CommandLine> rewrite_arguments(const CommandLine& arguments) {
    const auto may_name_store = [&](const std::string& word) {
      const auto is_in_word = [&](const std::string& mount) {
        return word.find(mount) != std::string::npos;
      };
      return (word.starts_with('-') && word.find('D') != std::string::npos) ||
             word.starts_with("--ch") || word.find('%') != std::string::npos ||
             std::ranges::any_of(mounts_, is_in_word);
    };
    std::vector<SrunOption> stream_variables;
    for (const auto& [variable, name] : kSrunStreamVariables) {
      if (const char* value = std::getenv(variable)) stream_variables.push_back({name, value});
    }
    if (!is_in_store(directory_) && stream_variables.empty() &&
        std::ranges::none_of(arguments, may_name_store))
      return arguments;
    CommandLine words = arguments;
    CommandLine command;
    const std::vector<SrunOption> options = split_off_command(srun_, words, command);
    for (const SrunOption& option : options) {
      if (option.matches('D', "--chdir")) directory_ = option.value;
    }
    for (const SrunOption& option : options) RETURN_IF_ERROR(check_stream_option(option));
    for (const SrunOption& option : stream_variables) RETURN_IF_ERROR(check_stream_option(option));
    RETURN_IF_ERROR(check_later_components(command));
    if (!is_in_store(directory_) || command.empty()) return arguments;
    if (!can_wrap_command(options, command)) return make_directory_error(directory_);
    words.insert(words.begin(), make_job_name_option(command));
    // Unlike Slurm, env searches only PATH.
    const bool is_bare_name = command.front().find('/') == std::string::npos;
    if (is_bare_name && ::access((directory_ / command.front()).c_str(), X_OK) == 0)
      command = pack_arguments(command);
    words.insert(words.end(),
                 {"--chdir=/tmp", "/usr/bin/env", "--chdir=" + find_store_path(directory_)});
    words.insert(words.end(), command.begin(), command.end());
    return words;
  }

 private:
  static std::string resolve_path(const std::filesystem::path& path) {
    std::error_code error;
    const std::filesystem::path absolute = std::filesystem::absolute(path, error);
    const std::filesystem::path canonical = std::filesystem::weakly_canonical(absolute, error);
    return error ? absolute : canonical;
  }

  /// Returns `path` as all hosts spell it, or an empty string if it is outside the store. After a
  /// restart, the mount resolves to a name that only this host has.
  std::string find_store_path(const std::filesystem::path& path) const {
    const std::string resolved = resolve_path(path);
    for (const std::string& mount : mounts_) {
      const std::string resolved_mount = resolve_path(mount);
      if (is_path_within(resolved, resolved_mount))
        return mount + resolved.substr(resolved_mount.size());
    }
    return {};
  }

  bool is_in_store(const std::filesystem::path& path) const {
    return !find_store_path(path).empty();
  }

  /// Checks the components of a heterogeneous step that follow the first one's `command`.
  Status check_later_components(CommandLine command) const {
    while (std::ranges::count(command, ":") > 0) {
      CommandLine words(std::ranges::find(command, ":") + 1, command.end());
      for (const SrunOption& option : split_off_command(srun_, words, command)) {
        RETURN_IF_ERROR(check_stream_option(option));
        if (option.matches('D', "--chdir") && is_in_store(option.value)) {
          return make_directory_error(option.value);
        }
      }
    }
    return {};
  }

  /// srun opens a file for all tasks itself, and slurmstepd one for each task or node.
  Status check_stream_option(const SrunOption& option) const {
    if (!option.matches('o', "--output") && !option.matches('e', "--error") &&
        !option.matches('i', "--input")) {
      return {};
    }
    bool is_opened_on_nodes = false;
    for (size_t index = option.value.find('%'); index < option.value.size();) {
      index = option.value.find_first_not_of("0123456789", index + 1);
      if (index == std::string::npos) break;
      is_opened_on_nodes |= std::string_view("tnN").find(option.value[index]) != std::string::npos;
      index = option.value.find('%', index + 1);
    }
    if (!is_opened_on_nodes || !is_in_store(directory_ / option.value)) return {};
    return make_error(EACCES,
                      "srun {} {:?}: Slurm cannot open a file for each task in the store; let the "
                      "tasks redirect their streams, or name a file outside the store",
                      option.name, option.value);
  }

  static Error make_directory_error(const std::filesystem::path& directory) {
    return make_error(EACCES,
                      "Slurm cannot start these tasks in {:?}, which is in the store; run srun in "
                      "another directory, and start each task with `env --chdir`",
                      resolve_path(directory));
  }

  const std::string srun_;
  std::vector<std::string> mounts_;
  std::filesystem::path directory_ = ".";
};

}  // namespace

void enable_srun_wrapper(const std::filesystem::path& state_directory) {
  const std::filesystem::path directory = get_srun_link_path(state_directory).parent_path();
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink(directory / "srun", error);
  if (error || !load_store(state_directory)) return;
  ::setenv(preload::kSrunWrapperVariable, program.c_str(), 1);
  export_state_directory(state_directory);
  ::setenv("PATH", fmt::format("{}:{}", directory.string(), get_variable("PATH")).c_str(), 1);
}

Result<CommandLine> rewrite_srun_command(CommandLine arguments) {
  open_closed_standard_streams();
  ASSIGN_OR_RETURN(const std::string srun, find_real_srun());
  const ScopedSlurmClientPath path(srun);
  ::setenv(preload::kSrunCheckedVariable, "1", 1);
  const std::filesystem::path state_directory = get_state_directory_variable(get_variable);
  if (const Result<StoreAccess> store = load_store(state_directory)) {
    const HostSurvey survey = survey_hosts(*store);
    ASSIGN_OR_RETURN(arguments, exclude_unguarded_hosts(srun, arguments, survey));
    ASSIGN_OR_RETURN(arguments, avoid_lost_hosts(srun, arguments, survey));
    ASSIGN_OR_RETURN(arguments, SrunRewriter(srun, *store).rewrite_arguments(arguments));
    ASSIGN_OR_RETURN(arguments, add_srun_scripts(srun, arguments));
  }
  arguments.insert(arguments.begin(), srun);
  return arguments;
}

}  // namespace mayfly
