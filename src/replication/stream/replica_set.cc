#include "replication/stream/replica_set.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/verify.h"
#include "replication/space/space.h"

namespace mayfly {
namespace {

/// During re-protection, a migration makes space for backfill, so it may use the reserve.
bool has_migration_space(const View& view, const SpaceLedger& ledger, Space amount) {
  return view.is_open_to_migrations() ? ledger.has_application_space(amount)
                                      : ledger.has_backfill_space(amount);
}

}  // namespace

ReplicaSet::ReplicaSet(const NodeContext& context, SpaceLedger& ledger)
    : context_(context),
      ledger_(ledger),
      reprotector_(context, ledger),
      reply_memory_(context.budget.reply_bytes) {
  const auto handler = [this](CallContext& call, auto request) {
    return serve(call, std::move(request));
  };
  context.endpoint.handle_calls<Replicate>(handler);
  context.endpoint.handle_calls<Backfill>(handler);
  context.endpoint.handle_calls<SealMigration>(handler);
  context.endpoint.handle_calls<ExportChanges>(handler);
  context.endpoint.handle_calls<ReadBackup>(handler);
  context.endpoint.handle_calls<ReadFallback>(handler);
  context.endpoint.handle_calls<OfferRepair>(handler);
  context.endpoint.handle_calls<FencePrimary>([this](CallContext& call, FencePrimary request) {
    return context_.catch_up(call.sender, request.epoch, request.shard);
  });
}

void ReplicaSet::start(PromotionObserver observer) {
  promotion_observer_ = std::move(observer);
  for (uint32_t index = 0; index < context_.layout.shard_count; ++index) update_shard({index});
  context_.membership.add_observer([this](const ViewChange&, std::span<const ShardId> changed) {
    for (const ShardId shard : changed) update_shard(shard);
  });
}

std::shared_ptr<PrimaryShard> ReplicaSet::find_primary(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? nullptr : found->second.primary;
}

std::shared_ptr<PrimaryShard> ReplicaSet::open_read_only(ShardId shard) const {
  if (auto primary = find_primary(shard)) return primary;
  const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
  auto replica = find_replica(shard, assignment.backup.created);
  if (assignment.state != ShardState::kProtected || !replica) return nullptr;
  return std::make_shared<PrimaryShard>(context_, ledger_, shard, std::move(replica));
}

Task<Result<Credit>> ReplicaSet::acquire_reply_memory(NodeId reader, uint64_t bytes) {
  std::optional<Credit> credit = try_acquire_reply_memory(reader, bytes);
  if (!credit) credit = co_await reply_memory_.acquire(bytes);
  if (reader != context_.get_self() && !context_.get_view().is_member(reader)) {
    co_return Error{kNotServing};
  }
  co_return *std::move(credit);
}

std::optional<Credit> ReplicaSet::try_acquire_reply_memory(NodeId reader, uint64_t bytes) {
  if (reader != context_.get_self() && !context_.get_view().is_member(reader)) return std::nullopt;
  std::optional<Credit> credit = reply_memory_.try_acquire(bytes);
  return credit ? std::move(credit) : context_.store.try_lend_memory(LoanPurpose::kReply, bytes);
}

std::shared_ptr<Replica> ReplicaSet::find_replica(ShardId shard, Epoch created) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return nullptr;
  const auto replica = found->second.replicas.find(created);
  return replica == found->second.replicas.end() ? nullptr : replica->second;
}

