#include "base/buffer.h"

#include <algorithm>
#include <set>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

Buffer make_filled_buffer(size_t size, size_t value) {
  Buffer buffer = Buffer::allocate(size);
  std::ranges::fill(buffer.get_bytes(), static_cast<std::byte>(value));
  return buffer;
}

bool is_filled_with(const Buffer& buffer, size_t value) {
  return std::ranges::all_of(buffer.get_bytes(),
                             [&](std::byte byte) { return byte == static_cast<std::byte>(value); });
}

TEST(BufferTest, CopyKeepsTheBytesAlive) {
  for (const size_t size : {size_t{1}, size_t{3901}, kBlockSize - 1, kBlockSize}) {
    Buffer original = make_filled_buffer(size, 1);
    const Buffer copy = original;
    EXPECT_EQ(copy.data(), original.data());
    original = Buffer();
    EXPECT_TRUE(original.get_bytes().empty());
    original = make_filled_buffer(size, 2);
    EXPECT_EQ(copy.size(), size);
    EXPECT_TRUE(is_filled_with(copy, 1));
  }
}

TEST(BufferTest, FootprintIsCloseToTheSize) {
  for (size_t size = 1; size <= kBlockSize; ++size) {
    const uint64_t footprint = Buffer::allocate(size).get_footprint();
    ASSERT_GE(footprint, size);
    ASSERT_LE(footprint, size + size / 15 + 32);
  }
}

TEST(BufferTest, FullBlocksAreAlignedAndDistinctAcrossRegions) {
  std::vector<Buffer> buffers;
  std::set<std::byte*> addresses;
  while (buffers.size() < ArenaRegion::kSize / kBlockSize * 5 / 2) {
    buffers.push_back(Buffer::allocate(kBlockSize));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffers.back().data()) % kBlockSize, 0);
    ASSERT_TRUE(addresses.insert(buffers.back().data()).second);
  }
}

TEST(BufferTest, PagesOfFinishedThreadsAreReused) {
  std::set<std::byte*> addresses;
  for (int index = 0; index < 200; ++index) {
    std::thread([&] { addresses.insert(Buffer::allocate(kBlockSize).data()); }).join();
  }
  EXPECT_LT(addresses.size(), 100);
}

TEST(BufferTest, ThreadsShareAndReplaceBuffers) {
  std::vector<Buffer> shared(200);
  for (Buffer& buffer : shared) buffer = make_filled_buffer(kBlockSize, 0);
  std::vector<std::jthread> threads;
  for (size_t value = 1; value <= 4; ++value) {
    threads.emplace_back([buffers = shared, value]() mutable {
      for (size_t round = 0; round < 6; ++round) {
        for (Buffer& buffer : buffers) {
          ASSERT_TRUE(is_filled_with(buffer, round == 0 ? 0 : value));
          buffer = make_filled_buffer(round % 3 == 2 ? 100 : kBlockSize, value);
        }
      }
    });
  }
  shared.clear();
}

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
TEST(BufferDeathTest, AddressSanitizerDetectsUseAfterFree) {
  volatile std::byte* bytes = Buffer::allocate(kBlockSize).data();
  EXPECT_DEATH(*bytes = std::byte{1}, "use-after-poison");
}
#endif

}  // namespace
}  // namespace mayfly
