#include <gtest/gtest.h>

#include "base/planted_bug.h"
#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr StoreOptions kOptions{.memory_bytes = 8 * kMiB, .disk_bytes = 16 * kMiB};

/// Fills the store with files of `size` bytes, and erases 3 of each 4. Returns the erased bytes.
uint64_t fragment_store(StoreFixture& fixture, size_t size) {
  fixture.fill_store(size);
  fixture.finish_background_work();
  uint64_t erased_bytes = 0;
  for (uint64_t file = 0; file + 1 < fixture.file_count; ++file) {
    if (file % 4 == 0) continue;
    erased_bytes += fixture.shard->get_data_end(FileId{file});
    fixture.erase_file(FileId{file});
  }
  return erased_bytes;
}

TEST(CompactorTest, ReturnsTheDiskSpaceOfErasedSmallFiles) {
  for (const size_t size : {600, 2000, 9000}) {
    StoreFixture fixture(kOptions);
    const uint64_t erased_bytes = fragment_store(fixture, size);
    const uint64_t small_file_count = fixture.file_count - 1;
    fixture.simulation.run_for(60s);
    EXPECT_GE(fixture.fill_store(256 * kKiB), erased_bytes * 9 / 10) << size;
    for (uint64_t file = 0; file < small_file_count; file += 4) {
      const FileId id{file};
      if (fixture.shard->get_data_end(id) > 0) fixture.expect_file_contents(id, size);
    }
  }
}

TEST(CompactorTest, ReallocatesRecordsAndBuffersWithoutChangingThem) {
  StoreFixture fixture({.memory_bytes = 8 * kMiB});
  for (int index = 0; index < 2000; ++index) {
    fixture.shard->put_record(fmt::format("{:04}", index), fmt::to_string(index));
  }
  fixture.write_file(*fixture.shard, FileId{1 << 30}, 600);
  fragment_store(fixture, 600);
  const auto get_buffer = [&] {
    return fixture.read_range({FileId{1 << 30}, 0, 600})->front().buffer;
  };
  const Buffer old_buffer = get_buffer();
  const uint64_t used_bytes = fixture.get_usage().used.total_bytes;
  fixture.simulation.run_for(10s);
  EXPECT_NE(get_buffer().data(), old_buffer.data());
  EXPECT_EQ(fixture.get_usage().used.total_bytes, used_bytes);
  fixture.expect_file_contents(FileId{1 << 30}, 600);
  int count = 0;
  fixture.shard->scan_records("", [&](std::string_view key, std::string_view value) {
    EXPECT_EQ(key, fmt::format("{:04}", count));
    EXPECT_EQ(value, fmt::to_string(count++));
    return true;
  });
  EXPECT_EQ(count, 2000);
}

TEST(CompactorTest, DoesNotRestoreDataThatIsErasedDuringItsRead) {
  const auto scenario = [](std::string_view bug) {
    planted_bug = bug;
    StoreFixture fixture(kOptions);
    fragment_store(fixture, 2000);
    fixture.disk.set_faults({.is_hung = true});
    fixture.simulation.run_for(2s);
    for (uint64_t file = 0; file < fixture.file_count; ++file) fixture.erase_file(FileId{file});
    fixture.disk.set_faults({});
    fixture.simulation.run_for(10s);
    planted_bug = {};
    return fixture.shard->find_next_range({}, 0, kMiB).has_value();
  };
  EXPECT_FALSE(scenario(""));
  EXPECT_TRUE(scenario("compaction_overwrites_mutation"));
}

}  // namespace
}  // namespace mayfly
