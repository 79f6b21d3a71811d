#include "store_fixture.h"

namespace mayfly {
namespace {

class CopyReclaimerTest : public testing::Test {
 protected:
  /// Fills the shard copy and drops it. Returns the bytes that it used.
  uint64_t drop_copy(uint64_t file_count) {
    for (uint64_t index = 0; index < file_count; ++index) {
      fixture.shard->put_record(std::to_string(index), "value");
      fixture.write_file(*fixture.shard, FileId{index}, 100);
    }
    const uint64_t used_bytes = get_used_bytes();
    fixture.shard.reset();
    return used_bytes;
  }

  uint64_t get_used_bytes() const { return fixture.get_usage().used.total_bytes; }

  StoreFixture fixture{{3 * kMiB, 64 * kMiB}};
};

TEST_F(CopyReclaimerTest, SmallCopyIsFreedAtOnce) {
  drop_copy(100);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(CopyReclaimerTest, LargeCopyIsFreedInSteps) {
  const uint64_t used_bytes = drop_copy(10'000);
  EXPECT_GT(get_used_bytes(), used_bytes * 8 / 10);
  EXPECT_GT(fixture.get_usage().disk_used_bytes, 0);
  fixture.finish_background_work();
  EXPECT_EQ(get_used_bytes(), 0);
}

}  // namespace
}  // namespace mayfly
