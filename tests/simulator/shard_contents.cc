#include "simulator/shard_contents.h"

#include <algorithm>
#include <vector>

#include <fmt/ranges.h>

namespace mayfly {
namespace {

struct PendingRead {
  FileRange range;
  Task<Result<BlockList>> task;
};

void append_block(ShardContents& contents, FileId file, const Block& block) {
  std::pair key(file, block.offset);
  if (!contents.extents.empty()) {
    const auto& [last_key, last_bytes] = *contents.extents.rbegin();
    if (last_key.first == file && last_key.second + last_bytes.size() == block.offset) {
      key = last_key;
    }
  }
  contents.extents[key].append(reinterpret_cast<const char*>(block.get_bytes().data()),
                               block.length);
}

Task<Result<ShardContents>> load_extents(ShardContents contents, std::vector<PendingRead> reads) {
  for (PendingRead& read : reads) {
    const FileRange range = read.range;
    CO_ASSIGN_OR_RETURN(const BlockList blocks, co_await std::move(read.task));
    if (!verify_blocks(blocks)) {
      co_return make_error(EIO, "file {:x} has a wrong checksum between offsets {} and {}",
                           range.file, range.begin, range.end);
    }
    for (const Block& block : blocks) append_block(contents, range.file, block);
  }
  co_return contents;
}

/// Returns the lowest key that has different values in the two maps, or is in only one.
template <typename Map>
std::optional<typename Map::key_type> find_different_key(const Map& left, const Map& right) {
  const auto [in_left, in_right] = std::ranges::mismatch(left, right);
  if (in_left == left.end() && in_right == right.end()) return std::nullopt;
  if (in_left == left.end()) return in_right->first;
  if (in_right == right.end()) return in_left->first;
  return std::min(in_left->first, in_right->first);
}

template <typename Map>
std::string describe_value(const Map& map, const typename Map::key_type& key) {
  return map.contains(key) ? fmt::format("{} bytes", map.at(key).size()) : "absent";
}

}  // namespace

Task<Result<ShardContents>> read_shard_contents(ShardStore& store) {
  ShardContents contents;
  store.scan_records("", [&](std::string_view key, std::string_view value) {
    contents.records.emplace(key, value);
    return true;
  });
  std::vector<PendingRead> reads;
  for (auto range = store.find_next_range({}, 0, kMiB); range;
       range = store.find_next_range(range->file, range->end, kMiB)) {
    reads.push_back({*range, store.read_blocks(*range)});
  }
  return load_extents(std::move(contents), std::move(reads));
}

Status compare_shard_contents(const ShardContents& primary, const ShardContents& backup) {
  if (const auto key = find_different_key(primary.records, backup.records)) {
    return make_error(EINVAL, "record {:?} differs (primary: {}, backup: {})", *key,
                      describe_value(primary.records, *key), describe_value(backup.records, *key));
  }
  if (const auto key = find_different_key(primary.extents, backup.extents)) {
    return make_error(EINVAL, "file {:x} differs from offset {} (primary: {}, backup: {})",
                      key->first, key->second, describe_value(primary.extents, *key),
                      describe_value(backup.extents, *key));
  }
  return {};
}

}  // namespace mayfly
