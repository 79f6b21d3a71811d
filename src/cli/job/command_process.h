#pragma once

#include "daemon/spawned_process.h"
#include "daemon/system.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// A child whose pending signals show that a signal went to more than this process.
class SignalProbe {
 public:
  explicit SignalProbe(bool has_own_group);
  SignalProbe(const SignalProbe&) = delete;
  SignalProbe& operator=(const SignalProbe&) = delete;
  ~SignalProbe();

  bool has_received_signal() const;

  /// Returns the signals since the last call, indexed by number.
  std::bitset<NSIG> take_signals();

 private:
  void start_process();

  const bool has_own_group_;
  std::optional<SpawnedProcess> process_;
};

struct CommandOptions {
  Duration grace_period{};  ///< From the first termination signal to SIGKILL.
  std::function<void(pid_t signal_target)> before_exec;  ///< As in `SpawnOptions`.
  /// Is polled. Returns SIGTERM or SIGKILL to end COMMAND, and otherwise 0.
  std::function<int()> get_ending_signal;
};

struct CommandOutcome {
  int exit_code = 0;
  /// After a termination signal, it may have exited with 0 before finishing its work.
  bool was_terminated = false;
};

/// Runs COMMAND, and forwards the signals that it would have received in place of this process.
/// After a termination signal, also waits for the rest of its process group: a shell dies at once,
/// while the workers that it has started still run their handlers.
Result<CommandOutcome> run_command(const CommandLine& command, const TerminationSignals& signals,
                                   const CommandOptions& options);

}  // namespace mayfly
