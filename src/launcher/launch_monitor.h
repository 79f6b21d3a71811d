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
  enum class Action : uint8_t {
    kTearDown,
    kKeepStore,
    kStageOut,  ///< Tells the daemons, which run the owner's plan and then tear down.
  };

  Action action = Action::kTearDown;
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
  static Result<LaunchMonitor> launch_store(LaunchOptions options,
                                            const TerminationSignals& signals);

  /// Until the monitor has exited, no other store can use its state directory.
  bool has_exited() const;

  void set_exit_policy(const OwnerExitPolicy& policy) const;

  /// Returns the option, or else the default that the scheduler's configuration allows.
  Duration get_grace_period() const { return grace_period_; }

  /// Returns the time from the scheduler's SIGTERM to its SIGKILL, or 0 if that is unknown.
  Duration get_kill_wait() const { return kill_wait_; }

 private:
  LaunchMonitor(MessagePipe pipe, Duration grace_period, Duration kill_wait)
      : pipe_(std::move(pipe)), grace_period_(grace_period), kill_wait_(kill_wait) {}

  MessagePipe pipe_;
  Duration grace_period_;
  Duration kill_wait_;
};

}  // namespace mayfly
