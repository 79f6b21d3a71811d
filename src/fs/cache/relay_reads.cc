#include "fs/cache/relay_reads.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "fs/cache/block_cache.h"
#include "fs/io/chunk_reads.h"
#include "fs/io/hedged_read.h"

namespace mayfly {
namespace {

/// A relay answers with EAGAIN before the `TransferMonitor` counts the call as late, so that a
/// stalled node is blamed, and not all of its descendants.
constexpr Duration kMaxRelayWait = 80ms;
/// A relay may be unable to reach a holder that this node can reach.
constexpr Duration kRelayTimeout = 10s;
/// After this time the reader gives up on a plan, so that it can read the backup.
constexpr Duration kPlanTimeout = 2s;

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

ReadTask call_relay(Client& client, NodeId relay, ReadRelayedData request, TimePoint deadline) {
  const uint32_t flow = request.range.end - request.range.begin >= kMinBulkBytes ? kBulkFlow : 0;
  const CallOptions options{deadline, flow};
  CO_ASSIGN_OR_RETURN(BlockList blocks,
                      co_await client.node.endpoint.call(relay, request, options));
  if (!co_await are_blocks_intact(blocks, request.range)) co_return Error{EIO};
  co_return blocks;
}

/// Reads from the first of `relays` that has the data, or else from the shard's copies. A late
/// call is repeated at the next source.
ReadTask read_source(Client& client, ReadRelayedData request, std::vector<NodeId> relays,
                     RequestScope scope) {
  const FileRange range = request.range;
  const FileRef file = client.cache.get_file(range.file);
  const NodeContext& node = client.node;
  const ChunkMap map{node.layout, range.file, file->inode.local_range};
  const ShardId shard = map.find_piece(range.begin).shard;
  while (!relays.empty()) {
    const NodeId relay = relays.front();
    relays.erase(relays.begin());
    const TimePoint deadline =
        std::min(scope.deadline.get_earliest_time(), node.executor.get_time() + kRelayTimeout);
    while (node.get_view().is_member(relay) && node.executor.get_time() < deadline &&
           client.transfers->get_peer_state(relay) != PeerState::kLate) {
      const NodeId next =
          relays.empty() ? node.get_view().get_assignment(shard).primary.node : relays.front();
      AlternativeRead alternative{next, read_source(client, request, relays, scope)};
      Result<BlockList> blocks = co_await read_with_hedging(
          *client.transfers, relay, range.end - range.begin,
          call_relay(client, relay, request, deadline), std::move(alternative));
      if (blocks) co_return blocks;
      if (blocks.get_code() != EAGAIN) break;
    }
  }
  co_return co_await read_chunks(client, *file, range, file->backup_reads, scope);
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
  return needs_relays(client.node.get_view(), file.backup_reads) && client.blocks.has_table();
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
    const ReadRelayedData request{transfer.range, version, transfer.sequence};
    if (!result) result = co_await read_source(client_, request, sources[index].relays, scope);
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
  if (!has_local_copy(client_, shard)) {
    if (!scope.deadline.is_finite() || scope.deadline.get_remaining_time() > kPlanTimeout)
      scope.deadline = client_.shards.make_deadline(kPlanTimeout);
    const NodeId primary = client_.node.get_view().get_assignment(shard).primary.node;
    const bool accepts_data = range.end - range.begin < kMinBulkBytes &&
                              client_.transfers->get_peer_state(primary) == PeerState::kNormal;
    const ReadHotData request{range, version, choose_child_count(), accepts_data};
    Result<ReadHotData::Reply> reply = co_await client_.shards.call(shard, request, scope);
    if (reply) co_return *std::move(reply);
  }
  ReadHotData::Reply reply;
  reply.plan.sources.push_back({{range.begin, range.end}});
  co_return reply;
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
  if (client_.transfers->get_peer_state(client_.node.get_self()) == PeerState::kSlow) return 0;
  return send_allowance_bytes_ >= 0 ? 2 : 1;
}

}  // namespace mayfly
