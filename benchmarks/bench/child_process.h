#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <utility>

#include "base/result.h"

namespace mayfly::bench {

/// Owns a forked process, which is killed when this object is destroyed or the parent dies.
/// Not thread-safe.
class ChildProcess {
 public:
  /// The child calls `function` and exits with its return value, without running destructors.
  static Result<ChildProcess> start(const std::function<int()>& function);

  /// The child runs `command` in /bin/sh, with its standard output sent to standard error.
  static Result<ChildProcess> start_shell(const std::string& command);

  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}

  /// Does not wait: a process that is blocked in a paused mount cannot exit.
  ~ChildProcess();

  /// Fails unless the process exits with status 0. Call it at most once.
  Status wait_for_exit();

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;
};

}  // namespace mayfly::bench
