#include "cli/commands/log_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include <fmt/format.h>

#include "daemon/processes.h"
#include "frontend/fuse/inspection/process_probe.h"

namespace mayfly {
namespace {

/// Returns an empty string if the descriptor is closed or /proc hides it.
std::string read_descriptor_target(pid_t process, int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", process, descriptor), error);
}

std::multiset<std::string> list_write_only_targets(pid_t process) {
  std::multiset<std::string> targets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process), error), end;
       entry != end; entry.increment(error)) {
    // The mode of the link is the access mode of the descriptor.
    struct stat status = {};
    if (::lstat(entry->path().c_str(), &status) == 0 &&
        (status.st_mode & (S_IRUSR | S_IWUSR)) == S_IWUSR)
      targets.insert(std::filesystem::read_symlink(entry->path(), error));
  }
  return targets;
}

bool is_pipe(const std::string& target) { return target.starts_with("pipe:"); }

/// `fstat` would block on a file of a paused mount.
std::set<std::string> list_output_fifos() {
  std::set<std::string> fifos;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETPIPE_SZ) > 0)
      fifos.insert(read_descriptor_target(::getpid(), descriptor));
  }
  return fifos;
}

/// Adds what the programs of `sessions` write whose standard input is a pipe or FIFO in `targets`,
/// transitively.
void add_pipeline_outputs(std::set<std::string>& targets, const std::set<pid_t>& sessions) {
  std::multimap<std::string, pid_t> readers;
  for (const pid_t process : list_processes()) {
    // /proc would wait for an `execve` that is closing a descriptor of a paused mount.
    if (sessions.contains(::getsid(process)) && read_thread_state(process) == ThreadState::kRunning)
      readers.emplace(read_descriptor_target(process, STDIN_FILENO), process);
  }
  // The shell passes its own descriptors to every program of a pipeline. `cat >&3` adds one.
  const std::multiset<std::string> inherited_targets = list_write_only_targets(::getpid());
  const std::set<std::string> fifos = list_output_fifos();
  std::vector<std::string> pending(targets.begin(), targets.end());
  while (!pending.empty()) {
    const std::string input = std::move(pending.back());
    pending.pop_back();
    // Any process may read /dev/null or the terminal.
    if (!is_pipe(input) && !fifos.contains(input)) continue;
    for (auto [reader, end] = readers.equal_range(input); reader != end; ++reader) {
      const std::multiset<std::string> outputs = list_write_only_targets(reader->second);
      for (const std::string& target : outputs) {
        if (outputs.count(target) > inherited_targets.count(target) &&
            targets.insert(target).second)
          pending.push_back(target);
      }
    }
  }
}

std::vector<std::string> select_paths(std::set<std::string> targets) {
  std::erase_if(targets, [](const std::string& target) { return !target.starts_with('/'); });
  return {targets.begin(), targets.end()};
}

}  // namespace

std::vector<std::string> list_own_log_files() {
  return select_paths({read_descriptor_target(::getpid(), STDOUT_FILENO),
                       read_descriptor_target(::getpid(), STDERR_FILENO)});
}

std::vector<std::string> list_log_files() {
  std::set<std::string> targets;
  std::set<pid_t> sessions;
  for (pid_t process = ::getpid(); process > 0; process = read_parent_process_id(process)) {
    sessions.insert(::getsid(process));
    targets.insert(read_descriptor_target(process, STDOUT_FILENO));
    targets.insert(read_descriptor_target(process, STDERR_FILENO));
  }
  if (std::ranges::any_of(targets, is_pipe) || !list_output_fifos().empty())
    add_pipeline_outputs(targets, sessions);
  return select_paths(std::move(targets));
}

}  // namespace mayfly
