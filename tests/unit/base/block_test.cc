#include "base/block.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace mayfly {
namespace {

std::vector<std::byte> make_random_bytes(size_t size) {
  std::vector<std::byte> bytes(size);
  std::minstd_rand random(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

/// Returns an offset in the first four blocks, half of the time next to a block boundary.
uint64_t generate_offset() {
  const auto anywhere = rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kBlockSize));
  return *rc::gen::element(0, 1, 2, 3) * kBlockSize +
         *rc::gen::oneOf(anywhere, rc::gen::element<uint64_t>(0, 1, kBlockSize - 1));
}

RC_GTEST_PROP(BlockTest, SliceMatchesAFlatFileWithHoles, ()) {
  const uint64_t offset = generate_offset();
  const std::vector<std::byte> written = make_random_bytes(generate_offset());
  std::vector<std::byte> file(8 * kBlockSize);
  std::ranges::copy(written, file.data() + offset);

  const uint64_t begin = generate_offset();
  std::vector<std::byte> output(generate_offset(), std::byte{0xFF});
  const BlockList slice = slice_blocks(make_blocks(offset, written), begin, begin + output.size());
  copy_blocks(slice, begin, output);
  RC_ASSERT(std::ranges::equal(output, std::span(file).subspan(begin, output.size())));
  RC_ASSERT(std::ranges::all_of(slice, &Block::is_valid));
  RC_ASSERT(verify_blocks(slice));
}

TEST(BlockTest, ComputesTheStandardCrc32c) {
  EXPECT_EQ(compute_crc32c(std::as_bytes(std::span("123456789", 9))), 0xE3069283);
}

TEST(BlockTest, SliceSharesAndVerifiesWholeBuffers) {
  const BlockList blocks = make_blocks(0, make_random_bytes(3 * kBlockSize));
  const BlockList slice = slice_blocks(blocks, kBlockSize - 1, kBlockSize + 1);
  EXPECT_EQ(count_buffer_bytes(slice), 2 * kBlockSize);
  blocks[1].buffer.data()[100] ^= std::byte{1};
  EXPECT_FALSE(verify_blocks(slice));
}

TEST(BlockTest, DetectsInconsistentFields) {
  const Buffer buffer = Buffer::allocate(10);
  EXPECT_TRUE((Block{kBlockSize - 5, 5, 5, 0, buffer}).is_valid());
  EXPECT_FALSE((Block{kBlockSize - 4, 5, 5, 0, buffer}).is_valid());
  EXPECT_FALSE((Block{0, 6, 5, 0, buffer}).is_valid());
  EXPECT_FALSE((Block{0, 0, 0, 0, buffer}).is_valid());
  EXPECT_FALSE((Block{uint64_t{1} << 63, 0, 1, 0, buffer}).is_valid());
}

}  // namespace
}  // namespace mayfly
