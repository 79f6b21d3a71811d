#include "replication/rebalancing/rebalancer.h"

#include <algorithm>
#include <cmath>

#include "base/planted_bug.h"
#include "cluster/placement/backup_selector.h"
#include "replication/space/space.h"

namespace mayfly {
namespace {

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kIdleInterval = 500ms;
/// An accepted offer normally appears in the view within this time.
constexpr Duration kProposalTimeout = 200ms;
constexpr Duration kReprotectionStallTimeout = 10s;
constexpr size_t kMaxOfferCount = 8;
/// A copy whose migrations fail is offered again after at most 14 minutes.
constexpr int kMaxRetryExponent = 12;

/// Doubles the delay after each round that starts no migration, unless the node keeps filling.
class RoundSchedule {
 public:
  bool is_due(TimePoint now) const { return now >= next_time_; }
  bool is_at_rest() const { return failure_count_ == kMaxFailureCount; }

  /// A round tries only a sample of the shards and nodes, so one failure proves little.
  bool expects_success() const { return failure_count_ < 3; }

  void record_round(TimePoint now, bool has_proposed, uint64_t free_bytes) {
    failure_count_ = has_proposed ? 0 : std::min(failure_count_ + 1, kMaxFailureCount);
    next_time_ = now + (has_proposed ? kProposalTimeout : kBusyInterval * (1 << failure_count_));
    failure_free_bytes_ = has_proposed ? 0 : free_bytes;
  }

  void record_free_space(uint64_t free_bytes) {
    if (free_bytes < failure_free_bytes_ / 16 * 15) *this = {};
  }

 private:
  static constexpr int kMaxFailureCount = 8;

  int failure_count_ = 0;
  TimePoint next_time_;
  uint64_t failure_free_bytes_ = 0;
};

/// Unlike `std::shuffle`, it gives the same order with every standard library.
template <typename T>
void shuffle_elements(Executor& executor, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[executor.get_random() % count]);
  }
}

}  // namespace

Rebalancer::Rebalancer(const NodeContext& context, SpaceLedger& ledger, const ReplicaSet& replicas)
    : context_(context), ledger_(ledger), replicas_(replicas) {
  context.endpoint.handle_calls<OfferBackup>(
      [this](CallContext&, OfferBackup offer) -> Task<Status> { co_return accept_offer(offer); });
  context.membership.add_observer([this](const ViewChange& change, std::span<const ShardId>) {
    const bool was_reprotecting = is_reprotecting_;
    is_reprotecting_ = (is_reprotecting_ || change.changes_storage_members()) &&
                       !context_.get_view().is_open_to_migrations();
    // Until the next round, an overwrite that has waited for re-protection would get ENOSPC.
    if (is_running_ && was_reprotecting && !is_reprotecting_)
      ledger_.set_space_pending(context_.get_view().get_storage_member_count() > kMinMemberCount);
    const TimePoint now = context_.executor.get_time();
    if (change.changes_storage_members() || (!change.synced.empty() && now < stall_time_)) {
      stall_time_ = now + kReprotectionStallTimeout;
    }
  });
}

Task<> Rebalancer::run_rounds() {
  is_running_ = true;
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  for (RoundSchedule schedule;;) {
    co_await sleep_for(has_backups_to_move() && !schedule.is_at_rest() ? kBusyInterval
                                                                       : kIdleInterval);
    if (!(view.is_open_to_migrations() || is_blocking_backfill()) ||
        !context_.membership.has_lease()) {
      ledger_.set_space_pending(!is_reprotecting_ && context_.membership.has_lease());
      schedule = {};
      continue;
    }
    if (is_short_of_space()) schedule.record_free_space(get_free_bytes());
    ledger_.set_space_pending(!is_reprotecting_ &&
                              view.get_storage_member_count() > kMinMemberCount &&
                              schedule.expects_success());
    if (has_backups_to_move() && view.get_migration_balance(self) == 0 &&
        schedule.is_due(context_.executor.get_time())) {
      const bool has_proposed = co_await propose_migrations();
      // Nodes decline while they are busy with other migrations, and writers may be waiting.
      const bool is_full = get_free_bytes() < ledger_.get_application_limit().total_bytes / 64;
      if (!has_proposed && is_full && view.has_migrations()) continue;
      schedule.record_round(context_.executor.get_time(), has_proposed, get_free_bytes());
    }
  }
}

