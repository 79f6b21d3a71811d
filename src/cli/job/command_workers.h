#pragma once

#include <sys/types.h>

#include <set>

namespace mayfly {

/// The processes that would be in COMMAND's process group, while it shares that of this process
/// with a shell and the rest of a pipeline. Not thread-safe.
class CommandWorkers {
 public:
  explicit CommandWorkers(pid_t command_pid) : command_pid_(command_pid) {}

  /// Returns the members of this process's group, apart from COMMAND itself, that descend from it.
  /// An orphan counts if an earlier call has returned it, or if it has COMMAND's variables.
  const std::set<pid_t>& find_processes();

 private:
  const pid_t command_pid_;
  std::set<pid_t> pids_;
};

}  // namespace mayfly
