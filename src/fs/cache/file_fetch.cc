#include "fs/cache/file_fetch.h"

#include "base/planted_bug.h"
#include "fs/cache/block_cache.h"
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

/// Appends the clipped ranges that `contents` has to those of `fetched`.
Task<Status> take_ranges(Client& client, FetchedFile& fetched, LookUpContents contents) {
  auto received = co_await take_intact_blocks(contents, fetched.attributes);
  if (!BlockCache::is_cacheable(client, *fetched.file) ||
      fetched.file->inode.attributes.version != fetched.attributes.version) {
    co_return Error{kConflict};
  }
  for (size_t index = 0; index < received.size(); ++index) {
    const ByteRange range{contents.ranges[index].begin,
                          std::min(contents.ranges[index].end, fetched.attributes.size)};
    if (range.begin < range.end && received[index])
      fetched.ranges.push_back({range, *std::move(received[index])});
  }
  co_return {};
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
    CO_RETURN_IF_ERROR(co_await take_ranges(client, fetched, std::move(contents)));
  }
  co_return fetched;
}

}  // namespace mayfly
