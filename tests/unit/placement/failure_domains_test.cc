#include "cluster/placement/failure_domains.h"

#include <algorithm>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/planted_bug.h"
#include "cluster/placement/layout.h"
#include "cluster/placement/view.h"

namespace mayfly {
namespace {

using testing::IsEmpty;

View make_view(uint32_t node_count, uint32_t domain_size) {
  std::vector<uint32_t> domain_ids(node_count);
  for (uint32_t rank = 0; rank < node_count; ++rank) {
    domain_ids[rank] = make_domain_id(std::to_string(rank / domain_size));
  }
  return {domain_ids, kShardsPerNode * node_count};
}

void complete_backfills(View& view) {
  ViewChange change;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    change.synced.push_back({shard, view.get_epoch()});
  }
  view.apply_change(change);
}

std::vector<uint32_t> select_ranks(const FailureDomains& domains, size_t count,
                                   const std::vector<uint32_t>& evicted_ranks) {
  std::vector<uint32_t> ranks;
  const auto is_member = [&](NodeId node) {
    return std::ranges::count(evicted_ranks, node.value) == 0;
  };
  for (const NodeId node : domains.select_across_domains(count, is_member))
    ranks.push_back(node.value);
  return ranks;
}

TEST(FailureDomainsTest, SelectionTakesOneNodeOfEachDomainAndAppendsReplacements) {
  const FailureDomains domains({7, 7, 7, 7, 3, 3, 5, 5});
  EXPECT_EQ(select_ranks(domains, 3, {}), (std::vector<uint32_t>{0, 4, 6}));
  EXPECT_EQ(select_ranks(domains, 3, {0}), (std::vector<uint32_t>{4, 6, 1}));
  EXPECT_EQ(select_ranks(domains, 9, {1}), (std::vector<uint32_t>{0, 4, 6, 5, 7, 2, 3}));
}

TEST(FailureDomainsTest, SelectionSpansTwoDomainsWhileTwoHaveCandidates) {
  const FailureDomains domains({0, 0, 0, 0, 1, 1, 1, 1});
  EXPECT_EQ(select_ranks(domains, 3, {4, 5, 6}), (std::vector<uint32_t>{0, 1, 7}));
  EXPECT_EQ(select_ranks(domains, 3, {4, 5, 6, 7}), (std::vector<uint32_t>{0, 1, 2}));
}

/// Returns the number of shards whose copies share a chassis of eight ranks.
uint32_t count_same_chassis_shards(const View& view) {
  constexpr uint32_t kChassisSize = 8;
  uint32_t count = 0;
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const auto& [primary, backup, primary_since, state] = view.get_assignment(shard);
    if (primary.node.value / kChassisSize == backup.node.value / kChassisSize) ++count;
  }
  return count;
}

TEST(FailureDomainsTest, ChassisThatSpansTwoDomainsGetsNoShardTwice) {
  for (const std::string_view bug : {"neighbors_are_paired", ""}) {
    planted_bug = bug;
    View view = make_view(200, 25);
    for (uint32_t rank = 3; rank < view.get_node_count(); rank += 10) {
      view.apply_change({.evicted = {{rank}}});
      complete_backfills(view);
    }
    EXPECT_EQ(count_same_chassis_shards(view) == 0, bug.empty());
  }
}

// journal/bugs/core-chassis-straddles-default-blocks.md
TEST(ExpectedFailureTest, FirstViewOfASmallStoreSeparatesNeighbors) {
  const uint32_t shard_count = count_same_chassis_shards(make_view(72, 9));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shard_count, 0), "shard_count");
}

TEST(FailureDomainsTest, SuccessiveDomainLossesLoseNoShardAndKeepTheCopyCountsEven) {
  constexpr uint32_t kDomainSize = 32;
  View view = make_view(8 * kDomainSize, kDomainSize);
  for (const uint32_t domain : {0, 5, 2, 7, 1}) {
    // Leases expire one by one, so some new backups go to nodes that are already dead.
    for (uint32_t index = 0; index < kDomainSize; ++index) {
      view.apply_change({.evicted = {{domain * kDomainSize + index}}});
    }
    ASSERT_EQ(view.count_shards(ShardState::kWaiting), 0);
    complete_backfills(view);
    EXPECT_THAT(view.get_same_domain_shards(), IsEmpty());
    const double mean = 2.0 * view.get_shard_count() / view.get_member_count();
    for (const NodeId node : view.get_members()) {
      ASSERT_NEAR(view.count_copies(node), mean, 0.03 * mean) << "domain " << domain;
    }
  }
}

TEST(FailureDomainsTest, FirstViewOf256NodesPairsNoRanksWithin32OfEachOther) {
  const View view = make_view(256, 32);
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const auto& [primary, backup, primary_since, state] = view.get_assignment(shard);
    ASSERT_GE(std::abs(int64_t{primary.node.value} - backup.node.value), 32);
  }
}

TEST(FailureDomainsTest, LastDomainKeepsTwoCopiesAndCountsThem) {
  View view = make_view(6, 3);
  EXPECT_FALSE(view.has_dominant_domain());
  view.apply_change({.evicted = {{0}, {1}, {2}}});
  complete_backfills(view);
  EXPECT_TRUE(view.has_dominant_domain());
  EXPECT_EQ(view.count_shards(ShardState::kProtected), view.get_shard_count());
  EXPECT_EQ(view.get_same_domain_shards().size(), view.get_shard_count());
}

TEST(FailureDomainsTest, HandoverKeepsTheDomainsApart) {
  const View view({0, 0, 1, 1, 2, 2}, 1);
  ASSERT_EQ(view.get_assignment({0}).backup.node, NodeId{2});
  EXPECT_FALSE(view.can_apply_step({MigrationAction::kHandOver, {0}, {{3}, {1}}}));
  EXPECT_TRUE(view.can_apply_step({MigrationAction::kHandOver, {0}, {{1}, {1}}}));
}

TEST(FailureDomainsTest, NewIncarnationBringsItsOwnDomain) {
  View view({0, 1, 2, kExcludedDomainId}, 12);
  view.apply_change({.joined = {{.node = {3}, .incarnation = {1}, .domain_id = 1}}});
  view.apply_change({.evicted = {{0}}});
  complete_backfills(view);
  EXPECT_TRUE(view.get_domains().share_domain({1}, {3}));
  EXPECT_THAT(view.get_same_domain_shards(), IsEmpty());
}

}  // namespace
}  // namespace mayfly
