// Voter replacement, restarts, the spread of views, and the last survivor.

#include <algorithm>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/membership/messages.h"
#include "membership/membership_cluster.h"

namespace mayfly {
namespace {

template <Message T>
void drop_messages(MembershipCluster& cluster) {
  cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
    return frame.message_type == get_message_type<T>() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
}

/// Drops the frames to `voter`, beginning with the first proposal of a change: the only request
/// that follows a vote without a pause.
void drop_frames_from_first_proposal(MembershipCluster& cluster, NodeId voter) {
  cluster.get_network().set_frame_filter([&cluster, voter, vote_time = TimePoint(),
                                          is_dropping = false](const FrameSummary& frame) mutable {
    const TimePoint now = cluster.get_simulation().get_time();
    if (frame.message_type == get_message_type<Vote>()) vote_time = now;
    is_dropping |= frame.message_type == get_message_type<VoteRequest>() && now < vote_time + 1ms;
    return is_dropping && frame.destination == voter ? FrameAction::kDrop : FrameAction::kDeliver;
  });
}

/// Crashes the nodes below `end_rank`, each after the eviction of the previous one.
void crash_lowest_ranks(MembershipCluster& cluster, uint32_t end_rank, Duration timeout = 3s) {
  ASSERT_TRUE(cluster.wait_for_all_leases());
  for (NodeId node; node.value < end_rank; ++node.value) {
    cluster.crash_node(node);
    ASSERT_TRUE(cluster.wait_for_all_leases(timeout)) << node.value;
  }
}

void evict_isolated_node(MembershipCluster& cluster, NodeId node) {
  ASSERT_TRUE(cluster.wait_for_all_leases());
  cluster.isolate_node(node);
  ASSERT_TRUE(cluster.wait_for_eviction(node, 3s));
}

void report_all_synced(MembershipCluster& cluster) {
  const View& view = cluster.find_latest_membership().get_view();
  ASSERT_GT(view.count_shards(ShardState::kSyncing), 0);
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    if (assignment.state != ShardState::kSyncing) continue;
    cluster.get_membership(assignment.primary.node).report_synced({shard, view.get_epoch()});
  }
}

bool wait_for_epoch(MembershipCluster& cluster, NodeId node, Epoch epoch) {
  return cluster.run_until([&] { return cluster.get_view(node).get_epoch() >= epoch; }, 5s);
}

Task<> wait_until_sole_survivor(Membership& membership) {
  while (!membership.is_sole_survivor()) co_await membership.get_change_condition().wait();
}

TEST(RecoveryTest, VotersAreReplacedFromEightNodesDownToOne) {
  MembershipCluster cluster;
  crash_lowest_ranks(cluster, 6);
  Membership& survivor = cluster.get_membership({7});
  EXPECT_FALSE(survivor.is_sole_survivor());
  cluster.crash_node({6});
  cluster.get_executor({7}).run_task(wait_until_sole_survivor(survivor), 2s);
  EXPECT_FALSE(cluster.run_until([&] { return !survivor.is_sole_survivor(); }, 60s));
}

TEST(RecoveryTest, RestartedNodeJoinsAlthoughAllVotersThatItKnowsAreDead) {
  MembershipCluster cluster({.node_count = 12});
  crash_lowest_ranks(cluster, 6);
  cluster.start_node({0});
  EXPECT_EQ(cluster.get_membership({0}).get_lease_id(), LeaseId{});
  ASSERT_TRUE(cluster.wait_for_all_leases(10s));
  EXPECT_EQ(cluster.get_view({11}).get_incarnation({0}), Incarnation{1});
}

TEST(RecoveryTest, RestartedVoterDoesNotCompleteAQuorum) {
  for (const std::string_view bug : {"", "vote_after_restart"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    ASSERT_TRUE(cluster.wait_for_all_leases());
    cluster.isolate_node({0});
    cluster.start_node({2});
    EXPECT_FALSE(wait_for_epoch(cluster, {1}, {2}));
    EXPECT_EQ(cluster.get_membership({1}).has_lease(), !bug.empty());
    cluster.get_network().unblock_all_links();
    EXPECT_TRUE(cluster.wait_for_all_leases());
  }
}

// The live node's lease is revoked first, and expires while the dead node still has one.
TEST(RecoveryTest, DeadNodeIsNotLeftAsOneOfTheLastTwoMembers) {
  for (const std::string_view bug : {"", "silent_member_kept"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    ASSERT_TRUE(cluster.wait_for_all_leases());
    cluster.run_for(1s);
    cluster.get_endpoint({1}).send({0}, RenewalRequest{.epoch = {1}, .incarnation = {1}});
    cluster.run_for(600ms);
    cluster.crash_node({2});
    ASSERT_TRUE(wait_for_epoch(cluster, {0}, {2}));
    EXPECT_EQ(cluster.wait_for_all_leases(30s), bug.empty());
  }
}

TEST(RecoveryTest, NodesThatDieAfterAskingToJoinDoNotEndTheQuorum) {
  // Nodes 2 and 3 die. Node 3 has asked to join, and node 2 either has too or is still a member.
  for (const std::vector<NodeId>& joining_nodes : {std::vector<NodeId>{{3}}, {{3}, {2}}}) {
    for (const std::string_view bug : {"", "quorum_needs_joined_nodes"}) {
      MembershipCluster cluster({.node_count = 4, .planted_bug = bug});
      ASSERT_TRUE(cluster.wait_for_all_leases());
      for (const NodeId node : joining_nodes) {
        cluster.crash_node_with_notice(node);
        ASSERT_TRUE(cluster.wait_for_all_leases());
      }
      const RenewalRequest request{.epoch = cluster.get_view({0}).get_epoch(), .incarnation = {1}};
      cluster.get_executor({0}).set_paused(true);
      for (const NodeId node : joining_nodes) cluster.get_endpoint(node).send({0}, request);
      cluster.run_for(10ms);
      for (const NodeId node : {NodeId{2}, NodeId{3}}) cluster.crash_node(node);
      cluster.run_for(350ms);  // Less than the election timeout.
      cluster.get_executor({0}).set_paused(false);
      cluster.run_for(5s);
      EXPECT_EQ(cluster.wait_for_all_leases(30s), bug.empty()) << joining_nodes.size();
    }
  }
}

TEST(RecoveryTest, DelayedExitNoticeDoesNotEvictTheNextIncarnation) {
  MembershipCluster cluster;
  crash_lowest_ranks(cluster, 1);
  cluster.start_node({0});
  ASSERT_TRUE(cluster.wait_for_all_leases());
  cluster.get_endpoint({0}).send({7}, ExitNotice{.incarnation = {0}});
  EXPECT_FALSE(wait_for_epoch(cluster, {1}, {4}));
}

TEST(RecoveryTest, LargeClusterSurvivesTheDeathOfItsLeader) {
  MembershipCluster cluster({.node_count = 1000});
  crash_lowest_ranks(cluster, 1, get_timeout_factor(1000) * 3s);
  EXPECT_EQ(cluster.get_view({999}).get_epoch(), Epoch{2});
}

TEST(MigrationStepTest, AbortedMigrationDoesNotBeginAgain) {
  MembershipCluster cluster;
  ASSERT_TRUE(cluster.wait_for_all_leases());
  const View& view = cluster.get_view({0});
  MigrationStep step{MigrationAction::kBegin};
  while (!view.can_apply_step(step)) ++step.target.node.value;
  cluster.get_membership({1}).propose_migration_step(step);
  ASSERT_TRUE(wait_for_epoch(cluster, {0}, {2}));
  cluster.get_membership({0}).propose_migration_step(
      {MigrationAction::kAbort, step.shard, {step.target.node, {2}}});
  cluster.run_for(2s);
  EXPECT_EQ(view.get_epoch(), Epoch{3});
}

TEST(ViewDeliveryTest, RenewalsDeliverAViewWhoseUpdateWasLost) {
  MembershipCluster cluster;
  drop_messages<LeaderUpdate>(cluster);
  cluster.crash_node_with_notice({7});
  EXPECT_TRUE(cluster.wait_for_eviction({7}, 1s));
}

TEST(ViewDeliveryTest, WaitForEpochFetchesFromTheSource) {
  MembershipCluster cluster;
  cluster.block_link({0}, {6});
  cluster.crash_node_with_notice({7});
  ASSERT_TRUE(wait_for_epoch(cluster, {5}, {2}));
  SimulatedExecutor& executor = cluster.get_executor({6});
  Membership& membership = cluster.get_membership({6});
  ASSERT_EQ(membership.get_view().get_epoch(), Epoch{1});
  EXPECT_TRUE(executor.run_task(membership.wait_for_epoch({2}, {5}, executor.get_time() + 1ms)));
  EXPECT_FALSE(executor.run_task(membership.wait_for_epoch({9}, {5}, executor.get_time() + 1s)));
}

TEST(ReportTest, ReportsOfSeveralNodesShareAChange) {
  MembershipCluster cluster;
  crash_lowest_ranks(cluster, 1);
  report_all_synced(cluster);
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_view({7}).count_shards(ShardState::kSyncing), 0);
  EXPECT_LE(cluster.get_view({7}).get_epoch(), Epoch{4});
}

TEST(ReportTest, LostMergeReportIsRetried) {
  MembershipCluster cluster;
  ASSERT_TRUE(cluster.wait_for_all_leases());
  const ShardId shard{6};
  const ShardAssignment& assignment = cluster.get_view({0}).get_assignment(shard);
  const CopyId backup = assignment.backup;
  cluster.isolate_node(backup.node);
  ASSERT_TRUE(wait_for_epoch(cluster, {0}, {2}));
  cluster.crash_node(assignment.primary.node);
  cluster.get_network().unblock_all_links();
  ASSERT_TRUE(wait_for_epoch(cluster, backup.node, {4}));
  ASSERT_EQ(assignment.state, ShardState::kWaiting);
  drop_messages<RenewalRequest>(cluster);
  cluster.get_membership(backup.node).report_merged({shard, {4}});
  cluster.run_for(500ms);
  cluster.get_network().set_frame_filter(nullptr);
  EXPECT_TRUE(cluster.run_until([&] { return assignment.primary == backup; }, 1s));
}

TEST(SoleSurvivorTest, RestartDoesNotReplaceAMemberThatMayStillRun) {
  for (const uint32_t rank : {0, 1}) {
    MembershipCluster cluster({.node_count = 2});
    ASSERT_TRUE(cluster.wait_for_all_leases());
    cluster.start_node({1 - rank});
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.get_membership({rank}).is_sole_survivor());
    EXPECT_FALSE(cluster.get_membership({1 - rank}).is_sole_survivor());
  }
}

TEST(SoleSurvivorTest, FollowerLearnsTheViewOfTwoNoLaterThanTheLeader) {
  MembershipCluster cluster({.node_count = 3});
  cluster.crash_node_with_notice({2});
  ASSERT_TRUE(wait_for_epoch(cluster, {0}, {2}));
  cluster.isolate_node({0});
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.get_membership({1}).is_sole_survivor());
}

