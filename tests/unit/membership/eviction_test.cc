// When nodes are evicted, and when they are not. All times are simulated. Nodes 0 to 4 are the
// first voters, and node 0 is the first leader.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/membership/messages.h"
#include "membership/membership_cluster.h"

namespace mayfly {
namespace {

constexpr NodeId kLeader{0};
constexpr NodeId kVoter{1};
constexpr NodeId kNonVoter{7};

/// Starts eight nodes, and runs them for a time that depends on the seed.
class FaultyNodeTest : public testing::TestWithParam<std::tuple<uint32_t, int>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_for_all_leases(100ms));
    cluster.run_for(cluster.get_simulation().get_random_duration(0s, 2s));
  }

  const NodeId faulty{std::get<0>(GetParam())};
  const NodeId observer{6};
  const Duration eviction_timeout = 2300ms;
  MembershipCluster cluster{{.seed = static_cast<uint64_t>(std::get<1>(GetParam()))}};
};

TEST_P(FaultyNodeTest, SilentDeathCostsNoOtherNodeItsLease) {
  cluster.crash_node(faulty);
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.get_membership(observer).has_lease(); },
                                 eviction_timeout));
  EXPECT_TRUE(cluster.wait_for_all_leases(0s));
  EXPECT_EQ(cluster.get_view(observer).get_epoch(), Epoch{2});
}

TEST_P(FaultyNodeTest, ExitNoticeEvictsBeforeTheLeaseExpires) {
  cluster.crash_node_with_notice(faulty);
  EXPECT_TRUE(cluster.wait_for_eviction(faulty, 300ms));
}

TEST_P(FaultyNodeTest, PausedNodeRejoinsUnderANewLeaseId) {
  cluster.get_executor(faulty).set_paused(true);
  ASSERT_TRUE(cluster.wait_for_eviction(faulty, eviction_timeout));
  cluster.get_executor(faulty).set_paused(false);
  ASSERT_TRUE(cluster.wait_for_all_leases(1s));
  EXPECT_EQ(cluster.get_membership(faulty).get_lease_id(), LeaseId{3});
}

TEST_P(FaultyNodeTest, NodeThatCanOnlySendIsEvicted) {
  for (const NodeId peer : cluster.get_running_nodes()) {
    cluster.get_network().set_link_blocked(peer, faulty, true);
  }
  ASSERT_TRUE(cluster.wait_for_eviction(faulty, 10s));
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_view(observer).get_epoch(), Epoch{2});
}

INSTANTIATE_TEST_SUITE_P(RanksAndSeeds, FaultyNodeTest,
                         testing::Combine(testing::Values(kLeader.value, kVoter.value,
                                                          kNonVoter.value),
                                          testing::Range(0, 3)));

class EvictionTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_for_all_leases()); }

  void set_all_paused(bool is_paused, Duration max_interval) {
    for (const NodeId node : cluster.get_running_nodes()) {
      cluster.get_executor(node).set_paused(is_paused);
      cluster.run_for(cluster.get_simulation().get_random_duration(0s, max_interval));
    }
  }

  void block_used_link(NodeId source, NodeId destination) {
    cluster.block_link(source, destination);
    cluster.send_traffic(source, destination);
  }

  Epoch get_latest_epoch() { return cluster.find_latest_membership().get_view().get_epoch(); }

  MembershipCluster cluster;
};

TEST_F(EvictionTest, SuspendingTheWholeJobEvictsNobody) {
  for (int repetition = 0; repetition < 20; ++repetition) {
    set_all_paused(true, 50ms);
    cluster.run_for(60s);
    set_all_paused(false, 150ms);
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.wait_for_all_leases(0s));
  }
  EXPECT_EQ(get_latest_epoch(), Epoch{1});
}

TEST_F(EvictionTest, SchedulingDelaysEvictNobody) {
  // Each node runs for 10 ms after each random wait of up to 400 ms.
  std::map<NodeId, uint64_t> next_steps;
  for (uint64_t step = 0; step < 60'000; ++step) {
    for (const NodeId node : cluster.get_running_nodes()) {
      const bool is_scheduled = step >= next_steps[node];
      cluster.get_executor(node).set_paused(!is_scheduled);
      if (is_scheduled) next_steps[node] = step + cluster.get_simulation().draw_between(1, 40);
    }
    cluster.run_for(10ms);
  }
  EXPECT_EQ(get_latest_epoch(), Epoch{1});
}

