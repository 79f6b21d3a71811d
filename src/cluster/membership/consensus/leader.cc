#include "cluster/membership/consensus/leader.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "cluster/membership/health/path_messages.h"

namespace mayfly {
namespace {

// Bounds the rate of changes, each of which costs a message to every member. The pause is random
// so that competing candidates separate.
constexpr Duration kMinRoundPause = 10ms;
constexpr Duration kMaxRoundPause = 30ms;
/// Covers the election timeouts of the next two voters.
constexpr Duration kResignationDuration = kElectionTimeout + 4 * kHeartbeatInterval;

void log_change(const ViewChange& change, Epoch epoch) {
  for (const NodeId node : change.evicted) {
    spdlog::info("node {} is evicted in epoch {}", node, epoch);
  }
  for (const NodeId node : change.retired) {
    spdlog::warn(
        "node {} is retired in epoch {}: its disk has failed, or its disk, daemon or link is slow",
        node, epoch);
  }
  for (const NodeId node : change.reinstated) {
    spdlog::info("node {} is reinstated in epoch {}: it has recovered", node, epoch);
  }
  for (const JoinedNode& joined : change.joined) {
    spdlog::info("node {} joins in epoch {}", joined.node, epoch);
  }
}

}  // namespace

Leader::Leader(MembershipContext& context, Consensus& consensus)
    : context_(context), consensus_(consensus), planner_(context) {
  context_.endpoint.handle_calls<RenewalRequest>([this](CallContext& call, RenewalRequest request) {
    return serve_renewal(call.sender, std::move(request));
  });
  context_.log.add_observer([this](const ViewChange& change, std::span<const ShardId>) {
    // Every voter logs: a leader may learn its own change from a voter, or die before it can log.
    if (context_.log.can_vote()) log_change(change, context_.log.get_epoch());
    if (change.changes_members()) request_round();
  });
  context_.executor.spawn(run_rounds());
}

void Leader::request_round() {
  is_round_requested_ = true;
  round_requested_.notify_all();
}

Task<Result<RenewalRequest::Reply>> Leader::serve_renewal(NodeId sender, RenewalRequest request) {
  if (sender.value >= context_.view.get_node_count()) co_return Error{EINVAL};
  if (request.incarnation < context_.view.get_incarnation(sender) &&
      !is_bug_planted("replaced_daemon_renews")) {
    // It must not displace its successor's request. The epoch makes it learn of its replacement.
    co_return RenewalRequest::Reply{context_.log.get_epoch()};
  }
  context_.processes.record_start(sender);
  context_.log.request_changes(request.epoch, sender);
  if (request.exited_predecessor)
    context_.processes.record_exit(sender, *request.exited_predecessor);
  const auto has_predecessor = [this, sender, incarnation = request.incarnation] {
    return context_.view.is_member(sender) && context_.view.get_incarnation(sender) < incarnation;
  };
  const std::optional<AbstentionToken> abstention = consensus_.renew_abstention(sender, request);
  bool is_granted = false;
  if (consensus_.is_last_voter()) {
    // No batch can complete, and a restarted sender learns the epoch only from a timely reply.
    replace_exited_peer(sender, request);
  } else if (abstention) {
    // No batch may complete before the token expires.
    co_return RenewalRequest::Reply{
        .epoch = abstention->epoch, .leader = context_.self, .abstention = abstention};
  } else if (request.is_leader && sender != context_.self && request.lease_id != LeaseId{}) {
    // A deposed leader that can only send would keep a lease that it never learns of. One that can
    // receive asks again after the next heartbeat.
  } else if (context_.log.can_vote() && context_.leader_tracker.get_leader() == context_.self) {
    if (request.is_urgent || !request.migration_steps.empty()) request_round();
    const std::pair lease(sender, request.lease_id);
    const std::shared_ptr<Batch> batch = open_batch_;
    batch->requests[sender] = std::move(request);
    // Without a quorum no batch completes. A restarted sender must still learn of its predecessor,
    // and its call times out after `lease_duration`.
    const Duration timeout = context_.options.lease_duration / (has_predecessor() ? 2 : 1);
    co_await batch->completed.wait(context_.executor.get_time() + timeout);
    is_granted = batch->granted.contains(lease);
  } else if (const std::optional<NodeId> leader = context_.leader_tracker.get_active_leader();
             leader && context_.log.can_vote() && request.lease_id != LeaseId{}) {
    context_.endpoint.send(*leader, RelayedRenewal{sender});
  }
  RenewalRequest::Reply reply{context_.log.get_epoch(), is_granted,
                              context_.leader_tracker.get_active_leader()};
  if (has_predecessor()) {
    reply.predecessor = {sender, context_.view.get_incarnation(sender),
                         context_.log.get_address(sender)};
  }
  co_return reply;
}

void Leader::replace_exited_peer(NodeId sender, const RenewalRequest& request) {
  consensus_.decide_alone(planner_.plan_replacement(sender, request));
}

Task<> Leader::run_rounds() {
  Executor& executor = context_.executor;
  while (true) {
    while (!context_.log.can_vote()) co_await round_requested_.wait();
    const TimePoint election_time =
        std::max(context_.leader_tracker.get_election_time(context_.self), resignation_end_);
    if (executor.get_time() < election_time) {
      co_await round_requested_.wait(election_time);
      continue;
    }
    is_round_requested_ = false;
    const TimePoint next_heartbeat = executor.get_time() + kHeartbeatInterval;
    if (!consensus_.is_prepared()) co_await run_election();
    if (consensus_.is_prepared()) co_await serve_batch();
    co_await sleep_for(executor.get_random_duration(kMinRoundPause, kMaxRoundPause));
    if (!is_round_requested_) co_await round_requested_.wait(next_heartbeat);
  }
}

Task<> Leader::run_election() {
  const Result<Consensus::Promises> promises = co_await consensus_.prepare_ballot();
  if (!promises) co_return;
  const std::optional<Proposal>& accepted = promises->newest_accepted;
  const Epoch epoch = context_.log.get_epoch();
  if (term_epoch_ != epoch || (accepted && accepted->ballot.proposer != context_.self)) {
    spdlog::debug("node {} is the leader in epoch {}", context_.self, epoch);
    if (term_epoch_ == Epoch{} || !is_bug_planted("keep_old_lease_table")) {
      planner_.start_term(promises->min_lease_age);
    }
    // Every node starts with the first voter as its leader, so that needs no connection to each.
    const bool is_known = epoch == Epoch{1} && term_epoch_ == Epoch{} && !accepted &&
                          context_.self == context_.log.get_voters().front();
    term_epoch_ = epoch;
    if (!is_known) send_to_members({.epoch = epoch});
  }
  if (accepted && accepted->change && !is_bug_planted("ignore_accepted_change")) {
    co_await publish_change(*accepted->change);
  }
}

Task<> Leader::serve_batch() {
  const std::shared_ptr<Batch> batch = std::exchange(open_batch_, std::make_shared<Batch>());
  ViewChange change;
  if (co_await consensus_.confirm_quorum() || is_bug_planted("renew_without_quorum")) {
    batch->granted = planner_.grant_leases(batch->requests);
    change = planner_.plan_change(batch->requests, consensus_.get_responsive_voters());
  }
  batch->completed.notify_all();
  if (change.is_empty() || !consensus_.is_prepared()) co_return;
  co_await publish_change(change);
  // All renewals wait for the leader. If no other voter takes over meanwhile, this one goes on.
  if (planner_.is_retired_for_slowness(context_.self) && context_.view.is_retired(context_.self) &&
      !is_bug_planted("slow_leader_stays")) {
    resignation_end_ = context_.executor.get_time() +
                       get_timeout_factor(context_.view.get_node_count()) * kResignationDuration;
  }
}

Task<> Leader::publish_change(const ViewChange& change) {
  if (!co_await consensus_.decide_change(change)) co_return;
  term_epoch_ = context_.log.get_epoch();
  send_to_members({term_epoch_, change});
}

void Leader::send_to_members(const LeaderUpdate& update) {
  for (const NodeId member : context_.view.get_members()) {
    if (member != context_.self) context_.endpoint.send(member, update);
  }
}

}  // namespace mayfly