TEST(SoleSurvivorTest, LeaderLearnsAReportThatOnlyItsDeadFollowerSawDecided) {
  MembershipCluster cluster({.node_count = 3});
  crash_lowest_ranks(cluster, 1);
  report_all_synced(cluster);
  ASSERT_TRUE(wait_for_epoch(cluster, {2}, {3}));
  cluster.isolate_node({2});
  ASSERT_EQ(cluster.get_view({1}).get_epoch(), Epoch{2});
  EXPECT_TRUE(wait_for_epoch(cluster, {1}, {3}));
}

TEST(SoleSurvivorTest, NodeThatAcceptedAThirdMemberCanBeOutvoted) {
  MembershipCluster cluster({.node_count = 3});
  crash_lowest_ranks(cluster, 1);
  cluster.start_node({0});
  ASSERT_TRUE(wait_for_epoch(cluster, {2}, {3}));
  cluster.isolate_node({1});
  ASSERT_TRUE(cluster.wait_for_eviction({1}, 5s));
  EXPECT_EQ(cluster.get_view({1}).get_epoch(), Epoch{2});
  EXPECT_FALSE(cluster.get_membership({1}).is_sole_survivor());
}

/// Node 2 decides the join of node 0, and is cut off before node 1 learns of the decision.
void isolate_follower_during_join(MembershipCluster& cluster) {
  const Epoch join_epoch{cluster.get_view({2}).get_epoch().value + 1};
  cluster.start_node({0});
  ASSERT_TRUE(wait_for_epoch(cluster, {2}, join_epoch));
  cluster.isolate_node({2});
  cluster.run_for(5s);
}

