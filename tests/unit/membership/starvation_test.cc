// Daemons that get a small part of a processor. All times are simulated.

#include <gtest/gtest.h>

#include "membership/membership_cluster.h"

namespace mayfly {
namespace {

constexpr NodeId kLeader{0};
constexpr NodeId kObserver{1};
constexpr NodeId kNonVoter{7};
constexpr Duration kOnePercentPeriod = 100ms;

class ThrottledCluster : public MembershipCluster {
 public:
  explicit ThrottledCluster(const MembershipClusterOptions& options) : MembershipCluster(options) {
    EXPECT_TRUE(wait_for_all_leases());
    get_membership(kObserver).add_observer(
        [this](const ViewChange& change, auto) { retirement_count += change.retired.size(); });
  }

  ~ThrottledCluster() {
    EXPECT_EQ(get_view(kObserver).get_eviction_count(), expected_eviction_count);
  }

  void throttle_node(NodeId node, Duration period = kOnePercentPeriod) {
    get_executor(node).set_throttle_period(period);
  }

  bool wait_for_retirement(NodeId node, bool is_retired = true) {
    return run_until([&] { return get_view(kObserver).is_retired(node) == is_retired; }, 10s);
  }

  size_t retirement_count = 0;
  uint64_t expected_eviction_count = 0;
};

/// Runs `is_correct` without a bug, and with the one that it must detect.
void check_rule(std::string_view bug, const std::function<bool(ThrottledCluster&)>& is_correct,
                MembershipClusterOptions options = {.completes_backfills = true}) {
  for (const std::string_view planted : {std::string_view(), bug}) {
    options.planted_bug = planted;
    ThrottledCluster cluster(options);
    EXPECT_EQ(is_correct(cluster), planted.empty()) << "planted bug: " << planted;
  }
}

TEST(StarvationTest, StarvedNodeIsRetiredOnceUntilItRecovers) {
  for (const NodeId node : {kLeader, kNonVoter}) {
    for (const Duration period : {kOnePercentPeriod, Duration(75ms), Duration(130ms)}) {
      SCOPED_TRACE(fmt::format("node {}, period {} ms", node, period / 1ms));
      ThrottledCluster cluster({.completes_backfills = true});
      cluster.throttle_node(node, period);
      EXPECT_TRUE(cluster.wait_for_retirement(node));
      cluster.run_for(2min);
      EXPECT_TRUE(cluster.get_view(kObserver).is_retired(node));
      cluster.throttle_node(node, 0s);
      EXPECT_TRUE(cluster.wait_for_retirement(node, false));
      EXPECT_EQ(cluster.retirement_count, 1);
    }
  }
}

TEST(StarvationTest, StarvedNodeLosesItsCopies) {
  check_rule("starvation_ignored", [](ThrottledCluster& cluster) {
    cluster.throttle_node(kNonVoter);
    cluster.run_for(10s);
    return cluster.get_view(kObserver).count_copies(kNonVoter) == 0;
  });
}

// A quota delays no timer of a daemon without copies, until that daemon computes.
TEST(StarvationTest, PunctualTimersOfAnIdleDaemonDoNotReinstateIt) {
  check_rule("idle_daemon_not_probed", [](ThrottledCluster& cluster) {
    cluster.throttle_node(kNonVoter);
    EXPECT_TRUE(cluster.wait_for_retirement(kNonVoter));
    cluster.throttle_node(kNonVoter, 10ms);
    return !cluster.wait_for_retirement(kNonVoter, false);
  });
}

TEST(StarvationTest, NodeThatHasLostItsLeaseTakesCopiesOnlyAfterItsRecovery) {
  check_rule("starved_node_rejoins", [](ThrottledCluster& cluster) {
    cluster.expected_eviction_count = 1;
    cluster.throttle_node(kNonVoter, 3s);
    cluster.run_for(30s);
    cluster.throttle_node(kNonVoter, 10ms);
    const View& view = cluster.get_view(kObserver);
    const bool takes_copies =
        cluster.run_until([&] { return view.is_storage_member(kNonVoter); }, 30s);
    EXPECT_TRUE(cluster.wait_for_all_leases(1s));
    cluster.throttle_node(kNonVoter, 0s);
    EXPECT_TRUE(cluster.run_until([&] { return view.is_storage_member(kNonVoter); }, 15s));
    return !takes_copies;
  });
}

TEST(StarvationTest, RetiredNodeRejoinsAfterAPartitionWhileItIsStillStarved) {
  ThrottledCluster cluster({.completes_backfills = true});
  cluster.expected_eviction_count = 1;
  cluster.throttle_node(kNonVoter);
  ASSERT_TRUE(cluster.wait_for_retirement(kNonVoter));
  cluster.throttle_node(kNonVoter, 10ms);
  cluster.isolate_node(kNonVoter);
  ASSERT_TRUE(cluster.wait_for_eviction(kNonVoter, 5s));
  cluster.get_network().unblock_all_links();
  EXPECT_TRUE(cluster.wait_for_all_leases(40s));
  EXPECT_TRUE(cluster.get_view(kObserver).is_retired(kNonVoter));
}

TEST(StarvationTest, DaemonThatIsLateBecauseOfItsOwnWorkStays) {
  const auto is_correct = [](ThrottledCluster& cluster) {
    cluster.throttle_node(kNonVoter);
    cluster.run_for(1min);
    return cluster.retirement_count == 0;
  };
  check_rule("busy_daemon_is_starved", is_correct, {.are_daemons_busy = true});
}

TEST(StarvationTest, StarvationOfAllNodesRetiresNobody) {
  check_rule("common_starvation_retires", [](ThrottledCluster& cluster) {
    for (const Duration period : {kOnePercentPeriod, Duration(0s)}) {
      for (const NodeId node : cluster.get_running_nodes()) {
        cluster.throttle_node(node, period);
        cluster.run_for(200ms);
      }
      cluster.run_for(30s);
    }
    return cluster.retirement_count == 0;
  });
}

TEST(StarvationTest, ShortStarvationsAndPausesRetireNobody) {
  ThrottledCluster cluster({});
  for (int round = 0; round < 10; ++round) {
    cluster.throttle_node(kNonVoter);
    cluster.run_for(2s);
    cluster.throttle_node(kNonVoter, 0s);
    cluster.run_for(2s);
    cluster.get_executor(kNonVoter).set_paused(true);
    cluster.run_for(1s);
    cluster.get_executor(kNonVoter).set_paused(false);
    cluster.run_for(2s);
  }
  EXPECT_EQ(cluster.retirement_count, 0);
}

// No backfill runs.
TEST(StarvationTest, SecondStarvedNodeWaitsForReprotection) {
  const auto is_correct = [](ThrottledCluster& cluster) {
    cluster.throttle_node({6});
    cluster.throttle_node(kNonVoter);
    cluster.run_for(1min);
    return cluster.retirement_count == 1;
  };
  check_rule("starved_nodes_retired_together", is_correct, {});
}

}  // namespace
}  // namespace mayfly