void ReplicaSet::update_shard(ShardId id) {
  const ShardAssignment& assignment = context_.get_view().get_assignment(id);
  const CopyId new_copy{context_.get_self(), context_.get_epoch()};
  const bool is_new_target = is_migration_target({id, new_copy.created});
  // A restarted daemon has no lease id while it replays the assignments of its predecessor.
  if ((assignment.primary == new_copy || assignment.backup == new_copy || is_new_target) &&
      context_.membership.get_lease_id() != LeaseId{}) {
    shards_[id].replicas[new_copy.created] = std::make_shared<Replica>(
        context_.store, assignment.state == ShardState::kProtected && !is_new_target);
  }
  const auto found = shards_.find(id);
  if (found == shards_.end()) return;
  LocalShard& shard = found->second;
  // A merged copy takes its deferred data before `update_replicas` frees the sources.
  if (assignment.primary.node == context_.get_self()) {
    if (const auto replica = find_replica(id, assignment.primary.created))
      replica->move_deferred_data(shard.replicas);
  }
  update_replicas(id, shard);
  update_primary(id, shard);
  restart_reprotection(id, shard);
  if (shard.replicas.empty()) shards_.erase(found);
}

void ReplicaSet::update_replicas(ShardId id, LocalShard& shard) {
  const ShardAssignment& assignment = context_.get_view().get_assignment(id);
  std::vector<CopyId> copies = context_.get_view().get_fallback_copies(id);
  std::vector<CopyId> offering_copies = std::exchange(shard.fallback_copies, copies);
  // A merge has taken the data of all fallback copies, and may have moved it out of them.
  if (!offering_copies.empty() && offering_copies.front() == assignment.primary) {
    offering_copies.clear();
  }
  // One view change can protect a shard and evict its new backup, which never sees that state.
  if (!copies.empty() && copies.front().node == context_.get_self() &&
      !is_bug_planted("evicted_backup_keeps_overlay")) {
    if (const auto replica = find_replica(id, copies.front().created)) replica->mark_in_sync();
  }
  if (is_bug_planted("evicted_copy_freed")) copies.clear();
  if (assignment.state != ShardState::kLost) {
    copies.insert(copies.end(), {assignment.primary, assignment.backup});
  }
  if (const auto target = context_.get_view().find_migration_target(id)) copies.push_back(*target);
  std::erase_if(shard.replicas, [&](const auto& element) {
    const CopyId copy{context_.get_self(), element.first};
    if (std::ranges::count(copies, copy) > 0) return false;
    if (std::ranges::count(offering_copies, copy) > 0) {
      context_.executor.spawn(reprotector_.offer_repairs(id, copy.created, element.second));
    }
    return true;
  });
  if (assignment.state != ShardState::kProtected) return;
  for (const auto& [created, replica] : shard.replicas) {
    if (!is_migration_target({id, created})) replica->mark_in_sync();
  }
}

void ReplicaSet::update_primary(ShardId id, LocalShard& shard) {
  const ShardAssignment& assignment = context_.get_view().get_assignment(id);
  auto replica = find_replica(id, assignment.primary.created);
  if (assignment.primary.node != context_.get_self() || !replica) {
    if (shard.primary) std::exchange(shard.primary, nullptr)->depose();
  } else if (assignment.primary_since < context_.get_epoch()) {
    MAYFLY_CHECK(shard.primary && !shard.primary->is_deposed());
    shard.primary->set_backup(assignment.backup);
  } else {
    if (shard.primary) shard.primary->depose();
    replica->mark_in_sync();
    replica->mark_promoted();
    shard.primary = std::make_shared<PrimaryShard>(context_, ledger_, id, std::move(replica));
    shard.primary->set_backup(assignment.backup);
    context_.executor.spawn(shard.primary->activate(reply_memory_));
    promotion_observer_(shard.primary);
  }
}