TEST(SoleSurvivorTest, SurvivorOfTwoServesReadsAfterADeathDuringAJoin) {
  MembershipCluster cluster({.node_count = 3});
  crash_lowest_ranks(cluster, 1);
  isolate_follower_during_join(cluster);
  cluster.crash_node({2});
  const Membership& survivor = cluster.get_membership({1});
  EXPECT_FALSE(cluster.run_until([&] { return !survivor.is_sole_survivor(); }, 60s));
  cluster.get_network().unblock_all_links();
  cluster.start_node({2}, /*knows_predecessor_exit=*/true);
  EXPECT_TRUE(cluster.wait_for_all_leases(20s));
}

TEST(SoleSurvivorTest, JoiningNodeVotesOnlyAfterItsAbstention) {
  for (const std::string_view bug : {"", "abstaining_node_votes"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    crash_lowest_ranks(cluster, 1);
    isolate_follower_during_join(cluster);
    cluster.get_network().unblock_all_links();
    cluster.isolate_node({1});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_membership({2}).has_lease(); }, 10s));
    EXPECT_EQ(cluster.get_membership({1}).is_sole_survivor(), !bug.empty());
  }
}

TEST(SoleSurvivorTest, RetiredSurvivorServesReadsAfterADeathDuringAJoin) {
  for (const std::string_view bug : {"", "third_member_withdraws_copies"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug, .completes_backfills = true});
    cluster.get_membership({1}).report_disk_health({DiskState::kFailed});
    cluster.run_for(5s);
    crash_lowest_ranks(cluster, 1);
    cluster.run_for(5s);
    isolate_follower_during_join(cluster);
    cluster.crash_node({2});
    cluster.run_for(60s);
    EXPECT_EQ(cluster.get_membership({1}).is_sole_survivor(), bug.empty());
  }
}

