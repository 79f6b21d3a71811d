#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/membership/consensus/paxos_acceptor.h"
#include "cluster/membership/consensus/view_log.h"
#include "cluster/membership/leases/lease_table.h"
#include "cluster/membership/messages.h"
#include "support/simulated_network.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

class MockTransport : public Transport {
 public:
  MOCK_METHOD(void, set_receiver, (Receiver), (override));
  MOCK_METHOD(void, set_router, (Router), (override));
  MOCK_METHOD(void, send_frame, (NodeId, Channel, uint32_t, Frame), (override));
  MOCK_METHOD(void, send_reply, (Origin, Frame), (override));
  MOCK_METHOD(void, disconnect_peer, (NodeId), (override));
  MOCK_METHOD(void, set_address, (NodeId, const std::string&), (override));
  uint64_t take_acknowledged_bytes() override { return 0; }
  RetransmissionCounts count_echo_retransmissions(NodeId /*peer*/) override { return {}; }
};

/// A log of three nodes, without consensus.
struct StandaloneLog {
  Executor& executor;
  Transport& transport;
  NodeId node;
  Incarnation incarnation;
  Endpoint endpoint{executor, transport, node};
  ViewLog log{
      executor, endpoint, {.domain_ids = {0, 1, 2}, .shard_count = 3, .incarnation = incarnation}};
};

TEST(AcceptorTest, ConfirmationSupersedesOnlyTheChangeOfALowerBallot) {
  PaxosAcceptor acceptor;
  EXPECT_TRUE(acceptor.accept_proposal({{1, {0}}, ViewChange{.evicted = {{2}}}}));
  EXPECT_FALSE(acceptor.accept_proposal({{1, {0}}}));
  EXPECT_TRUE(acceptor.promise_ballot({2, {1}}));
  EXPECT_FALSE(acceptor.accept_proposal({{2, {0}}}));
  EXPECT_TRUE(acceptor.get_accepted()->change);
  EXPECT_TRUE(acceptor.accept_proposal({{2, {1}}}));
  EXPECT_FALSE(acceptor.get_accepted()->change);
}

TEST(LeaseTableTest, WaitsForAHolderWhoseClockIsThreePercentSlower) {
  const TimePoint start;
  LeaseTable leases(1, 2s, start);
  for (Duration elapsed{}; elapsed <= 2060ms; elapsed += 10ms) leases.advance_time(start + elapsed);
  EXPECT_FALSE(leases.is_expired({0}));
  leases.advance_time(start + 2100ms);
  EXPECT_TRUE(leases.is_expired({0}));
}

TEST(LeaseTableTest, RelayedRenewalOfOneNodeDoesNotExtendALongLease) {
  const TimePoint start;
  LeaseTable leases(2, 8s, start);
  for (Duration elapsed{}; elapsed <= 8300ms; elapsed += 100ms) {
    leases.advance_time(start + elapsed);
    leases.record_relayed_renewal({1});
  }
  EXPECT_TRUE(leases.is_expired({1}));
}

TEST(VotersTest, AreSpreadOverDomainsAndStayUntilEvicted) {
  View view({0, 0, 0, 1, 1, 1, 2, 2, 2}, 9);
  std::vector<NodeId> voters;
  update_voters(view, voters);
  EXPECT_THAT(voters, ElementsAre(NodeId{0}, NodeId{3}, NodeId{6}, NodeId{1}, NodeId{4}));
  view.apply_change({.evicted = {{6}}});
  update_voters(view, voters);
  EXPECT_THAT(voters, ElementsAre(NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}, NodeId{7}));
}

TEST(VotersTest, AnyTwoOfThreeDomainsHaveAMajority) {
  for (const std::vector<uint32_t>& domain_ids : {std::vector{0U, 0U, 1U, 2U}, {0, 0, 1, 2, 0}}) {
    const View view(domain_ids, 9);
    std::vector<NodeId> voters;
    for (int round = 0; round < 2; ++round) {
      update_voters(view, voters);
      EXPECT_THAT(voters, ElementsAre(NodeId{0}, NodeId{2}, NodeId{3}));
    }
  }
}

TEST(VotersTest, DomainThatRejoinsEndsTheMajorityOfAnother) {
  View view({0, 0, 0, 1, 1, 1, 2}, 9);
  std::vector<NodeId> voters;
  view.apply_change({.evicted = {{6}}});
  update_voters(view, voters);
  EXPECT_EQ(view.get_domains().count_largest_domain(voters), 3);
  view.apply_change({.joined = {{.node = {6}}}});
  update_voters(view, voters);
  EXPECT_THAT(voters, ElementsAre(NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}, NodeId{6}));
}

