#include "metadata/files/relay_table.h"

#include <numeric>

#include <gmock/gmock.h>

namespace mayfly {
namespace {

class RelayTableTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 256;
  static constexpr FileRange kRegion{FileId{7}, 0, kRelayRegionSize};

  static View make_view() {
    std::vector<uint32_t> domain_ids(kNodeCount);
    std::iota(domain_ids.begin(), domain_ids.end(), 0);
    return {domain_ids, kNodeCount};
  }

  RelayPlan request_plan(uint32_t rank, uint8_t child_count, FileRange range = kRegion,
                         uint64_t version = 1) {
    return table.assign_relays(view, {rank}, {range, version, child_count});
  }

  const View view = make_view();
  RelayTable table;
};

TEST_F(RelayTableTest, TreeHasBoundedFanOutAndDepth) {
  for (const uint8_t offer : {1, 2}) {
    std::vector<uint32_t> child_counts(kNodeCount);
    std::vector<uint32_t> depths(kNodeCount);
    for (uint32_t rank = 0; rank < kNodeCount; ++rank) {
      const RelayPlan plan = request_plan(rank, offer, kRegion, offer);
      ASSERT_EQ(plan.has_relays(), rank >= 2);
      if (rank < 2) continue;
      const uint32_t parent = plan.sources.front().relays.front().value;
      ++child_counts[parent];
      depths[rank] = depths[parent] + 1;
    }
    EXPECT_EQ(std::ranges::max(child_counts), 2);
    EXPECT_LE(std::ranges::max(depths), offer == 2 ? 13 : 45);
  }
}

TEST_F(RelayTableTest, ReaderWithoutAnOfferNeitherBecomesARelayNorUsesOneUp) {
  for (const uint32_t rank : {0, 1}) request_plan(rank, 2);
  for (const uint32_t rank : {2, 3, 4}) EXPECT_FALSE(request_plan(rank, 0).is_relay);
  for (const uint32_t rank : {5, 6})
    EXPECT_EQ(request_plan(rank, 2).sources.front().relays.front(), NodeId{1});
}

TEST_F(RelayTableTest, OnlyTheBlocksThatARelayHasAreAssignedToIt) {
  const FileRange middle{kRegion.file, 8 * kBlockSize, 40 * kBlockSize};
  for (const uint32_t rank : {0, 1}) request_plan(rank, 2, middle);
  const RelayPlan plan = request_plan(2, 2, {kRegion.file, 0, kRelayRegionSize - 5});
  ASSERT_EQ(plan.sources.size(), 3);
  EXPECT_THAT(plan.sources[0].relays, testing::IsEmpty());
  EXPECT_EQ(plan.sources[1].range, (ByteRange{middle.begin, middle.end}));
  EXPECT_THAT(plan.sources[1].relays, testing::ElementsAre(NodeId{1}));
  EXPECT_EQ(plan.sources[2].range, (ByteRange{middle.end, kRelayRegionSize - 5}));
  EXPECT_FALSE(request_plan(3, 2, middle, /*version=*/2).has_relays());
}

}  // namespace
}  // namespace mayfly
