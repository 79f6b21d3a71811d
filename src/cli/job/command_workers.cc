#include "cli/job/command_workers.h"

#include <unistd.h>

#include <map>
#include <sstream>

#include "daemon/processes.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

/// Returns the parent of each process in the caller's group that has not exited.
std::map<pid_t, pid_t> list_group_parents() {
  std::map<pid_t, pid_t> parents;
  for (const pid_t pid : list_processes()) {
    if (::getpgid(pid) != ::getpgrp()) continue;
    const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/stat", pid));
    if (!text) continue;
    char state = 0;
    pid_t parent = 0;
    std::istringstream(text->substr(text->rfind(')') + 1)) >> state >> parent;
    if (state != 0 && state != 'Z') parents.emplace(pid, parent);
  }
  return parents;
}

}  // namespace

const std::set<pid_t>& CommandWorkers::find_processes() {
  std::vector<std::string> variables;
  for (const char* name : {"MAYFLY_STATE_DIR", "MAYFLY_MOUNTS", "MAYFLY_HOSTS"}) {
    variables.push_back(fmt::format("{}={}", name, get_variable(name)));
  }
  const std::map<pid_t, pid_t> parents = list_group_parents();
  std::erase_if(pids_, [&](pid_t pid) { return !parents.contains(pid); });
  for (const auto& [pid, parent] : parents) {
    const bool is_orphan = pid != ::getpid() && !parents.contains(parent);
    if (parent == command_pid_ || (is_orphan && has_variables(pid, variables))) pids_.insert(pid);
  }
  for (size_t known_count = 0; std::exchange(known_count, pids_.size()) != pids_.size();) {
    for (const auto& [pid, parent] : parents) {
      if (pids_.contains(parent)) pids_.insert(pid);
    }
  }
  return pids_;
}

}  // namespace mayfly
