#include <ctime>

#include "storage/data_move.h"
#include "storage/store_fixture.h"
#include "storage/tiers.h"

namespace mayfly {
namespace {

constexpr size_t kProjectionSize = 3'750'000;
constexpr StoreOptions kTieredOptions{16 * kMiB, 48 * kMiB};
constexpr StoreOptions kSmallOptions{4 * kMiB, 12 * kMiB};
constexpr FileId kFile{1'000'000};

TEST(StoreTest, FileDataFillsTheCapacity) {
  for (const StoreOptions& options : {kTieredOptions, StoreOptions{32 * kMiB, 0}}) {
    StoreFixture fixture(options);
    const uint64_t data_bytes = fixture.fill_store(kProjectionSize);
    fixture.finish_background_work();
    const StoreUsage usage = fixture.get_usage();
    EXPECT_GE(data_bytes, (options.memory_bytes + options.disk_bytes) * 95 / 100);
    EXPECT_LE(usage.memory_used_bytes, options.memory_bytes);
    EXPECT_LE(usage.disk_used_bytes, options.disk_bytes);
    EXPECT_LE(usage.used.metadata_bytes, data_bytes / kBlockSize * 36);
    for (uint64_t index = 0; index < data_bytes / kProjectionSize; ++index) {
      fixture.expect_file_contents(FileId{index}, kProjectionSize);
    }
    fixture.shard.reset();
    EXPECT_EQ(fixture.get_usage().used.total_bytes, 0);
  }
}

TEST(StoreTest, DataMovesBetweenCopiesOfAFullStore) {
  StoreFixture fixture(kSmallOptions);
  std::unique_ptr<ShardStore> source = fixture.store->create_shard_store();
  const uint64_t size = fixture.write_file(*source, kFile, 20 * kMiB);
  const uint64_t data_bytes = fixture.get_usage().backup_data_bytes;
  // The boundary lies within a block.
  move_data(*source, *fixture.shard, {kFile, kMiB + 7, UINT64_MAX});
  EXPECT_EQ(source->get_data_end(kFile), kMiB + 7);
  move_data(*source, *fixture.shard, {kFile, 0, kMiB + 7});
  EXPECT_EQ(source->get_data_end(kFile), 0);
  source.reset();
  fixture.finish_background_work();
  EXPECT_EQ(fixture.get_usage().backup_data_bytes, data_bytes);
  fixture.expect_file_contents(kFile, size);
  fixture.erase_file(kFile);
  fixture.finish_background_work();
  EXPECT_EQ(fixture.get_usage().used.total_bytes, 0);
}

TEST(StoreTest, BorrowedMemoryHoldsDataUntilItIsReturned) {
  StoreFixture fixture(kTieredOptions);
  fixture.store->set_borrowed_memory(8 * kMiB);
  fixture.write_file(*fixture.shard, kFile, 20 * kMiB);
  EXPECT_GE(fixture.get_usage().memory_used_bytes, 20 * kMiB);
  fixture.store->set_borrowed_memory(0);
  fixture.executor.run_task(fixture.store->wait_for_memory());
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kTieredOptions.memory_bytes);
  fixture.expect_file_contents(kFile, 20 * kMiB);
}

TEST(StoreTest, LendsTheHeadroomWhileTheDiskHasSpace) {
  StoreFixture fixture({.memory_bytes = 8 * kMiB, .disk_bytes = 16 * kMiB});
  const auto try_lend = [&](LoanPurpose purpose) {
    return fixture.store->try_lend_memory(purpose, 200 * kKiB);
  };
  fixture.write_file(*fixture.shard, FileId{fixture.file_count++}, 10 * kMiB);
  fixture.finish_background_work();
  std::optional<Credit> loan = try_lend(LoanPurpose::kReadahead);
  EXPECT_TRUE(loan);
  EXPECT_FALSE(try_lend(LoanPurpose::kReadahead));
  EXPECT_TRUE(try_lend(LoanPurpose::kReply));
  loan.reset();
  fixture.write_file(*fixture.shard, FileId{fixture.file_count++}, 12 * kMiB);
  fixture.finish_background_work();
  EXPECT_FALSE(try_lend(LoanPurpose::kReadahead));
}

TEST(StoreTest, WritersDoNotFillLentMemory) {
  StoreFixture fixture({.memory_bytes = 8 * kMiB, .disk_bytes = 64 * kMiB});
  const std::optional<Credit> loan =
      fixture.store->try_lend_memory(LoanPurpose::kReply, 256 * kKiB);
  ASSERT_TRUE(loan);
  const uint64_t limit = compute_tier_limits({8 * kMiB, 64 * kMiB}).memory_bytes - 256 * kKiB;
  while (fixture.file_count < 200) {
    fixture.write_file(*fixture.shard, FileId{fixture.file_count++}, 64 * kKiB);
    ASSERT_LE(fixture.get_usage().memory_used_bytes, limit);
  }
}

TEST(StoreTest, SmallBlocksArePackedOnDisk) {
  StoreFixture fixture(kTieredOptions);
  EXPECT_GE(fixture.fill_store(9000), fixture.get_usage().capacity.total_bytes * 92 / 100);
  fixture.expect_file_contents(FileId{1}, 9000);
  EXPECT_EQ(fixture.disk.get_statistics().read_bytes, 3 * kDiskAlignment);
}

TEST(StoreTest, DiskReadsAreFewAndSmall) {
  StoreFixture fixture(kTieredOptions);
  fixture.fill_store(kProjectionSize);
  const DiskStatistics& statistics = fixture.disk.get_statistics();
  EXPECT_GE(statistics.written_bytes / statistics.write_count, 800 * kKiB);
  ASSERT_TRUE(fixture.read_range({FileId{1}, 100'000, 148'000}));
  EXPECT_EQ(statistics.read_bytes, 4 * kBlockSize);
  ASSERT_TRUE(fixture.read_range({FileId{1}, kMiB, 2 * kMiB}));
  EXPECT_EQ(statistics.read_count, 2);
}

TEST(StoreTest, FragmentedFreeSpaceHoldsLargeFiles) {
  StoreFixture fixture(kTieredOptions);
  const uint64_t freed_bytes = fixture.fill_store(kBlockSize) / 2;
  for (uint64_t index = 0; index < fixture.file_count; index += 2) fixture.erase_file({index});
  const FileId first_large_file{fixture.file_count};
  EXPECT_GE(fixture.fill_store(kMiB), freed_bytes - kMiB);
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kTieredOptions.memory_bytes);
  fixture.expect_file_contents(first_large_file, kMiB);
}

