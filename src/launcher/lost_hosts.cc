#include "launcher/lost_hosts.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include <absl/strings/numbers.h>

#include "daemon/slurm_client.h"
#include "daemon/system.h"
#include "launcher/srun_options.h"

namespace mayfly {
namespace {

/// A host that has rebooted refuses the connection. One that is silent starts no task either.
constexpr ControlTimeouts kSupervisorTimeouts{.connect = 300ms};

/// What the options of a step say about its size and nodes.
struct StepRequest {
  std::optional<uint32_t> node_count;  ///< The maximum.
  std::optional<uint32_t> task_count;
  bool has_tasks_per_node = false;
  bool names_nodes = !get_variable("SLURM_HOSTFILE").empty();
  bool is_exclusive = !get_variable("SLURM_EXCLUSIVE").empty();
  std::string excluded_list;
};

/// Returns the last number of a range such as "2-4". Any other form is too large for a job.
uint32_t parse_count(const std::string& text) {
  uint32_t count = 0;
  return absl::SimpleAtoi(text.substr(text.find('-') + 1), &count) ? count : UINT32_MAX;
}

StepRequest parse_request(const std::vector<SrunOption>& options) {
  StepRequest request;
  for (const SrunOption& option : options) {
    if (option.matches('N', "--nodes")) request.node_count = parse_count(option.value);
    if (option.matches('n', "--ntasks")) request.task_count = parse_count(option.value);
    if (option.matches('x', "--exclude")) request.excluded_list = option.value;
    request.is_exclusive |= option.name.starts_with("--exclus");
    request.has_tasks_per_node |=
        option.name.starts_with("--ntasks-per-n") || option.name.starts_with("--tasks-");
    request.names_nodes |= option.matches('w', "--nodelist") || option.matches('r', "--relative") ||
                           option.matches('F', "--nodefile") || option.name.starts_with("--jobid");
  }
  return request;
}

/// A program may have got the task count as an argument, and would omit work with fewer tasks.
void resize_step(const StepRequest& request, uint32_t node_count, CommandLine& arguments) {
  const uint32_t initial_count = get_initial_node_count();
  for (const char* name : {"SLURM_JOB_NUM_NODES", "SLURM_NNODES"})
    ::setenv(name, fmt::to_string(node_count).c_str(), 1);
  std::string task_count = get_variable("SLURM_NTASKS");
  if (task_count.empty()) task_count = fmt::to_string(initial_count);
  for (const char* name : {"SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NTASKS_PER_NODE"})
    ::unsetenv(name);
  if (request.task_count) return;
  if (request.has_tasks_per_node) {
    ::dprintf(STDERR_FILENO, "mayfly: srun starts fewer tasks, on the %u remaining nodes of %u\n",
              node_count, initial_count);
    return;
  }
  arguments.insert(arguments.end(), {"--ntasks=" + task_count, "--overcommit"});
  // The step that has lost the node keeps its processors on the others for a minute or more.
  if (!request.is_exclusive) arguments.emplace_back("--overlap");
  ::dprintf(STDERR_FILENO, "mayfly: srun starts %s tasks on the %u remaining nodes of %u\n",
            task_count.c_str(), node_count, initial_count);
}

}  // namespace

std::string remove_domain(const std::string& host_name) {
  return host_name.substr(0, host_name.find('.'));
}

std::set<std::string> list_host_names(const NodeTable& nodes) {
  std::map<std::string, std::string> slurm_names;  // By the name without a domain.
  if (const auto names = expand_node_list(get_variable("SLURM_JOB_NODELIST"))) {
    for (const std::string& name : *names) {
      const auto [entry, is_new] = slurm_names.emplace(remove_domain(name), name);
      if (!is_new) entry->second.clear();  // Only the domain tells these hosts apart.
    }
  }
  std::set<std::string> hosts;
  for (const NodeDescription& node : nodes) {
    const std::string& name = slurm_names[remove_domain(node.host_name)];
    if (!node.is_excluded()) hosts.insert(name.empty() ? node.host_name : name);
  }
  return hosts;
}

HostSurvey survey_hosts(const StoreAccess& store) {
  HostSurvey survey;
  NodeTable nodes = store.get_current_nodes();
  for (const NodeDescription& node : nodes)
    survey.store_hosts.insert(remove_domain(node.host_name));
  std::erase_if(nodes, std::mem_fn(&NodeDescription::is_excluded));
  std::vector<Address> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), &NodeDescription::supervisor);
  const auto replies =
      call_servers(addresses, store.secret, DetectDataProcess{}, kSupervisorTimeouts);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string host = remove_domain(nodes[index].host_name);
    const Result<bool>& reply = replies[index];
    if (reply || !is_process_gone(reply.get_error())) survey.supervised_hosts.insert(host);
    if (reply) (*reply ? survey.serving_hosts : survey.dead_mount_hosts).insert(host);
  }
  for (const std::string& host : survey.serving_hosts) survey.dead_mount_hosts.erase(host);
  return survey;
}

Result<CommandLine> avoid_lost_hosts(const std::string& srun, CommandLine arguments,
                                     const HostSurvey& survey) {
  if (survey.serving_hosts.size() >= get_initial_node_count() ||
      !get_variable("SLURM_HET_SIZE").empty()) {
    return arguments;
  }
  // Without the names, the step runs as it would without Mayfly.
  const Result<std::vector<std::string>> names = query_node_names();
  if (!names) return arguments;
  const bool has_lost_nodes = names->size() < get_initial_node_count();
  if (!has_lost_nodes && survey.dead_mount_hosts.empty()) return arguments;
  CommandLine words = arguments;
  CommandLine command;
  const StepRequest request = parse_request(split_off_command(srun, words, command));
  if (request.names_nodes) return arguments;

  ASSIGN_OR_RETURN(auto excluded_names, expand_node_list(request.excluded_list));
  std::vector<std::string> dead_mount_names;
  uint32_t usable_count = 0;
  for (const std::string& name : *names) {
    if (std::ranges::count(excluded_names, name) > 0) continue;
    if (survey.dead_mount_hosts.contains(remove_domain(name))) {
      dead_mount_names.push_back(name);
    } else {
      ++usable_count;
    }
  }
  // A step that may need those nodes runs there, since its program need not use the mount.
  const uint32_t default_count = request.has_tasks_per_node ? UINT32_MAX : 1;
  if (usable_count < request.node_count.value_or(request.task_count.value_or(default_count))) {
    usable_count += std::exchange(dead_mount_names, {}).size();
  }
  if (usable_count == 0 || (!has_lost_nodes && dead_mount_names.empty())) return arguments;
  if (!request.node_count && usable_count < get_initial_node_count())
    resize_step(request, usable_count, words);
  if (!dead_mount_names.empty()) {
    // srun uses only its last --exclude.
    excluded_names.insert(excluded_names.end(), dead_mount_names.begin(), dead_mount_names.end());
    words.push_back(fmt::format("--exclude={}", fmt::join(excluded_names, ",")));
  }
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

}  // namespace mayfly
