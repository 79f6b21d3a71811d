#include "fs/io/chunk_reads.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "fs/io/hedged_read.h"
#include "replication/stream/backup_reads.h"

namespace mayfly {
namespace {

using DiskUse = ReadSettledData::DiskUse;

/// While all disks are busy, one of so many reads pays the two further requests that find that out.
constexpr uint32_t kDiversionInterval = 8;

/// With `accepts_refusal` it fails with EBUSY if the primary's disk has a backlog.
Task<Status> read_chunk(Client& client, ShardId shard, FileRange range, RequestScope scope,
                        BlockList& blocks, bool accepts_refusal = false);

/// Received blocks are in the cache of the calling bulk thread. A local reply arrives on the thread
/// that serves small requests, which must not wait for its checksums.
Task<bool> are_blocks_intact(const BlockList& blocks, FileRange range, bool is_local) {
  bool is_intact = are_blocks_within(blocks, range.begin, range.end);
  co_await RunUnlocked([&] { is_intact = is_intact && verify_blocks(blocks); },
                       is_local && range.end - range.begin >= 2 * kMinBulkBytes);
  co_return is_intact || is_bug_planted("reader_skips_checksums");
}

Task<Status> read_halves(Client& client, ShardId shard, FileRange range, RequestScope scope,
                         BlockList& blocks) {
  const uint64_t middle = range.begin + (range.end - range.begin) / 2;
  BlockList rest;
  CO_RETURN_IF_ERROR(
      co_await read_chunk(client, shard, {range.file, range.begin, middle}, scope, blocks));
  CO_RETURN_IF_ERROR(
      co_await read_chunk(client, shard, {range.file, middle, range.end}, scope, rest));
  append_blocks(blocks, std::move(rest));
  co_return {};
}

Task<Status> read_chunk(Client& client, ShardId shard, FileRange range, RequestScope scope,
                        BlockList& blocks, bool accepts_refusal) {
  for (const bool repairs : {false, true}) {
    const ReadData request{range, repairs, accepts_refusal && !repairs};
    Result<BlockList> reply = co_await client.shards.call(shard, request, scope);
    if (reply.get_code() == EMSGSIZE)
      co_return co_await read_halves(client, shard, range, scope, blocks);
    CO_ASSIGN_OR_RETURN(blocks, std::move(reply));
    const NodeId primary = client.node.get_view().get_assignment(shard).primary.node;
    if (co_await are_blocks_intact(blocks, range, primary == client.node.get_self())) co_return {};
  }
  co_return make_error(EIO, "checksum mismatch in file {} between offsets {} and {}", range.file,
                       range.begin, range.end);
}

ReadTask read_primary(Client& client, ShardId shard, FileRange range, RequestScope scope,
                      bool accepts_refusal = false) {
  BlockList blocks;
  CO_RETURN_IF_ERROR(co_await read_chunk(client, shard, range, scope, blocks, accepts_refusal));
  co_return blocks;
}

ReadTask read_backup(const NodeContext& node, ReadSettledData request, RequestScope scope) {
  const ShardAssignment& assignment = node.get_view().get_assignment(request.shard);
  if (assignment.state != ShardState::kProtected) co_return Error{kNotServing};
  const bool is_local = assignment.backup.node == node.get_self();
  CO_ASSIGN_OR_RETURN(BlockList blocks,
                      co_await node.endpoint.call(
                          assignment.backup.node, request,
                          {scope.deadline.get_earliest_time(),
                           get_flow(request.shard, request.range.end - request.range.begin)}));
  if (!co_await are_blocks_intact(blocks, request.range, is_local)) co_return Error{EIO};
  co_return blocks;
}

/// As `read_primary`. With `grant`, a late read is repeated at the backup.
ReadTask read_primary_first(Client& client, ShardId shard, FileRange range,
                            std::optional<BackupReadGrant> grant, RequestScope scope,
                            bool accepts_refusal = false) {
  const ShardAssignment& assignment = client.node.get_view().get_assignment(shard);
  ReadTask read = read_primary(client, shard, range, scope, accepts_refusal);
  if (assignment.primary.node == client.node.get_self()) return read;
  if (is_bug_planted("read_repeated_without_grant")) grant.emplace();
  std::optional<AlternativeRead> alternative;
  if (grant && assignment.state == ShardState::kProtected) {
    const ReadSettledData request{shard, grant->epoch, range, DiskUse::kWithoutBacklog};
    alternative.emplace(assignment.backup.node, read_backup(client.node, request, scope));
  }
  return read_with_hedging(*client.transfers, assignment.primary.node, range.end - range.begin,
                           std::move(read), std::move(alternative));
}

/// As `read_backup`. A late read is repeated at the primary.
ReadTask read_backup_first(Client& client, ReadSettledData request, RequestScope scope) {
  const ShardAssignment& assignment = client.node.get_view().get_assignment(request.shard);
  ReadTask read = read_backup(client.node, request, scope);
  if (assignment.backup.node == client.node.get_self()) return read;
  AlternativeRead alternative{assignment.primary.node,
                              read_primary(client, request.shard, request.range, scope)};
  return read_with_hedging(*client.transfers, assignment.backup.node,
                           request.range.end - request.range.begin, std::move(read),
                           std::move(alternative));
}

/// Orders the backup of `shard` before its primary if reads should prefer that copy.
std::strong_ordering compare_backup_with_primary(const Client& client, ShardId shard) {
  const ShardAssignment& assignment = client.node.get_view().get_assignment(shard);
  const auto get_state = [&](NodeId node) {
    return node == client.node.get_self() || is_bug_planted("slow_copy_is_read")
               ? PeerState::kNormal
               : client.transfers->get_peer_state(node);
  };
  return get_state(assignment.backup.node) <=> get_state(assignment.primary.node);
}

/// Returns the request for a backup, if that is nearer, faster or less loaded than the primary.
std::optional<ReadSettledData> plan_backup_read(const Client& client, const ChunkMap& map,
                                                const ChunkPiece& piece, BackupReadGrant grant) {
  const NodeContext& node = client.node;
  const ShardAssignment& assignment = node.get_view().get_assignment(piece.shard);
  if (assignment.state != ShardState::kProtected || assignment.primary.node == node.get_self()) {
    return std::nullopt;
  }
  ReadSettledData request{piece.shard, grant.epoch, {map.file, piece.begin, piece.end}};
  if (const auto order = compare_backup_with_primary(client, piece.shard); std::is_neq(order)) {
    request.disk_use = DiskUse::kWithoutBacklog;
    return std::is_lt(order) ? std::optional(request) : std::nullopt;
  }
  if (assignment.backup.node == node.get_self()) return request;
  // Backups move to the disk first and then refuse, which would double the time of a small read.
  if (piece.end - piece.begin < kMinBulkBytes) return std::nullopt;
  // The primaries of a local range are on one node, while its backups are on many.
  if (!grant.is_hot) return piece.is_in_local_range ? std::optional(request) : std::nullopt;
  const bool may_read_disk = piece.is_in_local_range && piece.begin >= map.layout.chunk_size;
  if (may_read_disk) request.disk_use = DiskUse::kAlways;
  const bool is_backup_turn = node.get_self().value % 2 == 1;
  return may_read_disk || is_backup_turn ? std::optional(request) : std::nullopt;
}

/// Returns whether a read of `piece` should go to the backup's disk if the primary's is busy.
bool may_divert_read(Client& client, const ChunkPiece& piece) {
  if (piece.end - piece.begin < kMinBulkBytes ||
      std::is_gt(compare_backup_with_primary(client, piece.shard))) {
    return false;
  }
  if (client.undiverted_read_count == 0) return true;
  --client.undiverted_read_count;
  return false;
}

ReadTask read_either_copy(Client& client, const ChunkMap& map, ChunkPiece piece,
                          std::optional<BackupReadGrant> grant, RequestScope scope) {
  const FileRange range{map.file, piece.begin, piece.end};
  if (!client.locality.reads_backups) grant.reset();
  if (const auto request = grant ? plan_backup_read(client, map, piece, *grant) : std::nullopt) {
    if (auto blocks = co_await read_backup_first(client, *request, scope)) co_return blocks;
  }
  const bool accepts_refusal = grant && may_divert_read(client, piece);
  Result<BlockList> blocks =
      co_await read_primary_first(client, piece.shard, range, grant, scope, accepts_refusal);
  if (!accepts_refusal || blocks.get_code() != EBUSY) co_return blocks;
  const ReadSettledData request{piece.shard, grant->epoch, range, DiskUse::kWithoutBacklog};
  blocks = co_await read_backup_first(client, request, scope);
  client.undiverted_read_count = blocks ? 0 : kDiversionInterval - 1;
  if (blocks) co_return blocks;
  co_return co_await read_primary_first(client, piece.shard, range, grant, scope);
}

Task<Status> read_piece(Client& client, const ChunkMap& map, ChunkPiece piece,
                        std::optional<BackupReadGrant> grant, RequestScope scope,
                        BlockList& blocks) {
  CO_ASSIGN_OR_RETURN(blocks, co_await read_either_copy(client, map, piece, grant, scope));
  co_return {};
}

}  // namespace

Task<Result<BlockList>> read_chunks(Client& client, const FileState& file, FileRange range,
                                    std::optional<BackupReadGrant> backup_reads,
                                    RequestScope scope) {
  const ChunkMap map{client.node.layout, range.file, file.inode.local_range};
  const std::vector<ChunkPiece> pieces = map.split_range(range.begin, range.end);
  std::vector<BlockList> parts(pieces.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(pieces.size(), pieces.size(), [&](size_t index) {
    return read_piece(client, map, pieces[index], backup_reads, scope, parts[index]);
  }));
  BlockList blocks;
  for (BlockList& part : parts) append_blocks(blocks, std::move(part));
  co_return blocks;
}

}  // namespace mayfly