TEST(StoreTest, BackupCopiesSpillFirstWhileTheDiskKeepsUp) {
  StoreFixture fixture(kTieredOptions);
  fixture.write_file(*fixture.shard, kFile, 8 * kMiB);
  fixture.shard->set_primary(true);
  const auto backup = fixture.store->create_shard_store();
  for (uint64_t index = 0; index < 48; ++index) {
    ASSERT_EQ(fixture.write_file(*backup, FileId{index}, kMiB / 2), kMiB / 2);
    fixture.finish_background_work();
  }
  fixture.expect_file_contents(kFile, 8 * kMiB);
  EXPECT_EQ(fixture.disk.get_statistics().read_count, 0);
}

TEST(StoreTest, ReportsTheDataOfPrimaryAndBackupCopiesInBothTiers) {
  StoreFixture fixture(kTieredOptions);
  fixture.write_file(*fixture.shard, kFile, 8 * kMiB);
  fixture.shard->set_primary(true);
  fixture.write_file(*fixture.shard, kFile, 100);
  EXPECT_TRUE(fixture.shard->is_resident({kFile, 0, 8 * kMiB}));
  const auto backup = fixture.store->create_shard_store();
  fixture.write_file(*backup, kFile, 24 * kMiB);
  backup->erase_range({kFile, 10, 2 * kMiB + 10});
  EXPECT_FALSE(backup->is_resident({kFile, 0, 24 * kMiB}));
  EXPECT_EQ(fixture.get_usage().primary_data_bytes, 8 * kMiB);
  EXPECT_EQ(fixture.get_usage().backup_data_bytes, 22 * kMiB);
  fixture.shard = nullptr;
  EXPECT_EQ(fixture.get_usage().primary_data_bytes, 0);
}

TEST(StoreTest, BlocksThatWereWrittenAheadAreReadFromMemoryAndCountOnce) {
  StoreFixture fixture(kTieredOptions);
  fixture.write_file(*fixture.shard, kFile, 3 * kMiB);
  fixture.finish_background_work();
  EXPECT_EQ(fixture.disk.get_statistics().write_count, 0);
  fixture.write_file(*fixture.shard, kFile, 12 * kMiB);
  fixture.finish_background_work();
  EXPECT_GE(fixture.disk.get_statistics().written_bytes, 8 * kMiB);
  EXPECT_LT(fixture.get_usage().used.total_bytes, 13 * kMiB);
  fixture.expect_file_contents(kFile, 12 * kMiB);
  EXPECT_EQ(fixture.disk.get_statistics().read_count, 0);
}

TEST(StoreTest, BurstTakesTheMemoryOfCleanBlocksWithoutWaitingForTheDisk) {
  StoreFixture fixture(kTieredOptions);
  fixture.write_file(*fixture.shard, kFile, 12 * kMiB);
  fixture.finish_background_work();
  fixture.disk.set_faults({.is_hung = true});
  fixture.write_file(*fixture.shard, FileId{1}, 10 * kMiB);
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kTieredOptions.memory_bytes);
  fixture.disk.set_faults({});
  fixture.expect_file_contents(kFile, 12 * kMiB);
}

