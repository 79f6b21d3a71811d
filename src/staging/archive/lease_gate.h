#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "base/units.h"

namespace mayfly::staging {

/// A system call on `path`, which returns a negative value and sets errno if it fails.
using PathCall = absl::FunctionRef<int(const char* path)>;

/// Lets a system call enter the kernel only before a deadline, however long its thread is paused
/// after the last check. A timer of the thread empties the call's path at the deadline: the kernel
/// delivers its signal before the thread's next instruction. Thread-safe.
///
/// A *term* is a period without a missed deadline. No signal is sent during one, so the calls of an
/// archive that signals can interrupt may take any time.
class LeaseGate {
 public:
  /// Moves the deadline, which is on CLOCK_BOOTTIME, and returns the term. If the previous deadline
  /// has passed, that is a new one.
  uint64_t extend_deadline(TimePoint deadline);

  /// Returns `call(path)`, or nothing if `term` has ended and the call has had no effect.
  std::optional<int> run_call(uint64_t term, const std::string& path, PathCall call);

 private:
  class ThreadTimer;
  struct RunningCall;

  std::mutex mutex_;
  TimePoint deadline_;
  uint64_t term_ = 0;
  std::list<RunningCall*> running_calls_;
};

}  // namespace mayfly::staging
