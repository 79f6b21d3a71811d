#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr StoreOptions kOptions{128 * kMiB, 4 * kGiB};
constexpr uint64_t kInput = 0;
constexpr uint64_t kIntermediates = 1000;
constexpr uint64_t kResults = 2000;
constexpr uint64_t kCheckpoints = 3000;
/// The nightly run's input is 0.7 times the RAM tier. Each file has 1 MiB.
constexpr uint64_t kInputCount = 80;

/// A node that stores as many backups as primaries, on a disk that is slower than the job.
class RetentionTest : public testing::Test, protected StoreFixture {
 protected:
  RetentionTest() : StoreFixture(kOptions) {
    shard->set_primary(true);
    disk.set_faults({.bytes_per_second = 100 * kMiB});
  }

  void write_files(uint64_t first, uint64_t count = 1) {
    for (uint64_t id = first; id < first + count; ++id) {
      for (ShardStore* copy : {shard.get(), backup.get()}) {
        copy->write_blocks(FileId{id}, blocks);
        executor.run_task(store->wait_for_memory());
      }
      EXPECT_LE(get_usage().memory_used_bytes, kOptions.memory_bytes);
    }
  }

  void read_files(uint64_t first, uint64_t count = 1) {
    for (uint64_t id = first; id < first + count; ++id) {
      miss_count += shard->is_resident({FileId{id}, 0, kMiB}) ? 0 : 1;
      EXPECT_TRUE(read_range({FileId{id}, 0, kMiB}));
    }
  }

  /// Each stage writes while it reads.
  void run_first_stage(uint64_t checkpoint_count = 0) {
    write_files(kInput, kInputCount);
    finish_background_work();
    for (uint64_t index = 0; index < kInputCount; ++index) {
      read_files(kInput + index);
      write_files(kIntermediates + 3 * index, 3);
      write_files(kCheckpoints + checkpoint_count * index, checkpoint_count);
    }
  }

  void run_second_stage() {
    for (uint64_t index = 0; index < kInputCount; ++index) {
      read_files(kIntermediates + 3 * index, 3);
      write_files(kResults + index);
    }
  }

  const BlockList blocks = make_blocks(0, Bytes(kMiB));
  const std::unique_ptr<ShardStore> backup = store->create_shard_store();
  uint64_t miss_count = 0;
};

TEST_F(RetentionTest, WritesDoNotEvictWhatIsReadNext) {
  run_first_stage();
  run_second_stage();
  EXPECT_LE(miss_count, 180);
}

TEST_F(RetentionTest, DataThatNobodyReadsTakesOnlyItsShare) {
  run_first_stage(/*checkpoint_count=*/1);
  run_second_stage();
  EXPECT_LE(miss_count, 235);
}

TEST_F(RetentionTest, GivesWayToDataThatIsReadRepeatedly) {
  run_first_stage();
  constexpr uint64_t kHotCount = 48;
  write_files(kCheckpoints, kHotCount);
  uint64_t hot_miss_count = 0;
  for (uint64_t index = 0; index < 3 * kInputCount; ++index) {
    write_files(kResults + index);
    read_files(kIntermediates + index);
    miss_count = 0;
    read_files(kCheckpoints + 4 * index % kHotCount, 4);
    hot_miss_count += miss_count;
  }
  EXPECT_LE(hot_miss_count, 150);
}

TEST_F(RetentionTest, EndsDuringWritesAlone) {
  run_first_stage();
  miss_count = 0;
  write_files(kResults, 240);
  read_files(kResults, 240);
  EXPECT_LE(miss_count, 135);
}

TEST_F(RetentionTest, RetainedBlocksLeaveMemoryIfTheDiskFails) {
  run_first_stage();
  finish_background_work();
  disk.set_faults({.write_error_probability = 1});
  write_files(kResults, 50);
  read_files(kIntermediates, 3 * kInputCount);
}

}  // namespace
}  // namespace mayfly
