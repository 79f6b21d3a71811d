#include "replication/space/space_ledger.h"

#include <cmath>
#include <numeric>

#include "base/planted_bug.h"
#include "replication/space/space.h"

namespace mayfly {
namespace {

/// The rest is for mutations that need no reservation, such as deletes and size updates.
constexpr double kRepairFraction = 0.995;

/// The last two of more nodes keep this part free. After a rejoin and a crash, a third node must
/// hold all of their data, and a copy can take a little more space than its source.
constexpr double kLastMembersReserveFraction = 1.0 / 32;

/// Unspent grants to all peers together stay below this fraction of the free space.
constexpr double kGrantFraction = 0.125;
constexpr Space kMaxGrant = {64 * kMiB, kMiB};
constexpr Duration kRecallInterval = 1s;
/// A stalled merge may need backfill to end, since that frees the fallback copies of other shards.
constexpr Duration kMergeStallTimeout = 10s;
constexpr Duration kSampleTimeout = 500ms;
constexpr size_t kMaxSampleCount = 8;
constexpr uint64_t kMaxOverwriteExcessBytes = 2 * kMiB;

/// The margin, in standard deviations, for shards that are larger than the mean.
constexpr double kShardSizeDeviations = 3;

/// Returns the fraction of `capacity_bytes` that a node needs for its part of a failed node's
/// copies when all nodes are full.
double get_reprotection_fraction(const Layout& layout, uint32_t member_count,
                                 uint64_t capacity_bytes) {
  if (member_count <= 2 || is_bug_planted("no_reprotection_reserve")) return 0;
  const double held_copies = 2.0 * layout.shard_count / member_count;
  // The number of chunks in a set of copies has a Poisson distribution.
  const double chunk_fraction =
      static_cast<double>(layout.chunk_size) / static_cast<double>(capacity_bytes + 1);
  const auto add_margin = [&](double mean) {
    return mean + kShardSizeDeviations * std::sqrt(mean * chunk_fraction);
  };
  // Either of two amounts suffices. With the first, the copies that the view assigns to a node fit.
  const double new_copies = std::ceil(held_copies / (member_count - 1));
  const double assigned_copies = add_margin(new_copies / (held_copies + new_copies));
  // With the second, a copy that does not fit can go to a node with less than its even share.
  const double share_and_one_copy = 1.0 / member_count + add_margin(1 / held_copies);
  return std::min({assigned_copies, share_and_one_copy, 0.5});
}

Error make_space_error(bool is_space_pending) {
  return {is_space_pending ? kSpacePending : ENOSPC};
}

}  // namespace

AccountedSpace Reservation::spend_on(NodeId backup) {
  if (ledger_.get_deleter().backup != backup) return {};
  AccountedSpace& remote = ledger_.get_deleter().remote;
  return {remote.account, std::exchange(remote.amount, {})};
}

void Reservation::Holding::operator()(SpaceLedger* ledger) const {
  MAYFLY_CHECK(fits_in(local, ledger->promised_));
  ledger->promised_ -= local;
  if (SpaceLedger::Account* account = ledger->find_account(backup, remote.account)) {
    account->available_on_peer += remote.amount;
    account->held_on_peer -= local;
  }
}

SpaceLedger::SpaceLedger(const NodeContext& context)
    : context_(context), last_sample_(measure_application_space()) {
  context.membership.add_observer([this](const ViewChange& change, auto) { record_view(change); });
  context.endpoint.handle_calls<GrantSpace>(
      [this](CallContext& call, GrantSpace request) -> Task<Result<GrantSpace::Reply>> {
        co_return grant_space(call.sender, request);
      });
  context.endpoint.handle_calls<GetApplicationSpace>(
      [this](CallContext&, GetApplicationSpace) -> Task<Result<GetApplicationSpace::Reply>> {
        co_return measure_application_space();
      });
  context.endpoint.handle_calls<RecallGrant>(
      [this](CallContext& call, RecallGrant request) -> Task<Result<Space>> {
        record_grant(call.sender, request.granted);
        Account* account = find_account(call.sender, request.granted.account);
        if (account == nullptr) co_return Error{kNotServing};
        account->available_on_peer = {};
        co_return account->granted_by_peer - account->held_on_peer;
      });
}

Task<Result<Reservation>> SpaceLedger::reserve_space(NodeId backup, Space amount,
                                                     bool is_overwrite) {
  const LeaseId id = get_account_id(backup);
  for (std::optional<Error> backup_error;;) {
    Account* account = find_account(backup, id);
    if (account == nullptr) co_return Error{kNotServing};
    if (!has_space(amount, is_overwrite)) {
      // A retired primary hands its shard over as soon as the backup is in sync.
      const View& view = context_.get_view();
      const bool is_leaving = view.is_retired(context_.get_self()) &&
                              view.get_storage_member_count() >= kMinMemberCount;
      if (is_leaving) co_return Error{kNotServing};
      co_return make_space_error(reclaim_space(amount, is_overwrite));
    }
    const Space withheld = is_overwrite ? Space() : account->requested_for_overwrites;
    if (fits_in(amount + withheld, account->available_on_peer)) {
      account->available_on_peer -= amount;
      account->held_on_peer += amount;
      promised_ += amount;
      Reservation reservation;
      reservation.ledger_ = {this, Reservation::Holding{amount, backup, {id, amount}}};
      co_return reservation;
    }
    if (backup_error) co_return *backup_error;
    if (is_overwrite) account->requested_for_overwrites += amount;
    // Each retry would otherwise make the backup promise `amount` again.
    const bool reads_total =
        account->may_have_missed_grant && !is_bug_planted("lost_grant_requested_again");
    const auto reply = co_await context_.endpoint.call(
        backup, GrantSpace{{id, reads_total ? Space() : amount}, is_overwrite, nominal_capacity_});
    account = find_account(backup, id);
    if (account != nullptr) account->may_have_missed_grant = !reply;
    if (is_overwrite && account != nullptr) account->requested_for_overwrites -= amount;
    if (!reply || reply->granted.account != id) co_return Error{kNotServing};
    record_grant(backup, reply->granted);
    record_peer_capacity(backup, reply->nominal_capacity);
    if (reply->is_full) backup_error = make_space_error(reply->is_space_pending);
  }
}

void SpaceLedger::record_grant(NodeId backup, const AccountedSpace& granted) {
  Account* account = find_account(backup, granted.account);
  if (account == nullptr) return;
  const Space increase = granted.amount - account->granted_by_peer;
  account->granted_by_peer += increase;
  account->available_on_peer += increase;
}

AccountedSpace SpaceLedger::record_spending(NodeId primary, const AccountedSpace& spent) {
  Account* account = find_account(primary, spent.account);
  if (account == nullptr) return {};
  MAYFLY_CHECK(fits_in(account->unspent_by_peer, promised_));
  MAYFLY_CHECK(fits_in(account->unspent_by_peer, account->granted_to_peer));
  promised_ -= get_minimum(spent.amount, account->unspent_by_peer);
  account->unspent_by_peer -= spent.amount;
  // The grants may be from before the disk filled, and RAM cannot hold what they admit.
  if (context_.store.get_usage().is_disk_capacity_reduced &&
      !fits_in(promised_, get_unused_space())) {
    recall_grants();
  }
  const uint32_t peer_count = std::min(context_.get_view().get_member_count() - 1, kShardsPerNode);
  const Space share = get_free_space() * (kGrantFraction / peer_count);
  extend_grant(*account, get_minimum(share, kMaxGrant) - account->unspent_by_peer);
  return {account->id, account->granted_to_peer};
}

GrantSpace::Reply SpaceLedger::grant_space(NodeId primary, const GrantSpace& request) {
  Account* account = find_account(primary, request.missing.account);
  if (account == nullptr) return {};
  record_peer_capacity(primary, request.nominal_capacity);
  const Space amount = request.missing.amount;
  if (!has_space(amount, request.is_for_overwrite)) {
    return {{account->id, account->granted_to_peer},
            /*is_full=*/true,
            reclaim_space(amount, request.is_for_overwrite),
            nominal_capacity_};
  }
  extend_grant(*account, amount);
  return {record_spending(primary, {account->id}), false, false, nominal_capacity_};
}

void SpaceLedger::recall_grants() {
  const TimePoint now = context_.executor.get_time();
  if (now < next_recall_time_) return;
  next_recall_time_ = now + kRecallInterval;
  has_unrecalled_grant_ = false;
  for (const auto& [peer, account] : accounts_) {
    if (account.unspent_by_peer.total_bytes > 0)
      context_.executor.spawn(recall_grant(peer, {account.id, account.granted_to_peer}));
  }
}

bool SpaceLedger::reclaim_space(Space amount, bool is_overwrite) {
  const Space unused = get_unused_space();
  // A grant that no recall has covered may be unspent, so it is no cause for a final refusal.
  const bool may_fit_after_recall = has_unrecalled_grant_ && fits_in(amount, unused) &&
                                    !is_bug_planted("unspent_grant_refuses_write");
  if (may_fit_after_recall && running_recall_count_ == 0) next_recall_time_ = {};
  recall_grants();
  if (is_space_pending_ || running_recall_count_ > 0 || is_merging() || final_backfill_)
    return true;
  if (std::min(unused.total_bytes, unused.metadata_bytes) < lending_threshold_bytes_ &&
      !is_bug_planted("refusal_precedes_lending")) {
    return true;
  }
  // Other nodes are about to take over the copies that the disk can no longer hold.
  if (context_.store.get_usage().is_disk_capacity_reduced &&
      context_.get_view().get_member_count() > kMinMemberCount &&
      !is_bug_planted("failed_disk_refuses_writes")) {
    return true;
  }
  // An overwrite frees nothing in a syncing copy that lacks the old blocks, so such overwrites can
  // exhaust the excess. It returns when the copies that do not fit have gone to other nodes.
  const bool is_reprotecting = context_.get_view().count_shards(ShardState::kSyncing) > 0 &&
                               !is_bug_planted("overwrite_ignores_reprotection");
  // What is promised to other overwrites returns when they end.
  return is_overwrite && (is_reprotecting || promised_.total_bytes > 0);
}

Task<> SpaceLedger::recall_grant(NodeId primary, AccountedSpace granted) {
  ++running_recall_count_;
  const Result<Space> settled =
      co_await context_.endpoint.call(primary, RecallGrant{granted}, {next_recall_time_});
  --running_recall_count_;
  Account* account = find_account(primary, granted.account);
  if (account == nullptr) co_return;
  has_unrecalled_grant_ |= !settled;
  if (!settled) co_return;
  const Space returned = account->unspent_by_peer - (account->granted_to_peer - *settled);
  account->unspent_by_peer -= returned;
  promised_ -= returned;
}

void SpaceLedger::extend_grant(Account& account, Space amount) {
  has_unrecalled_grant_ |= amount.total_bytes > 0;
  account.granted_to_peer += amount;
  account.unspent_by_peer += amount;
  promised_ += amount;
}

Space SpaceLedger::get_application_limit() const {
  const Space limit =
      get_minimum(context_.store.get_usage().capacity, max_capacity_) * kRepairFraction;
  const auto subtract_reserve = [&](uint32_t min_member_count) {
    const uint32_t count =
        std::max(context_.get_view().get_storage_member_count(), min_member_count);
    if (count == kMinMemberCount && context_.get_view().get_node_count() > count &&
        !is_bug_planted("last_members_keep_no_reserve")) {
      return limit * (1 - kLastMembersReserveFraction);
    }
    return limit * (1 - get_reprotection_fraction(context_.layout, count, limit.total_bytes));
  };
  // Two members keep only what a merge, or the rest of a third member's copies, may need.
  if (is_merging()) return subtract_reserve(kMinMemberCount + 1);
  if (!final_backfill_) return subtract_reserve(kMinMemberCount);
  return get_minimum(subtract_reserve(kMinMemberCount),
                     subtract_reserve(kMinMemberCount + 1) + *final_backfill_);
}

void SpaceLedger::record_backfill(Space amount) {
  if (final_backfill_) *final_backfill_ += amount;
}

void SpaceLedger::record_view(const ViewChange& change) {
  close_ended_accounts();
  const View& view = context_.get_view();
  const bool is_protected =
      view.count_shards(ShardState::kSyncing) + view.count_shards(ShardState::kWaiting) == 0;
  for (const auto& [peer, capacity] : peer_capacities_) {
    const bool has_changed = view.is_storage_member(peer)
                                 ? replaced_peers_.erase(peer) > 0
                                 : is_protected && replaced_peers_.insert(peer).second;
    if (has_changed) update_max_capacity();
  }
  bool has_syncing_backup = false;
  if (view.get_storage_member_count() <= kMinMemberCount) {
    for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
      const ShardAssignment& assignment = view.get_assignment(shard);
      has_syncing_backup |=
          assignment.state == ShardState::kSyncing && assignment.backup.node == context_.get_self();
    }
  }
  if (!has_syncing_backup) {
    final_backfill_.reset();
  } else if (!final_backfill_ || change.changes_storage_members()) {
    final_backfill_ = Space();
  }
}

