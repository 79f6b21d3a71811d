#include "client/library/spin_wait.h"

#include <sched.h>

#include <algorithm>

#include "client/library/clock.h"

namespace mayfly::client {
namespace {

constexpr Duration kMaxSpinDuration = 1ms;

/// A yield that takes longer has run another thread.
constexpr Duration kMaxIdleYieldDuration = 10us;

constexpr uint32_t kMaxSkipCount = 64;

struct SpinBackoff {
  uint32_t penalty = 0;     ///< Doubles with each failure, and halves with each success.
  uint32_t skip_count = 0;  ///< How many of the next waits do not poll.
};

[[gnu::tls_model("initial-exec")]] constinit thread_local SpinBackoff backoff;

bool poll_state(const std::atomic<ipc::SlotState>& state) {
  TimePoint now = get_time();
  const TimePoint deadline = now + kMaxSpinDuration;
  while (state != ipc::SlotState::kCompleted) {
    if (now >= deadline) return false;
    ::sched_yield();
    const TimePoint yield_time = std::exchange(now, get_time());
    if (now - yield_time > kMaxIdleYieldDuration) return false;
  }
  return true;
}

}  // namespace

void spin_until_completed(const std::atomic<ipc::SlotState>& state) {
  if (state == ipc::SlotState::kCompleted) return;
  if (backoff.skip_count > 0) {
    --backoff.skip_count;
  } else if (poll_state(state)) {
    backoff.penalty /= 2;
  } else {
    backoff.skip_count = backoff.penalty;
    backoff.penalty = std::min(2 * backoff.penalty + 1, kMaxSkipCount);
  }
}

}  // namespace mayfly::client
