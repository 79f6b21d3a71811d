#include "cluster/membership/health/processor_monitor.h"

#include <algorithm>
#include <array>

#include <boost/circular_buffer.hpp>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A single interval could be a multiple of a quota's period, and then never end during a stall.
constexpr std::array<Duration, 3> kTimerIntervals = {130ms, 150ms, 170ms};
constexpr Duration kWindowDuration = 1s;
constexpr Duration kMinStarvedTimerDelay = 20ms;
constexpr int kMaxStarvedCoreDivisor = 10;
/// A pause, however long, is one window.
constexpr size_t kStarvedWindowCount = 4;

// A probe needs an eighth of a core: more than a starved daemon has, but no idle machine.
constexpr Duration kProbeProcessorTime = 20ms;
constexpr Duration kProbeTimeout = 160ms;
constexpr int kRequiredProbeCount = 4;
constexpr Duration kProbeInterval = 1s;
/// A failed probe has used up the daemon's quota, which its own applications need.
constexpr Duration kFailedProbeInterval = 5s;

}  // namespace

ProcessorMonitor::ProcessorMonitor(MembershipContext& context) : context_(context) {
  if (context_.options.get_processor_time) context_.executor.spawn(run_measurements());
}

Task<> ProcessorMonitor::run_measurements() {
  boost::circular_buffer<Window> windows(kStarvedWindowCount, Window());
  while (true) {
    windows.push_back(co_await measure_window());
    const bool stores_copies =
        context_.log.get_lease_id() != LeaseId{} && !context_.view.is_retired(context_.self);
    if (health_.is_starved && !stores_copies && !is_bug_planted("idle_daemon_not_probed")) {
      co_await probe_until_recovered();
      health_ = {};
      std::ranges::fill(windows, Window());
      continue;
    }
    const bool is_starved = std::ranges::all_of(windows, &Window::is_starved);
    const auto [lowest, highest] = std::ranges::minmax(windows, {}, &Window::timer_delay);
    const Duration delay = std::min<Duration>((is_starved ? lowest : highest).timer_delay, 1h);
    if (is_starved && !health_.is_starved) {
      spdlog::warn("node {} is starved of processor time: its timers are {} ms late", context_.self,
                   delay / 1ms);
    }
    health_ = {is_starved, static_cast<uint32_t>(delay / 1us)};
  }
}

Task<ProcessorMonitor::Window> ProcessorMonitor::measure_window() {
  const Executor& executor = context_.executor;
  const TimePoint start_time = executor.get_time();
  const Duration start_processor_time = context_.options.get_processor_time();
  std::vector<Duration> delays;
  while (executor.get_time() < start_time + kWindowDuration) {
    const Duration interval = kTimerIntervals[delays.size() % kTimerIntervals.size()];
    const TimePoint due_time = executor.get_time() + interval;
    co_await sleep_for(interval);
    delays.push_back(std::max<Duration>(executor.get_time() - due_time, 0s));
  }
  std::ranges::sort(delays);
  const Duration median = delays[(delays.size() - 1) / 2];
  const Duration processor_time = context_.options.get_processor_time() - start_processor_time;
  const bool is_busy =
      processor_time * kMaxStarvedCoreDivisor >= executor.get_time() - start_time &&
      !is_bug_planted("busy_daemon_is_starved");
  co_return Window{median, median >= kMinStarvedTimerDelay && !is_busy};
}

Task<> ProcessorMonitor::probe_until_recovered() {
  for (int success_count = 0; success_count < kRequiredProbeCount;) {
    co_await sleep_for(success_count == 0 ? kFailedProbeInterval : kProbeInterval);
    const bool has_succeeded = co_await probe_processor();
    success_count = has_succeeded ? success_count + 1 : 0;
  }
  spdlog::info("node {} gets enough processor time again", context_.self);
}

Task<bool> ProcessorMonitor::probe_processor() {
  const TimePoint deadline = context_.executor.get_time() + kProbeTimeout;
  const Duration goal = context_.options.get_processor_time() + kProbeProcessorTime;
  while (context_.executor.get_time() < deadline) {
    if (context_.options.get_processor_time() >= goal) co_return true;
    co_await RunUnlocked([] {});
  }
  co_return false;
}

}  // namespace mayfly