void SpaceLedger::record_peer_capacity(NodeId peer, Space capacity) {
  const Space previous = std::exchange(peer_capacities_[peer], capacity);
  if (previous.total_bytes != capacity.total_bytes) update_max_capacity();
}

// Each node's reserve is in proportion to its capacity, so together they cover a node of their mean
// capacity. The largest is left out, since it may be the other holder of most of this node's
// shards. An evicted peer counts until its copies have arrived, so that the limit admits them.
void SpaceLedger::update_max_capacity() {
  for (const auto component : {&Space::total_bytes, &Space::metadata_bytes}) {
    std::vector<uint64_t> sizes;
    sizes.reserve(peer_capacities_.size());
    for (const auto& [peer, capacity] : peer_capacities_) {
      if (replaced_peers_.contains(peer) && !is_bug_planted("dead_peer_raises_limit")) continue;
      sizes.push_back(capacity.*component);
    }
    if (sizes.empty()) sizes.push_back(nominal_capacity_.*component);
    if (sizes.size() > 1) sizes.erase(std::ranges::max_element(sizes));
    const uint64_t mean = std::reduce(sizes.begin(), sizes.end()) / sizes.size();
    max_capacity_.*component = mean < nominal_capacity_.*component ? mean : UINT64_MAX;
  }
}

