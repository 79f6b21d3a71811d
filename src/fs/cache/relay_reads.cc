#include "fs/cache/relay_reads.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "fs/cache/block_cache.h"
#include "fs/io/chunk_reads.h"

namespace mayfly {
namespace {

/// A relay answers with EAGAIN after this time, so that a stalled node makes only its own children
/// time out, and not all of its descendants.
constexpr Duration kMaxRelayWait = 200ms;
constexpr Duration kMinCallTimeout = 1s;
constexpr Duration kMaxCallTimeout = 10s;
constexpr int kCallTimeoutFactor = 4;
constexpr int kLatencyDecayDivisor = 64;
/// A node that has not answered gets no further request for this time.
constexpr Duration kUnresponsiveTime = 5s;

/// A node accepts a second child while it has relayed at most this share of what it has received.
/// With 100, readers in a fixed order would form one chain.
constexpr int64_t kSendAllowancePercent = 120;
constexpr int64_t kMaxSendAllowanceBytes = 4 * kMiB;
constexpr int64_t kMaxSendDeficitBytes = 64 * kMiB;

Task<bool> are_blocks_intact(const BlockList& blocks, FileRange range) {
  bool is_intact = are_blocks_within(blocks, range.begin, range.end);
  co_await RunUnlocked([&] { is_intact = is_intact && verify_blocks(blocks); });
  co_return is_intact;
}

bool has_local_copy(const Client& client, ShardId shard) {
  const ShardAssignment& assignment = client.node.get_view().get_assignment(shard);
  return assignment.primary.node == client.node.get_self() ||
         (assignment.backup.node == client.node.get_self() &&
          assignment.state == ShardState::kProtected);
}

BlockList join_blocks(std::vector<BlockList> parts) {
  BlockList blocks;
  for (BlockList& part : parts) append_blocks(blocks, std::move(part));
  return blocks;
}

}  // namespace

RelayReads::RelayReads(Client& client, AcquireReplyMemory acquire_reply_memory)
    : client_(client), acquire_reply_memory_(std::move(acquire_reply_memory)) {
  client.blocks.set_relay_reads(*this);
  client.node.endpoint.handle_calls<ReadRelayedData>(
      [this](CallContext& call, ReadRelayedData request) { return serve_read(call, request); });
}

bool RelayReads::is_hot(const Client& client, const FileState& file) {
  return file.backup_reads && file.backup_reads->is_hot && client.blocks.has_table() &&
         !is_bug_planted("hot_files_not_relayed");
}

Task<Result<BlockList>> RelayReads::read_range(const FileState& file, uint64_t version,
                                               FileRange range, RequestScope scope) {
  const ChunkMap map{client_.node.layout, range.file, file.inode.local_range};
  std::vector<ChunkPiece> pieces;
  for (uint64_t offset = range.begin; offset < range.end; offset = pieces.back().end) {
    ChunkPiece& piece = pieces.emplace_back(map.find_piece(offset));
    piece.end =
        std::min({piece.end, range.end, (offset / kRelayRegionSize + 1) * kRelayRegionSize});
  }
  std::vector<BlockList> parts(pieces.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(pieces.size(), pieces.size(), [&](size_t index) {
    return read_piece(file, version, pieces[index], scope, parts[index]);
  }));
  co_return join_blocks(std::move(parts));
}

Task<Status> RelayReads::read_piece(const FileState& file, uint64_t version, ChunkPiece piece,
                                    RequestScope scope, BlockList& blocks) {
  const FileRange range{file.get_id(), piece.begin, piece.end};
  const auto transfer = std::make_shared<Transfer>();
  transfer->range = range;
  transfer->version = version;
  transfers_.emplace(make_region_key(range, version), transfer);

  ReadHotData::Reply reply = co_await request_plan(piece.shard, *transfer, scope);
  const RelayPlan& plan = reply.plan;
  transfer->sequence = plan.sequence;
  transfer->changed.notify_all();
  const auto length = static_cast<int64_t>(range.end - range.begin);
  if (plan.is_relay) add_send_allowance(length * kSendAllowancePercent / 100);
  Status status;
  if (reply.blocks && co_await are_blocks_intact(*reply.blocks, range)) {
    blocks = *std::move(reply.blocks);
  } else {
    std::vector<BlockList> parts(plan.sources.size());
    status = co_await run_concurrently(parts.size(), parts.size(), [&](size_t index) {
      return read_source(file, *transfer, plan.sources[index], scope, parts[index]);
    });
    blocks = join_blocks(std::move(parts));
  }

  // The shard's copies may have sent data of a later version, which no child must get.
  const Attributes attributes = file.inode.attributes;
  const bool is_unchanged =
      BlockCache::is_cacheable(client_, file) && attributes.version == version;
  if (status && !is_unchanged && !is_bug_planted("relay_caches_old_version"))
    status = Error{kConflict};
  transfer->blocks = status ? Result<BlockList>(blocks) : status.get_error();
  transfer->changed.notify_all();
  if (status && plan.is_relay) {
    const FetchedRange fetched{{range.begin, range.end}, blocks};
    co_await client_.blocks.insert_prefetched(attributes, {&fetched, 1});
  }
  auto entry = transfers_.lower_bound(make_region_key(range, version));
  while (entry->second != transfer) ++entry;
  transfers_.erase(entry);
  co_return status;
}

/// Without an answer from the primary, the plan is to read the shard's copies.
Task<ReadHotData::Reply> RelayReads::request_plan(ShardId shard, const Transfer& transfer,
                                                  RequestScope scope) {
  const NodeId primary = client_.node.get_view().get_assignment(shard).primary.node;
  if (!has_local_copy(client_, shard) && is_responsive(primary)) {
    const TimePoint start_time = client_.node.executor.get_time();
    if (scope.deadline.get_earliest_time() > start_time + get_call_timeout())
      scope.deadline = client_.shards.make_deadline(get_call_timeout());
    const ReadHotData request{transfer.range, transfer.version, get_max_child_count()};
    Result<ReadHotData::Reply> reply = co_await client_.shards.call(shard, request, scope);
    record_call(primary, start_time, reply.get_code() != ETIMEDOUT);
    if (reply) co_return *std::move(reply);
  }
  ReadHotData::Reply reply;
  reply.plan.sources.push_back({{transfer.range.begin, transfer.range.end}});
  co_return reply;
}

Task<Status> RelayReads::read_source(const FileState& file, const Transfer& transfer,
                                     const RelaySource& source, RequestScope scope,
                                     BlockList& blocks) {
  const FileRange range{file.get_id(), source.range.begin, source.range.end};
  const ReadRelayedData request{range, transfer.version, transfer.sequence};
  for (const NodeId relay : source.relays) {
    Result<BlockList> reply = co_await read_relay(relay, request, scope);
    if (!reply || !co_await are_blocks_intact(*reply, range)) continue;
    blocks = *std::move(reply);
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(blocks, co_await read_chunks(client_, file, range, file.backup_reads, scope));
  co_return {};
}

Task<Result<BlockList>> RelayReads::read_relay(NodeId relay, ReadRelayedData request,
                                               RequestScope scope) {
  Executor& executor = client_.node.executor;
  const uint32_t flow = request.range.end - request.range.begin >= kMinBulkBytes ? kBulkFlow : 0;
  // The relay may be unable to reach a holder that this node can reach.
  const TimePoint end_time = executor.get_time() + kMaxCallTimeout;
  while (is_responsive(relay) && !scope.deadline.has_passed() && executor.get_time() < end_time) {
    const TimePoint start_time = executor.get_time();
    const CallOptions options{
        std::min(scope.deadline.get_earliest_time(), start_time + get_call_timeout()), flow};
    Result<BlockList> reply = co_await client_.node.endpoint.call(relay, request, options);
    record_call(relay, start_time, reply.get_code() != kOutcomeUnknown);
    if (reply.get_code() != EAGAIN) co_return reply;
  }
  co_return Error{ETIMEDOUT};
}

Task<Result<BlockList>> RelayReads::serve_read(CallContext& call, ReadRelayedData request) {
  const FileRange range = request.range;
  // A wait with the reply memory could block the reply that this node's own relay needs.
  CO_RETURN_IF_ERROR(co_await wait_for_blocks(request));
  CO_ASSIGN_OR_RETURN(call.reply_credit,
                      co_await acquire_reply_memory_(call.sender, range.end - range.begin));
  BlockList blocks;
  for (uint64_t offset = range.begin; offset < range.end;) {
    const uint64_t begin = offset;
    if (const auto transfer = find_transfer(request, offset); transfer && transfer->blocks) {
      offset = std::min(range.end, transfer->range.end);
      append_blocks(blocks, slice_blocks(**transfer->blocks, begin, offset));
    } else {
      offset = co_await client_.blocks.copy_checksummed_blocks({range.file, begin, range.end},
                                                               request.version, blocks);
    }
    if (offset == begin) co_return Error{ENOENT};
  }
  add_send_allowance(-static_cast<int64_t>(range.end - range.begin));
  co_return blocks;
}

Task<Status> RelayReads::wait_for_blocks(const ReadRelayedData& request) {
  const TimePoint deadline = client_.node.executor.get_time() + kMaxRelayWait;
  for (uint64_t offset = request.range.begin; offset < request.range.end;) {
    if (client_.blocks.has_block({request.range.file, request.version, offset / kBlockSize})) {
      offset += kBlockSize;
      continue;
    }
    const std::shared_ptr<Transfer> transfer = find_transfer(request, offset);
    if (!transfer) co_return Error{ENOENT};
    if (transfer->blocks) {
      offset = transfer->range.end;
    } else if (!co_await transfer->changed.wait(deadline)) {
      co_return Error{EAGAIN};
    }
  }
  co_return {};
}

std::shared_ptr<RelayReads::Transfer> RelayReads::find_transfer(const ReadRelayedData& request,
                                                                uint64_t offset) const {
  std::shared_ptr<Transfer> pending;
  const auto [first, last] =
      transfers_.equal_range(make_region_key(request.range, request.version));
  for (auto entry = first; entry != last; ++entry) {
    const std::shared_ptr<Transfer>& transfer = entry->second;
    if (offset < transfer->range.begin || offset >= transfer->range.end) continue;
    if (transfer->blocks && *transfer->blocks) return transfer;
    const bool is_earlier =
        transfer->sequence < request.sequence || is_bug_planted("relay_waits_for_later_reader");
    if (!transfer->blocks && is_earlier) pending = transfer;
  }
  return pending;
}

uint8_t RelayReads::get_max_child_count() const { return send_allowance_bytes_ >= 0 ? 2 : 1; }

void RelayReads::add_send_allowance(int64_t byte_count) {
  send_allowance_bytes_ =
      std::clamp(send_allowance_bytes_ + byte_count, -kMaxSendDeficitBytes, kMaxSendAllowanceBytes);
}

Duration RelayReads::get_call_timeout() const {
  return std::clamp<Duration>(kCallTimeoutFactor * peak_latency_, kMinCallTimeout, kMaxCallTimeout);
}

bool RelayReads::is_responsive(NodeId node) const {
  const auto found = unresponsive_until_.find(node);
  return client_.node.get_view().is_member(node) &&
         (found == unresponsive_until_.end() || found->second <= client_.node.executor.get_time());
}

/// A call without an answer counts as a latency too, so that the timeout adapts to slow links.
void RelayReads::record_call(NodeId node, TimePoint start_time, bool is_answered) {
  const TimePoint now = client_.node.executor.get_time();
  peak_latency_ = std::max(is_answered ? now - start_time : (now - start_time) / 2,
                           peak_latency_ - peak_latency_ / kLatencyDecayDivisor);
  if (!is_answered) unresponsive_until_[node] = now + kUnresponsiveTime;
}

}  // namespace mayfly
