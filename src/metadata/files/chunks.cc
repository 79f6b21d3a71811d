#include "metadata/files/chunks.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "metadata/files/inodes.h"
#include "metadata/files/relay_table.h"
#include "metadata/writers/writer_syncs.h"
#include "metadata/writers/writers.h"
#include "replication/recovery/read_repair.h"

namespace mayfly {
namespace {

constexpr size_t kMinTrimConcurrency = 32;
/// A trim takes this many rounds of calls, as far as the node's total of calls permits.
constexpr size_t kTrimRoundCount = 8;
/// Each call needs about half of this, so they take half of the metadata cache's budget at most.
constexpr uint64_t kBudgetBytesPerTrimCall = 4 * kKiB;

std::vector<ShardId> list_chunk_shards(const MetadataShard& shard, const FileChunks& chunks,
                                       uint64_t offset) {
  return ChunkMap{shard.get_context().layout, chunks.file, chunks.local_range}.list_shards(
      offset, chunks.chunk_limit);
}

Result<WriteData::Reply> submit_write(MetadataOperation operation, WriteData& request) {
  const FileId file = request.update.range.file;
  Mutation mutation;
  WriteData::Reply reply;
  if (request.progress) {
    ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(file));
    if (!apply_write_progress(operation, inode, *request.progress)) return Error{kLeaseEnded};
    if (request.announcement)
      apply_sync_report(inode, operation.get_sender(), *request.announcement);
    put_inode(mutation, file, inode);
    reply = make_inode_state(file, inode);
  }
  mutation.data.push_back(std::move(request.update));
  return operation.attempt.submit_with_reply(std::move(mutation), std::move(reply));
}

/// Replaces the bytes of `block` that are outside `mask` with those of `stored`.
Status merge_block(Block& block, const BlockList& stored, const ByteMask& mask) {
  if (!verify_blocks({&block, 1})) {  // The new checksum would hide the corruption.
    return make_error(EIO, "checksum mismatch in a masked write at offset {}", block.offset);
  }
  std::vector<std::byte> merged(block.length);
  copy_blocks(stored, block.offset, merged);
  const std::span<const std::byte> bytes = block.get_bytes();
  for (size_t index = 0; index < merged.size(); ++index) {
    if (mask.contains(block.offset + index)) merged[index] = bytes[index];
  }
  block = std::move(make_blocks(block.offset, merged).front());
  return {};
}

/// The bytes may be those of an evicted sender's own earlier attempt, whose reply has expired.
Error refuse_write(MetadataOperation operation) {
  return Error{is_evicted(operation.shard, operation.get_sender()) ? kLeaseEnded : ECANCELED};
}

/// No mutation of the range of `request` may be pending.
Task<Status> check_stored_bytes(MetadataOperation operation, const WriteData& request) {
  MetadataShard& shard = operation.shard;
  const FileRange range = request.update.range;
  CO_ASSIGN_OR_RETURN(const BlockList stored,
                      co_await read_with_repair(shard.get_context(), shard.get_primary(), range));
  uint32_t checksum = 0;
  co_await RunUnlocked([&] {
    std::vector<std::byte> bytes(range.end - range.begin);
    copy_blocks(stored, range.begin, bytes);
    checksum = compute_masked_checksum(range.begin, bytes, request.mask);
  });
  co_return checksum == request.condition->checksum ? Status() : refuse_write(operation);
}

bool has_stored_bytes(const ShardStore& store, FileRange range) {
  const std::optional<FileRange> next = store.find_next_range(range.file, range.begin, kBlockSize);
  return next && next->overlaps(range);
}

bool requires_hole(const WriteData& request) {
  return request.condition && !request.condition->checksum;
}

/// Serves a write that depends on the stored bytes. The caller excludes the file's other writes.
Task<Result<WriteData::Reply>> submit_dependent_write(MetadataOperation operation,
                                                      WriteData& request) {
  PrimaryShard& primary = operation.shard.get_primary();
  if (!is_bug_planted("merge_skips_pending_writes")) {
    CO_RETURN_IF_ERROR(co_await primary.wait_for_commit());  // File data changes only at commit.
  }
  if (request.condition && !requires_hole(request))
    CO_RETURN_IF_ERROR(co_await check_stored_bytes(operation, request));
  if (!request.mask) co_return submit_write(operation, request);
  for (Block& block : request.update.blocks) {
    const FileRange range{request.update.range.file, block.offset, block.get_end()};
    CO_ASSIGN_OR_RETURN(const BlockList stored,
                        co_await read_with_repair(operation.shard.get_context(), primary, range));
    Status status;
    co_await RunUnlocked([&] { status = merge_block(block, stored, *request.mask); });
    CO_RETURN_IF_ERROR(status);
  }
  co_return submit_write(operation, request);
}

}  // namespace

