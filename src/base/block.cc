#include "base/block.h"

#include <algorithm>
#include <limits>

#include <isa-l/crc.h>

#include "base/check.h"

namespace mayfly {

bool Block::is_valid() const {
  return length > 0 && size_t{skip} + length <= buffer.size() &&
         offset % kBlockSize + length <= kBlockSize &&
         offset <= uint64_t{std::numeric_limits<int64_t>::max()};
}

uint32_t compute_crc32c(std::span<const std::byte> bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~0U);
}

BlockList make_blocks(uint64_t offset, std::span<const std::byte> bytes) {
  BlockList blocks;
  blocks.reserve(divide_rounding_up(offset % kBlockSize + bytes.size(), kBlockSize));
  while (!bytes.empty()) {
    const size_t length = std::min(bytes.size(), kBlockSize - offset % kBlockSize);
    Buffer buffer = Buffer::allocate(length);
    std::copy_n(bytes.data(), length, buffer.data());
    const uint32_t checksum = compute_crc32c(buffer.get_bytes());
    blocks.push_back({offset, 0, static_cast<uint16_t>(length), checksum, std::move(buffer)});
    offset += length;
    bytes = bytes.subspan(length);
  }
  return blocks;
}

BlockList slice_blocks(std::span<const Block> blocks, uint64_t begin, uint64_t end) {
  if (begin >= end) return {};
  BlockList slice(std::ranges::upper_bound(blocks, begin, {}, &Block::get_end),
                  std::ranges::lower_bound(blocks, end, {}, &Block::offset));
  for (Block& block : slice) {
    const uint64_t first = std::max(block.offset, begin);
    block.length = static_cast<uint16_t>(std::min(block.get_end(), end) - first);
    block.skip = static_cast<uint16_t>(block.skip + first - block.offset);
    block.offset = first;
  }
  return slice;
}

void append_blocks(BlockList& blocks, BlockList later_blocks) {
  if (blocks.empty()) return blocks.swap(later_blocks);
  std::ranges::move(later_blocks, std::back_inserter(blocks));
}

void copy_blocks(std::span<const Block> blocks, uint64_t offset, std::span<std::byte> output) {
  std::byte* position = output.data();
  for (const Block& block : blocks) {
    MAYFLY_CHECK(block.offset >= offset + (position - output.data()) &&
                 block.get_end() <= offset + output.size());
    std::byte* target = output.data() + (block.offset - offset);
    std::fill(position, target, std::byte{0});
    position = std::copy_n(block.get_bytes().data(), block.length, target);
  }
  std::fill(position, output.data() + output.size(), std::byte{0});
}

bool verify_blocks(std::span<const Block> blocks) {
  return std::ranges::all_of(blocks, [](const Block& block) {
    return compute_crc32c(block.buffer.get_bytes()) == block.checksum;
  });
}

bool are_blocks_within(std::span<const Block> blocks, uint64_t begin, uint64_t end) {
  for (const Block& block : blocks) {
    if (block.offset < begin) return false;
    begin = block.get_end();
  }
  return begin <= end;
}

uint64_t count_visible_bytes(std::span<const Block> blocks) {
  uint64_t total = 0;
  for (const Block& block : blocks) total += block.length;
  return total;
}

uint64_t count_buffer_bytes(std::span<const Block> blocks) {
  uint64_t total = 0;
  for (const Block& block : blocks) total += block.buffer.size();
  return total;
}

}  // namespace mayfly
