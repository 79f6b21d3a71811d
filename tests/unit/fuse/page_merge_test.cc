#include "frontend/fuse/page_cache/page_merge.h"

#include <gmock/gmock.h>

namespace mayfly {
namespace {

using Range = ChangedRanges::Range;
using testing::ElementsAre;

Page make_page(std::string_view text) {
  const auto bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

bool can_reconstruct(std::string_view modified, std::string_view stored) {
  const Page base = make_page("abcdefgh");
  const auto result = reconstruct_base(hash_page(base), make_page(modified), make_page(stored));
  EXPECT_EQ(result.value_or(base), base);
  return result.has_value();
}

TEST(ReconstructBaseTest, SucceedsIfOneSideIsUnchanged) {
  EXPECT_TRUE(can_reconstruct("XbXdXfXh", "abcdefgh"));
  EXPECT_TRUE(can_reconstruct("abcdefgh", "aYcYeYgY"));
}

TEST(ReconstructBaseTest, SucceedsForChangesOnOppositeSides) {
  EXPECT_TRUE(can_reconstruct("XXXdefgh", "abcYYYYY"));
  EXPECT_TRUE(can_reconstruct("abcdeXgX", "YbYdefgh"));
}

TEST(ReconstructBaseTest, SucceedsForInterleavedChangesOfZeros) {
  using namespace std::string_view_literals;
  const Page base = make_page("a\0\0\0e\0\0\0"sv);
  EXPECT_EQ(
      reconstruct_base(hash_page(base), make_page("aX\0XeX\0\0"sv), make_page("a\0Y\0e\0Y\0"sv)),
      base);
}

TEST(ReconstructBaseTest, FailsForInterleavedOrOverlappingChanges) {
  EXPECT_FALSE(can_reconstruct("abcXXfgh", "YbcdefgY"));
  EXPECT_FALSE(can_reconstruct("XXXXefgh", "abcYYYYY"));
}

TEST(ChangedRangesTest, SpansShortGapsAndMasksThem) {
  ChangedRanges changes(70, 2);
  changes.compare_page(80, make_page("abcdefgh"), make_page("XbcXefgX"));
  const ByteMask mask = changes.get_mask().slice_range(80, 88);
  for (uint64_t offset = 60; offset < 100; ++offset) {
    EXPECT_EQ(mask.contains(offset), offset == 80 || offset == 83 || offset == 87) << offset;
  }
  EXPECT_THAT(changes.get_ranges(), ElementsAre(Range{80, 84}, Range{87, 88}));
}

TEST(ChangedRangesTest, JoinsAcrossPagesAndSkipsUnchangedOnes) {
  ChangedRanges changes(0, 0);
  const Page base = make_page("abcd");
  uint64_t offset = 0;
  for (const Page& modified : {make_page("abXX"), make_page("Xbcd"), base}) {
    changes.compare_page(offset, base, modified);
    offset += base.size();
  }
  EXPECT_THAT(changes.get_ranges(), ElementsAre(Range{2, 5}));
}

}  // namespace
}  // namespace mayfly
