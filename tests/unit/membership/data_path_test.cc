// Nodes whose heartbeats pass but whose data does not. All times are simulated.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/membership/health/link_monitor.h"
#include "cluster/membership/health/path_messages.h"
#include "cluster/membership/messages.h"
#include "membership/membership_cluster.h"

namespace mayfly {
namespace {

constexpr NodeId kLeader{0};
constexpr NodeId kClient{5};
constexpr NodeId kNonVoter{7};
constexpr Duration kMaxStall = 10s;
constexpr uint64_t kTransferBytes = 256 * kKiB;

struct TransferRequest {
  static constexpr std::string_view kName = "test.transfer";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = std::string;

  std::string data;
};

struct DownloadRequest {
  static constexpr std::string_view kName = "test.download";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = std::string;
};

/// Eight nodes, whose clients exchange data with a server for as long as both are members.
class LoadedCluster : public MembershipCluster {
 public:
  explicit LoadedCluster(const MembershipClusterOptions& options = {})
      : MembershipCluster(options) {
    for (const NodeId node : get_running_nodes()) {
      get_endpoint(node).handle_calls<TransferRequest>(
          [](CallContext&, TransferRequest request) -> Task<Result<std::string>> {
            co_return std::move(request.data);
          });
      get_endpoint(node).handle_calls<DownloadRequest>(
          [](CallContext&, DownloadRequest) -> Task<Result<std::string>> {
            co_return std::string(kTransferBytes, 'x');
          });
    }
    EXPECT_TRUE(wait_for_all_leases());
    get_membership(kClient).add_observer(
        [this](const ViewChange& change, auto) { retirement_count += change.retired.size(); });
  }

  void start_client(NodeId client, NodeId server, uint32_t flow = 0) {
    get_executor(client).post(
        [=, this] { get_executor(client).spawn(run_client(client, server, flow)); });
  }

  void start_download(NodeId client, NodeId server, Channel channel = Channel::kData) {
    get_executor(client).post(
        [=, this] { get_executor(client).spawn(run_download(client, server, channel)); });
  }

  void start_all_clients(NodeId server, uint32_t clients_per_node = 1) {
    for (const NodeId client : get_running_nodes()) {
      for (uint32_t flow = 0; client != server && flow < clients_per_node; ++flow) {
        start_client(client, server, flow);
      }
    }
  }

  const View& get_latest_view() { return find_latest_membership().get_view(); }
  uint64_t count_evictions() { return get_latest_view().get_eviction_count(); }
  uint64_t count_actions() { return count_evictions() + retirement_count; }

  bool wait_for_retirement(NodeId node, Duration timeout, bool is_retired = true) {
    return run_until([&] { return get_view(kClient).is_retired(node) == is_retired; }, timeout);
  }

  /// Returns whether `node` has a lease throughout `duration`.
  bool keeps_lease(NodeId node, Duration duration) {
    return !run_until([&] { return !get_membership(node).has_lease(); }, duration);
  }

  bool has_waiting_shard() { return get_latest_view().count_shards(ShardState::kWaiting) > 0; }

  uint64_t retirement_count = 0;

 private:
  Task<> run_download(NodeId client, NodeId server, Channel channel) {
    std::ignore =
        co_await get_endpoint(client).call(server, DownloadRequest{}, {.channel = channel});
  }

