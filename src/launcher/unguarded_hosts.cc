#include "launcher/unguarded_hosts.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "client/preload/worker_variables.h"
#include "daemon/slurm_client.h"
#include "daemon/system.h"
#include "launcher/launch_commands.h"
#include "launcher/srun_options.h"

namespace mayfly {
namespace {

constexpr Duration kProbeTimeout = 30s;
constexpr const char* kProbeConfirmation = "mayfly: guarded host";

/// A job that COMMAND submits inherits the variables, but does not use this store.
bool is_check_enabled() {
  return !get_variable(preload::kCheckedRootVariable).empty() &&
         get_variable(preload::kCheckedJobVariable) ==
             "SLURM_JOB_ID=" + get_variable("SLURM_JOB_ID");
}

/// Starts a preloaded shell on `nodes`, which the library ends on an unguarded host. Returns the
/// step's output.
Result<std::string> run_probe_step(const std::string& srun, const StepNodes& nodes) {
  ASSIGN_OR_RETURN(const std::string executable, get_executable_path());
  const FileDescriptor output(::memfd_create("probe-output", MFD_CLOEXEC));
  if (!output) return make_system_error(errno, "cannot create a file for the output of srun");
  CommandLine command = make_srun_command(nodes);
  command.front() = srun;
  command.insert(command.end(),
                 {"--chdir=/", executable, "exec", "--", "/usr/bin/env", "--unset=MAYFLY_ROOT",
                  "/bin/sh", "-c", fmt::format("echo {} $SLURMD_NODENAME:", kProbeConfirmation)});
  ASSIGN_OR_RETURN(SpawnedProcess probe, start_launcher(command, output.get()));
  poll_until([&] { return probe.has_exited(); }, kProbeTimeout);
  probe.kill_and_wait();
  return read_text_at(output, 0, kMiB);
}

/// Returns Slurm's names of the job's nodes that have neither a supervisor nor a blocked path.
Result<std::vector<std::string>> find_unguarded_hosts(const std::string& srun,
                                                      const HostSurvey& survey) {
  const std::set<std::string>& guarded_hosts = survey.supervised_hosts;
  // A script may have lowered or unset the variable with the job's node count.
  if (guarded_hosts.size() >= get_initial_node_count() && guarded_hosts == survey.store_hosts) {
    return std::vector<std::string>();
  }
  ASSIGN_OR_RETURN(std::vector<std::string> names, query_node_names());
  StepNodes nodes;
  std::erase_if(names, [&](const std::string& name) {
    return guarded_hosts.contains(remove_domain(name)) && nodes.excluded_names.insert(name).second;
  });
  if (names.empty()) return names;
  nodes.count = names.size();
  ASSIGN_OR_RETURN(const std::string output, run_probe_step(srun, nodes));
  std::erase_if(names, [&](const std::string& name) {
    return output.find(fmt::format("{} {}:", kProbeConfirmation, name)) != std::string::npos;
  });
  return names;
}

/// The store and its blocks cover only the first component of a heterogeneous job.
bool uses_other_component(const std::string& srun, CommandLine arguments) {
  if (get_variable("SLURM_HET_SIZE").empty()) return false;
  CommandLine command;
  const auto selects_other_component = [](const SrunOption& option) {
    return option.name.starts_with("--het") && option.value != "0";
  };
  return std::ranges::any_of(split_off_command(srun, arguments, command),
                             selects_other_component) ||
         std::ranges::count(command, ":") > 0;
}

Error make_unguarded_error(const std::string& program, const std::string& hosts) {
  return make_error(EHOSTDOWN,
                    "{} is not started on {}, where MAYFLY_ROOT may lead to the local disk; "
                    "unset {} if it does not use that path",
                    program, hosts, preload::kCheckedRootVariable);
}

}  // namespace

Result<CommandLine> exclude_unguarded_hosts(const std::string& srun, CommandLine arguments,
                                            const HostSurvey& survey) {
  if (!is_check_enabled()) return arguments;
  if (uses_other_component(srun, arguments))
    return make_unguarded_error("the step", "another component of the job");
  ASSIGN_OR_RETURN(std::vector<std::string> hosts, find_unguarded_hosts(srun, survey));
  if (hosts.empty()) return arguments;
  CommandLine command;
  std::string requested_list;
  std::string excluded_list;
  for (const SrunOption& option : split_off_command(srun, arguments, command)) {
    if (option.matches('w', "--nodelist")) requested_list = option.value;
    if (option.matches('x', "--exclude")) excluded_list = option.value;
  }
  ASSIGN_OR_RETURN(const auto requested_hosts, expand_node_list(requested_list));
  if (const auto host = std::ranges::find_first_of(hosts, requested_hosts); host != hosts.end()) {
    return make_unguarded_error(command.empty() ? "the step" : command.front(), *host);
  }
  if (requested_list.empty()) {
    ::dprintf(STDERR_FILENO, "%s",
              fmt::format("mayfly: srun excludes {}, where MAYFLY_ROOT may lead to the local "
                          "disk\n",
                          fmt::join(hosts, ","))
                  .c_str());
  }
  // srun uses only its last --exclude.
  ASSIGN_OR_RETURN(const auto excluded_hosts, expand_node_list(excluded_list));
  hosts.insert(hosts.end(), excluded_hosts.begin(), excluded_hosts.end());
  arguments.push_back(fmt::format("--exclude={}", fmt::join(hosts, ",")));
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

}  // namespace mayfly