Task<bool> Rebalancer::propose_migrations() {
  const bool hands_over = is_handover_due();
  const auto copy = hands_over ? &ShardAssignment::primary : &ShardAssignment::backup;
  std::vector<ShardId> shards = list_shards(copy);
  std::erase_if(shards, [&](ShardId shard) { return !is_movable(shard, copy); });
  std::ranges::partition(shards, std::bind_front(&Rebalancer::needs_other_domain, this));
  shards.resize(std::min<size_t>(shards.size(), kMaxMigrationsPerNode));
  std::vector<NodeId> targets;
  uint64_t leaving_bytes = 0;
  for (const ShardId shard : shards) {
    const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
    const auto replica = replicas_.find_replica(shard, (assignment.*copy).created);
    if (!replica) continue;
    MigrationStep step{hands_over ? MigrationAction::kHandOver : MigrationAction::kBegin, shard,
                       assignment.backup};
    OfferBackup offer{replica->get_store().estimate_copy_space()};
    // The margin of an eighth keeps nodes from trading copies while both have much space.
    if (is_short_of_space()) offer.min_free_bytes = (get_free_bytes() + leaving_bytes) / 8 * 9;
    const std::optional<NodeId> target = co_await find_target(step, offer, targets);
    if (!target) continue;
    targets.push_back(*target);
    leaving_bytes += offer.space.total_bytes;
    step.target.node = *target;
    context_.membership.propose_migration_step(step);
    record_proposal(shard);
  }
  co_return !targets.empty();
}

Task<std::optional<NodeId>> Rebalancer::find_target(MigrationStep step, OfferBackup offer,
                                                    std::span<const NodeId> earlier_targets) {
  const View& view = context_.get_view();
  const auto evens_copy_counts = [&](NodeId node) {
    const double surplus =
        get_copy_surplus(context_.get_self()) - static_cast<double>(earlier_targets.size());
    const double deficit =
        -get_copy_surplus(node) - static_cast<double>(std::ranges::count(earlier_targets, node));
    return surplus > 0 && deficit > 0 && std::round(surplus + deficit) > 1;
  };
  const auto separates_domains = [&](NodeId node) {
    return needs_other_domain(step.shard) &&
           !view.get_domains().share_domain(node, context_.get_self());
  };
  const ShardAssignment& assignment = view.get_assignment(step.shard);
  const NodeId remaining_node =
      (step.action == MigrationAction::kHandOver ? assignment.backup : assignment.primary).node;
  const auto is_distant = [&](NodeId node) { return !are_neighbors(view, node, remaining_node); };
  const auto is_useful_target = [&](NodeId node) {
    return offer.min_free_bytes ||
           (needs_other_domain(step.shard) ? separates_domains(node)
                                           : evens_copy_counts(node) && is_distant(node));
  };
  std::vector<NodeId> nodes = view.get_members();
  std::erase_if(nodes, [&](NodeId node) {
    step.target.node = node;
    return !view.can_apply_step(step) || !is_useful_target(node);
  });
  if (nodes.empty()) co_return std::nullopt;
  shuffle_elements(context_.executor, nodes);
  // Among hundreds of nodes, a random sample would rarely include the one that has rejoined.
  std::iter_swap(
      nodes.begin(),
      std::ranges::min_element(nodes, {}, std::bind_front(&Rebalancer::get_copy_surplus, this)));
  nodes.resize(std::min(nodes.size(), kMaxOfferCount));
  std::ranges::partition(nodes, is_distant);
  for (const NodeId node : nodes) {
    offer.evens_copy_counts = evens_copy_counts(node);
    offer.separates_domains = separates_domains(node);
    const TimePoint deadline = context_.executor.get_time() + kProposalTimeout;
    if (co_await context_.endpoint.call(node, offer, {deadline})) co_return node;
  }
  co_return std::nullopt;
}

Status Rebalancer::accept_offer(const OfferBackup& offer) {
  const TimePoint now = context_.executor.get_time();
  if (now >= acceptance_time_ + kProposalTimeout &&
      context_.get_view().get_migration_balance(context_.get_self()) <= 0) {
    accepted_space_ = {};
  }
  if (context_.store.get_usage().is_disk_capacity_reduced && !offer.min_free_bytes) {
    return Error{ENOSPC};
  }
  if (is_reprotecting_ && now < stall_time_) return Error{ENOSPC};
  const Space required = accepted_space_ + offer.space;
  const bool has_space = is_reprotecting_ ? ledger_.has_backfill_space(required)
                                          : ledger_.has_application_space(required);
  if (!has_space) return Error{ENOSPC};
  const uint64_t free_bytes = get_free_bytes() - required.total_bytes;
  const bool stays_half_empty = free_bytes > ledger_.get_application_limit().total_bytes / 2;
  const bool evens_free_space = offer.min_free_bytes && free_bytes > *offer.min_free_bytes;
  const bool evens_copy_counts = offer.evens_copy_counts && stays_half_empty;
  if (!evens_free_space && !evens_copy_counts && !offer.separates_domains) return Error{ENOSPC};
  accepted_space_ = required;
  acceptance_time_ = now;
  return {};
}

