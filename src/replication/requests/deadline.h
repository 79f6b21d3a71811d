#pragma once

#include "base/executor.h"

namespace mayfly {

/// Measures the time during which this process runs: a pause counts as at most one second.
///
/// A scheduler may suspend a whole job for hours. On the executor's clock, every request in flight
/// would time out at the resumption, although no node was unreachable. Methods run on the executor.
class RunningClock {
 public:
  explicit RunningClock(Executor& executor);

  Duration get_running_time();
  TimePoint get_executor_time() const { return executor_.get_time(); }

 private:
  Task<> sample_periodically();

  Executor& executor_;
  TimePoint sample_time_;
  Duration running_time_{};
};

/// The end of a timeout on a `RunningClock`. The default value never passes.
class Deadline {
 public:
  Deadline() = default;
  Deadline(RunningClock& clock, Duration timeout)
      : clock_(&clock), end_(clock.get_running_time() + timeout) {}

  bool is_finite() const { return clock_ != nullptr; }
  bool has_passed() const { return is_finite() && get_remaining_time() <= Duration(); }

  /// Requires `is_finite()`.
  Duration get_remaining_time() const { return end_ - clock_->get_running_time(); }

  /// Returns the executor's time at which it passes if there is no further pause. So a wait that
  /// ends then must check `has_passed`.
  TimePoint get_earliest_time() const {
    if (!is_finite()) return kNoDeadline;
    return clock_->get_executor_time() + get_remaining_time();
  }

 private:
  RunningClock* clock_ = nullptr;
  Duration end_{};
};

}  // namespace mayfly