void SpaceLedger::record_merge_progress() {
  merge_deadline_ = context_.executor.get_time() + kMergeStallTimeout;
}

bool SpaceLedger::is_merging() const {
  return context_.get_view().count_shards(ShardState::kWaiting) > 0 &&
         context_.executor.get_time() < merge_deadline_ && !is_bug_planted("merge_has_no_reserve");
}

bool SpaceLedger::has_backfill_space(Space amount) const {
  return is_merging() ? has_application_space(amount) : has_repair_space(amount);
}

bool SpaceLedger::has_application_space(Space amount) const {
  return fits_in(amount, get_free_space());
}

bool SpaceLedger::has_repair_space(Space amount) const {
  const StoreUsage usage = context_.store.get_usage();
  return fits_in(amount, usage.capacity * kRepairFraction - usage.used - promised_);
}

Space SpaceLedger::get_unused_space() const {
  return get_application_limit() - context_.store.get_usage().used;
}

Task<Result<GetApplicationSpace::Reply>> SpaceLedger::sample_application_space() {
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  if (const auto own = measure_application_space(); own.is_representative) {
    co_return last_sample_ = own;
  }
  std::vector<NodeId> nodes = view.get_members();
  std::erase_if(nodes, [&](NodeId node) { return node == self || view.count_copies(node) == 0; });
  const uint64_t first_index = context_.executor.get_random();
  for (size_t count = 0; count < std::min(nodes.size(), kMaxSampleCount); ++count) {
    const NodeId node = nodes[(first_index % nodes.size() + count) % nodes.size()];
    const CallOptions options{context_.executor.get_time() + kSampleTimeout};
    CO_ASSIGN_OR_RETURN(last_sample_,
                        co_await context_.endpoint.call(node, GetApplicationSpace{}, options));
    if (last_sample_.is_representative || is_bug_planted("full_disk_is_sampled")) break;
  }
  co_return last_sample_;
}

