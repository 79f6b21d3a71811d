#include "storage/memory_budget.h"

#include <malloc.h>

#include <thread>

#include <gmock/gmock.h>

#include "base/arena_populator.h"
#include "base/page_arena.h"
#include "storage/store_fixture.h"

namespace mayfly {
namespace {

TEST(MemoryBudgetTest, PartsAddUpToTheLimit) {
  for (const uint64_t memory_bytes : {64 * kMiB, 512 * kMiB, 4 * kGiB, 384 * kGiB}) {
    const MemoryBudget budget = *divide_memory(memory_bytes, 1000);
    uint64_t total_bytes = budget.store_bytes + budget.ipc_bytes + budget.block_cache_bytes +
                           budget.readahead_bytes + budget.metadata_cache_bytes + budget.s3_bytes +
                           budget.mapped_page_bytes + budget.backfill_receive_bytes +
                           budget.overhead_bytes;
    for (const uint64_t pool_bytes :
         {budget.client_bytes, budget.request_bytes, budget.replication_bytes, budget.reply_bytes,
          budget.backfill_bytes, budget.front_end_bytes, budget.staging_bytes}) {
      EXPECT_GE(pool_bytes, 2 * kMiB);
      total_bytes += pool_bytes;
    }
    EXPECT_EQ(total_bytes, memory_bytes);
    EXPECT_GE(budget.store_bytes, memory_bytes / 4);
  }
}

TEST(MemoryBudgetTest, SmallNodeLeavesMostMemoryToTheStore) {
  EXPECT_GE(divide_memory(512 * kMiB, 32)->store_bytes * 95, 512 * kMiB * 85);
  // Leaves a margin for the uneven placement of data that fills 85% of the memory.
  EXPECT_GE(divide_memory(kGiB, 32)->store_bytes, 924 * kMiB);
}

TEST(MemoryBudgetTest, RecordsOfMappedPagesGrowWithTheMemory) {
  for (const uint64_t memory_bytes : {4 * kGiB, 384 * kGiB, 4096 * kGiB}) {
    EXPECT_GE(divide_memory(memory_bytes, 1000)->mapped_page_bytes, memory_bytes / 300);
  }
}

TEST(MemoryBudgetTest, RejectsTooLittleMemoryAndNamesTheMinimum) {
  const Result<MemoryBudget> budget = divide_memory(42 * kMiB, 8);
  ASSERT_EQ(budget.get_code(), EINVAL);
  EXPECT_THAT(budget.get_error().message, testing::HasSubstr("43 MiB"));
  EXPECT_TRUE(divide_memory(43 * kMiB, 8));
}

class ResidentMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kStoreBytes = 64 * kMiB;

  void SetUp() override {
    if (kIsSanitized) GTEST_SKIP() << "The sanitizer replaces the heap";
    GTEST_FLAG_SET(death_test_style, "threadsafe");
  }