  Task<> run_client(NodeId client, NodeId server, uint32_t flow) {
    const TransferRequest request{std::string(kTransferBytes, 'x')};
    while (true) {
      if (get_view(client).is_member(server) && get_view(client).is_member(client)) {
        std::ignore = co_await get_endpoint(client).call(server, request, {.flow = flow});
      }
      co_await sleep_for(100ms);
    }
  }
};

struct NamedFaults {
  std::string name;
  LinkFaults faults;
};

constexpr LinkFaults kReceiveMtu{.max_received_bytes = 1000};
constexpr LinkFaults kSlowLink{.packet_time = 15ms, .extra_latency = 20ms};

class DegradedLinkTest : public testing::TestWithParam<std::tuple<NamedFaults, NodeId>> {};

TEST_P(DegradedLinkTest, NodeIsEvictedOnceAndRejoinsWhenItsLinkRecovers) {
  const auto& [fault, faulty] = GetParam();
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster({.seed = seed, .completes_backfills = true});
    cluster.start_client(kClient, faulty);
    cluster.start_client(faulty, {6});
    cluster.run_for(cluster.get_simulation().get_random_duration(1s, 2s));
    cluster.get_network().set_link_faults(faulty, fault.faults);
    ASSERT_TRUE(cluster.wait_for_eviction(faulty, kMaxStall));
    cluster.run_for(60s);
    EXPECT_FALSE(cluster.get_latest_view().is_member(faulty));
    cluster.get_network().clear_link_faults(faulty);
    EXPECT_TRUE(cluster.wait_for_all_leases());
    EXPECT_EQ(cluster.count_evictions(), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(
    FaultsAndRanks, DegradedLinkTest,
    testing::Combine(testing::Values(NamedFaults{"receive_mtu", kReceiveMtu},
                                     NamedFaults{"send_mtu", {.max_sent_bytes = 1000}},
                                     NamedFaults{"loss", {.packet_loss_probability = 0.2}}),
                     testing::Values(kLeader, kNonVoter)),
    [](const auto& info) {
      return fmt::format("{}_rank{}", std::get<0>(info.param).name, std::get<1>(info.param));
    });

// journal/bugs/core-lossy-node-is-evicted-late.md. About 2% of the seeds are late, and any change
// of the timing selects others.
TEST(ExpectedFailureTest, LossyNodeIsAlwaysEvictedInTime) {
  bool is_evicted = true;
  for (uint64_t seed = 1; is_evicted && seed <= 1000; ++seed) {
    LoadedCluster cluster({.seed = seed, .completes_backfills = true});
    cluster.start_client(kClient, kLeader);
    cluster.start_client(kLeader, {6});
    cluster.run_for(cluster.get_simulation().get_random_duration(1s, 2s));
    cluster.get_network().set_link_faults(kLeader, {.packet_loss_probability = 0.2});
    is_evicted = cluster.wait_for_eviction(kLeader, kMaxStall);
    EXPECT_TRUE(is_evicted || cluster.wait_for_eviction(kLeader, 30s)) << "seed " << seed;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_evicted), "is_evicted");
}

/// Runs each test without a bug, and with the one that it must detect.
void check_rule(std::string_view bug, const std::function<bool(LoadedCluster&)>& is_correct,
                MembershipClusterOptions options = {}) {
  for (const std::string_view planted : {std::string_view(), bug}) {
    options.planted_bug = planted;
    LoadedCluster cluster(options);
    EXPECT_EQ(is_correct(cluster), planted.empty()) << "planted bug: " << planted;
  }
}

TEST(DataPathTest, SlowNodeIsRetiredOnceAndKeepsItsLease) {
  for (const NodeId slow : {kLeader, kNonVoter}) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      SCOPED_TRACE(fmt::format("node {}, seed {}", slow, seed));
      LoadedCluster cluster({.seed = seed, .completes_backfills = true});
      cluster.start_client(kClient, slow);
      cluster.start_client(slow, {6});
      cluster.run_for(cluster.get_simulation().get_random_duration(1s, 2s));
      cluster.get_network().set_link_faults(slow, kSlowLink);
      ASSERT_TRUE(cluster.wait_for_retirement(slow, kMaxStall));
      EXPECT_TRUE(cluster.keeps_lease(slow, 60s));
      EXPECT_EQ(cluster.get_latest_view().count_copies(slow), 0);
      cluster.get_network().clear_link_faults(slow);
      EXPECT_TRUE(cluster.wait_for_retirement(slow, kMaxStall, false));
      EXPECT_EQ(cluster.count_actions(), 1);
    }
  }
}

// The daemons report a whole core, so the rule for starved ones does not apply.
TEST(DataPathTest, LackOfProcessorTimeEvictsNobody) {
  for (const Duration period : {50ms, 100ms, 200ms, 400ms, 600ms}) {
    SCOPED_TRACE(period / 1ms);
    LoadedCluster cluster({.completes_backfills = true, .are_daemons_busy = true});
    cluster.get_network().set_conditions({.minimum_latency = 1ms, .maximum_latency = 2ms});
    for (const NodeId peer : {kClient, NodeId{6}}) {
      cluster.get_network().set_link_faults(peer, {.packet_time = 1ms});
      cluster.start_client(peer, kNonVoter);
      cluster.start_client(kNonVoter, peer);
    }
    cluster.get_executor(kNonVoter).set_throttle_period(period);
    EXPECT_TRUE(cluster.keeps_lease(kNonVoter, 2min));
    EXPECT_EQ(cluster.count_evictions(), 0);
    EXPECT_EQ(cluster.retirement_count, cluster.get_latest_view().is_retired(kNonVoter) ? 1 : 0);
  }
}

TEST(DataPathTest, LinkWhoseQueueOverflowsWithForeignTrafficEvictsNobody) {
  LoadedCluster cluster({.completes_backfills = true});
  cluster.start_client(kClient, kNonVoter);
  cluster.get_network().set_link_faults(kNonVoter,
                                        {.packet_loss_probability = 0.1, .extra_latency = 20ms});
  EXPECT_TRUE(cluster.keeps_lease(kNonVoter, 60s));
  EXPECT_EQ(cluster.count_actions(), 1);
}

void drop_echoes_from(LoadedCluster& cluster, NodeId source) {
  cluster.get_network().set_frame_filter([=](const FrameSummary& frame) {
    return frame.source == source && frame.message_type == get_message_type<EchoRequest>()
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
}

TEST(DataPathTest, EchoesThatAQueueOfForeignTrafficDropsEvictOnlyAfter18Seconds) {
  check_rule("foreign_queue_ignored", [](LoadedCluster& cluster) {
    cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
    drop_echoes_from(cluster, kNonVoter);
    cluster.start_client(kClient, kNonVoter);
    const bool has_kept_lease = cluster.keeps_lease(kNonVoter, 18s);
    EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 5s));
    return has_kept_lease;
  });
}

TEST(DataPathTest, LossesOfTheMeasuringNodeDoNotGetASlowPeerEvicted) {
  LoadedCluster cluster({.completes_backfills = true});
  cluster.get_network().set_link_faults({6}, {.packet_loss_probability = 0.08});
  cluster.get_network().set_link_faults(kNonVoter, {.packet_time = 150ms});
  cluster.start_client({6}, kNonVoter);
  EXPECT_TRUE(cluster.keeps_lease(kNonVoter, 2min));
}

TEST(DataPathTest, SlowLinkEvictsNobody) {
  check_rule("slow_node_evicted", [](LoadedCluster& cluster) {
    cluster.start_client(kClient, kNonVoter);
    cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
    return cluster.keeps_lease(kNonVoter, 30s);
  });
}

// An echo takes 5 s, and a small message 0.4 s.
TEST(DataPathTest, NodeThatIsTooSlowForAnyEchoIsOnlyRetired) {
  check_rule("late_echo_counts_as_lost", [](LoadedCluster& cluster) {
    cluster.start_client(kClient, kNonVoter);
    cluster.get_network().set_link_faults(kNonVoter,
                                          {.packet_time = 1200ms, .extra_latency = 200ms});
    return cluster.keeps_lease(kNonVoter, 60s) && cluster.retirement_count == 1;
  });
}

TEST(DataPathTest, RetiredNodeIsEvictedOnceItsLinkPassesNoData) {
  LoadedCluster cluster({.completes_backfills = true});
  cluster.start_client(kClient, kNonVoter);
  cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
  ASSERT_TRUE(cluster.wait_for_retirement(kNonVoter, kMaxStall));
  cluster.run_for(20s);
  cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, kMaxStall));
}

