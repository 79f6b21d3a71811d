#include "replication/recovery/reprotector.h"

#include "base/planted_bug.h"
#include "cluster/placement/backup_selector.h"
#include "replication/recovery/deferred_repairs.h"
#include "replication/recovery/read_repair.h"

namespace mayfly {
namespace {

/// An evicted primary that returns within this time is preferred to a copy on a failed disk.
constexpr Duration kRetiredMergeDelay = 10s;

// The shares of a busy node's traffic (journal/reprotection-share.md). A disk that serves both
// leaves more than 80% to applications. The receiver's is larger, since it may have two senders.
constexpr double kSendShare = 1.0 / 12;
constexpr double kReceiveShare = 1.0 / 9;

constexpr Duration kSpaceCheckTimeout = 1s;
/// A damaged read of a fallback copy may be transient, and its node frees the copy afterwards.
constexpr int kOfferReadAttemptCount = 8;

/// Times the searches for a replacement of a full backup. The first is delayed, because the backup
/// may soon free the fallback copies of other shards.
class SearchTimer {
 public:
  /// Notes that the backup refused a page at `now`, and returns whether a search is due.
  bool record_refusal(TimePoint now) {
    if (!search_time_) search_time_ = now + interval_;
    if (now < *search_time_) return false;
    interval_ = std::min(2 * interval_, kMaxInterval);
    search_time_.reset();
    return true;
  }

 private:
  static constexpr Duration kMaxInterval = 16s;

