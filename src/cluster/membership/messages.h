#pragma once

// The wire messages of membership. An `epoch` is the latest one that the sender knows.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/disk_health.h"
#include "cluster/membership/health/processor_health.h"
#include "cluster/placement/view.h"
#include "rpc/transport.h"

namespace mayfly {

/// A Paxos ballot within one epoch.
struct Ballot {
  uint64_t number = 0;
  NodeId proposer;

  friend auto operator<=>(const Ballot&, const Ballot&) = default;
};

/// A proposal without a change is a confirmation: it states that no lower ballot decides a change.
struct Proposal {
  Ballot ballot;
  std::optional<ViewChange> change;

  /// Within one ballot, all confirmations precede the change.
  bool is_older_than(const Proposal& other) const {
    return ballot != other.ballot ? ballot < other.ballot : !change && other.change;
  }
};

struct VoteRequest {
  static constexpr std::string_view kName = "membership.vote_request";
  static constexpr Channel kChannel = Channel::kControl;

  uint64_t round_id = 0;
  Epoch epoch;
  bool is_prepare = false;  ///< Asks to promise the proposal's ballot, not to accept the proposal.
  Proposal proposal;
  std::vector<NodeId> unstarted_nodes;  ///< Lets the next leader continue the start-up grace.
};

struct Vote {
  static constexpr std::string_view kName = "membership.vote";
  static constexpr Channel kChannel = Channel::kControl;

  uint64_t round_id = 0;
  Epoch epoch;
  bool is_granted = false;
  Ballot promised;
  std::optional<Proposal> accepted;     ///< Only in the answer to a prepare request.
  std::vector<NodeId> unstarted_nodes;  ///< For a leader that has never received a request.
  uint32_t idle_ms = 0;  ///< Since the voter last accepted a round, or else learned the epoch.
};

/// From the leader to every member, after its election and after each decision.
struct LeaderUpdate {
  static constexpr std::string_view kName = "membership.leader_update";
  static constexpr Channel kChannel = Channel::kControl;

  Epoch epoch;
  std::optional<ViewChange> change;  ///< The change that led to `epoch`.
};

/// Asks a joining node not to vote for one lease duration. The node consents by returning the
/// token. See `Consensus::can_be_outvoted`.
struct AbstentionToken {
  NodeId issuer;
  Epoch epoch;
  int64_t issue_time_ns = 0;  ///< On the clock of `issuer`.
};

/// Renews `lease_id`, or asks to join if that is 0.
struct RenewalRequest {
  static constexpr std::string_view kName = "membership.renewal";
  static constexpr Channel kChannel = Channel::kControl;
  static constexpr size_t kMaxAddressSize = 1024;

  struct Reply {
    Epoch epoch;
    bool is_granted = false;
    std::optional<NodeId> leader;
    std::optional<JoinedNode> predecessor;  ///< The sender's earlier incarnation that is a member.
    std::optional<AbstentionToken> abstention;
  };

  Epoch epoch;
  LeaseId lease_id;
  bool is_urgent = false;  ///< The sender has no lease.
  bool is_leader = false;  ///< The sender knows of no other leader than itself.
  Incarnation incarnation;
  std::optional<Incarnation> exited_predecessor;  ///< See `MembershipOptions`.
  std::string address;
  std::vector<NodeId> unreachable_peers;
  std::vector<ShardReport> synced;
  std::vector<ShardReport> merged;
  std::vector<BackupReplacement> replaced;
  std::vector<MigrationStep> migration_steps;
  DiskHealth disk_health;
  ProcessorHealth processor_health;
  std::optional<AbstentionToken> abstention;
  std::optional<uint32_t> domain_id;

  bool is_valid() const { return address.size() <= kMaxAddressSize; }
};

/// Asks for one page of the changes that follow `epoch`.
struct HistoryRequest {
  static constexpr std::string_view kName = "membership.history";
  static constexpr Channel kChannel = Channel::kControl;

  struct Reply {
    Epoch epoch;
    std::vector<ViewChange> changes;
  };

  Epoch epoch;

  bool is_valid() const { return epoch.value > 0; }
};

/// Its reply removes the receiver from the sender's unreachable peers.
struct LinkProbe {
  static constexpr std::string_view kName = "membership.link_probe";
  static constexpr Channel kChannel = Channel::kControl;
  using Reply = Empty;
};

/// From the supervisor of an exited daemon to any node.
struct ExitNotice {
  static constexpr std::string_view kName = "membership.exit_notice";
  static constexpr Channel kChannel = Channel::kControl;

  struct Reply {
    bool is_final = false;  ///< The incarnation is evicted, or the last voter has the notice.
  };

  Incarnation incarnation;
};

/// From the receiver of an `ExitNotice` to the voters.
struct ForwardedExitNotice {
  static constexpr std::string_view kName = "membership.forwarded_exit_notice";
  static constexpr Channel kChannel = Channel::kControl;

  NodeId node;
  Incarnation incarnation;
};

}  // namespace mayfly