// The replies take 31 s, like those of a node that first has to write back its dirty pages.
TEST(DataPathTest, RetiredNodeWhoseSlowLinkBlocksACallIsEvictedAndRejoins) {
  check_rule("slow_link_blocks_calls",
             [](LoadedCluster& cluster) {
               cluster.start_client(kClient, kNonVoter);
               cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
               EXPECT_TRUE(cluster.wait_for_retirement(kNonVoter, kMaxStall));
               cluster.run_for(10s);
               for (int count = 0; count < 64; ++count) {
                 cluster.start_download({6}, kNonVoter, Channel::kMetadata);
               }
               const bool is_evicted = cluster.wait_for_eviction(kNonVoter, 11s);
               EXPECT_TRUE(cluster.wait_for_all_leases(15s));
               return is_evicted;
             },
             {.completes_backfills = true});
}

// journal/bugs/core-slow-link-blocks-recalls.md
TEST(ExpectedFailureTest, SlowLinkBlocksARecallForAtMost10Seconds) {
  LoadedCluster cluster({.completes_backfills = true});
  cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
  for (int count = 0; count < 64; ++count) {
    cluster.start_download({6}, kNonVoter, Channel::kMetadata);
  }
  // The queued replies keep their delays. The first echoes pass, so the retirement takes over 8 s.
  cluster.run_for(100ms);
  cluster.get_network().set_link_faults(kNonVoter, {});
  cluster.run_for(1400ms);
  cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
  const bool is_evicted = cluster.wait_for_eviction(kNonVoter, kMaxStall);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_evicted), "is_evicted");
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 6s));
}

