#include "runtime/executor/allocation_cache.h"

#include <malloc.h>

#include <cstdlib>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(AllocationCacheTest, NeverReturnsATooSmallBlock) {
  AllocationCache cache(1 << 24);
  for (size_t size = 1; size < 5000; ++size) cache.return_block(std::malloc(size));
  size_t hit_count = 0;
  for (size_t size = 0; size < 5000; ++size) {
    void* const block = cache.take_block(size);
    if (block == nullptr) continue;
    ++hit_count;
    EXPECT_GE(::malloc_usable_size(block), size);
    std::free(block);
  }
  EXPECT_GT(hit_count, 3000);
  EXPECT_EQ(cache.take_block(SIZE_MAX), nullptr);
}

TEST(AllocationCacheTest, StaysWithinItsCapacity) {
  constexpr size_t kCapacityBytes = 10'000;
  AllocationCache cache(kCapacityBytes);
  cache.return_block(nullptr);
  for (int index = 0; index < 1000; ++index) {
    cache.return_block(std::malloc(2000));
    ASSERT_LE(cache.get_cached_bytes(), kCapacityBytes);
  }
}

}  // namespace
}  // namespace mayfly