TEST(StoreTest, RecentlyReadDataStaysInMemory) {
  StoreFixture fixture(kTieredOptions);
  fixture.write_file(*fixture.shard, kFile, kMiB);
  for (uint64_t index = 0; index < 32; ++index) {
    fixture.write_file(*fixture.shard, FileId{index}, kMiB);
    ASSERT_TRUE(fixture.read_range({kFile, 0, 1}));
  }
  EXPECT_GT(fixture.get_usage().disk_used_bytes, 0);
  EXPECT_EQ(fixture.disk.get_statistics().read_count, 0);
}

TEST(StoreTest, StridedFragmentsStayWithinTheirSpaceEstimates) {
  constexpr size_t kFragmentCount = 70'000;
  constexpr uint64_t kStride = 14;
  StoreFixture fixture({.memory_bytes = 64 * kMiB});
  const uint64_t empty_bytes = fixture.get_usage().used.total_bytes;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    BlockList blocks = make_blocks(index * kStride, Bytes(1));
    const uint64_t limit =
        fixture.get_usage().used.total_bytes + estimate_block_space(blocks).total_bytes;
    fixture.shard->write_blocks(kFile, std::move(blocks));
    ASSERT_LE(fixture.get_usage().used.total_bytes, limit) << "fragment " << index;
  }
  EXPECT_EQ(fixture.read_range({kFile, 0, kMiB})->size(), kFragmentCount);
  EXPECT_LE(fixture.get_usage().used.total_bytes,
            empty_bytes + fixture.shard->estimate_copy_space().total_bytes);
  fixture.erase_file(kFile);
  EXPECT_EQ(fixture.get_usage().used.total_bytes, empty_bytes);
}

TEST(StoreTest, SpillOfStridedBytesTakesLinearTime) {
  StoreFixture fixture(kTieredOptions);
  const std::clock_t start_time = std::clock();
  BlockList blocks;
  for (uint64_t offset = 0; offset < 256 * kKiB; offset += 2) {
    append_blocks(blocks, make_blocks(offset, Bytes(1)));
  }
  fixture.write_file(*fixture.shard, FileId{1}, 20 * kMiB);
  const std::clock_t creation_time = std::clock() - start_time;
  fixture.shard->write_blocks(kFile, std::move(blocks));
  fixture.write_file(*fixture.shard, FileId{2}, 20 * kMiB);
  ASSERT_FALSE(fixture.shard->is_resident({kFile, 255 * kKiB, 256 * kKiB}));
  // A cost that is quadratic in the extents of a block exceeds this tolerance many times.
  EXPECT_LT(std::clock() - start_time, 20 * creation_time);
}

TEST(StoreTest, MetadataPushesDataToDisk) {
  StoreFixture fixture(kSmallOptions);
  fixture.write_file(*fixture.shard, kFile, 3 * kMiB);
  const std::string value(1000, 'v');
  for (int index = 1000; fixture.has_space(estimate_record_space("1000", value)); ++index) {
    fixture.shard->put_record(std::to_string(index), value);
  }
  fixture.finish_background_work();
  EXPECT_GE(fixture.get_usage().used.metadata_bytes, kSmallOptions.memory_bytes * 85 / 100);
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kSmallOptions.memory_bytes);
  fixture.expect_file_contents(kFile, 3 * kMiB);
}

TEST(StoreTest, SplitBlockIsChargedOnceUntilItsLastPartIsErased) {
  StoreFixture fixture({kMiB, 0});
  fixture.write_file(*fixture.shard, kFile, kBlockSize);
  for (const FileRange range : {FileRange{kFile, 100, 200}, FileRange{kFile, 0, 100}}) {
    fixture.shard->erase_range(range);
    const Space used = fixture.get_usage().used;
    EXPECT_EQ(used.total_bytes - used.metadata_bytes, kBlockSize);
  }
  fixture.erase_file(kFile);
  EXPECT_EQ(fixture.get_usage().used.total_bytes, 0);
}

TEST(StoreTest, SmallAppendsAreMerged) {
  StoreFixture fixture(kSmallOptions);
  fixture.write_file(*fixture.shard, kFile, kMiB, 100);
  fixture.finish_background_work();
  EXPECT_LE(fixture.read_range({kFile, 0, kMiB})->size(), 2 * kMiB / kBlockSize);
  EXPECT_LE(fixture.get_usage().used.total_bytes, kMiB * 102 / 100);
  fixture.expect_file_contents(kFile, kMiB);
}

