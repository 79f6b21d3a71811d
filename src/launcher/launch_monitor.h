#pragma once

#include "daemon/control_messages.h"
#include "daemon/listeners.h"
#include "daemon/system.h"
#include "launcher/launch_commands.h"

namespace mayfly {

/// Listens on the interface and the ports at which the daemons can reach this host.
Result<Listener> open_monitor_listener(const LaunchOptions& options);

/// What the launch monitor does when the process that started it has exited.
struct OwnerExitPolicy {
  bool keeps_store = false;
  int32_t kill_target = 0;  ///< An argument of kill(2) that gets SIGKILL, or 0.
};

/// The handle of the launch monitor: a background process that starts the launcher, is its parent
/// for the life of the store, and ends it after teardown.
///
/// By default the monitor tears the store down once this handle is closed, by a SIGKILL too.
class LaunchMonitor {
 public:
  /// Returns when the store is ready. After a failure or a signal, it returns when nothing is left.
  /// The caller must have no threads.
  static Result<LaunchMonitor> launch_store(const LaunchOptions& options,
                                            const TerminationSignals& signals);

  void set_exit_policy(const OwnerExitPolicy& policy) const;

 private:
  explicit LaunchMonitor(MessagePipe pipe) : pipe_(std::move(pipe)) {}

  MessagePipe pipe_;
};

}  // namespace mayfly