TEST(DataPathTest, SlowNodeRejoinsRetiredAfterAPause) {
  check_rule("slow_node_kept_out", [](LoadedCluster& cluster) {
    cluster.get_executor(kNonVoter).set_paused(true);
    EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 3s));
    cluster.get_network().set_link_faults(kNonVoter, kSlowLink);
    cluster.get_executor(kNonVoter).set_paused(false);
    return cluster.wait_for_all_leases(15s) && cluster.keeps_lease(kNonVoter, 60s) &&
           cluster.get_latest_view().is_retired(kNonVoter) && cluster.retirement_count == 1;
  });
}

TEST(DataPathTest, SlowLeaderResignsWithoutCostingALease) {
  check_rule("slow_leader_stays", [](LoadedCluster& cluster) {
    cluster.start_client(kClient, kLeader);
    cluster.get_network().set_link_faults(kLeader, kSlowLink);
    EXPECT_TRUE(cluster.keeps_lease(kNonVoter, 20s));
    bool is_leading = false;
    cluster.get_network().set_frame_filter([&](const FrameSummary& frame) {
      is_leading |=
          frame.source == kLeader && frame.message_type == get_message_type<VoteRequest>();
      return FrameAction::kDeliver;
    });
    cluster.run_for(5s);
    cluster.get_network().set_frame_filter(nullptr);
    return !is_leading;
  });
}

/// Returns the number of echoes to `destination`, or to any node, during `duration`.
size_t count_echoes(LoadedCluster& cluster, Duration duration, std::optional<NodeId> destination) {
  size_t echo_count = 0;
  cluster.get_network().set_frame_filter([&](const FrameSummary& frame) {
    if (frame.message_type == get_message_type<EchoRequest>() && !frame.is_reply &&
        frame.destination == destination.value_or(frame.destination)) {
      ++echo_count;
    }
    return FrameAction::kDeliver;
  });
  cluster.run_for(duration);
  cluster.get_network().set_frame_filter(nullptr);
  return echo_count;
}

// An echo takes 140 ms, so a node that measures sends 28 in 4 s. A declined one sends a few.
TEST(DataPathTest, FewOfManyClientsMeasureASlowNode) {
  check_rule("all_members_send_echoes",
             [](LoadedCluster& cluster) {
               cluster.get_network().set_link_faults(kNonVoter, {.packet_time = 35ms});
               // Clients that start together would make the node busy.
               for (NodeId client{8}; client.value < 20; ++client.value) {
                 cluster.start_client(client, kNonVoter);
                 cluster.run_for(200ms);
               }
               const size_t echo_count = count_echoes(cluster, 4s, kNonVoter);
               EXPECT_TRUE(cluster.wait_for_retirement(kNonVoter, kMaxStall - 6400ms));
               return echo_count <= 200;
             },
             {.node_count = 20, .completes_backfills = true});
}

TEST(DataPathTest, LossyNodeWithManyClientsIsEvictedInTime) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster({.node_count = 20, .seed = seed, .completes_backfills = true});
    cluster.start_all_clients(kNonVoter);
    cluster.run_for(cluster.get_simulation().get_random_duration(1s, 2s));
    cluster.get_network().set_link_faults(kNonVoter, {.packet_loss_probability = 0.2});
    EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, kMaxStall));
  }
}

