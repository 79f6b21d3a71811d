#include "base/byte_range_set.h"

#include <gmock/gmock.h>

namespace mayfly {
namespace {

TEST(ByteRangeSetTest, MergesOverlappingAndAdjacentRanges) {
  ByteRangeSet ranges;
  for (const ByteRange range : {ByteRange{30, 40}, {0, 5}, {10, 20}, {20, 35}, {7, 7}, {9, 8}})
    ranges.add_range(range);
  EXPECT_THAT(ranges.get_ranges(), testing::ElementsAre(ByteRange{0, 5}, ByteRange{10, 40}));
}

TEST(ByteRangeSetTest, FillsTheShortestGapBeyondTheLimit) {
  ByteRangeSet ranges;
  for (uint64_t index = 0; index < ByteRangeSet::kMaxRangeCount; ++index)
    ranges.add_range({100 * index, 100 * index + 1});
  ranges.add_range({290, 291});
  ASSERT_EQ(ranges.get_ranges().size(), ByteRangeSet::kMaxRangeCount);
  EXPECT_EQ(ranges.get_ranges()[3], (ByteRange{290, 301}));
}

}  // namespace
}  // namespace mayfly
