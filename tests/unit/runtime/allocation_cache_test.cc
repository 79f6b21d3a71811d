#include "runtime/executor/allocation_cache.h"

#include <malloc.h>

#include <cstdlib>
#include <thread>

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

/// Frees `count` blocks of `size` bytes on a thread of its own.
void free_on_other_thread(SharedAllocationCache& shared, size_t size, int count) {
  std::jthread([&] {
    AllocationCache cache(1 << 16, &shared);
    for (int index = 0; index < count; ++index) cache.return_block(std::malloc(size));
  }).join();
}

int count_hits(AllocationCache& cache, size_t size) {
  int hit_count = 0;
  for (; void* const block = cache.take_block(size); ++hit_count) std::free(block);
  return hit_count;
}

TEST(AllocationCacheTest, ReusesTheBlocksThatAnotherThreadHasFreed) {
  SharedAllocationCache shared;
  AllocationCache cache(1 << 20, &shared);
  free_on_other_thread(shared, 104, 1000);
  EXPECT_GT(count_hits(cache, 104), 900);
}

TEST(AllocationCacheTest, BlocksThatNobodyTakesLeaveTheSharedCache) {
  constexpr size_t kCapacityBytes = 1 << 16;
  SharedAllocationCache shared;
  AllocationCache cache(kCapacityBytes, &shared);
  free_on_other_thread(shared, 1000, 1000);
  EXPECT_LE(shared.get_cached_bytes(), 2 * kCapacityBytes);
  free_on_other_thread(shared, 104, 1000);
  EXPECT_GT(count_hits(cache, 104), 100);
}

}  // namespace
}  // namespace mayfly
