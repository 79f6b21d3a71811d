#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "replication/messages.h"
#include "replication/node_context.h"

namespace mayfly {

class SpaceLedger;

/// Space that is secured on this node and on a backup. Destroying it returns what was not spent.
class Reservation {
 public:
  Reservation() = default;

  /// Spends the part that is on `backup`, which gets back what the mutation does not need. The
  /// result must accompany the mutation.
  AccountedSpace spend_on(NodeId backup);

 private:
  friend class SpaceLedger;

  struct Holding {
    Space local;
    NodeId backup;
    AccountedSpace remote;

    void operator()(SpaceLedger* ledger) const;
  };

  std::unique_ptr<SpaceLedger, Holding> ledger_;
};

/// Admission control. A mutation cannot fail once it has a sequence number, so its space is
/// secured on both nodes first. A backup grants space to each primary ahead of need and renews
/// the grant with its acknowledgements, so that securing space rarely costs a message.
///
/// Grants and spending are running totals, which lost and duplicated replies cannot distort.
class SpaceLedger {
 public:
  explicit SpaceLedger(const NodeContext& context);

  /// Secures `amount` on this node and on `backup`. Returns ENOSPC or kSpacePending, or kNotServing
  /// if `backup` does not answer. An overwrite frees as much as it takes, so it may borrow from
  /// re-protection.
  Task<Result<Reservation>> reserve_space(NodeId backup, Space amount, bool is_overwrite = false);

  /// States whether migrations from this node may soon free space.
  void set_space_pending(bool is_pending) { is_space_pending_ = is_pending; }

  /// On a primary: notes the total that `backup` has granted.
  void record_grant(NodeId backup, const AccountedSpace& granted);

  /// On a backup: notes that a mutation was applied, and returns the renewed total grant.
  AccountedSpace record_spending(NodeId primary, const AccountedSpace& spent);

  /// On a backup that lacks space: takes back, in the background, the grants that primaries do not
  /// use. That includes what they spent on mutations that went to another backup instead.
  void recall_grants();

  /// While less than `bytes` are unused, the block cache is about to add its memory to the store,
  /// so refusals are not final. 0 means that it has nothing to add.
  void set_lending_threshold(uint64_t bytes) { lending_threshold_bytes_ = bytes; }

  /// Returns how much of this node's store applications may fill. The rest is for re-protection.
  Space get_application_limit() const;

  /// Returns the part of that limit that holds nothing yet. Some of it may be promised.
  Space get_unused_space() const;
  /// As above, without what is promised.
  Space get_free_space() const;

  /// Returns the limit and the unused space of this node or, if it is retired or its disk has
  /// failed or filled, of another node with copies, preferably a healthy one. Fails if that does
  /// not answer.
  Task<Result<GetApplicationSpace::Reply>> sample_application_space();
  GetApplicationSpace::Reply get_last_sample() const { return last_sample_; }

  /// Notes that a merge into a copy on this node has begun or progressed. Its shard is unavailable,
  /// so backfill and applications leave the re-protection reserve to it until it ends or stalls.
  void record_merge_progress();

  /// Notes that backfill has added `amount` to a syncing backup on this node.
  void record_backfill(Space amount);

  /// Return whether applications, backfill, and a merge or repair may add `amount` to this store.
  bool has_application_space(Space amount) const;
  bool has_backfill_space(Space amount) const;
  bool has_repair_space(Space amount) const;

 private:
  friend class Reservation;

  struct Account {
    LeaseId id;
    Space granted_to_peer;  ///< Running total.
    Space unspent_by_peer;
    Space granted_by_peer;               ///< Running total.
    Space available_on_peer;             ///< Neither spent nor reserved.
    Space held_on_peer;                  ///< By reservations, also those that were spent.
    Space requested_for_overwrites;      ///< Other mutations must leave this much available.
    bool may_have_missed_grant = false;  ///< The last `GrantSpace` got no reply.
  };

  LeaseId get_account_id(NodeId peer) const;
  Account* find_account(NodeId peer, LeaseId id);
  void close_ended_accounts();
  void record_view(const ViewChange& change);
  void record_peer_capacity(NodeId peer, Space capacity);
  void update_max_capacity();
  bool is_merging() const;
  GetApplicationSpace::Reply measure_application_space() const;
  bool has_space(Space amount, bool is_overwrite) const;
  void extend_grant(Account& account, Space amount);
  GrantSpace::Reply grant_space(NodeId primary, const GrantSpace& request);
  Task<> recall_grant(NodeId primary, AccountedSpace granted);
  /// Reacts to a lack of space for applications, and returns whether some may soon be free.
  bool reclaim_space(Space amount, bool is_overwrite);

  const NodeContext& context_;
  const Space nominal_capacity_ = context_.store.get_usage().capacity;
  /// The nominal capacities of the nodes that share a shard with this one, a sample of all.
  absl::btree_map<NodeId, Space> peer_capacities_;
  absl::btree_set<NodeId> replaced_peers_;  ///< No storage members, and their copies are restored.
  /// The most capacity whose copies the other nodes' reserves could take.
  Space max_capacity_{UINT64_MAX, UINT64_MAX};
  /// Set while this node is one of the last two storage members and has a syncing backup: what
  /// backfill has added since the storage members changed.
  std::optional<Space> final_backfill_;
  Space promised_;  ///< Local reservations and unspent grants.
  bool is_space_pending_ = false;
  bool has_unrecalled_grant_ = false;  ///< Since the last recall that reached all peers began.
  uint64_t lending_threshold_bytes_ = 0;
  TimePoint next_recall_time_;
  TimePoint merge_deadline_;
  /// Repeated while the sampled node does not answer.
  GetApplicationSpace::Reply last_sample_;
  size_t running_recall_count_ = 0;
  absl::btree_map<NodeId, Account> accounts_;
};

}  // namespace mayfly
