#include "frontend/fuse/page_cache/served_pages.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr FileId kFile = {7};

Page make_page(size_t value) { return Page(get_page_size(), static_cast<std::byte>(value)); }

class ServedPagesTest : public testing::Test {
 protected:
  const uint64_t segment_size = ServedPages::kSegmentPageCount * get_page_size();
  ServedPages pages{16 * get_page_size()};
};

TEST_F(ServedPagesTest, KeepsChecksumsAndZeroPagesBeyondTheCopies) {
  for (size_t index = 0; index < 100; ++index) {
    pages.add_page(kFile, index * get_page_size(), make_page(index));
  }
  EXPECT_EQ(pages.find_checksum(kFile, get_page_size()), hash_page(make_page(1)));
  EXPECT_EQ(pages.find_checksum(kFile, 100 * get_page_size()), std::nullopt);
  EXPECT_EQ(pages.find_contents(hash_page(make_page(0))), make_page(0));
  EXPECT_EQ(pages.find_contents(hash_page(make_page(1))), std::nullopt);
  EXPECT_EQ(pages.find_contents(hash_page(make_page(99))), make_page(99));
}

TEST_F(ServedPagesTest, EvictsTheLeastRecentlyServedSegmentDespiteItsWriteback) {
  for (uint64_t offset = 0; !pages.is_full(); offset += segment_size) {
    pages.add_page(kFile, offset, make_page(1));
  }
  pages.add_page(kFile, 0, make_page(1));
  const FileRange range = pages.begin_eviction();
  EXPECT_EQ(range.begin, segment_size);
  pages.update_page(kFile, range.begin, make_page(2));
  pages.finish_eviction(range);
  EXPECT_FALSE(pages.is_full());
  EXPECT_TRUE(pages.begin_removal().contains(kFile));
  EXPECT_EQ(pages.find_checksum(kFile, range.begin), hash_page(make_page(2)));
  pages.finish_removal();
  EXPECT_EQ(pages.find_checksum(kFile, range.begin), std::nullopt);
  EXPECT_FALSE(pages.is_full());
}

TEST_F(ServedPagesTest, KeepsASegmentThatIsServedDuringItsEviction) {
  pages.add_page(kFile, 0, make_page(1));
  const FileRange range = pages.begin_eviction();
  pages.add_page(kFile, 0, make_page(2));
  pages.finish_eviction(range);
  EXPECT_EQ(pages.find_checksum(kFile, 0), hash_page(make_page(2)));
}

TEST_F(ServedPagesTest, EvictsTheCopiesOfAClosedFileAndThenThoseOfTheLargestOne) {
  const auto add_pages = [&](FileId file, size_t first_value, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      pages.add_page(file, index * get_page_size(), make_page(first_value + index));
    }
  };
  add_pages(kFile, 1, 2);
  add_pages({8}, 10, 100);
  pages.remove_file({8});
  add_pages({9}, 200, 10);
  for (const size_t value : {1, 2, 200, 209}) {
    EXPECT_EQ(pages.find_contents(hash_page(make_page(value))), make_page(value));
  }
}

TEST_F(ServedPagesTest, EvictsASegmentInUseOnlyIfNearlyAllAre) {
  for (uint64_t offset = 0; !pages.is_full(); offset += segment_size) {
    pages.add_page(kFile, offset, make_page(1));
  }
  for (uint64_t offset = 0; !pages.is_mostly_in_use(); offset += segment_size) {
    const FileRange range = pages.begin_eviction();
    ASSERT_EQ(range.begin, offset);
    pages.postpone_eviction(range);
  }
  EXPECT_EQ(pages.begin_eviction().begin, 0);
}

TEST_F(ServedPagesTest, RemovesOnlyTheGivenFile) {
  for (const uint64_t id : {6, 7, 8}) pages.add_page({id}, segment_size, make_page(1));
  pages.remove_file({7});
  for (const uint64_t id : {6, 7, 8}) {
    EXPECT_EQ(pages.find_checksum({id}, segment_size).has_value(), id != 7);
  }
}

}  // namespace
}  // namespace mayfly
