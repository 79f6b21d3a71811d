#include "fs/chunk_reads.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"

namespace mayfly {
namespace {

Task<Status> read_chunk(Client& client, FileRange range, RequestScope scope, BlockList& blocks);

Task<Status> read_halves(Client& client, FileRange range, RequestScope scope, BlockList& blocks) {
  const uint64_t middle = range.begin + (range.end - range.begin) / 2;
  BlockList rest;
  CO_RETURN_IF_ERROR(co_await read_chunk(client, {range.file, range.begin, middle}, scope, blocks));
  CO_RETURN_IF_ERROR(co_await read_chunk(client, {range.file, middle, range.end}, scope, rest));
  append_blocks(blocks, std::move(rest));
  co_return {};
}

Task<Status> read_chunk(Client& client, FileRange range, RequestScope scope, BlockList& blocks) {
  const Layout& layout = client.node.layout;
  const ShardId shard = layout.get_chunk_shard(range.file, range.begin / layout.chunk_size);
  for (const bool repairs : {false, true}) {
    Result<BlockList> reply = co_await client.shards.call(shard, ReadData{range, repairs}, scope);
    if (reply.get_code() == EMSGSIZE) co_return co_await read_halves(client, range, scope, blocks);
    CO_ASSIGN_OR_RETURN(blocks, std::move(reply));
    bool is_intact = are_blocks_within(blocks, range.begin, range.end);
    co_await RunUnlocked([&] { is_intact = is_intact && verify_blocks(blocks); });
    if (is_intact || is_bug_planted("reader_skips_checksums")) co_return {};
  }
  co_return make_error(EIO, "checksum mismatch in file {} between offsets {} and {}", range.file,
                       range.begin, range.end);
}

}  // namespace

std::vector<FileRange> split_into_chunks(const Layout& layout, FileRange range) {
  std::vector<FileRange> ranges;
  for (uint64_t begin = range.begin; begin < range.end; begin = ranges.back().end) {
    const uint64_t chunk_end = (begin / layout.chunk_size + 1) * layout.chunk_size;
    ranges.push_back({range.file, begin, std::min(range.end, chunk_end)});
  }
  return ranges;
}

Task<Result<BlockList>> read_chunks(Client& client, FileRange range, RequestScope scope) {
  const std::vector<FileRange> ranges = split_into_chunks(client.node.layout, range);
  std::vector<BlockList> parts(ranges.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(ranges.size(), ranges.size(), [&](size_t index) {
    return read_chunk(client, ranges[index], scope, parts[index]);
  }));
  BlockList blocks;
  for (BlockList& part : parts) append_blocks(blocks, std::move(part));
  co_return blocks;
}

}  // namespace mayfly