TEST(DataPathTest, NodeWhoseReferencesAreSlowMeasuresOnePeerAtATime) {
  check_rule("congested_node_keeps_measuring", [](LoadedCluster& cluster) {
    for (const NodeId node : cluster.get_running_nodes()) {
      if (node == kClient) cluster.get_network().set_link_faults(node, kSlowLink);
      if (node != kClient) cluster.start_client(kClient, node);
    }
    cluster.run_for(10s);
    const size_t echo_count = count_echoes(cluster, 30s, std::nullopt);
    EXPECT_EQ(cluster.count_actions(), 0);
    return echo_count <= 600;
  });
}

TEST(DataPathTest, StalledEchoConnectionEvictsNobody) {
  check_rule("one_echo_connection", [](LoadedCluster& cluster) {
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_stalled = frame.channel == Channel::kData ||
                              (frame.channel == Channel::kEcho && frame.connection_index == 0);
      return is_stalled && frame.destination == kNonVoter ? FrameAction::kHold
                                                          : FrameAction::kDeliver;
    });
    cluster.start_client(kClient, kNonVoter);
    cluster.run_for(30s);
    return cluster.count_actions() == 0;
  });
}

// As under incast, the measuring nodes lose packets on all their paths.
TEST(DataPathTest, LossesOfTheMeasuringNodesAffectNoOtherNode) {
  LoadedCluster cluster({.node_count = 24, .completes_backfills = true});
  const std::set<NodeId> readers = {{6}, {7}};
  for (const NodeId reader : readers) {
    cluster.get_network().set_link_faults(reader,
                                          {.packet_loss_probability = 0.005, .packet_time = 500us});
    for (NodeId server{8}; server.value < 24; ++server.value) cluster.start_client(reader, server);
  }
  cluster.run_for(5min);
  EXPECT_EQ(cluster.count_actions(), 0);
}

/// Slows down the links of nodes 6 and 7 in turn, for `duration` each, and ten times in all.
void move_slow_link(LoadedCluster& cluster, Duration duration) {
  for (const NodeId node : {NodeId{6}, kNonVoter}) cluster.start_client(kClient, node);
  for (uint32_t round = 0; round < 10; ++round) {
    const NodeId node{6 + round % 2};
    cluster.get_network().set_link_faults(node, kSlowLink);
    cluster.run_for(duration);
    cluster.get_network().clear_link_faults(node);
  }
}

TEST(SuspicionBudgetTest, SuspectsThatRecoverSoonEndTheActions) {
  const auto is_correct = [](LoadedCluster& cluster) {
    move_slow_link(cluster, 12s);
    return cluster.count_actions() == 2;
  };
  check_rule("suspicions_unlimited", is_correct, {.completes_backfills = true});
}

TEST(SuspicionBudgetTest, LastingFaultsAreRefunded) {
  LoadedCluster cluster({.completes_backfills = true});
  move_slow_link(cluster, 45s);
  EXPECT_EQ(cluster.count_actions(), 10);
}

TEST(SuspicionBudgetTest, NoEvictionWaitsForTheBudget) {
  LoadedCluster cluster({.completes_backfills = true});
  move_slow_link(cluster, 12s);
  cluster.start_client({6}, kNonVoter);
  for (int round = 0; round < 9; ++round) {
    SCOPED_TRACE(round);
    if (round % 3 == 0) {
      cluster.block_link({6}, kNonVoter);
    } else {
      cluster.get_network().set_link_faults(
          kNonVoter, round % 3 == 1 ? kReceiveMtu : LinkFaults{.packet_loss_probability = 0.2});
    }
    const uint64_t eviction_count = cluster.count_evictions();
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.count_evictions() > eviction_count; }, kMaxStall));
    cluster.get_network().unblock_all_links();
    cluster.get_network().clear_link_faults(kNonVoter);
    cluster.run_for(15s);
  }
}

TEST(DataPathTest, BadLinkCausesExactlyOneEviction) {
  for (const std::string_view bug : {"data_path_ignored", "rejoin_not_verified"}) {
    check_rule(bug, [](LoadedCluster& cluster) {
      cluster.start_client(kClient, kNonVoter);
      cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
      cluster.run_for(40s);
      return cluster.count_evictions() == 1;
    });
  }
}

TEST(DataPathTest, LinkThatRecoversOnlyBrieflyStaysEvicted) {
  check_rule("one_verification_suffices", [](LoadedCluster& cluster) {
    cluster.start_client(kClient, kNonVoter);
    for (int round = 0; round < 8; ++round) {
      cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
      cluster.run_for(15s);
      cluster.get_network().set_link_faults(kNonVoter, {});
      cluster.run_for(1s);
    }
    return cluster.count_evictions() == 1;
  });
}