void ReplicaSet::restart_reprotection(ShardId id, LocalShard& shard) {
  const ShardState state = context_.get_view().get_assignment(id).state;
  std::exchange(shard.reprotection, std::stop_source()).request_stop();
  const std::stop_token stop = shard.reprotection.get_token();
  shard.migration.reset();
  if (const std::optional<CopyId> target = context_.get_view().find_migration_target(id)) {
    const CopyId backup = context_.get_view().get_assignment(id).backup;
    auto replica = find_replica(id, backup.created);
    if (backup.node != context_.get_self() || !replica) return;
    shard.migration = std::make_shared<Migration>(context_, id, std::move(replica), *target);
    context_.executor.spawn(shard.migration->copy_to_target(reprotector_, stop));
  } else if (state == ShardState::kSyncing && shard.primary) {
    context_.executor.spawn(reprotector_.backfill_shard(shard.primary, stop));
  } else if (state == ShardState::kWaiting) {
    const std::vector<CopyId> copies = context_.get_view().get_fallback_copies(id);
    if (copies.empty() || copies.front().node != context_.get_self()) return;
    // The merge may need this space, and any later backfill starts from the beginning.
    for (const auto& [created, replica] : shard.replicas) {
      if (!is_bug_planted("merge_keeps_backfill")) replica->discard_backfill();
    }
    if (auto replica = find_replica(id, copies.front().created)) {
      context_.executor.spawn(reprotector_.merge_overlays(id, std::move(replica), stop));
    }
  }
}

bool ReplicaSet::is_migration_target(CopyAddress copy) const {
  return context_.get_view().find_migration_target(copy.shard) ==
         CopyId{context_.get_self(), copy.created};
}

Task<Result<std::shared_ptr<Replica>>> ReplicaSet::find_backup(NodeId sender, CopyAddress copy) {
  CO_RETURN_IF_ERROR(co_await context_.catch_up(sender, copy.sender_epoch, copy.shard));
  const ShardAssignment& assignment = context_.get_view().get_assignment(copy.shard);
  const bool is_current_pair =
      is_migration_target(copy)
          ? assignment.backup.node == sender
          : assignment.is_served() && assignment.primary.node == sender &&
                assignment.backup == CopyId{context_.get_self(), copy.created};
  auto replica = find_replica(copy.shard, copy.created);
  if (!replica || (!is_current_pair && !is_bug_planted("backup_accepts_deposed_primary"))) {
    co_return Error{kNotServing};
  }
  co_return replica;
}

Task<Result<Replicate::Reply>> ReplicaSet::serve(CallContext& call, Replicate request) {
  CO_ASSIGN_OR_RETURN(const auto replica, co_await find_backup(call.sender, request.copy));
  record_application_request();
  // Each backup is a new copy. A former primary's may have changes that the stream lacks.
  CO_RETURN_IF_ERROR(MAYFLY_VERIFY(!replica->was_primary()));
  const bool has_blocks = request.mutation.has_blocks();
  // Nobody has secured space on a target, but it may refuse, since the shard does not need it.
  if (is_migration_target(request.copy) &&
      !has_migration_space(context_.get_view(), ledger_,
                           estimate_mutation_space(request.mutation))) {
    co_return Error{ENOSPC};
  }
  const std::shared_ptr<Migration> migration = shards_.at(request.copy.shard).migration;
  Replicate::Reply reply;
  if (replica->apply_in_order(request.position,
                              migration ? request.mutation : std::move(request.mutation))) {
    reply.granted = ledger_.record_spending(call.sender, request.spent);
    if (!request.skipped_ranges.empty()) replica->set_skipped_ranges(request.skipped_ranges);
  }
  reply.applied_sequence = replica->get_applied_sequence();
  if (migration) reply.applied_sequence = co_await migration->forward_mutation(std::move(request));
  if (has_blocks) co_await context_.store.wait_for_memory();
  co_return reply;
}

Task<Result<Backfill::Reply>> ReplicaSet::serve(CallContext& call, Backfill request) {
  co_return co_await reprotector_.receive_page(
      request, [&] { return store_backfill(call.sender, std::move(request)); });
}

