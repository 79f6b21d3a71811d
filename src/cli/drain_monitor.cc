#include "cli/drain_monitor.h"

#include <condition_variable>
#include <mutex>

namespace mayfly {
namespace {

constexpr Duration kPollInterval = 1s;

void print_messages(const std::stop_token& stop, DrainClient& client) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
    std::ignore = client.advance_drain(staging::DrainPhase::kRunning);
  }
}

}  // namespace

DrainMonitor::DrainMonitor(DrainClient& client) : thread_(print_messages, std::ref(client)) {}

}  // namespace mayfly