  /// Fills a store with files of each size in turn, erasing every `erase_stride`th file after each.
  /// It needs a new process, whose arena and heap hold no free memory from other tests.
  [[noreturn]] static void fill_store_and_exit(const std::vector<size_t>& file_sizes,
                                               uint64_t erase_stride, uint64_t min_data_bytes) {
    StoreFixture fixture({kStoreBytes, 0});
    const uint64_t untracked_bytes = measure_resident_bytes() + 6 * kMiB;
    enforce_memory_budget({.store_bytes = kStoreBytes, .overhead_bytes = untracked_bytes});
    for (const size_t file_size : file_sizes) {
      const uint64_t data_bytes = fixture.fill_store(file_size);
      const uint64_t resident_bytes = measure_resident_bytes();
      fmt::print(stderr, "File size {}: {} bytes stored, {} resident\n", file_size, data_bytes,
                 resident_bytes);
      MAYFLY_CHECK(data_bytes >= min_data_bytes);
      MAYFLY_CHECK(resident_bytes <= kStoreBytes + untracked_bytes);
      for (uint64_t index = 0; index < fixture.file_count; index += erase_stride) {
        fixture.erase_file({index});
      }
    }
    _exit(0);
  }
};

TEST_F(ResidentMemoryTest, FollowsTheBudgetWhenFileSizesChange) {
  EXPECT_EXIT(fill_store_and_exit({3901, 64 * kKiB, 1000, 64 * kKiB}, 1, kStoreBytes * 8 / 10),
              testing::ExitedWithCode(0), "");
}

TEST_F(ResidentMemoryTest, FollowsTheBudgetWhenTheHeapIsFragmented) {
  EXPECT_EXIT(fill_store_and_exit({3901, 64 * kKiB}, 2, 0), testing::ExitedWithCode(0), "");
}

TEST_F(ResidentMemoryTest, PopulatorKeepsABoundedReserve) {
  const auto allocate_and_exit = [] {
    constexpr uint64_t kMarginBytes = 8 * kMiB;
    const uint64_t initial_bytes = measure_resident_bytes();
    set_resident_limits(kMinPopulatedLimitBytes, 0);
    const std::jthread populator(run_arena_populator);
    std::vector<Buffer> buffers;
    for (const auto& [used_mib, reserve_mib] : {std::pair(8U, 0U), {64U, 64U}, {160U, 128U}}) {
      while (buffers.size() * kBlockSize < used_mib * kMiB) {
        buffers.push_back(Buffer::allocate(kBlockSize));
        std::ranges::fill(buffers.back().get_bytes(), std::byte{1});
      }
      // The populator sleeps while less than 16 MiB are missing.
      const uint64_t expected_bytes = initial_bytes + (used_mib + reserve_mib) * kMiB;
      ::alarm(60);
      while (measure_resident_bytes() + 2 * kMarginBytes < expected_bytes)
        std::this_thread::sleep_for(1ms);
      std::this_thread::sleep_for(50ms);
      MAYFLY_CHECK(measure_resident_bytes() <= expected_bytes + kMarginBytes);
    }
    for (const Buffer& buffer : buffers) MAYFLY_CHECK(buffer.get_bytes()[0] == std::byte{1});
    _exit(0);
  };
  EXPECT_EXIT(allocate_and_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(ResidentMemoryTest, LargeHeapIsTrimmedAgainOnlyAfterItHasShrunk) {
  const auto trim_and_exit = [] {
    constexpr int64_t kHalfHeapBytes = kGiB;
    MAYFLY_CHECK(trim_heap() && trim_heap());
    track_heap_bytes(2 * kHalfHeapBytes);
    MAYFLY_CHECK(trim_heap() && !trim_heap());
    track_heap_bytes(-kHalfHeapBytes);
    MAYFLY_CHECK(trim_heap() && !trim_heap());
    _exit(0);
  };
  EXPECT_EXIT(trim_and_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(ResidentMemoryTest, CapacityReturnsWithoutWritesWhenTheExcessEnds) {
  StoreFixture fixture({4 * kMiB, 0});
  fixture.store->charge_metadata(kMiB);
  set_resident_limits(0, 1);
  const Bytes untracked_memory = make_random_bytes(kStoreBytes, 1);
  // The compiler removes the allocation unless its address escapes.
  [[maybe_unused]] const void* volatile address = untracked_memory.data();
  ASSERT_GE(measure_resident_bytes(), kStoreBytes);
  fixture.store->charge_metadata(-static_cast<int64_t>(kMiB));
  EXPECT_EQ(fixture.get_usage().capacity.total_bytes, 0);
  set_resident_limits(0, 0);
  fixture.finish_background_work();
  EXPECT_EQ(fixture.get_usage().capacity.total_bytes, 4 * kMiB);
}

TEST_F(ResidentMemoryTest, SmallFilesAreChargedWhatTheAllocatorReports) {
  constexpr uint64_t kFileCount = 50'000;
  constexpr uint64_t kFileSize = 100;
  StoreFixture fixture({kStoreBytes, 0});
  const auto measure_heap_bytes = [] {
    return get_store_heap().get_used_bytes() + mallinfo2().uordblks;
  };
  const uint64_t initial_heap_bytes = measure_heap_bytes();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    fixture.shard->put_record(fmt::format("{:025}", fixture.simulation.get_random()),
                              std::string(10, 'e'));
    fixture.shard->put_record(fmt::format("i{:08}", index), std::string(35, 'i'));
    fixture.shard->write_blocks(FileId{index}, make_blocks(0, Bytes(kFileSize)));
  }
  const uint64_t heap_bytes = measure_heap_bytes() - initial_heap_bytes;
  const uint64_t charged_bytes = fixture.get_usage().used.total_bytes;
  EXPECT_GE(charged_bytes, heap_bytes);
  EXPECT_LE(charged_bytes, heap_bytes * 110 / 100);
  EXPECT_LE(charged_bytes / kFileCount - kFileSize, 400);
}

}  // namespace
}  // namespace mayfly
