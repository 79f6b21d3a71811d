#include "replication/rebalancer.h"

#include <algorithm>
#include <cmath>

#include "replication/space.h"

namespace mayfly {
namespace {

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kIdleInterval = 500ms;
/// After a round without a migration, the delay of the next doubles up to this.
constexpr Duration kMaxRetryInterval = 16s;
/// An accepted offer normally appears in the view within this time.
constexpr Duration kProposalTimeout = 200ms;
constexpr size_t kMaxOfferCount = 8;

/// Unlike `std::shuffle`, it gives the same order with every standard library.
template <typename T>
void shuffle_elements(Executor& executor, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[executor.get_random() % count]);
  }
}

}  // namespace

Rebalancer::Rebalancer(const NodeContext& context, const SpaceLedger& ledger,
                       const ReplicaSet& replicas)
    : context_(context), ledger_(ledger), replicas_(replicas) {
  context.endpoint.handle_calls<OfferBackup>(
      [this](CallContext&, OfferBackup offer) -> Task<Status> { co_return accept_offer(offer); });
}

Task<> Rebalancer::run_rounds() {
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  Duration retry_interval = kBusyInterval;
  TimePoint retry_time;
  uint64_t retry_free_bytes = 0;  // A node that keeps filling does not wait for `retry_time`.
  const auto has_surplus = [&] { return is_short_of_space() || get_copy_surplus(self) > 0; };
  while (true) {
    const bool is_busy = has_surplus() && retry_interval < kMaxRetryInterval;
    co_await sleep_for(is_busy ? kBusyInterval : kIdleInterval);
    if (!view.is_open_to_migrations()) retry_time = {};
    if (!has_surplus() || !view.is_open_to_migrations() || !context_.membership.has_lease() ||
        view.get_migration_balance(self) != 0) {
      continue;
    }
    const bool has_filled = is_short_of_space() && get_free_bytes() < retry_free_bytes;
    if (!has_filled && context_.executor.get_time() < retry_time) continue;
    const bool has_proposed = co_await propose_migrations();
    retry_interval = has_proposed || has_filled ? kBusyInterval
                                                : std::min(2 * retry_interval, kMaxRetryInterval);
    retry_time = context_.executor.get_time() + (has_proposed ? kProposalTimeout : retry_interval);
    retry_free_bytes = has_proposed ? 0 : get_free_bytes() / 16 * 15;
  }
}

Task<bool> Rebalancer::propose_migrations() {
  std::vector<ShardId> shards = list_backups();
  shuffle_elements(context_.executor, shards);
  shards.resize(std::min<size_t>(shards.size(), kMaxMigrationsPerNode));
  std::vector<NodeId> targets;
  uint64_t leaving_bytes = 0;
  for (const ShardId shard : shards) {
    const auto replica =
        replicas_.find_replica(shard, context_.get_view().get_assignment(shard).backup.created);
    if (!replica) continue;
    OfferBackup offer{replica->get_store().estimate_copy_space()};
    // The margin of an eighth keeps nodes from trading copies while both have much space.
    if (is_short_of_space()) offer.min_free_bytes = (get_free_bytes() + leaving_bytes) / 8 * 9;
    const std::optional<NodeId> target = co_await find_target(shard, offer, targets);
    if (!target) continue;
    targets.push_back(*target);
    leaving_bytes += offer.space.total_bytes;
    context_.membership.propose_migration_step({MigrationAction::kBegin, shard, {*target}});
  }
  co_return !targets.empty();
}

Task<std::optional<NodeId>> Rebalancer::find_target(ShardId shard, OfferBackup offer,
                                                    std::span<const NodeId> earlier_targets) {
  const View& view = context_.get_view();
  const auto evens_copy_counts = [&](NodeId node) {
    const double surplus =
        get_copy_surplus(context_.get_self()) - static_cast<double>(earlier_targets.size());
    const double deficit =
        -get_copy_surplus(node) - static_cast<double>(std::ranges::count(earlier_targets, node));
    return surplus > 0 && deficit > 0 && std::round(surplus + deficit) > 1;
  };
  std::vector<NodeId> nodes = view.get_members();
  std::erase_if(nodes, [&](NodeId node) {
    return !view.can_apply_step({MigrationAction::kBegin, shard, {node}}) ||
           (!offer.min_free_bytes && !evens_copy_counts(node));
  });
  if (nodes.empty()) co_return std::nullopt;
  shuffle_elements(context_.executor, nodes);
  // Among hundreds of nodes, a random sample would rarely include the one that has rejoined.
  std::iter_swap(
      nodes.begin(),
      std::ranges::min_element(nodes, {}, std::bind_front(&Rebalancer::get_copy_surplus, this)));
  nodes.resize(std::min(nodes.size(), kMaxOfferCount));
  for (const NodeId node : nodes) {
    offer.evens_copy_counts = evens_copy_counts(node);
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
  const Space required = accepted_space_ + offer.space;
  if (!ledger_.has_application_space(required)) return Error{ENOSPC};
  const uint64_t free_bytes = get_free_bytes() - required.total_bytes;
  const bool stays_half_empty = free_bytes > ledger_.get_application_limit().total_bytes / 2;
  const bool evens_free_space = offer.min_free_bytes && free_bytes > *offer.min_free_bytes;
  if (!evens_free_space && !(offer.evens_copy_counts && stays_half_empty)) return Error{ENOSPC};
  accepted_space_ = required;
  acceptance_time_ = now;
  return {};
}

std::vector<ShardId> Rebalancer::list_backups() const {
  std::vector<ShardId> shards;
  for (ShardId shard; shard.value < context_.layout.shard_count; ++shard.value) {
    if (context_.get_view().get_assignment(shard).backup.node == context_.get_self()) {
      shards.push_back(shard);
    }
  }
  return shards;
}

double Rebalancer::get_copy_surplus(NodeId node) const {
  const View& view = context_.get_view();
  const double mean = 2.0 * view.get_shard_count() / view.get_member_count();
  return view.count_copies(node) - mean + view.get_migration_balance(node);
}

uint64_t Rebalancer::get_free_bytes() const { return ledger_.get_unused_space().total_bytes; }

bool Rebalancer::is_short_of_space() const {
  return get_free_bytes() < ledger_.get_application_limit().total_bytes / 3;
}

}  // namespace mayfly