TEST(VotersTest, EvictedThirdDomainKeepsOneVoteUnlessItHasExited) {
  View view({0, 0, 0, 1, 1, 1, 2}, 9);
  std::vector<NodeId> voters;
  update_voters(view, voters);
  view.apply_change({.evicted = {{6}}});
  std::vector<NodeId> voters_after_exit = voters;
  update_voters(view, voters_after_exit, std::vector{NodeId{6}});
  EXPECT_THAT(voters_after_exit,
              ElementsAre(NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}, NodeId{2}));
  for (int round = 0; round < 2; ++round) {
    update_voters(view, voters);
    EXPECT_THAT(voters, ElementsAre(NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}, NodeId{2},
                                    NodeId{5}, NodeId{6}));
  }
  View rejoined_view = view;
  std::vector<NodeId> rejoined_voters = voters;
  rejoined_view.apply_change({.joined = {{.node = {6}}}});
  update_voters(rejoined_view, rejoined_voters);
  EXPECT_THAT(rejoined_voters, ElementsAre(NodeId{0}, NodeId{3}, NodeId{1}, NodeId{4}, NodeId{6}));
  view.apply_change({.evicted = {{0}}});
  update_voters(view, voters);
  EXPECT_THAT(voters, ElementsAre(NodeId{3}, NodeId{1}, NodeId{4}, NodeId{2}, NodeId{5}));
}

TEST(ViewLogTest, SetsTheAddressOfARestartedNodeAndIgnoresAnInvalidChange) {
  Simulation simulation;
  SimulatedExecutor executor(simulation);
  testing::NiceMock<MockTransport> transport;
  StandaloneLog node{executor, transport, {0}};
  EXPECT_CALL(transport, set_address(NodeId{2}, "127.0.0.1:7000"));
  node.log.append_change({2}, {.joined = {{{3}, {1}, "127.0.0.1:6000"}}});
  node.log.append_change({2}, {.joined = {{{2}, {1}, "127.0.0.1:7000"}}});
}

TEST(ViewLogTest, DaemonSendsNothingOnceItKnowsOfItsSuccessor) {
  Simulation simulation;
  SimulatedExecutor executor(simulation);
  testing::NiceMock<MockTransport> transport;
  StandaloneLog node{executor, transport, {2}, {1}};
  EXPECT_CALL(transport, send_frame).Times(1);
  for (const uint32_t incarnation : {1, 2}) {
    node.log.append_change({incarnation + 1}, {.joined = {{{2}, {incarnation}}}});
    node.endpoint.send({0}, LeaderUpdate{});
  }
  executor.stop();
}

TEST(ViewLogTest, FetchesAHistoryThatExceedsOneFrame) {
  Simulation simulation;
  SimulatedNetwork network(simulation);
  SimulatedExecutor executor(simulation);
  const auto source_transport = network.create_transport({0}, executor);
  const auto reader_transport = network.create_transport({1}, executor);
  StandaloneLog source{executor, *source_transport, {0}};
  StandaloneLog reader{executor, *reader_transport, {1}};
  const std::string address(kKiB, 'a');
  for (uint32_t epoch = 2; epoch < 2 * kMaxFrameBytes / address.size(); ++epoch) {
    source.log.append_change({epoch}, {.joined = {{{2}, {epoch}, address}}});
  }
  const Epoch epoch = source.log.get_epoch();
  EXPECT_TRUE(executor.run_task(reader.log.wait_for_epoch(epoch, {0}, executor.get_time() + 1s)));
  EXPECT_EQ(reader.log.get_view().get_incarnation({2}), Incarnation{8191});
  executor.stop();
}

TEST(ViewLogTest, FetchesALongHistoryWithEarlierAddressesOfItsSource) {
  Simulation simulation;
  SimulatedNetwork network(simulation);
  SimulatedExecutor executor(simulation);
  const auto source_transport = network.create_transport({0}, executor);
  const auto reader_transport = network.create_transport({1}, executor);
  constexpr uint32_t kLastEpoch = 200;
  StandaloneLog source{executor, *source_transport, {0}, {kLastEpoch}};
  StandaloneLog reader{executor, *reader_transport, {1}};
  for (uint32_t epoch = 2; epoch <= kLastEpoch; ++epoch) {
    source.log.append_change({epoch}, {.joined = {{{0}, {epoch}, std::string(kKiB, 'a')}}});
  }
  network.set_frame_filter([&](const FrameSummary&) {
    const uint64_t incarnation = reader.log.get_view().get_incarnation({0}).value;
    const bool is_address_obsolete = incarnation > 0 && incarnation < kLastEpoch;
    return is_address_obsolete ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  EXPECT_TRUE(
      executor.run_task(reader.log.wait_for_epoch({kLastEpoch}, {0}, executor.get_time() + 10s)));
  executor.stop();
}

}  // namespace
}  // namespace mayfly
