#pragma once

#include "cluster/membership/consensus/paxos_acceptor.h"
#include "cluster/membership/context.h"

namespace mayfly {

/// Single-decree Paxos for each epoch: the voters of a view decide the change that follows it.
///
/// Invariants: at most one change is decided in an epoch. A confirmation succeeds only if none was
/// decided when it began, and it supersedes every change that a minority accepted in a lower
/// ballot. So no lease is renewed between the first proposal of a change and its decision.
///
/// Only one call of `prepare_ballot`, `confirm_quorum` or `decide_change` may run at a time. Each
/// fails on a timeout, a higher ballot or a new epoch, and the ballot is then no longer prepared.
class Consensus {
 public:
  /// What a quorum knows about the lower ballots.
  struct Promises {
    /// If it has a change, the leader must pass that to `decide_change` next.
    std::optional<Proposal> newest_accepted;

    /// Every lease was requested at least this long ago: either before this epoch was decided, or
    /// before a confirmation that one of the quorum has accepted.
    Duration min_lease_age = Duration::max();

    void add_promise(const std::optional<Proposal>& accepted, Duration idle_duration);
  };

  explicit Consensus(MembershipContext& context);

  /// Obtains a quorum's promises for a new ballot.
  Task<Result<Promises>> prepare_ballot();

  /// Returns whether `confirm_quorum` and `decide_change` may be called.
  bool is_prepared() const { return state_.prepared_ballot == state_.highest_ballot; }

  /// Returns whether a quorum has accepted a confirmation that was sent after this call began.
  Task<bool> confirm_quorum();

  /// Returns this node, and the voters that granted its last round or a recent one before it.
  absl::btree_set<NodeId> get_responsive_voters() const;

  /// Returns whether this call has decided `change` and appended it to the log.
  Task<bool> decide_change(const ViewChange& change);

  /// For one of two members: returns whether it has accepted a change of the members that may have
  /// been decided, and the next view may have a quorum without it. That is not so while the only
  /// joining node abstains.
  bool can_be_outvoted() const;

  /// Records the token in `request`. Returns a new one if the outcome of the join of `sender` is
  /// unknown, and its abstention lets this node serve reads.
  std::optional<AbstentionToken> renew_abstention(NodeId sender, const RenewalRequest& request);

  /// Returns whether this node is one of two voters and the other has exited. Every change that a
  /// living node knows to be decided then has this node's vote.
  bool is_last_voter() const;

  /// Decides the change that this node has accepted, or else `change` unless that is empty.
  /// Requires `is_last_voter()`, and may be called while another method runs.
  void decide_alone(ViewChange change);

 private:
  /// The votes that peers have granted to one request.
  struct Round {
    uint64_t id = 0;
    TimePoint start_time;
    absl::btree_set<NodeId> granted;
    Promises promises;
  };

  struct EpochState {
    TimePoint idle_since;                                       ///< See `Vote::idle_ms`.
    std::optional<std::pair<NodeId, uint64_t>> accepted_round;  ///< Its sender and id.
    PaxosAcceptor acceptor;
    Ballot highest_ballot;
    std::optional<Ballot> prepared_ballot;
    std::optional<Ballot> abstention_ballot;  ///< Of the proposal whose joining node abstains.
    TimePoint abstention_expiry;
  };

  size_t get_quorum_size() const { return context_.log.get_voters().size() / 2 + 1; }
  Duration get_idle_duration() const { return context_.executor.get_time() - state_.idle_since; }
  bool is_abstaining() const { return context_.executor.get_time() < context_.abstention_end; }
  void record_accepted_round(NodeId leader);
  Task<bool> run_accept_phase(std::optional<ViewChange> change);
  Task<bool> collect_votes(VoteRequest request);
  void receive_request(NodeId sender, const VoteRequest& request);
  bool grant_request(NodeId sender, const VoteRequest& request);
  void receive_vote(NodeId sender, const Vote& vote);

  MembershipContext& context_;
  EpochState state_;
  Round round_;
  Round previous_round_;  ///< It also has the votes that arrived after its quorum.
  Condition round_changed_;
};

}  // namespace mayfly
