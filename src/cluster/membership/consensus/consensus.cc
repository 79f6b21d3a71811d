#include "cluster/membership/consensus/consensus.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kResendInterval = 50ms;
constexpr Duration kRoundTimeout = 1s;
constexpr Duration kMaxVoteAge = 3 * kHeartbeatInterval;

/// Returns whether `node` still holds each of its copies after `change`. New holders need no
/// quorum to change a shard.
bool keeps_all_copies(const View& view, const ViewChange& change, NodeId node) {
  View next_view = view;
  return std::ranges::all_of(next_view.apply_change(change), [&](ShardId shard) {
    const auto is_holder = [&](const ShardAssignment& assignment) {
      return assignment.primary.node == node || assignment.backup.node == node;
    };
    return !is_holder(view.get_assignment(shard)) || is_holder(next_view.get_assignment(shard));
  });
}

}  // namespace

void Consensus::Promises::add_promise(const std::optional<Proposal>& accepted,
                                      Duration idle_duration) {
  min_lease_age = std::min(min_lease_age, idle_duration);
  if (accepted && (!newest_accepted || newest_accepted->is_older_than(*accepted))) {
    newest_accepted = accepted;
  }
}

Consensus::Consensus(MembershipContext& context)
    : context_(context),
      state_{.idle_since = context.executor.get_time()},
      // A random start keeps a restarted node from counting the votes for its predecessor.
      round_{.id = context.executor.get_random()} {
  context_.endpoint.handle_messages<VoteRequest>(
      [this](NodeId sender, const VoteRequest& request) { receive_request(sender, request); });
  context_.endpoint.handle_messages<Vote>(
      [this](NodeId sender, const Vote& vote) { receive_vote(sender, vote); });
  context_.log.add_observer([this](const ViewChange&, std::span<const ShardId>) {
    state_ = {.idle_since = context_.executor.get_time()};
    round_changed_.notify_all();
  });
}

Task<Result<Consensus::Promises>> Consensus::prepare_ballot() {
  if (is_abstaining()) co_return Error{kConflict};
  const Ballot ballot{state_.highest_ballot.number + 1, context_.self};
  state_.highest_ballot = ballot;
  // The own promise comes last: after a failed election, this node still accepts the old leader.
  const bool has_quorum = co_await collect_votes({.is_prepare = true, .proposal = {ballot}});
  if (!has_quorum || !state_.acceptor.promise_ballot(ballot) || state_.highest_ballot != ballot) {
    co_return Error{kConflict};
  }
  round_.promises.add_promise(state_.acceptor.get_accepted(), get_idle_duration());
  if (is_bug_planted("own_idle_time_suffices")) round_.promises.min_lease_age = get_idle_duration();
  state_.prepared_ballot = ballot;
  co_return round_.promises;
}

Task<bool> Consensus::confirm_quorum() { return run_accept_phase(std::nullopt); }

absl::btree_set<NodeId> Consensus::get_responsive_voters() const {
  absl::btree_set<NodeId> voters = round_.granted;
  voters.insert(context_.self);
  if (context_.executor.get_time() < previous_round_.start_time + kMaxVoteAge) {
    voters.insert(previous_round_.granted.begin(), previous_round_.granted.end());
  }
  return voters;
}

Task<bool> Consensus::decide_change(const ViewChange& change) {
  ViewLog& log = context_.log;
  const Epoch epoch = log.get_epoch();
  // With two voters every later ballot needs this node's promise, and so adopts `change`. If the
  // members stay the same, a decision without the peer's vote cannot outvote the peer. It keeps
  // the survivor from missing a `synced` report that only the peer knew to be decided.
  const bool is_own_vote_sufficient = log.get_voters().size() == 2 && !change.changes_members();
  const bool has_quorum = co_await run_accept_phase(change);
  if (log.get_epoch() != epoch || !(has_quorum || is_own_vote_sufficient)) co_return false;
  log.append_change({epoch.value + 1}, change);
  // If this node exits before the peer learns the change, the peer decides another.
  if (!has_quorum && !is_bug_planted("publish_unshared_change")) log.withhold_last_change();
  co_return true;
}

bool Consensus::can_be_outvoted() const {
  const std::optional<Proposal>& accepted = state_.acceptor.get_accepted();
  if (!accepted || !accepted->change || !accepted->change->changes_members()) return false;
  return state_.abstention_ballot != accepted->ballot ||
         context_.executor.get_time() >= state_.abstention_expiry;
}

std::optional<AbstentionToken> Consensus::renew_abstention(NodeId sender,
                                                           const RenewalRequest& request) {
  const std::optional<Proposal>& accepted = state_.acceptor.get_accepted();
  if (context_.view.get_member_count() != kMinMemberCount || is_prepared() || !accepted ||
      !accepted->change) {
    return std::nullopt;
  }
  const ViewChange& change = *accepted->change;
  if (!change.evicted.empty() || change.joined.size() != 1 || change.joined[0].node != sender ||
      change.joined[0].incarnation != request.incarnation ||
      !keeps_all_copies(context_.view, change, context_.self)) {
    return std::nullopt;
  }
  const Epoch epoch = context_.log.get_epoch();
  if (const auto& token = request.abstention;
      token && token->issuer == context_.self && token->epoch == epoch) {
    const TimePoint expiry =
        TimePoint(token->issue_time_ns * 1ns) + context_.options.lease_duration;
    const bool is_first =
        std::exchange(state_.abstention_ballot, accepted->ballot) != accepted->ballot;
    state_.abstention_expiry = is_first ? expiry : std::max(state_.abstention_expiry, expiry);
    context_.log.get_change_condition().notify_all();
  }
  return AbstentionToken{context_.self, epoch,
                         context_.executor.get_time().time_since_epoch() / 1ns};
}