// Each of its 14 connections moves 400 KB/s, and a round trip takes 200 ms.
TEST(DataPathTest, NodeWithASaturatedLinkIsNotEvicted) {
  check_rule("busy_node_suspected", [](LoadedCluster& cluster) {
    cluster.get_network().set_link_faults(kNonVoter, {.packet_time = 20ms, .extra_latency = 60ms});
    cluster.start_all_clients(kNonVoter, 2);
    cluster.run_for(60s);
    return cluster.count_actions() == 0;
  });
}

// All nodes ask for one file at once. The replies take 14 s, and overflow the holder's queue.
TEST(DataPathTest, NodeThatSendsABacklogIsNotEvicted) {
  const auto is_correct = [](LoadedCluster& cluster) {
    cluster.get_network().limit_links(8 * kMiB);
    drop_echoes_from(cluster, kNonVoter);
    for (uint32_t index = 0; index < 64 * kNonVoter.value; ++index) {
      cluster.start_download({index % kNonVoter.value}, kNonVoter);
    }
    cluster.run_for(14s);
    return cluster.count_actions() == 0;
  };
  check_rule("queued_bytes_count_as_sent", is_correct);
  // The holder's own report suffices, as it must on a link with a short queue.
  LoadedCluster cluster({.planted_bug = "foreign_queue_ignored"});
  EXPECT_TRUE(is_correct(cluster));
}

// journal/bugs/core-faulty-node-with-backlog-is-evicted-late.md
TEST(ExpectedFailureTest, FaultyNodeWithABacklogIsEvictedInTime) {
  LoadedCluster cluster;
  cluster.get_network().limit_links(8 * kMiB);
  cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
  for (uint32_t index = 0; index < 1024; ++index) {
    cluster.start_download({index % kNonVoter.value}, kNonVoter);
  }
  const bool is_evicted = cluster.wait_for_eviction(kNonVoter, kMaxStall);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_evicted), "is_evicted");
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 15s));
}

TEST(DataPathTest, SenderWithoutABacklogIsEvictedInTime) {
  check_rule("any_sender_is_excused", [](LoadedCluster& cluster) {
    cluster.start_client(kClient, kNonVoter);
    cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
    for (Duration elapsed{}; elapsed < kMaxStall; elapsed += 20ms) {
      cluster.start_download({6}, kNonVoter);
      cluster.run_for(20ms);
    }
    return cluster.count_evictions() == 1;
  });
}

/// Returns whether the leader is evicted for losing packets while it exchanges data with all nodes.
bool is_busy_lossy_leader_evicted(LoadedCluster& cluster, Duration lossless_duration) {
  cluster.start_all_clients(kLeader, 2);
  for (uint32_t index = 2; index < 16; ++index) cluster.start_client(kLeader, {index / 2}, index);
  if (lossless_duration > 0s) cluster.run_for(lossless_duration);
  cluster.get_network().set_link_faults(kLeader, {.packet_loss_probability = 0.1});
  return cluster.wait_for_eviction(kLeader, kMaxStall);
}

TEST(DataPathTest, LossyNodeIsEvictedAlthoughItStillMovesMegabytes) {
  check_rule("busy_node_may_lose_packets",
             [](LoadedCluster& cluster) { return is_busy_lossy_leader_evicted(cluster, 2s); });
}

// Its link has never carried more, so its own traffic may cause the losses.
TEST(DataPathTest, LossyNodeNearItsPeakRateIsNotEvicted) {
  check_rule("saturation_counts_as_loss",
             [](LoadedCluster& cluster) { return !is_busy_lossy_leader_evicted(cluster, 0s); });
}

// About one echo in six has a retransmission timeout.
TEST(DataPathTest, LossyNodeIsRetiredAlthoughItsMeanRoundTripIsLow) {
  for (const std::string_view bug : {"only_mean_round_trip_counts", "echoes_count_as_load"}) {
    check_rule(bug, [](LoadedCluster& cluster) {
      for (const NodeId client : {NodeId{3}, NodeId{4}, kClient})
        cluster.start_client(client, kNonVoter);
      cluster.get_network().set_link_faults(kNonVoter, {.packet_loss_probability = 0.03});
      return cluster.wait_for_retirement(kNonVoter, kMaxStall) && cluster.count_evictions() == 0;
    });
  }
}