Task<Result<WriteData::Reply>> serve_request(MetadataOperation operation, WriteData& request) {
  MetadataShard& shard = operation.shard;
  const FileRange range = request.update.range;
  const FileId file = range.file;
  while (true) {
    if (shard.get_merging_files().contains(file) && !is_bug_planted("write_overtakes_merge")) {
      co_await shard.get_release_condition().wait();
    } else if (requires_hole(request) && shard.get_primary().has_pending_update(range) &&
               !is_bug_planted("hole_check_skips_pending_writes")) {
      CO_RETURN_IF_ERROR(co_await shard.get_primary().wait_for_commit());
    } else {
      break;
    }
  }
  // Mutations commit in their order, so the predecessor is then in every copy that has this write.
  if (request.predecessor && !find_stored_result(shard.get_store(), *request.predecessor) &&
      !is_bug_planted("write_overtakes_predecessor")) {
    co_return refuse_write(operation);
  }
  if (requires_hole(request) && has_stored_bytes(shard.get_store(), range))
    co_return refuse_write(operation);
  if (!request.mask && (!request.condition || requires_hole(request)))
    co_return submit_write(operation, request);
  shard.get_merging_files().insert(file);
  Result<WriteData::Reply> reply = co_await submit_dependent_write(operation, request);
  shard.get_merging_files().erase(file);
  shard.get_release_condition().notify_all();
  co_return reply;
}

Task<Status> serve_request(MetadataOperation operation, const CheckWriteSpace& request) {
  return operation.attempt.check_space(Space{request.length} + estimate_metadata_space());
}

Task<Result<BlockList>> serve_request(MetadataOperation operation, const ReadData& request) {
  const FileRange& range = request.range;
  MetadataShard& shard = operation.shard;
  if (request.accepts_refusal && shard.get_context().store.has_read_backlog() &&
      !shard.get_store().is_resident(range)) {
    co_return Error{EBUSY};
  }
  CO_RETURN_IF_ERROR(co_await operation.attempt.acquire_reply_memory(count_block_bytes(range)));
  Result<BlockList> blocks = Error{EIO};
  if (!request.repairs) blocks = co_await shard.get_store().read_blocks(range);
  if (!blocks) blocks = co_await read_with_repair(shard.get_context(), shard.get_primary(), range);
  if (blocks && blocks->size() > kMaxFrameBufferCount) co_return Error{EMSGSIZE};
  co_return blocks;
}

Task<Result<uint64_t>> serve_request(MetadataOperation operation, const GetDataEnd& request) {
  if (!operation.attempt.is_read_only()) {
    CO_RETURN_IF_ERROR(co_await operation.shard.get_primary().wait_for_commit());
  }
  co_return operation.shard.get_store().get_data_end(request.file);
}

Task<Status> serve_request(MetadataOperation operation, const TrimData& request) {
  if (!operation.shard.get_primary().has_pending_mutations() &&
      operation.shard.get_store().get_data_end(request.file) <= request.offset) {
    co_return {};
  }
  Mutation mutation;
  add_trim(mutation, request.file, request.offset);
  co_return operation.attempt.submit_with_reply(std::move(mutation));
}

uint64_t count_block_bytes(FileRange range) {
  if (range.begin == range.end) return 0;
  return (divide_rounding_up(range.end, kBlockSize) - range.begin / kBlockSize) * kBlockSize;
}

