#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr StoreOptions kOptions{16 * kMiB, 128 * kMiB};
constexpr FileId kColdFile{1};
constexpr FileId kRecentFile{2};
constexpr uint64_t kFileSize = 24 * kMiB;

/// `kColdFile` is only on the disk, and `kRecentFile` fills the RAM.
class ReadCacheTest : public testing::Test, protected StoreFixture {
 protected:
  ReadCacheTest() : StoreFixture(kOptions) {
    shard->set_primary(true);
    write_file(*shard, kColdFile, kFileSize);
    write_file(*shard, kRecentFile, kFileSize);
    finish_background_work();
  }

  /// Reads the start of `kColdFile`, and returns how many bytes came from the disk.
  uint64_t read_cold_file(uint64_t length) {
    const uint64_t old_read_bytes = disk.get_statistics().read_bytes;
    for (uint64_t offset = 0; offset < length; offset += kMiB / 4) {
      EXPECT_TRUE(read_range({kColdFile, offset, std::min(offset + kMiB / 4, length)}));
      EXPECT_LE(get_usage().memory_used_bytes, kOptions.memory_bytes);
    }
    return disk.get_statistics().read_bytes - old_read_bytes;
  }
};

TEST_F(ReadCacheTest, ThirdReadDisplacesOtherData) {
  const uint64_t used_bytes = get_usage().used.total_bytes;
  for (int pass = 0; pass < 3; ++pass) EXPECT_EQ(read_cold_file(4 * kMiB), 4 * kMiB);
  EXPECT_EQ(read_cold_file(4 * kMiB), 0);
  EXPECT_EQ(get_usage().used.total_bytes, used_bytes);
  expect_file_contents(kColdFile, kFileSize);
  expect_file_contents(kRecentFile, kFileSize);
}

TEST_F(ReadCacheTest, SecondReadTakesFreeMemory) {
  erase_file(kRecentFile);
  for (int pass = 0; pass < 2; ++pass) EXPECT_EQ(read_cold_file(10 * kMiB), 10 * kMiB);
  EXPECT_EQ(read_cold_file(10 * kMiB), 0);
}

TEST_F(ReadCacheTest, RepeatedScansBeyondMemoryDisplaceNothing) {
  const uint64_t memory_used_bytes = get_usage().memory_used_bytes;
  for (int pass = 0; pass < 5; ++pass) EXPECT_EQ(read_cold_file(kFileSize), kFileSize);
  EXPECT_EQ(get_usage().memory_used_bytes, memory_used_bytes);
  EXPECT_TRUE(shard->is_resident({kRecentFile, 12 * kMiB, kFileSize}));
}

TEST_F(ReadCacheTest, WrongTransferIsNotCached) {
  disk.set_faults({.read_bit_flip_probability = 1});
  for (int pass = 0; pass < 5; ++pass) EXPECT_EQ(read_cold_file(kBlockSize), kBlockSize);
  disk.set_faults({});
  expect_file_contents(kColdFile, kFileSize);
}

TEST_F(ReadCacheTest, ReadDoesNotCacheABlockThatWasReplacedMeanwhile) {
  for (int pass = 0; pass < 2; ++pass) read_cold_file(kBlockSize);
  Task<Result<BlockList>> old_read = shard->read_blocks({kColdFile, 0, kBlockSize});
  const Bytes expected = make_random_bytes(kBlockSize, 7);
  shard->write_blocks(kColdFile, make_blocks(0, expected));
  write_file(*shard, kRecentFile, kFileSize);
  ASSERT_FALSE(shard->is_resident({kColdFile, 0, kBlockSize}));
  ASSERT_TRUE(executor.run_task(std::move(old_read)));
  Bytes actual(kBlockSize);
  copy_blocks(*read_range({kColdFile, 0, kBlockSize}), 0, actual);
  EXPECT_TRUE(actual == expected);
}

}  // namespace
}  // namespace mayfly
