#include <algorithm>
#include <map>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "cluster/placement/layout.h"
#include "cluster/placement/view.h"

namespace mayfly {
namespace {

using testing::_;
using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Pair;

View make_view(uint32_t node_count, uint32_t nodes_per_domain) {
  std::vector<uint32_t> domain_ids(node_count);
  for (uint32_t rank = 0; rank < node_count; ++rank) domain_ids[rank] = rank / nodes_per_domain;
  return {domain_ids, kShardsPerNode * node_count};
}

std::set<NodeId> find_peers(const View& view, NodeId node) {
  std::set<NodeId> peers;
  for (uint32_t index = 0; index < view.get_shard_count(); ++index) {
    const ShardAssignment& assignment = view.get_assignment({index});
    if (assignment.primary.node == node) peers.insert(assignment.backup.node);
    if (assignment.backup.node == node) peers.insert(assignment.primary.node);
  }
  return peers;
}

/// Evicts `node` and completes the backfill. Returns the number of new copies on each node.
std::map<NodeId, int> evict_and_protect(View& view, NodeId node) {
  std::map<NodeId, int> new_copy_counts;
  ViewChange completion;
  for (const ShardId shard : view.apply_change({.evicted = {node}})) {
    ++new_copy_counts[view.get_assignment(shard).backup.node];
    completion.synced.push_back({shard, view.get_epoch()});
  }
  view.apply_change(completion);
  return new_copy_counts;
}

RC_GTEST_PROP(BalanceTest, FirstViewHasEqualCountsAndTheFewestSameDomainPairs, ()) {
  const int node_count = *rc::gen::inRange(2, 40);
  const int round_count = *rc::gen::inRange(1, 70);
  const auto domain_ids = *rc::gen::container<std::vector<uint32_t>>(
      node_count, rc::gen::inRange(0U, *rc::gen::element(1U, 2U, 3U, 50U)));
  const View view(domain_ids, node_count * round_count);
  std::vector<int> primary_counts(node_count);
  std::vector<int> backup_counts(node_count);
  int same_domain_count = 0;
  for (uint32_t index = 0; index < view.get_shard_count(); ++index) {
    const NodeId primary = view.get_assignment({index}).primary.node;
    const NodeId backup = view.get_assignment({index}).backup.node;
    RC_ASSERT(primary != backup);
    ++primary_counts[primary.value];
    ++backup_counts[backup.value];
    if (view.get_domains().get_domain_id(primary) == view.get_domains().get_domain_id(backup))
      ++same_domain_count;
  }
  RC_ASSERT(primary_counts == std::vector(node_count, round_count));
  RC_ASSERT(backup_counts == primary_counts);
  int64_t forced_count = 0;
  for (const uint32_t domain : domain_ids) {
    forced_count = std::max(forced_count, 2 * std::ranges::count(domain_ids, domain) - node_count);
  }
  RC_ASSERT(same_domain_count == forced_count * round_count);
}

TEST(BalanceTest, FirstViewPairsANodeWithAsManyPeersAsPossible) {
  EXPECT_EQ(find_peers(make_view(8, 8), {3}).size(), 7);
  EXPECT_EQ(find_peers(make_view(32, 16), {3}).size(), 16);
  EXPECT_EQ(find_peers(make_view(32, 4), {3}).size(), 28);
  EXPECT_EQ(find_peers(make_view(256, 1), {3}).size(), 2 * kShardsPerNode);
  EXPECT_EQ(find_peers(make_view(1000, 1000), {3}).size(), 2 * kShardsPerNode);
}

TEST(BalanceTest, EachLostCopyGoesToAnotherSurvivor) {
  View view = make_view(256, 1);
  EXPECT_EQ(evict_and_protect(view, {17}).size(), 2 * kShardsPerNode);
}

TEST(BalanceTest, SuccessiveEvictionsKeepTheCopyCountsEven) {
  View view = make_view(32, 1);
  for (uint32_t rank = 0; rank < 30; ++rank) {
    evict_and_protect(view, {rank * 7 % 32});
    const double mean = 2.0 * view.get_shard_count() / view.get_member_count();
    for (const NodeId node : view.get_members()) {
      EXPECT_NEAR(view.count_copies(node), mean, 0.02 * mean);
    }
  }
}

TEST(BalanceTest, NewCopiesGoToAnotherDomain) {
  View view = make_view(12, 4);
  evict_and_protect(view, {5});
  for (const NodeId node : view.get_members()) {
    for (const NodeId peer : find_peers(view, node)) {
      EXPECT_NE(view.get_domains().get_domain_id(node), view.get_domains().get_domain_id(peer));
    }
  }
}

TEST(BalanceTest, RejoinedNodeTakesTwiceTheEvenShare) {
  View view = make_view(16, 1);
  evict_and_protect(view, {0});
  EXPECT_TRUE(view.apply_change({.joined = {{.node = {0}}}}).empty());
  const uint64_t even_share = divide_rounding_up(view.count_copies({1}), 15);
  std::map<NodeId, int> new_copy_counts = evict_and_protect(view, {1});
  EXPECT_EQ(new_copy_counts.extract(NodeId{0}).mapped(), 2 * even_share);
  EXPECT_THAT(new_copy_counts, Each(Pair(_, AllOf(Ge(even_share / 2), Le(even_share)))));
}

}  // namespace
}  // namespace mayfly
