#pragma once

#include "daemon/store_access.h"
#include "daemon/system.h"
#include "staging/job/plan_heartbeat.h"

namespace mayfly {

/// Tells a `mayfly run` that returns from a pause or partition whether the daemons have ended the
/// job in its place. The constructor's arguments must outlive the object. Not thread-safe.
class JobOwnership {
 public:
  /// `is_store_recorded` returns false once a teardown has removed the store from this host.
  JobOwnership(const StoreAccess& store, const PlanHeartbeat& heartbeat, Duration owner_timeout,
               std::function<bool()> is_store_recorded)
      : store_(store),
        heartbeat_(heartbeat),
        owner_timeout_(owner_timeout),
        is_store_recorded_(std::move(is_store_recorded)) {}

  /// For polling while COMMAND runs. Blocks only while heartbeats have long been unanswered.
  bool is_lost();

  /// Returns whether this process should run the final stage-out. On an isolated host that would
  /// fail, and the teardown after it could destroy the results, so this waits for the other nodes
  /// until the owner timeout or SIGINT.
  bool confirm_ownership(const TerminationSignals& signals);

  /// Waits until the daemons have finished their stage-out, or for SIGINT.
  void wait_for_daemons(const TerminationSignals& signals) const;

 private:
  enum class StorePresence : uint8_t { kPresent, kUnreachable, kTornDown };

  StorePresence query_store_presence() const;

  const StoreAccess& store_;
  const PlanHeartbeat& heartbeat_;
  const Duration owner_timeout_;
  const std::function<bool()> is_store_recorded_;
  bool is_torn_down_ = false;
  TimePoint next_query_time_;
};

}  // namespace mayfly
