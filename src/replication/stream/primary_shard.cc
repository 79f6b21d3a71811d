#include "replication/stream/primary_shard.h"

#include <ranges>

#include "base/planted_bug.h"
#include "base/verify.h"
#include "replication/recovery/deferred_repairs.h"

namespace mayfly {
namespace {

/// How long a promotion repeats failed or corrupt reads before it opens the shard without their
/// data.
constexpr Duration kPromotionReadTimeout = 500ms;

}  // namespace

PrimaryShard::PrimaryShard(const NodeContext& context, SpaceLedger& ledger, ShardId id,
                           std::shared_ptr<Replica> replica)
    : context_(context),
      ledger_(ledger),
      id_(id),
      replica_(std::move(replica)),
      backoff_(context),
      retry_slots_(context) {}

Task<> PrimaryShard::activate(CreditPool& memory) {
  const auto self = shared_from_this();
  get_store().set_primary(true);
  if (!is_bug_planted("predecessor_not_fenced")) co_await fence_predecessor();
  const size_t range_count = replica_->get_uncertain_changes().to_footprint().ranges.size();
  const Credit credit = co_await memory.acquire(range_count * kMaxPageBytes);
  std::vector<FileRange> skipped_ranges;
  for (Mutation& page : co_await export_uncertain_changes(skipped_ranges)) {
    if (!submit_mutation(std::move(page))) co_return;
  }
  if (!pending_.empty()) {
    pending_.back().message.skipped_ranges = skipped_ranges;
    replica_->set_skipped_ranges(std::move(skipped_ranges));
  }
  has_prefix_ = true;
  prefix_end_ = get_last_sequence();
  send_pending_mutations();
  if (!co_await wait_for_commit()) co_return;
  replica_->clear_uncertain_changes();
  is_open_ = true;
  progressed_.notify_all();
}

Task<> PrimaryShard::fence_predecessor() {
  const std::vector<CopyId> copies = context_.get_view().get_fallback_copies(id_);
  if (copies.empty()) co_return;
  const NodeId node = copies.front().node;
  const LeaseId lease = context_.get_view().get_lease_id(node);
  const FencePrimary request{id_, context_.get_epoch()};
  for (Backoff backoff(context_); !is_deposed_ && context_.is_lease_current(node, lease);
       co_await backoff.wait()) {
    if (co_await context_.endpoint.call(node, request)) break;
  }
}

Task<std::vector<Mutation>> PrimaryShard::export_uncertain_changes(
    std::vector<FileRange>& skipped_ranges) {
  std::vector<Mutation> pages;
  if (is_bug_planted("promotion_skips_uncertain_changes")) co_return pages;
  const ChangeSet changes = replica_->get_uncertain_changes();
  ChangeSet skipped;
  const TimePoint deadline = context_.executor.get_time() + kPromotionReadTimeout;
  const auto reread_range = [&](FileRange range) -> Task<Result<BlockList>> {
    for (Backoff backoff(context_);; co_await backoff.wait()) {
      // In the backup's overlay, a corrupt block would supersede the intact fallback copy.
      Result<BlockList> blocks = co_await get_store().read_blocks(range);
      bool is_intact = false;
      if (blocks) co_await RunUnlocked([&] { is_intact = verify_blocks(*blocks); });
      if (is_intact) co_return blocks;
      if (is_deposed_) co_return Error{kNotServing};
      if (context_.executor.get_time() >= deadline && !is_bug_planted("promotion_awaits_disk"))
        break;
    }
    // The range may begin with a hole of any length, which needs no read.
    range.begin =
        get_store().find_next_range(range.file, range.begin, kBlockSize).value_or(range).begin;
    skipped.add_footprint({.ranges = {range}});
    skipped_ranges.push_back(range);
    co_return BlockList();
  };
  for (ExportCursor cursor; !is_deposed_;) {
    Result<Mutation> page = co_await export_page(get_store(), &changes, cursor, reread_range);
    if (!page || page->is_empty()) break;
    pages.push_back(skipped.subtract_from(*std::move(page)));
  }
  co_return pages;
}

void PrimaryShard::depose() {
  MAYFLY_CHECK(!is_deposed_);
  is_deposed_ = true;
  get_store().set_primary(false);
  for (const PendingMutation& pending : std::views::reverse(pending_)) {
    replica_->add_uncertain_footprint(get_footprint(pending.message.mutation));
    for (const RecordUpdate& previous : std::views::reverse(pending.previous_records)) {
      apply_record_update(get_store(), previous);
    }
  }
  pending_.clear();
  progressed_.notify_all();
}

void PrimaryShard::set_backup(CopyId backup) {
  const CopyId previous = std::exchange(backup_, backup);
  if (previous == backup) return;
  if (previous != CopyId{} && context_.get_view().is_member(previous.node)) {
    migration_epoch_ = context_.get_epoch();
  }
  // The new backup takes these mutations out of its re-protection reserve.
  for (PendingMutation& pending : pending_) pending.message.spent = {};
  prefix_end_ = get_last_sequence();
  sent_ = committed_;

  ++round_;
  is_backing_off_ = false;
  send_pending_mutations();
}

Task<Status> PrimaryShard::wait_until_open() {
  while (!is_open_ && !is_deposed_) co_await progressed_.wait();
  co_return is_deposed_ ? Status(Error{kNotServing}) : Status();
}

Status PrimaryShard::submit_mutation(Mutation mutation, Reservation reservation) {
  if (is_deposed_) return Error{kNotServing};
  // The prefix of a term repeats the state that this copy already has.
  if (is_open_) {
    RETURN_IF_ERROR(verify_mutation(mutation));
    cancel_overwritten_repairs(get_store(), mutation);
  }
  replica_->record_mutation(mutation);
  if (const auto streamed = streamed_ranges_.lock()) streamed->record_mutation(mutation);
  PendingMutation& pending = pending_.emplace_back();
  pending.previous_records.reserve(mutation.records.size());
  for (const RecordUpdate& update : mutation.records) {
    pending.previous_records.push_back(
        {update.key, std::optional<std::string>(get_store().get_record(update.key))});
    apply_record_update(get_store(), update);
  }
  pending.message.spent = reservation.spend_on(backup_.node);
  pending.message.mutation = std::move(mutation);
  pending.reservation = std::move(reservation);
  send_pending_mutations();
  return {};
}

Status PrimaryShard::verify_mutation(const Mutation& mutation) {
  // The backup could not decode it, and would never acknowledge the rest of the stream.
  RETURN_IF_ERROR(MAYFLY_VERIFY(std::ranges::all_of(mutation.data, &DataUpdate::is_valid)));
  RETURN_IF_ERROR(MAYFLY_VERIFY(backup_.node != context_.get_self()));
  return verifier_ == nullptr ? Status() : verifier_(get_store(), mutation);
}

Task<Status> PrimaryShard::wait_for_commit() { return wait_for_sequence(get_last_sequence()); }

Task<Status> PrimaryShard::wait_for_records() {
  size_t count = pending_.size();
  while (count > 0 && pending_[count - 1].is_data_only) --count;
  return wait_for_sequence(committed_ + count);
}

Task<Status> PrimaryShard::wait_for_sequence(uint64_t sequence) {
  if (is_open_ && is_bug_planted("reply_before_backup")) {
    expose_pending_data();
    co_return {};
  }
  while (committed_ < sequence && !is_deposed_) co_await progressed_.wait();
  co_return is_deposed_ ? Status(Error{kNotServing}) : Status();
}

PrimaryShard::RecordValues PrimaryShard::collect_previous_records() const {
  RecordValues values;
  for (const PendingMutation& pending : pending_) {
    for (const auto& [key, value] : pending.previous_records) values.try_emplace(key, value);
  }
  return values;
}

void PrimaryShard::expose_pending_data() {
  for (PendingMutation& pending : pending_) {
    if (std::exchange(pending.is_data_applied, true)) continue;
    for (const DataUpdate& update : pending.message.mutation.data) {
      apply_data_update(get_store(), update);
    }
  }
}

bool PrimaryShard::has_pending_update(FileRange range) const {
  return std::ranges::any_of(pending_, [&](const PendingMutation& pending) {
    return std::ranges::any_of(pending.message.mutation.data, [&](const DataUpdate& update) {
      return update.range.overlaps(range);
    });
  });
}

bool PrimaryShard::has_skipped(FileRange range) const {
  return std::ranges::any_of(replica_->get_skipped_ranges(),
                             [&](const FileRange& skipped) { return skipped.overlaps(range); });
}

void PrimaryShard::repair_data(const DataUpdate& update) {
  if (ledger_.has_repair_space(estimate_block_space(update.blocks))) {
    apply_data_update(get_store(), update);
  }
}

std::shared_ptr<const StreamedRanges> PrimaryShard::track_streamed_ranges() {
  auto streamed = std::make_shared<StreamedRanges>(context_.store);
  streamed_ranges_ = streamed;
  return streamed;
}

void PrimaryShard::send_pending_mutations() {
  if (!has_prefix_ || is_backing_off_) return;
  sent_ = std::max(sent_, committed_);
  // The metadata channel takes no payload, and on another the next mutation could arrive first.
  if (sent_ > committed_ && route_.channel) return;
  while (sent_ < get_last_sequence()) context_.executor.spawn(send_mutation(++sent_));
}

CallOptions PrimaryShard::select_route(const Mutation& first) const {
  CallOptions route{.flow = get_flow(id_, estimate_mutation_space(first).total_bytes)};
  if (pending_.size() == 1 && !first.has_blocks()) route.channel = Channel::kMetadata;
  return route;
}

Task<> PrimaryShard::send_mutation(uint64_t sequence) {
  const auto self = shared_from_this();
  const CopyId backup = backup_;
  uint64_t round = round_;
  MAYFLY_CHECK(committed_ < sequence && sequence <= get_last_sequence());
  MAYFLY_CHECK(has_prefix_ && prefix_end_ <= get_last_sequence());
  Replicate& message = pending_[sequence - committed_ - 1].message;
  message.copy = get_backup_address();
  message.position = {sequence, committed_, prefix_end_};
  if (sequence == committed_ + 1) route_ = select_route(message.mutation);
  const auto reply = co_await context_.endpoint.call(backup.node, message, route_);
  if (is_deposed_ || backup != backup_) co_return;
  if (reply) {
    ledger_.record_grant(backup.node, reply->granted);
    if (reply->applied_sequence >= prefix_end_) commit_through(reply->applied_sequence);
    if (reply->applied_sequence >= sequence) co_return send_pending_mutations();
  }
  if (sequence <= committed_ || round != round_) co_return;

  // The mutation or an earlier one was lost: go back to the first uncommitted one.
  round = ++round_;
  is_backing_off_ = true;
  co_await backoff_.wait();
  if (round != round_) co_return;
  is_backing_off_ = false;
  route_.channel.reset();
  sent_ = reply ? reply->applied_sequence : committed_;
  send_pending_mutations();
}

void PrimaryShard::commit_through(uint64_t sequence) {
  MAYFLY_CHECK(!is_deposed_ && has_prefix_);
  for (; committed_ < sequence && !pending_.empty(); ++committed_) {
    PendingMutation& pending = pending_.front();
    if (!pending.is_data_applied) {
      apply_mutation(get_store(), {.data = std::move(pending.message.mutation.data)});
    }
    pending_.pop_front();
    backoff_.reset();
  }
  progressed_.notify_all();
}

}  // namespace mayfly
