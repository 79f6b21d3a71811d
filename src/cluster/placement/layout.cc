#include "cluster/placement/layout.h"

#include <xxhash.h>

#include <numeric>

#include <boost/endian/conversion.hpp>

namespace mayfly {

ShardId Layout::get_entry_shard(FileId directory, std::string_view name) const {
  const uint64_t hash = XXH3_64bits_withSeed(name.data(), name.size(), directory.value);
  return {static_cast<uint32_t>(hash % shard_count)};
}

ShardId Layout::get_chunk_shard(FileId file, uint64_t chunk_index) const {
  const ShardId inode_shard = get_inode_shard(file);
  if (chunk_index == 0) return inode_shard;
  // A stride that is coprime to `shard_count` visits every shard. It is then also coprime to the
  // node count, and shard `s` starts on node `s % node_count`, so the walk visits every primary
  // before it repeats one.
  const uint64_t key = boost::endian::native_to_little(file.value);
  uint64_t stride = XXH3_64bits(&key, sizeof(key)) % shard_count;
  while (std::gcd(stride, shard_count) != 1) ++stride;
  // Each further round over the primaries or the shards begins at a hashed position. Otherwise
  // chunks at a distance of the round's length would all have one primary.
  const auto hash_round = [&](uint64_t length) -> uint64_t {
    const uint64_t round = boost::endian::native_to_little(chunk_index / length);
    return round == 0 ? 0 : XXH3_64bits_withSeed(&round, sizeof(round), file.value) % length;
  };
  const uint64_t node_count = shard_count % kShardsPerNode == 0 ? shard_count / kShardsPerNode : 1;
  const uint64_t step = chunk_index - chunk_index % node_count +
                        (chunk_index + hash_round(node_count)) % node_count +
                        hash_round(shard_count);
  const uint64_t offset = step % shard_count * stride;
  return {static_cast<uint32_t>((inode_shard.value + offset) % shard_count)};
}

}  // namespace mayfly
