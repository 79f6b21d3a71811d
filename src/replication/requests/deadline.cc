#include "replication/requests/deadline.h"

#include <algorithm>
#include <utility>

#include "base/condition.h"
#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kMaxStep = 2 * kSampleInterval;

}  // namespace

RunningClock::RunningClock(Executor& executor)
    : executor_(executor), sample_time_(executor.get_time()) {
  executor.spawn(sample_periodically());
}

Duration RunningClock::get_running_time() {
  const TimePoint now = executor_.get_time();
  const Duration step = now - std::exchange(sample_time_, now);
  running_time_ += is_bug_planted("timeout_counts_pauses") ? step : std::min(step, kMaxStep);
  return running_time_;
}

Task<> RunningClock::sample_periodically() {
  while (true) {
    co_await sleep_for(kSampleInterval);
    get_running_time();
  }
}

}  // namespace mayfly
