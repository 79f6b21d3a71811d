#include "cli/job/drain_monitor.h"

#include "base/stoppable_sleep.h"

namespace mayfly {
namespace {

constexpr Duration kPollInterval = 1s;

void print_messages(const std::stop_token& stop, DrainClient& client) {
  while (sleep_unless_stopped(stop, kPollInterval)) {
    std::ignore = client.advance_drain(staging::DrainPhase::kRunning);
  }
}

}  // namespace

DrainMonitor::DrainMonitor(DrainClient& client) : thread_(print_messages, std::ref(client)) {}

}  // namespace mayfly