// A call takes about 30 s.
TEST(DataPathTest, LoadOnAllLinksEvictsNobody) {
  check_rule("references_ignored", [](LoadedCluster& cluster) {
    for (const NodeId node : cluster.get_running_nodes()) {
      cluster.get_network().set_link_faults(node, {.packet_time = 230ms});
    }
    cluster.start_all_clients(kNonVoter);
    cluster.run_for(120s);
    return cluster.count_actions() == 0;
  });
}

// As when the store's own load overflows a short queue at every switch port.
TEST(DataPathTest, LossOnAllLinksEvictsNobody) {
  check_rule("common_loss_ignored", [](LoadedCluster& cluster) {
    for (const NodeId node : cluster.get_running_nodes()) {
      cluster.get_network().set_link_faults(node, {.packet_loss_probability = 0.04});
    }
    cluster.start_all_clients(kNonVoter);
    cluster.run_for(60s);
    return cluster.count_actions() == 0;
  });
}

TEST(DataPathTest, NodeThatWasPausedUnderLoadOnAllLinksRejoins) {
  LoadedCluster cluster;
  for (const NodeId node : cluster.get_running_nodes()) {
    cluster.get_network().set_link_faults(node, {.packet_time = 50ms});
  }
  cluster.get_executor(kNonVoter).set_paused(true);
  ASSERT_TRUE(cluster.wait_for_eviction(kNonVoter, 3s));
  cluster.get_executor(kNonVoter).set_paused(false);
  EXPECT_TRUE(cluster.wait_for_all_leases());
}

TEST(DataPathTest, ShortDegradationEvictsNobody) {
  LoadedCluster cluster;
  cluster.start_all_clients(kNonVoter);
  cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
  cluster.run_for(4s);
  cluster.get_network().clear_link_faults(kNonVoter);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_actions(), 0);
}

TEST(DataPathTest, LossyNodeWithAStalledConnectionDoesNotGetItsPeerEvicted) {
  check_rule("lossy_reporter_trusted", [](LoadedCluster& cluster) {
    cluster.get_network().set_link_faults(kNonVoter, {.packet_loss_probability = 0.05});
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_dropped = frame.message_type == get_message_type<EchoRequest>() &&
                              frame.source == kNonVoter && frame.destination == kClient;
      return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    cluster.start_client(kNonVoter, kClient);
    return !cluster.wait_for_eviction(kClient, 40s);
  });
}

TEST(DataPathTest, BadLinkIsFoundInANetworkWithAHighLatency) {
  LoadedCluster cluster;
  cluster.get_network().set_conditions({.minimum_latency = 10ms, .maximum_latency = 11ms});
  cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
  cluster.start_client(kClient, kNonVoter);
  EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, kMaxStall));
}

// The latency is that of full queues. Every other node's path to the peer works.
TEST(DataPathTest, SingleBlockedLinkIsFoundInANetworkWithAHighLatency) {
  check_rule("blocked_link_needs_third_node", [](LoadedCluster& cluster) {
    cluster.get_network().set_conditions({.minimum_latency = 20ms, .maximum_latency = 21ms});
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_large =
          frame.channel == Channel::kData || frame.message_type == get_message_type<EchoRequest>();
      return is_large && frame.source == kClient && frame.destination == kNonVoter
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
    cluster.start_client(kClient, kNonVoter);
    EXPECT_TRUE(cluster.keeps_lease(kNonVoter, 18s));
    return cluster.wait_for_eviction(kNonVoter, 17s);
  });
}

void drop_renewals_to_leader(LoadedCluster& cluster, const std::set<NodeId>& senders) {
  cluster.get_network().set_frame_filter([senders](const FrameSummary& frame) {
    const bool is_dropped = frame.message_type == get_message_type<RenewalRequest>() &&
                            frame.destination == kLeader && senders.contains(frame.source);
    return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
  });
}

