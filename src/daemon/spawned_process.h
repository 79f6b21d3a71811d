#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly {

using CommandLine = std::vector<std::string>;

struct SpawnOptions {
  int output_descriptor = -1;  ///< Replaces standard output and standard error, unless negative.
  bool has_own_group = false;  ///< Signals then reach the process's descendants too.
  std::vector<int> blocked_signals;  ///< The program's signal mask.
  /// Runs in the child, and gets the argument of kill(2) that addresses the child or its own group.
  std::function<void(pid_t signal_target)> before_exec;
};

/// Replaces this process. On failure, prints the cause and exits with 126 or 127, as a shell does.
[[noreturn]] void execute_program(const CommandLine& command, const SpawnOptions& options = {});

/// A child process that runs another program. Destroying the object does not end the process.
/// Not thread-safe.
class SpawnedProcess {
 public:
  /// Searches PATH for the program. Does not wait for the exec: after a failure of that, the child
  /// prints the cause and exits with 126 or 127, as in a shell.
  static Result<SpawnedProcess> start(const CommandLine& command, const SpawnOptions& options = {});

  pid_t get_pid() const { return pid_; }

  /// Reaps the process if it has exited. Does not block.
  bool has_exited();

  /// Returns the exit status, or 128 plus the number of the fatal signal. Needs `has_exited()`.
  int get_exit_code() const { return *exit_code_; }

  /// Returns whether a signal has ended the process. Needs `has_exited()`.
  bool was_killed() const { return was_killed_; }

  /// Sends SIGKILL unless the process has exited, and returns its exit code.
  int kill_and_wait();

  /// Returns the exit code.
  int wait_for_exit();

  /// Returns whether the process has a group of its own that is not empty.
  bool has_group_members() const;

  /// Signals the process, or its own group, and resumes it if it is stopped.
  void send_signal(int number) const;

  /// Signals the process without its group. Does nothing after `has_exited()`.
  void send_signal_to_leader(int number) const;

 private:
  SpawnedProcess(pid_t pid, pid_t signal_target) : pid_(pid), signal_target_(signal_target) {}

  bool reap_process(int wait_flags);

  pid_t pid_;
  pid_t signal_target_;
  std::optional<int> exit_code_;
  bool was_killed_ = false;
};

/// Returns the exit code by which a shell reports the signal `number`.
constexpr int get_signal_exit_code(int number) { return 128 + number; }

}  // namespace mayfly