std::vector<ShardId> Rebalancer::list_shards(CopyId ShardAssignment::* copy) const {
  std::vector<ShardId> shards;
  for (ShardId shard; shard.value < context_.layout.shard_count; ++shard.value) {
    if ((context_.get_view().get_assignment(shard).*copy).node == context_.get_self()) {
      shards.push_back(shard);
    }
  }
  shuffle_elements(context_.executor, shards);
  return shards;
}

bool Rebalancer::is_movable(ShardId shard, CopyId ShardAssignment::* copy) const {
  const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
  const auto attempts = move_attempts_.find(shard);
  if (attempts != move_attempts_.end() && attempts->second.backup == assignment.backup &&
      context_.executor.get_time() < attempts->second.retry_time &&
      !is_bug_planted("aborted_migration_repeated")) {
    return false;
  }
  // A copy can take more space than its offer stated, so two nodes could trade it without end.
  const auto replica = replicas_.find_replica(shard, (assignment.*copy).created);
  return copy == &ShardAssignment::primary || !is_short_of_space() || !replica ||
         !replica->is_unchanged_since_migration() || is_bug_planted("migrated_copy_offered_again");
}

bool Rebalancer::needs_other_domain(ShardId shard) const {
  const View& view = context_.get_view();
  return !view.has_dominant_domain() && view.get_same_domain_shards().contains(shard) &&
         view.get_assignment(shard).backup.node == context_.get_self();
}

bool Rebalancer::has_backups_to_move() const {
  const View& view = context_.get_view();
  return is_short_of_space() || get_copy_surplus(context_.get_self()) > 0 ||
         (!view.has_dominant_domain() &&
          std::ranges::any_of(view.get_same_domain_shards(),
                              std::bind_front(&Rebalancer::needs_other_domain, this)));
}

void Rebalancer::record_proposal(ShardId shard) {
  const View& view = context_.get_view();
  absl::erase_if(move_attempts_, [&](const auto& element) {
    return view.get_assignment(element.first).backup != element.second.backup;
  });
  MoveAttempts& attempts =
      move_attempts_.try_emplace(shard, MoveAttempts{view.get_assignment(shard).backup})
          .first->second;
  attempts.retry_time = context_.executor.get_time() + kProposalTimeout * (1 << attempts.count);
  attempts.count = std::min(attempts.count + 1, kMaxRetryExponent);
}

double Rebalancer::get_copy_surplus(NodeId node) const {
  const View& view = context_.get_view();
  const double mean = 2.0 * view.get_shard_count() / std::max(view.get_storage_member_count(), 1U);
  return view.count_copies(node) - mean + view.get_migration_balance(node);
}

bool Rebalancer::is_handover_due() const {
  if (is_reprotecting_ || !is_short_of_space() || is_bug_planted("full_disk_keeps_primaries"))
    return false;
  const View& view = context_.get_view();
  const size_t primary_count = list_shards(&ShardAssignment::primary).size();
  if (primary_count <= list_shards(&ShardAssignment::backup).size()) return false;
  const size_t mean_count = view.get_shard_count() / std::max(view.get_storage_member_count(), 1U);
  return context_.store.get_usage().is_disk_capacity_reduced ||
         primary_count > mean_count * 3 / 2 + kMaxMigrationsPerNode;
}

uint64_t Rebalancer::get_free_bytes() const {
  const StoreUsage usage = context_.store.get_usage();
  return (is_reprotecting_ ? usage.capacity - usage.used : ledger_.get_unused_space()).total_bytes;
}

bool Rebalancer::is_blocking_backfill() const {
  const Space reserve = context_.store.get_usage().capacity - ledger_.get_application_limit();
  return is_reprotecting_ && context_.executor.get_time() >= stall_time_ &&
         get_free_bytes() < reserve.total_bytes / 4 &&
         !is_bug_planted("stalled_reprotection_blocks_migrations");
}

bool Rebalancer::is_short_of_space() const {
  return get_free_bytes() < ledger_.get_application_limit().total_bytes / 3;
}

}  // namespace mayfly
