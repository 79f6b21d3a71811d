#include "base/store_heap.h"

#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <span>
#include <thread>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

using Allocation = std::span<uint8_t>;

Allocation allocate_filled(StoreHeap& heap, size_t size) {
  const Allocation allocation(static_cast<uint8_t*>(heap.allocate_bytes(size)), size);
  std::ranges::fill(allocation, static_cast<uint8_t>(size | 1));
  return allocation;
}

void verify_and_free(StoreHeap& heap, Allocation allocation) {
  EXPECT_EQ(std::ranges::count(allocation, static_cast<uint8_t>(allocation.size() | 1)),
            allocation.size());
  heap.free_bytes(allocation.data());
}

/// Counts the `allocations` whose first byte lies in a resident page.
size_t count_resident(std::span<const Allocation> allocations) {
  const size_t page_size = getpagesize();
  return std::ranges::count_if(allocations, [&](Allocation allocation) {
    uint8_t* page = allocation.data() - reinterpret_cast<uintptr_t>(allocation.data()) % page_size;
    uint8_t state = 0;
    EXPECT_EQ(mincore(page, page_size, &state), 0);
    return (state & 1) != 0;
  });
}

TEST(StoreHeapTest, AllocationsKeepTheirBytesWhileOtherThreadsFreeAndRelease) {
  StoreHeap heap;
  const auto run_thread = [&](uint32_t seed) {
    std::mt19937 random(seed);
    std::vector<Allocation> allocations(500);
    for (int step = 0; step < 30'000; ++step) {
      Allocation& allocation = allocations[random() % allocations.size()];
      if (!allocation.empty()) verify_and_free(heap, allocation);
      const size_t max_size = step % 500 == 0 ? StoreHeap::kMaxAllocationSize : 2U << random() % 15;
      allocation = allocate_filled(heap, 1 + random() % max_size);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(allocation.data()) % 16, 0);
      if (step % 10 == 0) heap.release_chunk();
    }
    for (const Allocation allocation : allocations) verify_and_free(heap, allocation);
  };
  {
    const std::array threads{std::jthread(run_thread, 1), std::jthread(run_thread, 2),
                             std::jthread(run_thread, 3)};
  }
  EXPECT_EQ(heap.get_used_bytes(), 0);
}

TEST(StoreHeapTest, AllocationTakesItsFootprintFromTheSmallestHole) {
  StoreHeap heap;
  std::vector<void*> holes;
  for (const size_t size : {3000, 1000, 2000, 500}) {
    holes.push_back(heap.allocate_bytes(size));
    heap.allocate_bytes(1);
  }
  for (void* hole : holes) heap.free_bytes(hole);
  const uint64_t used_bytes = heap.get_used_bytes();
  EXPECT_EQ(heap.allocate_bytes(900), holes[1]);
  EXPECT_EQ(heap.get_used_bytes() - used_bytes, get_heap_footprint(900));
}

TEST(StoreHeapTest, FreePagesAreReleasedInBoundedStepsAndOnlyOnce) {
  constexpr size_t kSize = 2000;
  StoreHeap heap;
  std::vector<Allocation> allocations(32 * kMiB / kSize);
  for (Allocation& allocation : allocations) allocation = allocate_filled(heap, kSize);
  for (const size_t first_index : {0, 1}) {
    for (size_t index = first_index; index < allocations.size(); index += 2) {
      verify_and_free(heap, allocations[index]);
    }
  }
  size_t resident_count = count_resident(allocations);
  EXPECT_EQ(resident_count, allocations.size());
  size_t step_count = 0;
  for (; heap.release_chunk(); ++step_count) {
    const size_t previous_count = std::exchange(resident_count, count_resident(allocations));
    EXPECT_LE((previous_count - resident_count) * kSize, 4 * kMiB);
  }
  EXPECT_EQ(step_count, 9);
  // Each region keeps its first and its last page.
  EXPECT_LE(resident_count, 2 * step_count * (getpagesize() / kSize + 1));
}

TEST(StoreHeapTest, BriefAllocationsDoNotUndoARelease) {
  constexpr size_t kHoleCount = 100;
  StoreHeap heap;
  std::vector<void*> holes(kHoleCount);
  for (void*& hole : holes) {
    hole = heap.allocate_bytes(12 * kKiB);
    heap.allocate_bytes(1);
  }
  for (void* hole : holes) heap.free_bytes(hole);
  while (heap.release_chunk()) continue;
  for (size_t count = 0; count < kHoleCount; ++count) heap.free_bytes(heap.allocate_bytes(5000));
  EXPECT_TRUE(heap.release_chunk());
  EXPECT_FALSE(heap.release_chunk());
}

}  // namespace
}  // namespace mayfly