TEST(StoreTest, MergeDoesNotHideCorruption) {
  StoreFixture fixture(kSmallOptions);
  for (uint64_t offset = 0; offset < kBlockSize; offset += 128) {
    BlockList blocks = make_blocks(offset, make_random_bytes(128, offset));
    if (offset == 256) *blocks.front().buffer.data() ^= std::byte{1};
    fixture.shard->write_blocks(kFile, std::move(blocks));
    fixture.finish_background_work();
  }
  EXPECT_FALSE(verify_blocks(*fixture.read_range({kFile, 256, 257})));
}

TEST(StoreTest, RewriteRepairsUnreadableAndCorruptBlocks) {
  StoreFixture fixture(kSmallOptions);
  fixture.write_file(*fixture.shard, kFile, 6 * kMiB);
  fixture.finish_background_work();
  const FileRange range{kFile, 0, 6 * kMiB};
  fixture.disk.set_faults({.read_error_probability = 1});
  EXPECT_EQ(fixture.read_range(range).get_code(), EIO);
  fixture.disk.set_faults({.read_bit_flip_probability = 1});
  EXPECT_FALSE(verify_blocks(*fixture.read_range(range)));
  fixture.disk.set_faults({});
  fixture.expect_file_contents(kFile, 6 * kMiB);

  // Some of the bits belong to clean blocks, which are read from RAM.
  for (int index = 0; index < 20; ++index) fixture.disk.flip_stored_bit();
  EXPECT_FALSE(verify_blocks(*fixture.read_range(range)));
  fixture.write_file(*fixture.shard, kFile, 6 * kMiB);
  fixture.expect_file_contents(kFile, 6 * kMiB);
}

TEST(StoreTest, FailingDiskShrinksTheCapacityUntilItRecovers) {
  StoreFixture fixture(kSmallOptions);
  const uint64_t full_capacity = fixture.get_usage().capacity.total_bytes;
  fixture.disk.set_faults({.write_error_probability = 1});
  const uint64_t size = fixture.write_file(*fixture.shard, kFile, 8 * kMiB, 64 * kKiB);
  fixture.finish_background_work();
  EXPECT_LE(fixture.get_usage().capacity.total_bytes, kSmallOptions.memory_bytes);
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kSmallOptions.memory_bytes);
  fixture.expect_file_contents(kFile, size);

  fixture.disk.set_faults({});
  fixture.finish_background_work();
  EXPECT_EQ(fixture.get_usage().capacity.total_bytes, full_capacity);
  EXPECT_GE(fixture.fill_store(kMiB), 11 * kMiB);
  fixture.expect_file_contents(kFile, size);
}

TEST(StoreTest, DiskThatFillsEarlyKeepsItsWrittenSpaceUsable) {
  StoreFixture fixture(kSmallOptions);
  fixture.disk.set_faults({.available_bytes = 5 * kMiB + 300 * kKiB});
  for (int round = 0; round < 2; ++round) {
    const uint64_t size = fixture.write_file(*fixture.shard, kFile, 12 * kMiB, 64 * kKiB);
    fixture.finish_background_work();
    EXPECT_GE(size, 8 * kMiB);
    EXPECT_LT(fixture.get_usage().capacity.total_bytes, 10 * kMiB);
    EXPECT_LE(fixture.get_usage().memory_used_bytes, kSmallOptions.memory_bytes);
    fixture.expect_file_contents(kFile, size);
    fixture.erase_file(kFile);
  }
}

Task<> append_after_memory_wait(Store& store, uint64_t writer, std::vector<uint64_t>& finished) {
  co_await store.wait_for_memory();
  finished.push_back(writer);
}

TEST(StoreTest, HungDiskIsReportedAndWritersResumeInOrder) {
  StoreFixture fixture(kSmallOptions);
  fixture.write_file(*fixture.shard, kFile, 3 * kMiB);
  fixture.disk.set_faults({.is_hung = true});
  std::vector<uint64_t> finished;
  for (uint64_t writer = 0; writer < 4; ++writer) {
    fixture.shard->write_blocks(FileId{writer}, make_blocks(0, Bytes(kMiB)));
    fixture.executor.spawn(append_after_memory_wait(*fixture.store, writer, finished));
  }
  EXPECT_EQ(fixture.store->get_disk_health().state, DiskState::kHealthy);
  fixture.simulation.run_for(6s);
  EXPECT_EQ(fixture.store->get_disk_health().state, DiskState::kStalled);
  EXPECT_TRUE(finished.empty());

  fixture.disk.set_faults({});
  ASSERT_TRUE(fixture.simulation.run_until([&] { return !finished.empty(); }, 1s));
  EXPECT_GT(fixture.get_usage().memory_used_bytes, kSmallOptions.memory_bytes);
  fixture.finish_background_work();
  EXPECT_EQ(finished, (std::vector<uint64_t>{0, 1, 2, 3}));
  EXPECT_EQ(fixture.store->get_disk_health().state, DiskState::kHealthy);
}

}  // namespace
}  // namespace mayfly
