#include "cli/job_ownership.h"

#include <csignal>
#include <thread>

#include "cli/exit_codes.h"

namespace mayfly {
namespace {

/// Shorter than the silence after which the daemons can take the plan over.
constexpr Duration kConfirmationLifetime = 3s;
constexpr Duration kQueryInterval = 1s;
/// Daemons that refuse no heartbeat for this long have stopped their stage-out.
constexpr Duration kTakeoverTimeout = 60s;

}  // namespace

JobOwnership::StorePresence JobOwnership::query_store_presence() const {
  std::vector<Address> addresses = store_.get_supervisor_addresses();
  std::erase_if(addresses, [](const Address& address) { return address.host.empty(); });
  size_t gone_count = 0;
  size_t silent_count = 0;
  for (const auto& reply : call_servers(addresses, store_.secret, DescribeStore{}, {})) {
    if (!reply) ++(is_process_gone(reply.get_error()) ? gone_count : silent_count);
  }
  // A supervisor outlives its data process, and ends only at teardown.
  if (2 * gone_count >= addresses.size()) return StorePresence::kTornDown;
  return 2 * silent_count >= addresses.size() ? StorePresence::kUnreachable
                                              : StorePresence::kPresent;
}

bool JobOwnership::is_lost() {
  if (heartbeat_.is_taken_over() || is_torn_down_) return true;
  if (heartbeat_.get_unanswered_time() < owner_timeout_ || get_steady_time() < next_query_time_) {
    return false;
  }
  // After a suspension of the whole job, the first heartbeat may still be in progress.
  is_torn_down_ = query_store_presence() == StorePresence::kTornDown &&
                  !poll_until([&] { return heartbeat_.get_unanswered_time() < owner_timeout_; },
                              kConfirmationLifetime);
  next_query_time_ = get_steady_time() + kQueryInterval;
  return is_torn_down_;
}

bool JobOwnership::confirm_ownership(const TerminationSignals& signals) {
  const auto is_answered = [&] { return heartbeat_.get_unanswered_time() < kConfirmationLifetime; };
  const TimePoint deadline = get_steady_time() + owner_timeout_;
  for (bool has_warned = false;
       !is_torn_down_ && !poll_until(is_answered, kConfirmationLifetime);) {
    const StorePresence presence = query_store_presence();
    is_torn_down_ = presence == StorePresence::kTornDown && !is_answered();
    if (presence != StorePresence::kUnreachable || get_steady_time() >= deadline) break;
    if (signals.take_signal() == SIGINT) break;
    if (std::exchange(has_warned, true)) continue;
    report_error(
        make_error(ETIMEDOUT, "most nodes do not answer; the stage-out waits for up to {} s",
                   owner_timeout_ / 1s),
        0);
  }
  return !is_torn_down_ && !heartbeat_.is_taken_over();
}

void JobOwnership::wait_for_daemons(const TerminationSignals& signals) const {
  while (!is_torn_down_ && heartbeat_.get_unanswered_time() < kTakeoverTimeout) {
    if (signals.take_signal() == SIGINT) return;
    if (heartbeat_.get_unanswered_time() > kConfirmationLifetime &&
        query_store_presence() == StorePresence::kTornDown) {
      return;
    }
    std::this_thread::sleep_for(kQueryInterval);
  }
}

}  // namespace mayfly