TEST(DataPathTest, LeaderThatLosesTheRenewalsOfSeveralNodesPostponesTheirEviction) {
  check_rule("relayed_renewals_ignored", [](LoadedCluster& cluster) {
    drop_renewals_to_leader(cluster, {kClient, kNonVoter});
    cluster.run_for(1200ms);
    drop_renewals_to_leader(cluster, {kNonVoter});
    cluster.run_for(4s);
    const bool is_member = cluster.count_evictions() == 0;
    EXPECT_TRUE(cluster.wait_for_eviction(kNonVoter, 4s));
    return is_member;
  });
}

TEST(DataPathTest, LateRenewalOfANodeThatOtherVotersHearEvictsNobody) {
  check_rule("relayed_renewals_ignored", [](LoadedCluster& cluster) {
    drop_renewals_to_leader(cluster, {kNonVoter});
    cluster.run_for(3s);
    drop_renewals_to_leader(cluster, {});
    return cluster.wait_for_all_leases() && cluster.count_evictions() == 0;
  });
}

TEST(DataPathTest, StalledConnectionToTheLeaderCostsNoLease) {
  check_rule("one_renewal_connection", [](LoadedCluster& cluster) {
    cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_stalled = frame.source == kNonVoter && frame.destination == kLeader &&
                              !frame.is_reply && frame.connection_index == 0;
      return is_stalled ? FrameAction::kHold : FrameAction::kDeliver;
    });
    return cluster.keeps_lease(kNonVoter, 20s);
  });
}

// Nodes 6 and 7 hold the two copies of a shard, and no backfill runs.
TEST(DataPathTest, SecondSuspectStaysWhileItHoldsALastCopy) {
  for (const std::string_view bug : {"suspects_evicted_together", "last_copy_evicted"}) {
    check_rule(bug, [](LoadedCluster& cluster) {
      for (const NodeId node : {NodeId{6}, kNonVoter}) {
        cluster.get_network().set_link_faults(node, kReceiveMtu);
        cluster.start_client(kClient, node);
      }
      return !cluster.run_until([&] { return cluster.has_waiting_shard(); }, 40s) &&
             cluster.count_evictions() == 1;
    });
  }
}

TEST(DataPathTest, SecondSuspectIsEvictedAfterReprotection) {
  LoadedCluster cluster({.completes_backfills = true});
  for (const NodeId node : {NodeId{6}, kNonVoter}) {
    cluster.get_network().set_link_faults(node, kReceiveMtu);
    cluster.start_client(kClient, node);
  }
  EXPECT_FALSE(cluster.run_until([&] { return cluster.has_waiting_shard(); }, 40s));
  EXPECT_EQ(cluster.count_evictions(), 2);
  EXPECT_EQ(cluster.get_latest_view().get_member_count(), 6);
}

TEST(DataPathTest, RevocationIsCancelledIfTheOtherHolderCrashes) {
  check_rule("last_copy_evicted", [](LoadedCluster& cluster) {
    cluster.get_network().set_link_faults(kNonVoter, kReceiveMtu);
    cluster.start_client(kClient, kNonVoter);
    const Membership& suspect = cluster.get_membership(kNonVoter);
    EXPECT_TRUE(cluster.run_until(
        [&] {
          return suspect.get_lease_expiry() < cluster.get_executor(kNonVoter).get_time() + 1s;
        },
        kMaxStall));
    cluster.crash_node_with_notice({6});
    return !cluster.run_until([&] { return cluster.has_waiting_shard(); }, 20s) &&
           suspect.has_lease();
  });
}

TEST(DataPathTest, BackupThatCannotBeFilledOrEvictedIsReplaced) {
  check_rule("stuck_backup_kept", [](LoadedCluster& cluster) {
    cluster.crash_node_with_notice({6});
    EXPECT_TRUE(cluster.wait_for_eviction({6}, 1s));
    const View& view = cluster.get_view(kLeader);
    ShardId shard;
    while (view.get_assignment(shard).state != ShardState::kSyncing ||
           !holds_last_copy(view, view.get_assignment(shard).backup.node)) {
      ++shard.value;
    }
    const ShardAssignment stuck = view.get_assignment(shard);
    cluster.get_network().set_link_faults(stuck.backup.node, kReceiveMtu);
    cluster.start_client(stuck.primary.node, stuck.backup.node);
    cluster.run_for(kMaxStall);
    return cluster.count_evictions() == 1 &&
           view.get_assignment(shard).backup.node != stuck.backup.node;
  });
}

}  // namespace
}  // namespace mayfly