TEST(OneWayPartitionTest, RepeatedRoundsDoNotDelayTheEvictionOfALeaderThatCannotReceive) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    MembershipCluster cluster({.seed = seed});
    ASSERT_TRUE(cluster.wait_for_all_leases());
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      return frame.destination == kLeader ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    EXPECT_TRUE(cluster.wait_for_eviction(kLeader, 2400ms)) << seed;
  }
}

// A follower whose renewal is just due outlasts the same pause.
TEST_F(EvictionTest, LeaderThatPausesForThreeQuartersOfALeaseIsOnlyDeposed) {
  cluster.get_executor(kLeader).set_paused(true);
  cluster.run_for(1500ms);
  cluster.get_executor(kLeader).set_paused(false);
  cluster.run_for(10s);
  EXPECT_EQ(get_latest_epoch(), Epoch{1});
}

TEST_F(EvictionTest, SuspensionDoesNotCountAgainstALeaderThatResumesLast) {
  set_all_paused(true, 0ms);
  cluster.run_for(60s);
  for (const NodeId node : cluster.get_running_nodes()) {
    cluster.get_executor(node).set_paused(node == kLeader);
  }
  cluster.run_for(1200ms);
  cluster.get_executor(kLeader).set_paused(false);
  cluster.run_for(10s);
  EXPECT_EQ(get_latest_epoch(), Epoch{1});
}

// The candidate has missed the term of node 2, which renewed the lease of the first leader.
TEST(ElectionTest, CandidateAgesTheOldLeadersLeaseOnlyAsFarAsItsQuorumAllows) {
  for (const std::string_view bug : {"", "own_idle_time_suffices"}) {
    int violation_count = 0;
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      MembershipCluster cluster({.seed = seed, .drift_ppm = 15'000, .planted_bug = bug});
      cluster.run_for(cluster.get_simulation().get_random_duration(1s, 2s));
      cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
        const bool is_dropped = frame.message_type == get_message_type<VoteRequest>() &&
                                (frame.source == kVoter || frame.destination == kVoter);
        return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
      });
      cluster.get_executor(kLeader).set_paused(true);
      cluster.run_for(1s);
      cluster.get_executor(kLeader).set_paused(false);
      cluster.run_for(150ms);
      cluster.isolate_node(kLeader);
      cluster.crash_node_with_notice({2});
      cluster.get_network().set_frame_filter(nullptr);
      ASSERT_TRUE(cluster.wait_for_eviction(kLeader, 3s));
      if (!cluster.take_violation().empty()) ++violation_count;
    }
    EXPECT_EQ(violation_count == 0, bug.empty()) << bug;
  }
}

TEST_F(EvictionTest, NodeWithTheMostFailedLinksIsEvictedUntilTheyRecover) {
  for (const NodeId peer : {NodeId{6}, kNonVoter}) block_used_link({5}, peer);
  ASSERT_TRUE(cluster.wait_for_eviction({5}, 10s));
  cluster.run_for(60s);
  EXPECT_EQ(get_latest_epoch(), Epoch{2});
  cluster.get_network().unblock_all_links();
  EXPECT_TRUE(cluster.wait_for_all_leases());
}

TEST_F(EvictionTest, ShortLinkFailureEvictsNobody) {
  block_used_link({5}, kNonVoter);
  cluster.run_for(4s);
  cluster.get_network().unblock_all_links();
  cluster.run_for(20s);
  EXPECT_EQ(get_latest_epoch(), Epoch{1});
}

/// Returns the evictions after six links without a common node have failed for `duration`.
uint64_t count_evictions_after_congestion(Duration duration) {
  MembershipCluster cluster({.node_count = 17, .completes_backfills = true});
  EXPECT_TRUE(cluster.wait_for_all_leases());
  for (uint32_t rank = 5; rank < 17; rank += 2) {
    cluster.block_link({rank}, {rank + 1});
    cluster.send_traffic({rank}, {rank + 1});
  }
  cluster.run_for(duration);
  cluster.get_network().unblock_all_links();
  cluster.run_for(10s);
  return cluster.find_latest_membership().get_view().get_eviction_count();
}

TEST(CongestionTest, WidespreadLinkFailuresEvictOnlyIfTheyPersist) {
  EXPECT_EQ(count_evictions_after_congestion(20s), 0);
  EXPECT_EQ(count_evictions_after_congestion(40s), 6);
}

