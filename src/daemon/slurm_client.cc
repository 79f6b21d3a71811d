#include "daemon/slurm_client.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "daemon/spawned_process.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

/// Bring-up waits for this query, and has a default for its result.
constexpr Duration kConfigurationTimeout = 3s;
constexpr Duration kClientTimeout = 15s;
constexpr size_t kMaxOutputBytes = 256 * kKiB;

/// Variables such as SQUEUE_PARTITION and SCANCEL_STATE would hide the job from the client.
CommandLine make_client_command(const CommandLine& words) {
  CommandLine command = {"env"};
  for (char* const* entry = environ; *entry; ++entry) {
    const std::string_view variable = *entry;
    if (!variable.starts_with("SQUEUE_") && !variable.starts_with("SCANCEL_")) continue;
    command.push_back(fmt::format("--unset={}", variable.substr(0, variable.find('='))));
  }
  command.emplace_back("SLURM_TIME_FORMAT=%s");
  command.insert(command.end(), words.begin(), words.end());
  return command;
}

/// Returns the standard output of a client that succeeds.
Result<std::string> run_client(const CommandLine& words, Duration timeout = kClientTimeout,
                               const std::stop_token& stop = {}) {
  const FileDescriptor output(::memfd_create("slurm-output", MFD_CLOEXEC));
  if (!output) return make_system_error(errno, "cannot run " + words.front());
  const auto discard_errors = [](pid_t) {
    ::dup2(::open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO);
  };
  ASSIGN_OR_RETURN(SpawnedProcess client, SpawnedProcess::start(make_client_command(words),
                                                                {.output_descriptor = output.get(),
                                                                 .before_exec = discard_errors}));
  poll_until([&] { return client.has_exited() || stop.stop_requested(); }, timeout);
  if (const int exit_code = client.kill_and_wait(); exit_code != 0) {
    return make_error(EIO, "{} exited with status {}", words.front(), exit_code);
  }
  return read_text_at(output, 0, kMaxOutputBytes);
}

std::vector<std::string> split_words(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \n"), absl::SkipEmpty());
}

/// Returns a line for each component of a heterogeneous job.
Result<std::string> query_running_job_nodes() {
  return run_client({"squeue", "--noheader", "--jobs=" + find_slurm_job().id,
                     "--states=RUNNING,SUSPENDED", "--format=%N"});
}

}  // namespace

Result<std::string> read_program_output(const CommandLine& words) { return run_client(words); }

SlurmJob find_slurm_job() {
  SlurmJob job{get_variable("SLURM_JOB_ID")};
  if (job.id.empty()) return job;
  job.owner_node = get_variable("SLURMD_NODENAME");
  // The SLURM_JOB_ID of one task of an array is also the id of the whole array.
  const std::string array_id = get_variable("SLURM_ARRAY_JOB_ID");
  const std::string task_id = get_variable("SLURM_ARRAY_TASK_ID");
  if (!array_id.empty() && !task_id.empty()) job.id = array_id + "_" + task_id;
  return job;
}

Result<std::string> query_slurm_setting(const std::string& name) {
  ASSIGN_OR_RETURN(const std::string text,
                   run_client({"scontrol", "show", "config"}, kConfigurationTimeout));
  const std::vector<std::string> words = split_words(text);  // "KillWait = 30 sec"
  const auto word = std::ranges::find(words, name);
  if (words.end() - word > 2) return word[2];
  return make_error(EPROTO, "scontrol printed no {}", name);
}

Result<Duration> query_kill_wait() {
  ASSIGN_OR_RETURN(const std::string text, query_slurm_setting("KillWait"));
  if (uint32_t seconds = 0; absl::SimpleAtoi(text, &seconds)) return Duration(seconds * 1s);
  return make_error(EPROTO, "scontrol printed the KillWait {:?}", text);
}

Result<Duration> query_over_time_limit(const std::string& partition, const std::stop_token& stop) {
  for (const CommandLine& command : {CommandLine{"scontrol", "show", "partition", partition},
                                     CommandLine{"scontrol", "show", "config"}}) {
    ASSIGN_OR_RETURN(std::string text, run_client(command, kConfigurationTimeout, stop));
    std::ranges::replace(text, '=', ' ');  // "OverTimeLimit=NONE" or "OverTimeLimit = 5 min"
    const std::vector<std::string> words = split_words(text);
    const auto name = std::ranges::find(words, "OverTimeLimit");
    if (words.end() - name < 2) continue;
    if (name[1] == "UNLIMITED") return Duration(std::chrono::years(1));
    if (uint32_t minutes = 0; absl::SimpleAtoi(name[1], &minutes)) return Duration(minutes * 1min);
  }
  return Duration();
}

Result<SlurmJobState> query_job_state(const std::string& job_id, const std::stop_token& stop) {
  ASSIGN_OR_RETURN(const std::string text,
                   run_client({"squeue", "--noheader", "--jobs=" + job_id, "--format=%T %e"},
                              kClientTimeout, stop));
  const std::vector<std::string> words = split_words(text);
  if (words.size() < 2) return make_error(ESRCH, "squeue does not list the job {}", job_id);
  uint32_t seconds = 0;
  if (!absl::SimpleAtoi(words[1], &seconds)) seconds = 0;  // "NONE", "N/A" or "Unknown".
  return SlurmJobState{words[0] == "COMPLETING", Duration(seconds * 1s).count(),
                       words[0] == "RUNNING"};
}

