#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr StoreOptions kOptions{32 * kMiB, 128 * kMiB};
constexpr FileId kFile{1};
constexpr FileId kSecondFile{2};

TEST(WriteAheadTest, EndsOnceItsBlocksHaveBeenDeletedUnused) {
  StoreFixture fixture(kOptions);
  const auto write_and_erase = [&] {
    const uint64_t old_written_bytes = fixture.disk.get_statistics().written_bytes;
    fixture.write_file(*fixture.shard, kFile, 24 * kMiB);
    fixture.finish_background_work();
    fixture.erase_file(kFile);
    return fixture.disk.get_statistics().written_bytes - old_written_bytes;
  };
  EXPECT_GE(write_and_erase(), 16 * kMiB);
  EXPECT_EQ(write_and_erase(), 0);
}

TEST(WriteAheadTest, StoreThatHasOverflowedTakesABurstOfNearlyItsMemory) {
  StoreFixture fixture(kOptions);
  fixture.write_file(*fixture.shard, kFile, 48 * kMiB);
  fixture.finish_background_work();
  fixture.disk.set_faults({.is_hung = true});
  const Bytes bytes(kMiB);
  for (uint64_t offset = 0; offset < 27 * kMiB; offset += kMiB)
    fixture.shard->write_blocks(kSecondFile, make_blocks(offset, bytes));
  EXPECT_LE(fixture.get_usage().memory_used_bytes, kOptions.memory_bytes);
}

/// Returns the bytes that are written ahead during 100 ms of continual calls of `read_blocks`.
uint64_t measure_write_ahead(decltype(&ShardStore::read_blocks) read_blocks) {
  StoreFixture fixture(kOptions);
  fixture.write_file(*fixture.shard, kFile, 48 * kMiB);
  fixture.finish_background_work();
  const uint64_t old_written_bytes = fixture.disk.get_statistics().written_bytes;
  fixture.disk.set_faults({.min_latency = 15ms, .max_latency = 15ms});
  const auto read_continually = [&]() -> Task<> {
    for (uint64_t offset = 0;; offset += kBlockSize)
      EXPECT_TRUE(co_await (*fixture.shard.*read_blocks)({kFile, offset, offset + 1}));
  };
  fixture.executor.spawn(read_continually());
  fixture.write_file(*fixture.shard, kSecondFile, 8 * kMiB);
  fixture.simulation.run_for(100ms);
  return fixture.disk.get_statistics().written_bytes - old_written_bytes;
}

TEST(WriteAheadTest, YieldsToReadsButNotToTheScrubber) {
  EXPECT_EQ(measure_write_ahead(&ShardStore::read_blocks), 0);
  EXPECT_GT(measure_write_ahead(&ShardStore::read_disk_blocks), 0);
}

}  // namespace
}  // namespace mayfly