// As when the queue of node 8 overflows: all of its peers but one get through after a few seconds.
TEST(CongestionTest, FailedLinkAmongRecoveringOnesEvictsOnlyIfItPersists) {
  const auto count_evictions = [](Duration duration, std::string_view bug) {
    constexpr NodeId kSaturated{8};
    MembershipCluster cluster({.node_count = 12, .planted_bug = bug, .completes_backfills = true});
    EXPECT_TRUE(cluster.wait_for_all_leases());
    for (const NodeId peer : {NodeId{9}, NodeId{10}, NodeId{11}}) {
      cluster.get_network().set_link_blocked(kSaturated, peer, true);
      cluster.send_traffic(peer, kSaturated);
    }
    cluster.run_for(3500ms);
    for (const NodeId peer : {NodeId{9}, NodeId{10}})
      cluster.get_network().set_link_blocked(kSaturated, peer, false);
    cluster.run_for(duration);
    cluster.get_network().unblock_all_links();
    cluster.run_for(10s);
    return cluster.find_latest_membership().get_view().get_eviction_count();
  };
  EXPECT_EQ(count_evictions(15s, {}), 0);
  EXPECT_EQ(count_evictions(15s, "recoveries_ignored"), 1);
  EXPECT_EQ(count_evictions(22s, {}), 1);
}

TEST_F(EvictionTest, VoterWithoutALinkToTheLeaderCannotDeposeIt) {
  cluster.block_link(kLeader, kVoter);
  cluster.run_for(4200ms);  // Two leases, since the other voters hear it.
  EXPECT_FALSE(cluster.get_view(kLeader).is_member(kVoter));
  cluster.run_for(20s);
  EXPECT_EQ(get_latest_epoch(), Epoch{2});
}

TEST_F(EvictionTest, RepeatedEvictionsDelayTheRejoin) {
  for (const Duration delay : {0s, 1s, 2s, 4s, 4s, 4s, 4s}) {
    cluster.isolate_node(kNonVoter);
    ASSERT_TRUE(cluster.wait_for_eviction(kNonVoter, 3s));
    cluster.get_network().unblock_all_links();
    EXPECT_FALSE(cluster.wait_for_all_leases(delay * 9 / 10));
    ASSERT_TRUE(cluster.wait_for_all_leases(delay / 10 + 900ms));
  }
}

TEST_F(EvictionTest, NodeThatAShardWaitsForRejoinsDespiteAFailedLink) {
  const ShardAssignment assignment = cluster.get_view(kLeader).get_assignment({6});
  ASSERT_EQ(assignment.backup.node, kNonVoter);
  block_used_link(kNonVoter, {5});
  ASSERT_TRUE(cluster.wait_for_eviction(kNonVoter, 10s));
  cluster.crash_node(assignment.primary.node);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_membership(kNonVoter).has_lease(); }, 5s));
}

TEST_F(EvictionTest, JoinRequestOfANewIncarnationEvictsTheOldOneThatStillRuns) {
  cluster.get_endpoint(kNonVoter).send(kLeader, RenewalRequest{.epoch = {1}, .incarnation = {1}});
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 3s));
}

TEST_F(EvictionTest, EvictionFailsThePendingCalls) {
  cluster.crash_node(kNonVoter);
  cluster.run_for(1500ms);
  const TimePoint start = cluster.get_simulation().get_time();
  const Status status = cluster.get_executor(kVoter).run_task(
      cluster.get_endpoint(kVoter).call(kNonVoter, LinkProbe{}));
  EXPECT_EQ(status.get_code(), kOutcomeUnknown);
  EXPECT_LT(cluster.get_simulation().get_time() - start, 1s);
}

TEST(StartupTest, LateNodesAreNotEvicted) {
  const std::vector<NodeId> late_nodes = {kVoter, {2}, kLeader, kNonVoter};
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    MembershipCluster cluster({.seed = seed, .unstarted_nodes = late_nodes});
    for (const NodeId node : late_nodes) {
      cluster.run_for(7s);
      cluster.start_node(node);
    }
    EXPECT_TRUE(cluster.wait_for_all_leases(300ms));
    cluster.run_for(20s);
    EXPECT_EQ(cluster.get_view(kVoter).get_epoch(), Epoch{1});
  }
}

TEST(StartupTest, GraceCoversOnlyNodesThatNoLeaderHasHeardFrom) {
  MembershipCluster cluster({.unstarted_nodes = {kNonVoter}});
  cluster.run_for(1s);
  cluster.crash_node(kLeader);
  cluster.crash_node({6});
  EXPECT_TRUE(cluster.wait_for_eviction({6}, 3s));
  EXPECT_FALSE(cluster.wait_for_eviction(kNonVoter, 26s));
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 4s));
}

}  // namespace
}  // namespace mayfly