uint32_t get_initial_node_count() {
  uint32_t node_count = 0;
  const bool is_known = !get_variable("SLURM_JOB_ID").empty() &&
                        absl::SimpleAtoi(get_variable("SLURM_JOB_NUM_NODES"), &node_count);
  return is_known ? node_count : 0;
}

std::string parse_host_file(const std::string& text) {
  std::vector<std::string> expressions;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, '\n'))) {
    // Joining the parts restores a comma between brackets.
    const std::vector<std::string> parts = absl::StrSplit(
        line.substr(0, line.find('#')), absl::ByAnyChar(", \t\r"), absl::SkipEmpty());
    for (const std::string& part : parts) expressions.push_back(part.substr(0, part.find('*')));
  }
  return fmt::format("{}", fmt::join(expressions, ","));
}

Result<std::vector<std::string>> expand_node_list(std::string node_list) {
  if (node_list.find('/') != std::string::npos) {
    ASSIGN_OR_RETURN(node_list, read_whole_file(node_list));
  }
  node_list = parse_host_file(node_list);
  if (node_list.empty()) return std::vector<std::string>();
  ASSIGN_OR_RETURN(const std::string text,
                   run_client({"scontrol", "show", "hostnames", node_list}));
  return split_words(text);
}

Result<std::vector<std::string>> query_node_names() {
  ASSIGN_OR_RETURN(auto names, expand_node_list(get_variable("SLURM_JOB_NODELIST")));
  if (names.empty()) return Error{ENOENT, "SLURM_JOB_NODELIST is not set"};
  // It prints a line for each component of a heterogeneous job.
  const Result<std::string> text =
      run_client({"squeue", "--noheader", "--jobs=" + find_slurm_job().id, "--format=%N"},
                 kConfigurationTimeout);
  const auto current_names = expand_node_list(text ? *text : "");
  if (current_names && !current_names->empty()) {
    const std::set<std::string> remaining_names(current_names->begin(), current_names->end());
    std::erase_if(names, [&](const std::string& name) { return !remaining_names.contains(name); });
  }
  return names;
}

Result<std::string> query_step_nodes() {
  if (!get_variable("SLURM_HET_SIZE").empty()) return query_running_job_nodes();
  const std::string option =
      fmt::format("--steps={}.{}", find_slurm_job().id, get_variable("SLURM_STEP_ID"));
  const Result<std::string> nodes = run_client({"squeue", "--noheader", option, "--format=%N"});
  return nodes && !nodes->empty() ? nodes : query_running_job_nodes();
}

Result<std::vector<std::string>> query_lost_nodes(const std::string& node_list) {
  ASSIGN_OR_RETURN(const std::string job_nodes, query_running_job_nodes());
  if (job_nodes.empty() || job_nodes == node_list) return std::vector<std::string>();
  ASSIGN_OR_RETURN(const auto job_names, expand_node_list(job_nodes));
  ASSIGN_OR_RETURN(auto names, expand_node_list(node_list));
  const std::set<std::string> remaining_names(job_names.begin(), job_names.end());
  std::erase_if(names, [&](const std::string& name) { return remaining_names.contains(name); });
  return names;
}

std::set<std::string> find_failed_launch_nodes(std::string_view output) {
  // "srun: error: Task launch for StepId=1.0 failed on node node3: Communication connection
  // failure"
  constexpr std::string_view kNodePrefix = " failed on node ";
  std::set<std::string> nodes;
  for (const std::string& line :
       std::vector<std::string>(absl::StrSplit(std::string(output), '\n'))) {
    const size_t index = line.find(kNodePrefix, line.find("Task launch for "));
    if (index == std::string::npos) continue;
    const size_t start = index + kNodePrefix.size();
    nodes.insert(line.substr(start, line.find(':', start) - start));
  }
  return nodes;
}

bool is_owner_node_removed(const SlurmJob& job) {
  if (job.id.empty() || job.owner_node.empty()) return false;
  CommandLine command = {"squeue", "--noheader", "--jobs=" + job.id, "--format=%i",
                         "--nodelist=" + job.owner_node};
  const Result<std::string> job_on_node = run_client(command);
  if (!job_on_node || !job_on_node->empty()) return false;
  command.pop_back();
  const Result<std::string> job_on_any_node = run_client(command);
  return job_on_any_node && !job_on_any_node->empty();
}

int select_srun_signal(const SlurmJob& job) {
  return is_owner_node_removed(job) ? SIGKILL : SIGTERM;
}

/// The options differ between versions, so srun is asked. Without a command it starts nothing.
bool does_srun_option_need_value(const std::string& srun, const std::string& option) {
  return !run_client({srun, option, "--usage"});
}

Status cancel_job(const std::string& job_id) {
  RETURN_IF_ERROR(run_client({"scancel", job_id}));
  return {};
}

Status requeue_job(const std::string& job_id) {
  RETURN_IF_ERROR(run_client({"scontrol", "requeue", job_id}));
  return {};
}

}  // namespace mayfly