bool Consensus::is_last_voter() const {
  const std::vector<NodeId>& voters = context_.log.get_voters();
  return voters.size() == 2 && context_.log.can_vote() &&
         context_.processes.has_exited(voters[voters[0] == context_.self ? 1 : 0]);
}

void Consensus::decide_alone(ViewChange change) {
  MAYFLY_CHECK(is_last_voter());
  const std::optional<Proposal>& accepted = state_.acceptor.get_accepted();
  if (accepted && accepted->change && !is_bug_planted("ignore_accepted_change")) {
    change = *accepted->change;
  }
  if (!change.is_empty()) context_.log.append_change({context_.log.get_epoch().value + 1}, change);
}

void Consensus::record_accepted_round(NodeId leader) {
  state_.idle_since = context_.executor.get_time();
  context_.leader_tracker.record_contact(leader);
}

Task<bool> Consensus::run_accept_phase(std::optional<ViewChange> change) {
  MAYFLY_CHECK(is_prepared());
  const Proposal proposal{*state_.prepared_ballot, std::move(change)};
  // The own vote comes first, so that a receiver of the request can count it.
  const bool is_accepted = state_.acceptor.accept_proposal(proposal);
  MAYFLY_CHECK(is_accepted);
  record_accepted_round(context_.self);
  if (co_await collect_votes({.proposal = proposal})) co_return true;
  state_.prepared_ballot.reset();
  co_return false;
}

/// Returns true once the granted votes and this node's form a quorum in the unchanged epoch.
Task<bool> Consensus::collect_votes(VoteRequest request) {
  MAYFLY_CHECK(context_.log.can_vote());
  previous_round_ = std::exchange(round_, {round_.id + 1, context_.executor.get_time()});
  request.round_id = round_.id;
  request.epoch = context_.log.get_epoch();
  request.unstarted_nodes = context_.processes.get_unstarted_nodes();
  TimePoint send_time = context_.executor.get_time();
  const TimePoint deadline =
      send_time + get_timeout_factor(context_.view.get_node_count()) * kRoundTimeout;
  while (context_.log.get_epoch() == request.epoch) {
    if (round_.granted.size() + 1 >= get_quorum_size()) co_return true;
    const TimePoint now = context_.executor.get_time();
    if (now >= deadline || state_.highest_ballot != request.proposal.ballot ||
        context_.leader_tracker.has_other_active_leader(context_.self)) {
      break;
    }
    if (now >= send_time) {
      for (const NodeId voter : context_.log.get_voters()) {
        if (voter == context_.self || round_.granted.contains(voter)) continue;
        context_.endpoint.send(voter, request);
      }
      send_time = now + kResendInterval;
    }
    co_await round_changed_.wait(send_time);
  }
  co_return false;
}

void Consensus::receive_request(NodeId sender, const VoteRequest& request) {
  ViewLog& log = context_.log;
  context_.processes.merge_unstarted_nodes(request.unstarted_nodes);
  log.request_changes(request.epoch, sender);
  if (request.epoch == log.get_epoch()) log.release_last_change();
  const bool is_granted = request.epoch == log.get_epoch() &&
                          (log.can_vote() || log.is_absent_voter()) &&
                          grant_request(sender, request);
  Vote vote{request.round_id, log.get_epoch(), is_granted, state_.acceptor.get_promised()};
  if (is_granted && request.is_prepare) vote.accepted = state_.acceptor.get_accepted();
  vote.unstarted_nodes = context_.processes.get_unstarted_nodes();
  vote.idle_ms = std::min(get_idle_duration(), context_.options.lease_duration) / 1ms;
  context_.endpoint.send(sender, vote);
}

bool Consensus::grant_request(NodeId sender, const VoteRequest& request) {
  const auto& [ballot, change] = request.proposal;
  if (is_abstaining()) return false;
  // A voter that has lost only its own link to the leader must not depose it.
  if (request.is_prepare && context_.leader_tracker.has_other_active_leader(sender)) return false;
  if (change && !context_.view.validate_change(*change)) return false;
  state_.highest_ballot = std::max(state_.highest_ballot, ballot);
  if (request.is_prepare) return state_.acceptor.promise_ballot(ballot);
  if (!state_.acceptor.accept_proposal(request.proposal)) return false;
  // A leader that receives no votes repeats its round, which must not postpone its replacement.
  const std::pair round(sender, request.round_id);
  if (std::exchange(state_.accepted_round, round) != round) {
    record_accepted_round(sender);
    if (context_.supported_lease_expiry <= state_.idle_since) {
      context_.log.get_change_condition().notify_all();  // A sole survival may end.
    }
    context_.supported_lease_expiry = state_.idle_since + context_.options.lease_duration;
  }
  // The sender's vote and this one are a quorum, so this node learns the view of two members even
  // if the sender dies now.
  if (change && get_quorum_size() == 2) {
    context_.log.append_change({request.epoch.value + 1}, *change);
  }
  return true;
}

void Consensus::receive_vote(NodeId sender, const Vote& vote) {
  context_.processes.merge_unstarted_nodes(vote.unstarted_nodes);
  if (vote.epoch == context_.log.get_epoch()) context_.log.release_last_change();
  if (!vote.is_granted) {
    context_.log.request_changes(vote.epoch, sender);
    if (vote.epoch != context_.log.get_epoch()) return;
    state_.highest_ballot = std::max(state_.highest_ballot, vote.promised);
  } else if (vote.round_id == round_.id) {
    round_.granted.insert(sender);
    round_.promises.add_promise(vote.accepted, std::chrono::milliseconds(vote.idle_ms));
  }
  round_changed_.notify_all();
}

}  // namespace mayfly