Task<Status> ReplicaSet::store_backfill(NodeId sender, Backfill request) {
  CO_ASSIGN_OR_RETURN(const auto replica, co_await find_backup(sender, request.copy));
  const Space space = estimate_mutation_space(request.page);
  const bool has_space = is_migration_target(request.copy)
                             ? has_migration_space(context_.get_view(), ledger_, space)
                             : ledger_.has_backfill_space(space);
  if (!has_space) {
    ledger_.recall_grants();
    co_return Error{ENOSPC};
  }
  context_.counters.reprotection_received_bytes += space.total_bytes;
  const Space old_usage = context_.store.get_usage().used;
  replica->apply_backfill(std::move(request.page));
  ledger_.record_backfill(context_.store.get_usage().used - old_usage);
  co_await context_.store.wait_for_memory();
  co_return {};
}

Task<Status> ReplicaSet::serve(CallContext& call, SealMigration request) {
  CO_ASSIGN_OR_RETURN(const auto replica, co_await find_backup(call.sender, request.copy));
  if (!is_migration_target(request.copy)) co_return Error{kNotServing};
  co_return replica->seal_migration(std::move(request)) ? Status() : Error{EAGAIN};
}

Task<Result<ExportChanges::Reply>> ReplicaSet::serve(CallContext& call, ExportChanges request) {
  const CopyAddress& copy = request.copy;
  // Adopting the sender's view closes the stream, so the overlay stays constant between pages.
  CO_RETURN_IF_ERROR(co_await context_.catch_up(call.sender, copy.sender_epoch, copy.shard));
  call.reply_credit = co_await reply_memory_.acquire(kMaxPageBytes);
  const auto replica = find_replica(copy.shard, copy.created);
  if (!replica) co_return Error{kNotServing};
  ExportChanges::Reply reply{.cursor = std::move(request.cursor)};
  if (const ChangeSet* overlay = replica->get_complete_overlay()) {
    if (reply.cursor.is_at_start()) reply.skipped_ranges = replica->get_skipped_ranges();
    CO_ASSIGN_OR_RETURN(reply.page,
                        co_await export_page(replica->get_store(), overlay, reply.cursor));
  }
  if (reply.page.is_empty()) reply.uncertain = replica->get_uncertain_changes().to_footprint();
  context_.counters.reprotection_sent_bytes += estimate_mutation_space(reply.page).total_bytes;
  co_return reply;
}

Task<Result<DataUpdate>> ReplicaSet::serve(CallContext& call, ReadBackup request) {
  CO_ASSIGN_OR_RETURN(const auto replica, co_await find_backup(call.sender, request.copy));
  // The sender holds reply memory while it waits, so taking it here too could deadlock.
  CO_ASSIGN_OR_RETURN(BlockList blocks, co_await replica->get_store().read_blocks(request.range));
  co_return DataUpdate{request.range, std::move(blocks)};
}

Task<Result<ReadFallback::Reply>> ReplicaSet::serve(CallContext& call, ReadFallback request) {
  const CopyAddress& copy = request.copy;
  CO_RETURN_IF_ERROR(co_await context_.catch_up(call.sender, copy.sender_epoch, copy.shard));
  const auto replica = find_replica(copy.shard, copy.created);
  if (!replica || context_.get_epoch() != copy.sender_epoch) co_return Error{kNotServing};
  co_return co_await replica->read_fallback_data(request.range);
}

Task<Result<OfferRepair::Reply>> ReplicaSet::serve(CallContext& call, OfferRepair request) {
  const CopyAddress& copy = request.copy;
  CO_RETURN_IF_ERROR(co_await context_.catch_up(call.sender, copy.sender_epoch, copy.shard));
  const std::shared_ptr<PrimaryShard> primary = find_primary(copy.shard);
  if (!primary) co_return Error{kNotServing};
  CO_RETURN_IF_ERROR(co_await primary->wait_until_open());
  if (request.offer) CO_RETURN_IF_ERROR(apply_repair_offer(*primary, *request.offer));
  Result<OfferRepair::Reply> reply =
      find_deferred_repair(primary->get_store(), context_.get_view(), {call.sender, copy.created});
  CO_RETURN_IF_ERROR(co_await primary->wait_for_commit());
  co_return reply;
}

}  // namespace mayfly