TEST(SoleSurvivorTest, RetiredNodeGivesUpItsCopiesAfterAThirdMemberHasJoined) {
  MembershipCluster cluster({.node_count = 3, .completes_backfills = true});
  cluster.get_membership({1}).report_disk_health({DiskState::kFailed});
  cluster.run_for(5s);
  crash_lowest_ranks(cluster, 1);
  cluster.run_for(5s);
  ASSERT_GT(cluster.get_view({2}).count_copies({1}), 0);
  cluster.start_node({0});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_view({2}).count_copies({1}), 0);
}

TEST(ReplacedDaemonTest, RenewalsDoNotDisplaceThoseOfTheSuccessor) {
  for (const std::string_view bug : {"", "replaced_daemon_renews"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    cluster.start_node({2});
    ASSERT_TRUE(cluster.wait_for_all_leases(20s));
    const uint64_t eviction_count = cluster.get_view({0}).get_eviction_count();
    const auto renew_as_predecessor = [&]() -> Task<> {
      const RenewalRequest request{.epoch = {1}, .lease_id = {1}};
      std::ignore = co_await cluster.get_endpoint({2}).call({0}, request);
    };
    bool has_kept_lease = true;
    for (int count = 0; count < 2000; ++count) {
      cluster.get_executor({2}).post(
          [&] { cluster.get_executor({2}).spawn(renew_as_predecessor()); });
      cluster.run_for(2ms);
      has_kept_lease &= cluster.get_membership({2}).has_lease();
    }
    cluster.run_for(5s);
    EXPECT_EQ(has_kept_lease && cluster.get_view({0}).get_eviction_count() == eviction_count,
              bug.empty());
  }
}

TEST(LastVoterTest, RestartedNodeReplacesItsExitedPredecessor) {
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    MembershipCluster cluster({.node_count = 2});
    for (const bool has_notice : {true, false}) {
      ASSERT_TRUE(cluster.wait_for_all_leases());
      has_notice ? cluster.crash_node_with_notice(node) : cluster.crash_node(node);
      cluster.run_for(10s);
      EXPECT_TRUE(cluster.get_membership({1 - node.value}).is_sole_survivor());
      // Until the join, the survivor's requests go to the predecessor's address.
      drop_messages<VoteRequest>(cluster);
      cluster.start_node(node, !has_notice);
      EXPECT_TRUE(cluster.run_until(
          [&] { return cluster.get_membership(node).get_lease_id() != LeaseId{}; }, 1900ms));
      cluster.get_network().set_frame_filter(nullptr);
      EXPECT_TRUE(cluster.wait_for_all_leases(2s));
    }
  }
}

