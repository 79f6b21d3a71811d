#include "fs/cache/file_fetch.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "fs/cache/block_cache.h"
#include "fs/cache/relay_reads.h"
#include "fs/io/chunk_reads.h"
#include "fs/namespace/names.h"

namespace mayfly {
namespace {

/// Returns the first of `ranges`, as many as one `LookUp` can bring.
std::vector<ByteRange> select_lookup_ranges(std::span<const ByteRange> ranges) {
  LookUp request;
  for (const ByteRange range : ranges) {
    request.ranges.push_back(range);
    if (request.is_valid()) continue;
    request.ranges.pop_back();
    break;
  }
  return std::move(request.ranges);
}

/// Leaves out the blocks that `contents` lacks, or has of another version or with a wrong checksum.
Task<std::vector<std::optional<BlockList>>> take_intact_blocks(LookUpContents& contents,
                                                               const Attributes& file) {
  std::vector<std::optional<BlockList>> blocks = std::move(contents.blocks);
  if (contents.file != file.id ||
      (contents.version != file.version && !is_bug_planted("fetch_keeps_old_contents"))) {
    blocks.clear();
  }
  if (std::ranges::none_of(blocks, &std::optional<BlockList>::has_value)) co_return blocks;
  blocks.resize(contents.ranges.size());
  co_await RunUnlocked([&] {
    for (size_t index = 0; index < blocks.size(); ++index) {
      const ByteRange range = contents.ranges[index];
      if (blocks[index] &&
          !(are_blocks_within(*blocks[index], range.begin, std::min(range.end, file.size)) &&
            verify_blocks(*blocks[index]))) {
        blocks[index].reset();
      }
    }
  });
  co_return blocks;
}

/// Appends the clipped `ranges` to those of `fetched`.
Task<Status> fetch_ranges(Client& client, FetchedFile& fetched, std::span<const ByteRange> ranges,
                          LookUpContents contents, RequestScope scope) {
  FileState& file = *fetched.file;
  const auto is_unchanged = [&] {
    return BlockCache::is_cacheable(client, file) &&
           file.inode.attributes.version == fetched.attributes.version;
  };
  const auto read_range = [&](FetchedRange& part) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        part.blocks,
        co_await read_chunks(client, file, {file.get_id(), part.range.begin, part.range.end},
                             file.backup_reads, scope));
    co_return {};
  };
  auto received = co_await take_intact_blocks(contents, fetched.attributes);
  if (!is_unchanged()) co_return Error{kConflict};
  received.resize(ranges.size());
  fetched.ranges.reserve(ranges.size());  // The reads refer to the elements.
  TaskGroup reads(client.node.executor);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const ByteRange range{ranges[index].begin,
                          std::min(ranges[index].end, fetched.attributes.size)};
    if (range.begin >= range.end || (!received[index] && RelayReads::is_hot(client, file)))
      continue;
    FetchedRange& part = fetched.ranges.emplace_back(range);
    if (received[index]) {
      part.blocks = *std::move(received[index]);
    } else {
      reads.spawn(read_range(part));
    }
  }
  CO_RETURN_IF_ERROR(co_await reads.join());
  co_return is_unchanged() ? Status() : Error{kConflict};
}

}  // namespace

Task<Result<FetchedFile>> fetch_file(Client& client, FetchItem item, RequestScope scope) {
  FetchedFile fetched;
  LookUpContents contents{select_lookup_ranges(item.ranges), item.is_for_reader};
  if (item.file == FileId{}) {
    CO_ASSIGN_OR_RETURN(fetched.file,
                        co_await look_up_with_contents(client, item.name, LookUpPurpose::kOpening,
                                                       &contents, scope));
  } else {
    if (get_inode_shard(item.file).value >= client.node.layout.shard_count) co_return Error{ESTALE};
    fetched.file = client.cache.get_file(item.file);
    CO_RETURN_IF_ERROR(co_await get_opening_attributes(client, *fetched.file, scope));
  }
  FileState& file = *fetched.file;
  fetched.attributes = file.get_attributes();
  client.cache.export_file(file.get_id());
  if (fetched.attributes.type == FileType::kRegular && !file.is_damaged() &&
      BlockCache::is_cacheable(client, file)) {
    if (item.is_for_reader) client.users.prepare_open(file, scope);
    CO_RETURN_IF_ERROR(
        co_await fetch_ranges(client, fetched, item.ranges, std::move(contents), scope));
  }
  co_return fetched;
}

}  // namespace mayfly
