#include "fs/cache/region_usage.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

class RegionUsageTest : public testing::Test {
 protected:
  void read_files(size_t file_count, uint64_t length) {
    for (size_t index = 0; index < file_count; ++index) {
      ++file.id.value;
      usage.record_read(file, {0, length}, now);
    }
  }

  RegionUsage usage;
  Attributes file{.size = kRelayRegionSize - 100};
  TimePoint now;
};

TEST_F(RegionUsageTest, OnlyRegionsThatAreNearlyAllReadAreDense) {
  read_files(32, 56 * kBlockSize);
  EXPECT_FALSE(usage.is_dense());
  read_files(32, 57 * kBlockSize);
  EXPECT_TRUE(usage.is_dense());
}

TEST_F(RegionUsageTest, EarlierPhaseDoesNotCount) {
  read_files(32, file.size);
  read_files(1, kBlockSize);
  EXPECT_TRUE(usage.is_dense());
  now += 2s;
  read_files(1, kBlockSize);
  EXPECT_FALSE(usage.is_dense());
}

}  // namespace
}  // namespace mayfly
