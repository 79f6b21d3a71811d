#pragma once

#include <csignal>

namespace mayfly::client {

/// Surrounds every use of the library's state. It gives a call the atomicity of a system call: no
/// signal handler or thread cancellation interrupts it, and errno is restored. So a handler may
/// call the library or leave by `longjmp`. For the same reason the library never calls `malloc`.
/// Scopes may nest.
///
/// Unless they say otherwise, the functions of `client` need a scope, are thread-safe, and return a
/// negated errno value on failure.
class CallScope {
 public:
  /// Returns false inside a scope, where the library's own calls must reach libc, before the
  /// library is initialized, and in a child of `vfork` or `clone`, which sees its parent's state
  /// but has descriptors of its own.
  static bool is_available();

  /// Declares that the library's state belongs to the calling process.
  static void adopt_process();

  /// Lets pending signals that have no handler take effect, so that a process that waits for a
  /// paused daemon can be terminated.
  static void deliver_unhandled_signals();

  CallScope();
  ~CallScope();
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

 private:
  CallScope* outer_scope_;
  int saved_errno_;
  int saved_cancel_state_ = 0;
  sigset_t saved_mask_;
};

}  // namespace mayfly::client
