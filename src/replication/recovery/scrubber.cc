#include "replication/recovery/scrubber.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "replication/recovery/read_repair.h"

namespace mayfly {
namespace {

constexpr uint64_t kStepBytes = kMiB;
/// The least work that a read, and a visit of the index, count as.
constexpr uint64_t kMinReadBytes = kBlockSize;
constexpr uint64_t kVisitBytes = 4 * kKiB;

/// A pass takes this long, unless the limits of the delay between two steps apply.
constexpr Duration kPassDuration = 10min;
constexpr Duration kMinStepDelay = 25ms;
constexpr Duration kMaxStepDelay = 1s;

constexpr int kRepairAttemptCount = 3;
constexpr Duration kRepairTimeout = 2s;

/// Returns the number of bytes that the disk has of `range`, or nothing if they are damaged.
Task<std::optional<uint64_t>> verify_range(ShardStore& store, FileRange range) {
  const Result<BlockList> blocks = co_await store.read_disk_blocks(range);
  bool is_intact = blocks && blocks->empty();
  if (blocks && !is_intact) co_await RunUnlocked([&] { is_intact = verify_blocks(*blocks); });
  co_return is_intact ? std::optional(count_visible_bytes(*blocks)) : std::nullopt;
}

}  // namespace

Scrubber::Scrubber(const NodeContext& context, const SpaceLedger& ledger, ReplicaSet& replicas)
    : context_(context), ledger_(ledger), replicas_(replicas) {
  context.endpoint.handle_calls<ReadPrimary>(std::bind_front(&Scrubber::serve_read, this));
}

Task<> Scrubber::run_passes() {
  while (true) {
    co_await sleep_for(kMaxStepDelay);
    for (ShardId shard; shard.value < context_.layout.shard_count; ++shard.value) {
      if (context_.store.get_usage().disk_allocated_bytes == 0) break;
      if (find_protected_copy(shard)) co_await scrub_shard(shard);
    }
  }
}

std::shared_ptr<Replica> Scrubber::find_protected_copy(ShardId shard) const {
  const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
  const CopyId copy =
      assignment.primary.node == context_.get_self() ? assignment.primary : assignment.backup;
  if (assignment.state != ShardState::kProtected || copy.node != context_.get_self()) {
    return nullptr;
  }
  return replicas_.find_replica(shard, copy.created);
}

Task<> Scrubber::scrub_shard(ShardId shard) {
  for (FileRange range;; co_await limit_rate()) {
    const std::shared_ptr<Replica> replica = find_protected_copy(shard);
    if (!replica) co_return;
    ShardStore& store = replica->get_store();
    const std::optional<FileRange> next = store.find_next_range(range.file, range.end, kStepBytes);
    if (!next) co_return;
    range = *next;
    work_bytes_ += kVisitBytes;
    const std::optional<uint64_t> intact_bytes = co_await verify_range(store, range);
    const uint64_t byte_count = intact_bytes.value_or(range.end - range.begin);
    if (byte_count == 0) continue;
    work_bytes_ += std::max(byte_count, kMinReadBytes);
    read_bytes_ += byte_count;
    context_.counters.scrubbed_bytes += byte_count;
    if (!intact_bytes) co_await repair_range(shard, range);
  }
}

Task<> Scrubber::limit_rate() {
  if (work_bytes_ < kStepBytes) co_return;
  work_bytes_ = 0;
  const uint64_t pass_bytes = std::max<uint64_t>(context_.store.get_usage().disk_allocated_bytes,
                                                 kPassDuration / kMaxStepDelay * kStepBytes);
  const double fraction =
      static_cast<double>(std::exchange(read_bytes_, 0)) / static_cast<double>(pass_bytes);
  co_await sleep_for(std::clamp(std::chrono::duration_cast<Duration>(kPassDuration * fraction),
                                kMinStepDelay, kMaxStepDelay));
}

Task<> Scrubber::repair_range(ShardId shard, FileRange range) {
  for (uint64_t offset = range.begin; offset < range.end;) {
    const std::shared_ptr<Replica> replica = find_protected_copy(shard);
    if (!replica) co_return;
    const FileRange block{range.file, offset,
                          std::min(range.end, (offset / kBlockSize + 1) * kBlockSize)};
    offset = block.end;
    if (co_await verify_range(replica->get_store(), block)) continue;
    context_.store.report_corruption();
    Status status = Error{kConflict};
    for (int count = 0; count < kRepairAttemptCount && status.get_code() == kConflict; ++count) {
      status = co_await repair_block(shard, block);
    }
    if (status) ++context_.counters.scrub_repaired_blocks;
    if (status.get_code() == EIO) {
      spdlog::debug("both copies of file {} are damaged at offset {}", block.file, block.begin);
    }
  }
}

Task<Status> Scrubber::repair_block(ShardId shard, FileRange range) {
  const std::shared_ptr<Replica> replica = find_protected_copy(shard);
  if (!replica) co_return Error{kNotServing};
  const ShardAssignment assignment = context_.get_view().get_assignment(shard);
  replica->watch_range(range);
  const ReadPrimary request{{shard, assignment.backup.created, context_.get_epoch()}, range};
  const CallOptions options{context_.executor.get_time() + kRepairTimeout};
  CO_ASSIGN_OR_RETURN(BlockList blocks,
                      co_await context_.endpoint.call(assignment.primary.node, request, options));
  if (!verify_blocks(blocks)) co_return Error{EIO};
  if (context_.get_view().get_assignment(shard) != assignment) co_return Error{kNotServing};
  if (!replica->is_watched_range_unchanged() && !is_bug_planted("repair_overwrites_mutation")) {
    co_return Error{kConflict};
  }
  if (!ledger_.has_repair_space(estimate_block_space(blocks))) co_return Error{ENOSPC};
  apply_data_update(replica->get_store(), {range, std::move(blocks)});
  co_await context_.store.wait_for_memory();
  co_return {};
}

Task<Result<BlockList>> Scrubber::serve_read(CallContext& call, ReadPrimary request) {
  const CopyAddress& copy = request.copy;
  CO_RETURN_IF_ERROR(co_await context_.catch_up(call.sender, copy.sender_epoch, copy.shard));
  const std::shared_ptr<PrimaryShard> primary = replicas_.find_primary(copy.shard);
  if (!primary || primary->get_backup().created != copy.created) co_return Error{kNotServing};
  CO_RETURN_IF_ERROR(co_await primary->wait_until_open());
  // The backup may have applied mutations whose data this copy gets only at their commit.
  CO_RETURN_IF_ERROR(co_await primary->wait_for_commit());
  Result<BlockList> blocks = co_await read_with_repair(context_, *primary, request.range);
  co_return primary->is_deposed() ? Error{kNotServing} : std::move(blocks);
}

}  // namespace mayfly
