#include "replication/reprotector.h"

#include "base/planted_bug.h"
#include "placement/backup_selector.h"
#include "replication/read_repair.h"

namespace mayfly {
namespace {

/// An evicted primary that returns within this time is preferred to a copy on a failed disk.
constexpr Duration kRetiredMergeDelay = 10s;

// While applications are active, a node sends one page at a time and then idles for a multiple of
// the time that the page took. That adapts to any network and disk, and guarantees progress.
constexpr int kIdleFactor = 4;
constexpr Duration kMaxIdleTime = 250ms;
constexpr Duration kActivityWindow = 50ms;

constexpr Duration kSpaceCheckTimeout = 1s;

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

}  // namespace

Reprotector::Reprotector(const NodeContext& context, const SpaceLedger& ledger)
    : context_(context), ledger_(ledger), window_(context.budget.backfill_bytes) {
  context.endpoint.handle_calls<CheckRepairSpace>(
      [this](CallContext&, CheckRepairSpace request) -> Task<Status> {
        co_return ledger_.has_repair_space(request.amount) ? Status() : Error{ENOSPC};
      });
}

Task<> Reprotector::backfill_shard(std::shared_ptr<PrimaryShard> shard, std::stop_token stop) {
  const ShardReport report{shard->get_id(), context_.get_epoch()};
  if (!co_await shard->wait_until_open()) co_return;
  SearchTimer timer;
  const auto reread_range = [&](FileRange range) {
    return read_with_repair(context_, *shard, range, /*keeps_corrupt_blocks=*/true);
  };
  const auto transfer_page = [&](ExportCursor cursor) -> Task<NextCursor> {
    NextCursor next = co_await send_page(shard->get_store(), reread_range, shard->get_backup().node,
                                         shard->get_backup_address(), std::move(cursor), stop);
    if (next.get_code() == ENOSPC && timer.record_refusal(context_.executor.get_time()) &&
        !is_bug_planted("full_backup_kept")) {
      co_await replace_full_backup(*shard, report);
    }
    co_return next;
  };
  if (!is_bug_planted("synced_without_backfill") && !co_await transfer_pages(transfer_page, stop)) {
    co_return;
  }
  // Pages hold uncommitted records, so the backup is consistent only once those are committed.
  if (co_await shard->wait_for_commit()) context_.membership.report_synced(report);
}

Task<> Reprotector::merge_overlays(ShardId shard, std::shared_ptr<Replica> replica,
                                   std::stop_token stop) {
  const ShardReport report{shard, context_.get_epoch()};
  const View& view = context_.get_view();
  const std::vector<CopyId> copies = view.get_fallback_copies(shard);
  const TimePoint merge_time = context_.executor.get_time() + kRetiredMergeDelay;
  while (view.is_retired(context_.get_self()) && !stop.stop_requested() &&
         !view.is_destroyed(view.get_assignment(shard).primary)) {
    if (!co_await context_.membership.get_change_condition().wait(merge_time)) break;
  }
  for (size_t index = 1; index < copies.size() && !is_bug_planted("merge_skips_overlays");
       ++index) {
    const auto transfer_page = [&](ExportCursor cursor) {
      return merge_page(shard, copies[index], *replica, std::move(cursor), stop);
    };
    if (!co_await transfer_pages(transfer_page, stop)) co_return;
  }
  while (context_.membership.get_lease_id() == LeaseId{}) {
    co_await context_.membership.get_change_condition().wait();
  }
  context_.membership.report_merged(report);
}

Task<bool> Reprotector::transfer_pages(std::function<Task<NextCursor>(ExportCursor)> transfer_page,
                                       std::stop_token stop) {
  Backoff backoff(context_, 1s);
  for (std::optional cursor = ExportCursor{}; cursor && !stop.stop_requested();) {
    if (NextCursor next = co_await transfer_page(*cursor)) {
      cursor = *std::move(next);
      backoff.reset();
    } else {
      co_await backoff.wait();
    }
  }
  co_return !stop.stop_requested();
}

Task<Reprotector::NextCursor> Reprotector::send_page(ShardStore& store, RangeReader reread_range,
                                                     NodeId node, CopyAddress copy,
                                                     ExportCursor cursor, std::stop_token stop) {
  // On a nearly full node, applications gain more from the space that a migration frees.
  const bool is_urgent =
      context_.get_view().find_migration_target(copy.shard) &&
      ledger_.get_unused_space().total_bytes < ledger_.get_application_limit().total_bytes / 4;
  const bool yields =
      is_application_active() && !is_urgent && !is_bug_planted("backfill_never_yields");
  const Credit credit = co_await window_.acquire(yields ? window_.get_capacity() : kMaxPageBytes);
  const TimePoint start_time = context_.executor.get_time();
  CO_ASSIGN_OR_RETURN(Mutation page, co_await export_page(store, nullptr, cursor, reread_range));
  if (page.is_empty() || stop.stop_requested()) co_return std::nullopt;
  const uint64_t page_bytes = estimate_mutation_space(page).total_bytes;
  CO_RETURN_IF_ERROR(co_await context_.endpoint.call(node, Backfill{copy, std::move(page)}));
  context_.counters.reprotection_sent_bytes += page_bytes;
  if (yields) {
    const Duration elapsed = context_.executor.get_time() - start_time;
    co_await sleep_for(std::min(kIdleFactor * elapsed, kMaxIdleTime));
  }
  co_return cursor;
}

Task<> Reprotector::replace_full_backup(PrimaryShard& shard, ShardReport report) {
  const View& view = context_.get_view();
  const CheckRepairSpace request{shard.get_store().estimate_copy_space()};
  const std::vector<NodeId> candidates = BackupSelector(view, 1).rank_nodes(
      context_.get_self(), view.get_fallback_copies(report.shard));
  for (const NodeId node : candidates) {
    const BackupReplacement replacement{report, node};
    if (!view.can_apply_replaced(replacement)) continue;
    const TimePoint deadline = context_.executor.get_time() + kSpaceCheckTimeout;
    if (co_await context_.endpoint.call(node, request, {.deadline = deadline})) {
      context_.membership.replace_backup(replacement);
      break;
    }
  }
}

Task<Reprotector::NextCursor> Reprotector::merge_page(ShardId shard, CopyId source,
                                                      Replica& replica, ExportCursor cursor,
                                                      std::stop_token stop) {
  if (!context_.get_view().is_member(source.node)) co_return Error{kNotServing};
  const Credit credit = co_await window_.acquire(kMaxPageBytes);
  const ExportChanges request{{shard, source.created, context_.get_epoch()}, std::move(cursor)};
  CO_ASSIGN_OR_RETURN(auto reply, co_await context_.endpoint.call(source.node, request));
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
  const Space space = estimate_mutation_space(reply.page);
  if (!ledger_.has_repair_space(space)) co_return Error{ENOSPC};
  context_.counters.reprotection_received_bytes += space.total_bytes;
  apply_mutation(replica.get_store(), std::move(reply.page));
  co_await context_.store.wait_for_memory();
  co_return std::move(reply.cursor);
}

bool Reprotector::is_application_active() {
  const TimePoint now = context_.executor.get_time();
  if (std::exchange(has_application_request_, false)) {
    application_active_until_ = now + kActivityWindow;
  }
  return now < application_active_until_;
}

}  // namespace mayfly
