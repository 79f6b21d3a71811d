#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly {

using CommandLine = std::vector<std::string>;

struct SpawnOptions {
  int output_descriptor = -1;  ///< Replaces standard output and standard error, unless negative.
  bool has_own_group = false;  ///< Signals then reach the process's descendants too.
};

/// A child process that runs another program. Destroying the object does not end the process.
/// Not thread-safe.
class SpawnedProcess {
 public:
  /// Searches PATH for the program, which starts with no signal blocked.
  static Result<SpawnedProcess> start(const CommandLine& command, const SpawnOptions& options = {});

  /// Reaps the process if it has exited. Does not block.
  bool has_exited();

  /// Returns the exit status, or 128 plus the number of the fatal signal. Needs `has_exited()`.
  int get_exit_code() const { return *exit_code_; }

  /// Returns the argument of kill(2) that addresses the process, or its own group.
  pid_t get_signal_target() const { return has_own_group_ ? -pid_ : pid_; }

  /// Also resumes a stopped process. Does nothing after `has_exited()`.
  void send_signal(int number) const;

 private:
  SpawnedProcess(pid_t pid, bool has_own_group) : pid_(pid), has_own_group_(has_own_group) {}

  pid_t pid_;
  bool has_own_group_;
  std::optional<int> exit_code_;
};

/// Returns the exit code by which a shell reports the signal `number`.
constexpr int get_signal_exit_code(int number) { return 128 + number; }

}  // namespace mayfly
