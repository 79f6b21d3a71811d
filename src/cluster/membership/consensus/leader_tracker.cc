#include "cluster/membership/consensus/leader_tracker.h"

namespace mayfly {
namespace {

constexpr Duration kElectionStagger = 2 * kHeartbeatInterval;

// Shorter than `kElectionTimeout`, so that the other voters accept the first candidate.
constexpr Duration kActivityTimeout = 5 * kHeartbeatInterval;

}  // namespace

LeaderTracker::LeaderTracker(Executor& executor, const ViewLog& log, const ProcessTable& processes)
    : executor_(executor),
      log_(log),
      processes_(processes),
      timeout_factor_(get_timeout_factor(log.get_view().get_node_count())),
      leader_(log.get_voters().front()),
      last_contact_(executor.get_time()) {}

std::optional<NodeId> LeaderTracker::get_active_leader() const {
  const bool is_recent = executor_.get_time() < last_contact_ + timeout_factor_ * kActivityTimeout;
  return is_recent && is_leader_eligible() ? std::optional(leader_) : std::nullopt;
}

TimePoint LeaderTracker::get_election_time(NodeId voter) const {
  if (voter == leader_) return last_contact_;
  Duration delay = is_leader_eligible() ? kElectionTimeout : 0ms;
  for (const NodeId predecessor : log_.get_voters()) {
    if (predecessor == voter) break;
    if (predecessor != leader_ && !processes_.has_exited(predecessor)) delay += kElectionStagger;
  }
  return last_contact_ + timeout_factor_ * delay;
}

void LeaderTracker::record_contact(NodeId leader) {
  last_contact_ = executor_.get_time();
  set_leader(leader);
}

void LeaderTracker::set_leader(NodeId leader) {
  if (std::exchange(leader_, leader) != leader && observer_) observer_();
}

bool LeaderTracker::is_leader_eligible() const {
  return log_.is_voter(leader_) && !processes_.has_exited(leader_);
}

}  // namespace mayfly
