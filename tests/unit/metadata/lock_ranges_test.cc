#include <array>

#include <gtest/gtest.h>

#include "metadata/locks/locks.h"
#include "support/simulation.h"

namespace mayfly {
namespace {

using ByteLocks = std::array<LockType, 24>;

void fill_range(ByteLocks& bytes, const LockRange& range) {
  std::fill(bytes.begin() + range.begin, bytes.begin() + range.end, range.type);
}

TEST(LockRangesTest, OverlayMatchesByteModelWithMaximalRanges) {
  Simulation simulation;
  ByteLocks expected{};
  std::vector<LockRange> ranges;
  for (int step = 0; step < 5000; ++step) {
    using enum LockType;
    const uint64_t begin = simulation.get_random_below(expected.size());
    const LockRange change{simulation.draw_element({kUnlocked, kShared, kExclusive}), begin,
                           simulation.draw_between(begin + 1, expected.size())};
    fill_range(expected, change);
    ranges = overlay_lock_range(ranges, change);

    ByteLocks actual{};
    LockRange previous{kUnlocked, 0, 0};
    for (const LockRange& range : ranges) {
      ASSERT_TRUE(range.is_valid() && range.type != kUnlocked);
      ASSERT_GE(range.begin, previous.end + (range.type == previous.type ? 1 : 0));
      fill_range(actual, range);
      previous = range;
    }
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace mayfly
