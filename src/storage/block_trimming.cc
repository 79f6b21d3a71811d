#include "storage/block_trimming.h"

#include <absl/container/flat_hash_map.h>

namespace mayfly {

void trim_blocks(std::span<Block> blocks) {
  // Verifying the originals after the copies leaves no moment in which the bytes are unprotected.
  std::vector<std::pair<Block*, Block>> originals;
  for (Block& block : blocks) {
    if (block.length == block.buffer.size()) continue;
    BlockList copy = make_blocks(block.offset, block.get_bytes());
    originals.emplace_back(&block, std::exchange(block, std::move(copy.front())));
  }
  absl::flat_hash_map<const std::byte*, uint32_t> checksums;
  for (const auto& [copy, original] : originals) {
    const auto [entry, is_new] = checksums.try_emplace(original.buffer.data());
    if (is_new) entry->second = compute_crc32c(original.buffer.get_bytes());
    if (entry->second != original.checksum) copy->checksum = ~copy->checksum;
  }
}

}  // namespace mayfly