bool has_settled_data(const Attributes& file) {
  return file.type == FileType::kRegular && !file.has_writer && !file.is_importing &&
         !file.is_damaged;
}

bool is_range_resident(const MetadataShard& shard, const InodeState& inode, FileRange range) {
  const ChunkMap map{shard.get_context().layout, range.file, inode.local_range};
  const std::vector<ChunkPiece> pieces = map.split_range(range.begin, range.end);
  // The data of a pending mutation is not applied yet, although its inode is.
  return pieces.size() == 1 && pieces.front().shard == shard.get_primary().get_id() &&
         !shard.get_primary().has_pending_update(range) && shard.get_store().is_resident(range);
}

std::optional<BlockList> accept_compact_blocks(Result<BlockList> blocks, FileRange range,
                                               size_t range_count) {
  // Fragments may refer to many buffers.
  if (!blocks || count_buffer_bytes(*blocks) > count_block_bytes(range) ||
      blocks->size() > kMaxFrameBufferCount / range_count) {
    return std::nullopt;
  }
  return *std::move(blocks);
}

Task<std::vector<std::optional<BlockList>>> read_settled_ranges(MetadataOperation operation,
                                                                const InodeGrant& grant,
                                                                std::span<const ByteRange> ranges) {
  MetadataShard& shard = operation.shard;
  const InodeState& inode = grant.state;
  const bool is_hot = needs_relays(shard.get_context().get_view(), grant.backup_reads);
  const Attributes& file = inode.attributes;
  std::vector<std::optional<BlockList>> contents;
  if (!has_settled_data(file) || operation.attempt.is_read_only()) co_return contents;
  const auto clip_range = [&](ByteRange range) {
    return FileRange{file.id, std::min(range.begin, file.size), std::min(range.end, file.size)};
  };
  uint64_t total_bytes = 0;
  for (const ByteRange range : ranges) total_bytes += count_block_bytes(clip_range(range));
  if (total_bytes == 0 || !operation.attempt.try_acquire_reply_memory(total_bytes))
    co_return contents;
  contents.resize(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const FileRange range = clip_range(ranges[index]);
    if (range.begin == range.end || !is_range_resident(shard, inode, range)) continue;
    if (is_hot && !shard.get_relays().admit_direct_read(range, file.version)) continue;
    contents[index] = accept_compact_blocks(co_await shard.get_store().read_blocks(range), range,
                                            LookUp::kMaxRangeCount);
  }
  co_return contents;
}

void add_trim(Mutation& mutation, FileId file, uint64_t offset) {
  mutation.data.push_back({{file, offset, kMaxFileSize}});
}

bool has_remote_chunks(const Inode& inode) { return inode.chunk_limit > 1 || inode.local_range; }

Task<Status> trim_chunks(MetadataShard& shard, FileChunks chunks, uint64_t offset) {
  std::vector<ShardId> shards = list_chunk_shards(shard, chunks, offset);
  std::erase(shards, get_inode_shard(chunks.file));
  const size_t max_total =
      shard.get_context().budget.metadata_cache_bytes / kBudgetBytesPerTrimCall;
  const size_t extra_count =
      std::min(shards.size() / kTrimRoundCount, max_total - shard.get_trim_call_total());
  shard.get_trim_call_total() += extra_count;
  const Status status = co_await run_concurrently(
      shards.size(), kMinTrimConcurrency + extra_count, [&](size_t index) {
        return shard.update_shard(shards[index], TrimData{chunks.file, offset});
      });
  shard.get_trim_call_total() -= extra_count;
  co_return status;
}

Task<Result<uint64_t>> measure_size(MetadataShard& shard, FileId file, const Inode& inode,
                                    uint64_t offset) {
  const auto shards =
      list_chunk_shards(shard, {file, inode.chunk_limit, inode.local_range}, offset);
  CO_ASSIGN_OR_RETURN(std::vector<uint64_t> ends,
                      co_await shard.call_shards(shards, GetDataEnd{file}));
  ends.push_back(inode.size);
  co_return std::ranges::max(ends);
}

}  // namespace mayfly
