#include "cli/job/job_ownership.h"

#include <csignal>
#include <thread>

#include "cli/exit_codes.h"
#include "cli/output/store_status.h"

namespace mayfly {
namespace {

/// Shorter than the silence after which the daemons can take the plan over.
constexpr Duration kConfirmationLifetime = 3s;
constexpr Duration kQueryInterval = 1s;
/// Daemons that refuse no heartbeat for this long have stopped their stage-out.
constexpr Duration kTakeoverTimeout = 60s;

}  // namespace

JobOwnership::StorePresence JobOwnership::query_store_presence() const {
  StoreAccess store = store_;
  std::ignore = store.refresh_nodes();
  store.nodes = store.get_current_nodes();
  const StoreStatus status = query_store_status(store);
  if (status.state != StoreState::kUnavailable) return StorePresence::kPresent;
  // Nodes that were evicted may have exited long before.
  std::vector<Address> addresses;
  for (const NodeStatus& node : status.nodes) {
    if (node.is_member && !node.description.is_excluded())
      addresses.push_back(node.description.supervisor);
  }
  size_t gone_count = 0;
  size_t silent_count = 0;
  for (const auto& reply : call_servers(addresses, store.secret, GetSignalCount{}, {})) {
    if (!reply) ++(is_process_gone(reply.get_error()) ? gone_count : silent_count);
  }
  // A supervisor outlives its data process, and ends only at teardown or with its host. If no node
  // has told which are members, the silent ones may be all that were left.
  const bool is_certain = silent_count == 0 || heartbeat_.get_unanswered_time() >= owner_timeout_ ||
                          std::ranges::any_of(status.nodes, &NodeStatus::has_replied);
  if (2 * gone_count > addresses.size()) {
    return is_certain ? StorePresence::kTornDown : StorePresence::kUnreachable;
  }
  return silent_count > 0 && 2 * (gone_count + silent_count) >= addresses.size()
             ? StorePresence::kUnreachable
             : StorePresence::kPresent;
}

bool JobOwnership::is_lost() {
  if (heartbeat_.is_taken_over() || is_torn_down_) return true;
  const Duration timeout = is_store_recorded_() ? owner_timeout_ : Duration();
  if (heartbeat_.get_unanswered_time() < timeout || get_steady_time() < next_query_time_) {
    return false;
  }
  // After a suspension of the whole job, the first heartbeat may still be in progress.
  is_torn_down_ = query_store_presence() == StorePresence::kTornDown &&
                  !poll_until([&] { return heartbeat_.get_unanswered_time() < timeout; },
                              std::min(timeout, kConfirmationLifetime));
  next_query_time_ = get_steady_time() + kQueryInterval;
  return is_torn_down_;
}

bool JobOwnership::confirm_ownership(const TerminationSignals& signals) {
  if (!is_store_recorded_() && is_lost()) return false;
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
