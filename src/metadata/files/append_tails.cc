#include "metadata/files/append_tails.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/chunks.h"
#include "replication/recovery/read_repair.h"

namespace mayfly {
namespace {

/// Returns whether `head` holds the bytes of the append, and not those of another write.
Task<Result<bool>> is_head_stored(MetadataShard& shard, FileId file, ChunkPiece head,
                                  uint32_t checksum) {
  const ReadData request{{file, head.begin, head.end}, /*repairs=*/true};
  CO_ASSIGN_OR_RETURN(const BlockList blocks, co_await shard.call_shard(head.shard, request));
  if (!are_blocks_within(blocks, head.begin, head.end)) co_return false;
  std::vector<std::byte> bytes(head.end - head.begin);
  copy_blocks(blocks, head.begin, bytes);
  co_return compute_crc32c(bytes) == checksum;
}

Task<Status> write_missing_pieces(MetadataShard& shard, FileId file, AppendState state) {
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
  const FileRange copy = state.tail->copy;
  const uint64_t offset = state.last_range.offset;
  if (inode.append_end != copy.end || inode.size >= copy.end) co_return {};
  // This also makes the shards of the range commit or refuse the writes of an evicted node.
  CO_ASSIGN_OR_RETURN(const uint64_t size,
                      co_await measure_size(shard, file, inode, std::min(inode.size, offset)));
  const std::vector<ChunkPiece> pieces =
      ChunkMap{shard.get_context().layout, file, inode.local_range}.split_range(offset, copy.end);
  // If another write has extended the file over the tail, readers may have seen it as zeros.
  const auto first_missing = std::ranges::find(pieces, size, &ChunkPiece::begin);
  if (first_missing == pieces.begin() || first_missing == pieces.end()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool has_head, co_await is_head_stored(shard, file, pieces.front(),
                                                                   state.tail->head_checksum));
  if (!has_head && !is_bug_planted("tail_follows_foreign_head")) co_return {};
  CO_ASSIGN_OR_RETURN(const BlockList blocks,
                      co_await read_with_repair(shard.get_context(), shard.get_primary(), copy));
  for (const ChunkPiece& piece : std::span(first_missing, pieces.end())) {
    const WriteData request{
        .update = {{file, piece.begin, piece.end}, slice_blocks(blocks, piece.begin, piece.end)},
        .may_use_reserve = true,
        .condition = DataCondition()};
    CO_RETURN_IF_ERROR(co_await shard.call_shard(piece.shard, request));
  }
  co_return {};
}

}  // namespace

Task<Status> serve_request(MetadataOperation operation, SetAppendTail& request) {
  MetadataShard& shard = operation.shard;
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(request.file));
  AppendState state = load_append_state(shard, request.file);
  const bool is_last = state.last_range.id == request.id;
  if (request.blocks.empty() && (!is_last || !state.tail)) co_return {};
  Mutation mutation;
  erase_append_tail(mutation, state);
  if (!request.blocks.empty()) {
    const uint64_t begin = request.blocks.front().offset;
    const uint64_t end = request.blocks.back().get_end();
    if (!is_last || inode.append_end != end || begin <= state.last_range.offset)
      co_return Error{kConflict};
    state.tail = {{FileId{shard.allocate_id(mutation)}, begin, end}, request.head_checksum};
    mutation.data.push_back({state.tail->copy, std::move(request.blocks)});
  }
  put_record(mutation, make_append_key(request.file), state);
  co_return operation.attempt.submit_with_reply(std::move(mutation));
}

void erase_append_tail(Mutation& mutation, AppendState& state) {
  if (state.tail) add_trim(mutation, state.tail->copy.file, 0);
  state.tail.reset();
}

void erase_append_tail(const MetadataShard& shard, Mutation& mutation, FileId file) {
  AppendState state = load_append_state(shard, file);
  if (!state.tail) return;
  erase_append_tail(mutation, state);
  put_record(mutation, make_append_key(file), state);
}

std::optional<LeasedNode> find_tail_owner(const MetadataShard& shard, FileId file) {
  const AppendState state = load_append_state(shard, file);
  return state.tail ? std::optional(state.last_range.id.sender) : std::nullopt;
}

Task<Status> complete_append(MetadataShard& shard, FileId file) {
  const AppendState state = load_append_state(shard, file);
  if (!state.tail) co_return {};
  if (!is_bug_planted("append_tail_not_written")) {
    const Status status = co_await write_missing_pieces(shard, file, state);
    // After any other error, as in a full store, the append keeps only its stored part.
    if (status.get_code() == kConflict || status.get_code() == kNotServing) co_return status;
  }
  // The next append may have got its range meanwhile.
  if (load_append_state(shard, file).last_range.id != state.last_range.id) co_return {};
  Mutation mutation;
  erase_append_tail(shard, mutation, file);
  co_return mutation.is_empty() ? Status()
                                : shard.get_primary().submit_mutation(std::move(mutation));
}

}  // namespace mayfly
