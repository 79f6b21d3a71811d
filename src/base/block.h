#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace mayfly {

/// A byte range of a file that does not cross a multiple of `kBlockSize`.
///
/// The writer's node computes `checksum` and the reader's node verifies it. It covers the whole
/// buffer, so narrowing a block changes only `offset`, `skip` and `length`.
struct Block {
  uint64_t offset = 0;    ///< File offset of the first visible byte.
  uint16_t skip = 0;      ///< Index in `buffer` of the first visible byte.
  uint16_t length = 0;    ///< Number of visible bytes.
  uint32_t checksum = 0;  ///< CRC32C of `buffer`.
  Buffer buffer;

  uint64_t get_end() const { return offset + length; }
  std::span<const std::byte> get_bytes() const { return buffer.get_bytes().subspan(skip, length); }

  /// Returns whether the fields are consistent. The decoder rejects other blocks.
  bool is_valid() const;
};

/// Disjoint blocks in ascending order. Gaps between them are holes.
using BlockList = std::vector<Block>;

uint32_t compute_crc32c(std::span<const std::byte> bytes);

/// Copies `bytes`, which start at file offset `offset`, into checksummed blocks.
BlockList make_blocks(uint64_t offset, std::span<const std::byte> bytes);

/// Returns the parts of `blocks` between the file offsets `begin` and `end`, sharing the buffers.
BlockList slice_blocks(std::span<const Block> blocks, uint64_t begin, uint64_t end);

void append_blocks(BlockList& blocks, BlockList later_blocks);

/// Fills `output`, which starts at file offset `offset`, from `blocks`, with zeros for holes.
/// Every block must lie inside that range.
void copy_blocks(std::span<const Block> blocks, uint64_t offset, std::span<std::byte> output);

/// Returns whether every block matches its checksum.
bool verify_blocks(std::span<const Block> blocks);

/// Returns whether `blocks` are disjoint, ascending, and between the offsets `begin` and `end`.
bool are_blocks_within(std::span<const Block> blocks, uint64_t begin, uint64_t end);

/// Returns the total length of the blocks.
uint64_t count_visible_bytes(std::span<const Block> blocks);

/// Returns the total size of the blocks' buffers.
uint64_t count_buffer_bytes(std::span<const Block> blocks);

}  // namespace mayfly