TEST(LastVoterTest, RestartReplacesAMemberAfterOneThatProvedNoExitOfIt) {
  for (const std::string_view bug : {"", "predecessor_not_probed"}) {
    MembershipCluster cluster({.node_count = 2, .planted_bug = bug});
    ASSERT_TRUE(cluster.wait_for_all_leases());
    cluster.start_node({1}, /*knows_predecessor_exit=*/false);
    cluster.run_for(5s);
    cluster.start_node({1}, /*knows_predecessor_exit=*/true);
    EXPECT_EQ(cluster.wait_for_all_leases(60s), bug.empty());
  }
}

TEST(LastVoterTest, EvictedNodeReplacesOnlyAMemberThatIsKnownToHaveExited) {
  for (const bool has_notice : {true, false}) {
    MembershipCluster cluster({.node_count = 3});
    evict_isolated_node(cluster, {2});
    has_notice ? cluster.crash_node_with_notice({0}) : cluster.isolate_node({0});
    cluster.get_network().set_link_blocked({1}, {2}, false);
    cluster.get_network().set_link_blocked({2}, {1}, false);
    EXPECT_EQ(cluster.run_until([&] { return cluster.get_membership({2}).has_lease(); }, 20s),
              has_notice);
  }
}

TEST(LastVoterTest, ExitNoticeOutlastsAPauseOfTheLastVoter) {
  MembershipCluster cluster({.node_count = 3});
  evict_isolated_node(cluster, {2});
  cluster.isolate_node({0});
  cluster.get_executor({0}).set_paused(true);
  cluster.crash_node_with_notice({1});
  cluster.run_for(60s);
  cluster.get_executor({0}).set_paused(false);
  cluster.get_network().unblock_all_links();
  EXPECT_TRUE(cluster.wait_for_all_leases(10s));
}

TEST(LastVoterTest, AcceptedJoinOfAThirdMemberIsCompleted) {
  for (const std::string_view bug : {"", "ignore_accepted_change"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    crash_lowest_ranks(cluster, 1);
    cluster.start_node({0});
    ASSERT_TRUE(wait_for_epoch(cluster, {2}, {3}));
    cluster.isolate_node({1});
    ASSERT_TRUE(wait_for_epoch(cluster, {0}, {3}));
    cluster.start_node({2}, true);
    cluster.get_network().unblock_all_links();
    cluster.isolate_node({0});
    ASSERT_TRUE(wait_for_epoch(cluster, {1}, {3}));
    EXPECT_EQ(cluster.take_violation().empty(), bug.empty());
  }
}

TEST(LastVoterTest, UnilateralDecisionVanishesWithItsNode) {
  for (const std::string_view bug : {"", "publish_unshared_change"}) {
    MembershipCluster cluster({.node_count = 3, .planted_bug = bug});
    evict_isolated_node(cluster, {2});
    cluster.run_for(1s);
    report_all_synced(cluster);
    drop_frames_from_first_proposal(cluster, {1});
    ASSERT_TRUE(wait_for_epoch(cluster, {0}, {3}));
    cluster.get_network().unblock_all_links();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.get_view({1}).get_epoch(), Epoch{2});
    cluster.get_network().set_frame_filter(nullptr);
    cluster.start_node({0}, true);
    cluster.get_network().unblock_all_links();
    cluster.isolate_node({2});
    ASSERT_TRUE(wait_for_epoch(cluster, {1}, {3}));
    EXPECT_EQ(cluster.take_violation().empty(), bug.empty());
  }
}

TEST(ExpectedFailureTest, StoreOutlivesThreeOfItsFiveVoters) {
  MembershipCluster cluster;
  ASSERT_TRUE(cluster.wait_for_all_leases());
  for (const uint32_t rank : {0, 1, 2}) cluster.crash_node({rank});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.wait_for_all_leases(60s)), "all_leases");
}

}  // namespace
}  // namespace mayfly
