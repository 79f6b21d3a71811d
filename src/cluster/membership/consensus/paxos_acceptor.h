#pragma once

#include <algorithm>

#include "cluster/membership/messages.h"

namespace mayfly {

/// A voter's Paxos state for one epoch.
///
/// Invariant: it accepts no proposal below its promise, and keeps the newest that it has accepted.
class PaxosAcceptor {
 public:
  Ballot get_promised() const { return promised_; }
  const std::optional<Proposal>& get_accepted() const { return accepted_; }

  /// Returns false if a higher ballot was promised.
  bool promise_ballot(Ballot ballot) {
    promised_ = std::max(promised_, ballot);
    return promised_ == ballot;
  }

  /// Returns false if a higher ballot was promised or a newer proposal was accepted.
  bool accept_proposal(const Proposal& proposal) {
    if (!promise_ballot(proposal.ballot)) return false;
    if (accepted_ && proposal.is_older_than(*accepted_)) return false;
    accepted_ = proposal;
    return true;
  }

 private:
  Ballot promised_;
  std::optional<Proposal> accepted_;
};

}  // namespace mayfly