GetApplicationSpace::Reply SpaceLedger::measure_application_space() const {
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  const bool is_representative =
      (view.get_storage_member_count() <= kMinMemberCount && view.is_storage_member(self)) ||
      (!view.is_retired(self) && !context_.store.get_usage().is_disk_capacity_reduced);
  return {get_application_limit().total_bytes, get_unused_space().total_bytes, is_representative};
}

Space SpaceLedger::get_free_space() const { return get_unused_space() - promised_; }

bool SpaceLedger::has_space(Space amount, bool is_overwrite) const {
  const StoreUsage usage = context_.store.get_usage();
  if (!is_overwrite) {
    // A disk that fills takes the reserve with it. Writers need not wait until migrations have
    // restored all of that.
    const bool is_shedding_copies = usage.is_disk_capacity_reduced && is_space_pending_ &&
                                    !is_bug_planted("full_disk_keeps_reserve");
    return is_shedding_copies ? has_repair_space(amount) : has_application_space(amount);
  }
  // Backfill may take all of the repair space. Until an overwrite has freed the old blocks, the
  // transport's pools account for the new ones, so it may exceed the capacity a little.
  const Space excess{std::min(kMaxOverwriteExcessBytes, usage.capacity.total_bytes / 64)};
  return fits_in(amount, usage.capacity + excess - usage.used - promised_);
}

LeaseId SpaceLedger::get_account_id(NodeId peer) const {
  const LeaseId own = context_.membership.get_lease_id();
  const LeaseId other = context_.get_view().get_lease_id(peer);
  return std::min(own, other) == LeaseId{} ? LeaseId{} : std::max(own, other);
}

SpaceLedger::Account* SpaceLedger::find_account(NodeId peer, LeaseId id) {
  if (id == LeaseId{} || id != get_account_id(peer)) return nullptr;
  return &accounts_.try_emplace(peer, Account{id}).first->second;
}

void SpaceLedger::close_ended_accounts() {
  absl::erase_if(accounts_, [this](const auto& element) {
    const auto& [peer, account] = element;
    const bool has_ended = account.id != get_account_id(peer);
    if (has_ended) promised_ -= account.unspent_by_peer;
    return has_ended;
  });
}

}  // namespace mayfly
