#include "daemon/processes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "daemon/system.h"
#include "staging/transfer/detached_call.h"

namespace mayfly {
namespace {

constexpr Duration kKillTimeout = 2s;
constexpr Duration kScanTimeout = 1s;

/// Returns whether the executable and the environment of `pid` are unreadable, as after the exec of
/// a file that is execute-only, set-group-ID or has capabilities.
bool is_undumpable(pid_t pid) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error);
  return error.value() == EACCES;
}

bool is_zombie(pid_t pid) {
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/status", pid));
  return text && text->find("\nState:\tZ") != std::string::npos;
}

/// Identifies Mayfly's processes if its own executable makes them undumpable.
bool has_mayfly_name(pid_t pid) {
  const Result<std::string> name = read_whole_file(fmt::format("/proc/{}/comm", pid));
  return name && (name->starts_with("mayfly") || *name == "mount-watchdog\n");
}

/// Returns this user's processes with all `variables`, except Mayfly's own: a replacement daemon
/// may have been started by COMMAND.
std::vector<pid_t> find_applications(const std::vector<std::string>& variables) {
  std::error_code error;
  const auto own_executable = std::filesystem::read_symlink("/proc/self/exe", error);
  std::vector<pid_t> pids = list_processes();
  std::erase_if(pids, [&](pid_t pid) {
    const std::filesystem::path directory = fmt::format("/proc/{}", pid);
    struct stat status = {};
    return ::stat(directory.c_str(), &status) != 0 || status.st_uid != ::geteuid() ||
           std::filesystem::read_symlink(directory / "exe", error) == own_executable ||
           (is_undumpable(pid) && has_mayfly_name(pid)) ||
           (!variables.empty() && !has_variables(pid, variables));
  });
  return pids;
}

/// A process that sets its title overwrites its environment, so a missing variable proves nothing.
/// Outside a batch job, an environment without PATH counts as overwritten.
bool may_belong_to_job(pid_t pid, const std::string& job_variable) {
  if (is_undumpable(pid)) return !is_zombie(pid);
  std::error_code error;
  // Zombies and kernel threads have no executable.
  if (std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).empty()) return false;
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/environ", pid));
  const std::string environment = '\0' + (text ? *text : std::string());
  const auto contains = [&](const std::string& prefix) {
    return environment.find('\0' + prefix) != std::string::npos;
  };
  if (job_variable.empty()) return !contains("PATH=");
  return contains(job_variable + '\0') ||
         !contains(job_variable.substr(0, job_variable.find('=') + 1));
}

/// Returns how many processes it has signalled.
size_t kill_processes(const std::vector<std::string>& variables, const std::string& mount) {
  const uint64_t own_start_ticks = read_start_ticks("/proc/self");
  size_t process_count = 0;
  for (const pid_t pid : find_applications(variables)) {
    // A restarted supervisor is younger than the workers, but only `mayfly run` sets MAYFLY_MOUNTS.
    const bool is_worker = read_start_ticks(fmt::format("/proc/{}", pid)) > own_start_ticks ||
                           has_variables(pid, {"MAYFLY_MOUNTS=" + mount});
    if (is_worker && ::kill(pid, SIGKILL) == 0) ++process_count;
  }
  return process_count;
}

}  // namespace

std::vector<pid_t> list_processes() {
  std::vector<pid_t> pids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(entry->path().filename().native(), &pid)) {
      pids.push_back(pid);
    }
  }
  return pids;
}

pid_t read_parent_process_id(pid_t pid) {
  constexpr std::string_view kLabel = "\nPPid:";
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/status", pid));
  const size_t start = text ? text->find(kLabel) : std::string::npos;
  if (start == std::string::npos) return 0;
  return static_cast<pid_t>(std::strtol(text->c_str() + start + kLabel.size(), nullptr, 10));
}

std::vector<pid_t> find_child_processes(pid_t parent, std::string_view name_prefix) {
  std::vector<pid_t> pids = list_processes();
  std::erase_if(pids, [&](pid_t pid) {
    const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/status", pid));
    return !text || !text->starts_with(fmt::format("Name:\t{}", name_prefix)) ||
           text->find(fmt::format("\nPPid:\t{}\n", parent)) == std::string::npos;
  });
  return pids;
}

std::string find_job_variable() {
  for (const char* name : kJobIdVariables) {
    const std::string job_id = get_variable(name);
    if (!job_id.empty()) return fmt::format("{}={}", name, job_id);
  }
  return {};
}

uint64_t read_start_ticks(const std::filesystem::path& process_directory) {
  constexpr size_t kIndexAfterName = 20;
  const Result<std::string> text = read_whole_file(process_directory / "stat");
  if (!text) return 0;
  const std::vector<std::string> fields = absl::StrSplit(text->substr(text->rfind(')') + 1), ' ');
  uint64_t ticks = 0;
  const bool is_valid =
      fields.size() > kIndexAfterName && absl::SimpleAtoi(fields[kIndexAfterName], &ticks);
  return is_valid ? ticks : 0;
}

bool has_variables(pid_t pid, const std::vector<std::string>& variables) {
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/environ", pid));
  if (!text) return false;
  const std::string environment = '\0' + *text;
  return std::ranges::all_of(variables, [&](const std::string& variable) {
    return environment.find('\0' + variable + '\0') != std::string::npos;
  });
}

bool has_job_left_host() {
  const std::string job_variable = find_job_variable();
  const uint64_t own_start_ticks = read_start_ticks("/proc/self");
  const auto is_in_job = [&](pid_t pid) {
    if (!is_undumpable(pid)) return has_variables(pid, {job_variable});
    return !is_zombie(pid) && read_start_ticks(fmt::format("/proc/{}", pid)) > own_start_ticks;
  };
  return !job_variable.empty() && std::ranges::none_of(find_applications({}), is_in_job);
}

bool may_have_workers(const std::string& mount) {
  const auto check_absence = [mount, job_variable = find_job_variable()]() -> Status {
    const uint64_t own_start_ticks = read_start_ticks("/proc/self");
    const auto is_worker = [&](pid_t pid) {
      return has_variables(pid, {"MAYFLY_ROOT=" + mount}) ||
             (read_start_ticks(fmt::format("/proc/{}", pid)) > own_start_ticks &&
              may_belong_to_job(pid, job_variable));
    };
    return std::ranges::any_of(find_applications({}), is_worker) ? Error{EBUSY} : Status();
  };
  return !call_with_timeout(check_absence, kScanTimeout, "/proc");
}

void kill_workers(const std::string& mount) {
  const std::string job_id = get_variable("SLURM_JOB_ID");
  if (job_id.empty()) return;
  const std::vector<std::string> variables = {"SLURM_JOB_ID=" + job_id, "MAYFLY_ROOT=" + mount};
  const auto kill_all = [variables, mount] {
    // A worker may fork during a scan.
    poll_until([&] { return kill_processes(variables, mount) == 0; }, kKillTimeout);
    return Status();
  };
  std::ignore = call_with_timeout(kill_all, kKillTimeout, "/proc");
}

}  // namespace mayfly