  Duration interval_ = 1s;
  std::optional<TimePoint> search_time_;
};

Task<RepairOffer> read_offer(const NodeContext& context, Replica& replica, DeferredRepair repair) {
  RepairOffer offer{std::move(repair)};
  Backoff backoff(context, 1s);
  for (int attempt = 0; attempt < kOfferReadAttemptCount; ++attempt) {
    if (auto updates = co_await replica.read_fallback_data(offer.repair.range)) {
      offer.updates = *std::move(updates);
      if (std::ranges::all_of(*offer.updates, verify_blocks, &DataUpdate::blocks)) break;
    }
    co_await backoff.wait();
  }
  co_return offer;
}

}  // namespace

Reprotector::Reprotector(const NodeContext& context, SpaceLedger& ledger)
    : context_(context),
      ledger_(ledger),
      window_(context.budget.backfill_bytes),
      send_pacer_(context, kSendShare),
      receive_pacer_(context, kReceiveShare) {
  context.membership.add_observer([this](const ViewChange& change, std::span<const ShardId>) {
    for (const NodeId node : change.exited) exit_epochs_[node] = context_.get_epoch();
  });
  context.endpoint.handle_calls<CheckRepairSpace>(
      [this](CallContext&, CheckRepairSpace request) -> Task<Status> {
        const bool has_space = request.is_optional
                                   ? !context_.store.get_usage().is_disk_capacity_reduced &&
                                         ledger_.has_application_space(request.amount)
                                   : ledger_.has_backfill_space(request.amount);
        co_return has_space ? Status() : Error{ENOSPC};
      });
}

Task<> Reprotector::backfill_shard(std::shared_ptr<PrimaryShard> shard, std::stop_token stop) {
  const ShardReport report{shard->get_id(), context_.get_epoch()};
  const std::shared_ptr<const StreamedRanges> streamed = shard->track_streamed_ranges();
  if (!co_await shard->wait_until_open()) co_return;
  context_.executor.spawn(avoid_full_disk(shard, report));
  const auto reread_range = [&](FileRange range) { return read_or_defer_repair(*shard, range); };
  BackfillStream stream(
      context_, window_, send_pacer_,
      {.store = shard->get_store(),
       .excluded = is_bug_planted("backfill_repeats_stream") ? nullptr : &streamed->get_ranges(),
       .reread_range = reread_range,
       .node = shard->get_backup().node,
       .copy = shard->get_backup_address(),
       .stop = stop});
  SearchTimer timer;
  for (Backoff backoff(context_, 1s); !is_bug_planted("synced_without_backfill");
       co_await backoff.wait()) {
    const uint64_t old_page_count = stream.get_sent_page_count();
    const Status status = co_await stream.send_pages();
    if (stop.stop_requested()) co_return;
    if (status) break;
    if (stream.get_sent_page_count() > old_page_count) backoff.reset();
    if (status.get_code() == ENOSPC && timer.record_refusal(context_.executor.get_time()) &&
        !is_bug_planted("full_backup_kept")) {
      co_await replace_backup(*shard, report, /*is_optional=*/false);
    }
  }
  // Pages hold uncommitted records, so the backup is consistent only once those are committed.
  if (co_await shard->wait_for_commit()) context_.membership.report_synced(report);
}

Task<Result<BlockList>> Reprotector::read_or_defer_repair(PrimaryShard& shard, FileRange range) {
  const Epoch epoch = context_.get_epoch();
  CO_ASSIGN_OR_RETURN(BlockList blocks, co_await read_with_repair(context_, shard, range,
                                                                  /*keeps_corrupt_blocks=*/true));
  // Otherwise the search may have missed an intact block.
  if (epoch == context_.get_epoch() && !may_fallback_copies_return(shard.get_id()))
    co_return blocks;
  for (const Block& block : blocks) {
    if (verify_blocks({&block, 1}) || is_bug_planted("repair_not_deferred")) continue;
    RepairOffer offer;
    CO_ASSIGN_OR_RETURN(
        offer.repair,
        co_await defer_repair(shard, context_.get_view(), context_.executor.get_random(),
                              {range.file, block.offset, block.get_end()}));
    if (offer.repair.copies.empty()) break;
    // The last copy is the backup. It is not freed, so it makes no offer by itself.
    const CopyId backup = offer.repair.copies.back();
    const ReadFallback request{{shard.get_id(), backup.created, context_.get_epoch()},
                               offer.repair.range};
    auto updates = co_await context_.endpoint.call(backup.node, request);
    if (!updates && updates.get_code() != EIO) co_return updates.get_error();
    if (updates) offer.updates = *std::move(updates);
    CO_RETURN_IF_ERROR(apply_repair_offer(shard, offer));
  }
  co_return blocks;
}

Task<> Reprotector::offer_repairs(ShardId shard, Epoch created, std::shared_ptr<Replica> replica) {
  const View& view = context_.get_view();
  OfferRepair request{{shard, created}};
  for (Backoff backoff(context_, 1s); view.get_assignment(shard).state != ShardState::kLost;) {
    request.copy.sender_epoch = context_.get_epoch();
    Result<OfferRepair::Reply> reply = Error{kNotServing};
    if (const ShardAssignment assignment = view.get_assignment(shard); assignment.is_served()) {
      reply = co_await context_.endpoint.call(assignment.primary.node, request);
    }
    if (reply) {
      if (!*reply) co_return;
      request.offer = co_await read_offer(context_, *replica, **std::move(reply));
      continue;
    }
    // After a second fault the wait may never end, and other shards need the space.
    const bool awaits_evicted_node =
        reply.get_code() == EAGAIN || !view.get_assignment(shard).is_served();
    if (awaits_evicted_node && is_short_of_space()) co_return;
    co_await backoff.wait();
  }
}

Task<> Reprotector::merge_overlays(ShardId shard, std::shared_ptr<Replica> replica,
                                   std::stop_token stop) {
  const ShardReport report{shard, context_.get_epoch()};
  const View& view = context_.get_view();
  const std::vector<CopyId> copies = view.get_fallback_copies(shard);
  const TimePoint merge_time = context_.executor.get_time() + kRetiredMergeDelay;
  ledger_.record_merge_progress();
  replica->clear_deferred_ranges();
  std::vector<Overlay> overlays;
  for (size_t index = 1; index < copies.size(); ++index) overlays.push_back({copies[index]});
  for (std::span remaining(overlays); !remaining.empty() && !is_bug_planted("merge_skips_overlays");
       remaining = remaining.subspan(1)) {
    if (!co_await merge_overlay(shard, remaining, *replica, stop)) co_return;
  }
  while (view.is_retired(context_.get_self()) && !stop.stop_requested() &&
         !view.is_destroyed(view.get_assignment(shard).primary)) {
    if (!co_await context_.membership.get_change_condition().wait(merge_time)) break;
  }
  while (context_.membership.get_lease_id() == LeaseId{}) {
    co_await context_.membership.get_change_condition().wait();
  }
  context_.membership.report_merged(report);
}

Task<bool> Reprotector::merge_overlay(ShardId shard, std::span<Overlay> overlays, Replica& replica,
                                      std::stop_token stop) {
  Backoff backoff(context_, 1s);
  Overlay& current = overlays.front();
  for (std::optional cursor = ExportCursor{}; cursor && !stop.stop_requested();) {
    NextCursor next = co_await merge_page(shard, current.source, replica, *cursor, stop);
    if (next) {
      cursor = *std::move(next);
      backoff.reset();
      continue;
    }
    if (next.get_code() == ENOSPC && !is_bug_planted("merge_keeps_superseded_data")) {
      // The pages before `cursor` are merged, and must stay.
      if (current.prune_cursor && current.prune_cursor->is_before(*cursor)) {
        current.prune_cursor = cursor;
      }
      for (Overlay& overlay : overlays) co_await prune_by_overlay(shard, overlay, replica, stop);
    }
    co_await backoff.wait();
  }
  co_return !stop.stop_requested();
}

Task<> Reprotector::prune_by_overlay(ShardId shard, Overlay& overlay, Replica& replica,
                                     std::stop_token stop) {
  while (overlay.prune_cursor && !stop.stop_requested()) {
    const Credit credit = co_await window_.acquire(kMaxPageBytes);
    auto reply = co_await fetch_page(shard, overlay.source, *overlay.prune_cursor);
    if (!reply || stop.stop_requested()) co_return;
    for (const DataUpdate& update : reply->page.data) replica.get_store().erase_range(update.range);
    overlay.prune_cursor = std::move(reply->cursor);
    if (reply->page.is_empty()) overlay.prune_cursor.reset();
  }
}

Task<Result<ExportChanges::Reply>> Reprotector::fetch_page(ShardId shard, CopyId source,
                                                           ExportCursor cursor) {
  if (!context_.get_view().is_member(source.node)) co_return Error{kNotServing};
  const ExportChanges request{{shard, source.created, context_.get_epoch()}, std::move(cursor)};
  co_return co_await context_.endpoint.call(source.node, request);
}

Task<Status> Reprotector::backfill_target(ShardStore& store, BlockReader reread_range, NodeId node,
                                          CopyAddress copy, std::stop_token stop) {
  BackfillStream stream(context_, window_, send_pacer_,
                        {.store = store,
                         .reread_range = std::move(reread_range),
                         .node = node,
                         .copy = copy,
                         .stop = std::move(stop),
                         .is_urgent = [this] { return is_short_of_space(); },
                         .max_depth = 1});
  co_return co_await stream.send_pages();
}

Task<Result<Backfill::Reply>> Reprotector::receive_page(const Backfill& request,
                                                        std::function<Task<Status>()> store_page) {
  const uint64_t cost_bytes = estimate_page_cost(request.page);
  // The source of a migration has one page in flight, and knows whether it is urgent.
  const bool is_migration = request.copy.shard.value < context_.layout.shard_count &&
                            context_.get_view().find_migration_target(request.copy.shard);
  BackfillPacer::Permit permit;
  if (!is_migration && !is_bug_planted("backfill_receiver_never_yields"))
    permit = co_await receive_pacer_.acquire_permit();
  const Status status = co_await store_page();
  receive_pacer_.release_permit(permit, status ? cost_bytes : 0);
  CO_RETURN_IF_ERROR(status);
  co_return Backfill::Reply{receive_pacer_.measure_traffic_rate()};
}

Task<Status> Reprotector::check_space(NodeId node, CheckRepairSpace request) {
  const TimePoint deadline = context_.executor.get_time() + kSpaceCheckTimeout;
  co_return co_await context_.endpoint.call(node, request, {.deadline = deadline});
}

Task<> Reprotector::avoid_full_disk(std::shared_ptr<PrimaryShard> shard, ShardReport report) {
  if (context_.get_view().get_storage_member_count() <= kMinMemberCount ||
      is_bug_planted("full_disk_takes_backups"))
    co_return;
  const Status status = co_await check_space(shard->get_backup().node, {.is_optional = true});
  if (status.get_code() == ENOSPC) co_await replace_backup(*shard, report, /*is_optional=*/true);
}

Task<> Reprotector::replace_backup(PrimaryShard& shard, ShardReport report, bool is_optional) {
  const View& view = context_.get_view();
  const CheckRepairSpace request{shard.get_store().estimate_copy_space(), is_optional};
  const std::vector<NodeId> candidates = BackupSelector(view, 1).rank_nodes(
      context_.get_self(), view.get_fallback_copies(report.shard));
  const auto is_in_own_domain = [&](NodeId node) {
    return view.get_domains().share_domain(node, context_.get_self());
  };
  for (const NodeId node : candidates) {
    const BackupReplacement replacement{report, node};
    if (!view.can_apply_replaced(replacement)) continue;
    // Only the lack of space for a second copy justifies one in the primary's failure domain.
    if (is_optional && is_in_own_domain(node) && !is_in_own_domain(shard.get_backup().node)) break;
    if (co_await check_space(node, request)) {
      context_.membership.replace_backup(replacement);
      break;
    }
  }
}

Task<Reprotector::NextCursor> Reprotector::merge_page(ShardId shard, CopyId source,
                                                      Replica& replica, ExportCursor cursor,
                                                      std::stop_token stop) {
  const Credit credit = co_await window_.acquire(kMaxPageBytes);
  CO_ASSIGN_OR_RETURN(auto reply, co_await fetch_page(shard, source, std::move(cursor)));
  if (stop.stop_requested()) co_return std::nullopt;
  if (!reply.skipped_ranges.empty() && !is_bug_planted("merge_trusts_skipped_ranges")) {
    Mutation invalidation = replica.make_invalidation(reply.skipped_ranges);
    if (!ledger_.has_repair_space(estimate_mutation_space(invalidation))) co_return Error{ENOSPC};
    replica.apply_invalidation(std::move(invalidation));
  }
  if (reply.page.is_empty()) {
    replica.add_uncertain_footprint(std::move(reply.uncertain));
    co_return std::nullopt;
  }
  // The overlay supersedes this data in any case, and a full node may need its space.
  for (const DataUpdate& update : reply.page.data) replica.get_store().erase_range(update.range);
  // A full node cannot store the data of its own overlay twice, so the promotion moves it.
  const bool is_deferred =
      source.node == context_.get_self() && !is_bug_planted("merge_copies_local_overlay");
  if (is_deferred) {
    for (DataUpdate& update : reply.page.data) update.blocks.clear();
  }
  const Space space = estimate_mutation_space(reply.page);
  if (!ledger_.has_repair_space(space)) {
    ledger_.recall_grants();
    co_return Error{ENOSPC};
  }
  ledger_.record_merge_progress();
  context_.counters.reprotection_received_bytes += space.total_bytes;
  if (is_deferred) {
    replica.apply_deferred_page(source.created, std::move(reply.page));
  } else {
    replica.apply_merged_page(std::move(reply.page));
  }
  co_await context_.store.wait_for_memory();
  co_return std::move(reply.cursor);
}

bool Reprotector::may_fallback_copies_return(ShardId shard) const {
  const View& view = context_.get_view();
  const std::vector<CopyId> copies = view.get_fallback_copies(shard);
  const auto has_exited = [&](CopyId copy) {
    return exit_epochs_.contains(copy.node) && copy.created < exit_epochs_.at(copy.node);
  };
  return std::ranges::none_of(copies, has_exited) &&
         std::ranges::any_of(copies, [&](CopyId copy) { return !view.is_member(copy.node); });
}

bool Reprotector::is_short_of_space() const {
  return ledger_.get_unused_space().total_bytes < ledger_.get_application_limit().total_bytes / 4;
}

}  // namespace mayfly
