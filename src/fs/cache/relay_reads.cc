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

/// A node accepts a second child while it has sent at most this share of what it has received.
constexpr uint64_t kSendAllowancePercent = 105;
constexpr int64_t kMaxSendAllowanceBytes = 4 * kMiB;
constexpr int64_t kMaxSendDeficitBytes = 16 * kMiB;

/// After this time without a hot read, the traffic has been that of other work.
constexpr Duration kAllowanceLifetime = 1s;

/// A relay forwards each part of this size while it still receives the next.
constexpr uint64_t kRelayPartSize = 256 * kKiB;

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

/// Divides the sources that have relays into parts of at most `kRelayPartSize`.
std::vector<RelaySource> split_sources(const std::vector<RelaySource>& sources) {
  std::vector<RelaySource> parts;
  for (const auto& [range, relays] : sources) {
    const uint64_t size = relays.empty() ? kRelayRegionSize : kRelayPartSize;
    for (uint64_t offset = range.begin; offset < range.end; offset = parts.back().range.end)
      parts.push_back({{offset, std::min(range.end, (offset / size + 1) * size)}, relays});
  }
  return parts;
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
  BlockList blocks;
  for (BlockList& part : parts) append_blocks(blocks, std::move(part));
  co_return blocks;
}

Task<Status> RelayReads::read_piece(const FileState& file, uint64_t version, ChunkPiece piece,
                                    RequestScope scope, BlockList& blocks) {
  const FileRange range{file.get_id(), piece.begin, piece.end};
  // A child's request can overtake the plan.
  const std::shared_ptr<Transfer> planned = add_transfer(range, version, /*sequence=*/0);
  ReadHotData::Reply reply = co_await request_plan(piece.shard, range, version, scope);
  const std::vector<RelaySource> sources = split_sources(reply.plan.sources);
  std::vector<std::shared_ptr<Transfer>> transfers;
  transfers.reserve(sources.size());
  for (const RelaySource& source : sources) {
    transfers.push_back(add_transfer({range.file, source.range.begin, source.range.end}, version,
                                     source.relays.empty() ? 0 : reply.plan.sequence));
  }
  remove_transfer(*planned);

  const auto run_transfer = [&](size_t index) -> Task<Status> {
    Transfer& transfer = *transfers[index];
    Result<BlockList> result = Error{EIO};
    if (reply.blocks && co_await are_blocks_intact(*reply.blocks, transfer.range))
      result = *std::move(reply.blocks);
    if (!result) result = co_await read_source(file, transfer, sources[index].relays, scope);
    co_await finish_transfer(file, transfer, std::move(result), reply.plan.is_relay);
    co_return {};
  };
  std::ignore = co_await run_concurrently(transfers.size(), transfers.size(), run_transfer);
  for (const std::shared_ptr<Transfer>& transfer : transfers) {
    CO_ASSIGN_OR_RETURN(BlockList part, *std::move(transfer->blocks));
    append_blocks(blocks, std::move(part));
  }
  co_return {};
}

Task<> RelayReads::finish_transfer(const FileState& file, Transfer& transfer,
                                   Result<BlockList> blocks, bool is_relay) {
  // The shard's copies may have sent data of a later version, and a relay of an earlier one.
  const Attributes attributes = file.inode.attributes;
  const bool is_unchanged =
      BlockCache::is_cacheable(client_, file) && attributes.version == transfer.version;
  if (blocks && !is_unchanged && !is_bug_planted("relay_caches_old_version"))
    blocks = Error{kConflict};
  transfer.blocks = blocks;
  transfer.changed.notify_all();
  if (blocks && is_relay) {
    const FetchedRange fetched{{transfer.range.begin, transfer.range.end}, *std::move(blocks)};
    co_await client_.blocks.insert_prefetched(attributes, {&fetched, 1});
  }
  remove_transfer(transfer);
}

std::shared_ptr<RelayReads::Transfer> RelayReads::add_transfer(FileRange range, uint64_t version,
                                                               uint64_t sequence) {
  auto transfer = std::make_shared<Transfer>();
  transfer->range = range;
  transfer->version = version;
  transfer->sequence = sequence;
  transfers_.emplace(make_region_key(range, version), transfer);
  return transfer;
}

void RelayReads::remove_transfer(Transfer& transfer) {
  transfer.changed.notify_all();
  auto entry = transfers_.lower_bound(make_region_key(transfer.range, transfer.version));
  while (entry->second.get() != &transfer) ++entry;
  transfers_.erase(entry);
}

/// Without an answer from the primary, the plan is to read the shard's copies.
Task<ReadHotData::Reply> RelayReads::request_plan(ShardId shard, FileRange range, uint64_t version,
                                                  RequestScope scope) {
  const NodeId primary = client_.node.get_view().get_assignment(shard).primary.node;
  if (!has_local_copy(client_, shard) && is_responsive(primary)) {
    const TimePoint start_time = client_.node.executor.get_time();
    if (scope.deadline.get_earliest_time() > start_time + get_call_timeout())
      scope.deadline = client_.shards.make_deadline(get_call_timeout());
    const ReadHotData request{range, version, choose_child_count()};
    Result<ReadHotData::Reply> reply = co_await client_.shards.call(shard, request, scope);
    record_call(primary, start_time, reply.get_code() != ETIMEDOUT);
    if (reply) co_return *std::move(reply);
  }
  ReadHotData::Reply reply;
  reply.plan.sources.push_back({{range.begin, range.end}});
  co_return reply;
}

Task<Result<BlockList>> RelayReads::read_source(const FileState& file, const Transfer& transfer,
                                                std::span<const NodeId> relays,
                                                RequestScope scope) {
  const ReadRelayedData request{transfer.range, transfer.version, transfer.sequence};
  for (const NodeId relay : relays) {
    Result<BlockList> reply = co_await read_relay(relay, request, scope);
    if (reply && co_await are_blocks_intact(*reply, transfer.range)) co_return reply;
  }
  co_return co_await read_chunks(client_, file, transfer.range, file.backup_reads, scope);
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

uint8_t RelayReads::choose_child_count() {
  const EndpointTraffic traffic = client_.node.endpoint.get_traffic();
  const auto balance = static_cast<int64_t>(traffic.received_bytes / 100 * kSendAllowancePercent -
                                            traffic.sent_bytes);
  send_allowance_bytes_ =
      std::clamp(send_allowance_bytes_ + balance - std::exchange(last_balance_bytes_, balance),
                 -kMaxSendDeficitBytes, kMaxSendAllowanceBytes);
  const TimePoint now = client_.node.executor.get_time();
  if (std::exchange(allowance_time_, now) < now - kAllowanceLifetime) send_allowance_bytes_ = 0;
  return send_allowance_bytes_ >= 0 ? 2 : 1;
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
