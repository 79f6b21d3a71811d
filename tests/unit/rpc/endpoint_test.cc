#include "rpc/endpoint.h"

#include <list>

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "support/simulated_network.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kClient{0};
constexpr NodeId kServer{1};

struct Echo {
  static constexpr std::string_view kName = "test.echo";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = std::string;

  std::string text;
  uint32_t delay_ms = 0;
  int error_code = 0;
};

struct MalformedEcho {
  static constexpr std::string_view kName = Echo::kName;
  static constexpr Channel kChannel = Channel::kData;
  using Reply = std::string;
};

struct Notice {
  static constexpr std::string_view kName = "test.notice";
  static constexpr Channel kChannel = Channel::kControl;
  using Reply = Empty;

  int value = 0;
};

struct EchoNode {
  EchoNode(Simulation& simulation, SimulatedNetwork& network, NodeId self)
      : executor(simulation),
        transport(network.create_transport(self, executor)),
        endpoint(executor, *transport, self) {
    endpoint.handle_calls<Echo>(
        [this](CallContext& context, Echo echo) -> Task<Result<std::string>> {
          senders.push_back(context.sender);
          co_await sleep_for(echo.delay_ms * 1ms);
          if (echo.error_code != 0) co_return Error{echo.error_code, echo.text};
          co_return echo.text;
        });
  }
  ~EchoNode() { executor.stop(); }

  SimulatedExecutor executor;
  std::unique_ptr<Transport> transport;
  Endpoint endpoint;
  std::vector<NodeId> senders;  ///< One for each execution of the handler.
};

class EndpointTest : public testing::Test {
 protected:
  using Outcome = std::optional<Result<std::string>>;

  template <typename Request>
  Result<typename Request::Reply> run_call(const Request& request, CallOptions options = {}) {
    return client.executor.run_task(client.endpoint.call(kServer, request, options));
  }

  Outcome& start_call(const Echo& request) {
    Outcome& outcome = outcomes.emplace_back();
    client.executor.post([&] { client.executor.spawn(store_outcome(request, outcome)); });
    simulation.run_for(10ms);
    return outcome;
  }

  /// Returns the call's error code, or EINPROGRESS if it has not ended after `timeout`.
  int wait_for_code(const Outcome& outcome, Duration timeout) {
    const bool has_ended = simulation.run_until([&] { return outcome.has_value(); }, timeout);
    return has_ended ? outcome->get_code() : EINPROGRESS;
  }

  Task<> store_outcome(Echo request, Outcome& outcome) {
    outcome = co_await client.endpoint.call(kServer, request);
  }

  Simulation simulation;
  SimulatedNetwork network{simulation};
  std::list<Outcome> outcomes;
  EchoNode client{simulation, network, kClient};
  std::optional<EchoNode> server{std::in_place, simulation, network, kServer};
};

TEST_F(EndpointTest, ReturnsTheReplyOrTheErrorOfTheHandler) {
  EXPECT_EQ(*run_call(Echo{"text"}), "text");
  EXPECT_THAT(run_call(Echo{"full", 0, ENOSPC}).get_error(), testing::FieldsAre(ENOSPC, "full"));
  EXPECT_THAT(server->senders, ElementsAre(kClient, kClient));
}

TEST_F(EndpointTest, CallToSelfUsesNoNetwork) {
  EXPECT_EQ(*client.executor.run_task(client.endpoint.call(kClient, Echo{"text", 10'000})), "text");
  EXPECT_EQ(network.get_frame_count(), 0);
}

TEST_F(EndpointTest, CountsOnlyTheTrafficWithOtherNodes) {
  const std::string text(1000, 'x');
  ASSERT_TRUE(client.executor.run_task(client.endpoint.call(kClient, Echo{text})));
  ASSERT_TRUE(run_call(Echo{text}));
  const uint64_t request_bytes = encode(Echo{text}).bytes.size();
  const uint64_t reply_bytes = encode(text).bytes.size();
  EXPECT_THAT(client.endpoint.get_traffic(), testing::FieldsAre(request_bytes, reply_bytes, 0));
  EXPECT_THAT(server->endpoint.get_traffic(), testing::FieldsAre(reply_bytes, request_bytes, 1));
}

TEST_F(EndpointTest, ReportsASlowCallAtGrowingIntervals) {
  std::vector<NodeId> peers;
  client.endpoint.set_slow_call_observer([&](NodeId peer, Duration) { peers.push_back(peer); });
  ASSERT_TRUE(run_call(Echo{"fast", 200}));
  ASSERT_TRUE(run_call(Echo{"control", 2000}, {.channel = Channel::kControl}));
  EXPECT_THAT(peers, IsEmpty());
  ASSERT_TRUE(run_call(Echo{"reported after 0.5, 1, 2, 4, 8 and 12 s", 13'000}));
  EXPECT_EQ(peers, std::vector(6, kServer));
}

TEST_F(EndpointTest, RefusesUnknownAndMalformedRequests) {
  EXPECT_EQ(run_call(Notice{}).get_code(), ENOSYS);
  EXPECT_EQ(run_call(MalformedEcho{}).get_code(), EBADMSG);
  EXPECT_THAT(server->senders, IsEmpty());
}

TEST_F(EndpointTest, DeliversAMessageAndThenSendsNothing) {
  std::vector<std::pair<NodeId, int>> notices;
  server->endpoint.handle_messages<Notice>(
      [&](NodeId sender, Notice notice) { notices.emplace_back(sender, notice.value); });
  client.executor.post([&] { client.endpoint.send(kServer, Notice{7}); });
  simulation.run_for(2s);
  EXPECT_THAT(notices, ElementsAre(testing::Pair(kClient, 7)));
  const uint64_t frame_count = network.get_frame_count();
  simulation.run_for(2s);
  EXPECT_EQ(network.get_frame_count(), frame_count);
  EXPECT_THAT(client.endpoint.get_unreachable_peers(), IsEmpty());
}

TEST_F(EndpointTest, SlowHandlerDoesNotTimeOut) {
  EXPECT_EQ(*run_call(Echo{"slow", 600'000}), "slow");
}

TEST_F(EndpointTest, IgnoresAReplyAfterTheDeadline) {
  EXPECT_EQ(run_call(Echo{"late", 2000}, {client.executor.get_time() + 1s}).get_code(),
            kOutcomeUnknown);
  EXPECT_EQ(*run_call(Echo{"next", 2000}), "next");
}

TEST_F(EndpointTest, ProbeDetectsALostRequest) {
  network.set_link_blocked(kClient, kServer, true);
  const Outcome& outcome = start_call({"lost"});
  network.unblock_all_links();
  EXPECT_EQ(wait_for_code(outcome, 600ms), kOutcomeUnknown);
  EXPECT_THAT(server->senders, IsEmpty());
  EXPECT_THAT(client.endpoint.get_unreachable_peers(), IsEmpty());
}

TEST_F(EndpointTest, ProbeDetectsALostReplyWithoutResending) {
  network.set_link_blocked(kServer, kClient, true);
  const Outcome& outcome = start_call({"lost"});
  network.unblock_all_links();
  EXPECT_EQ(wait_for_code(outcome, 600ms), kOutcomeUnknown);
  EXPECT_THAT(server->senders, ElementsAre(kClient));
}

TEST_F(EndpointTest, ProbeDetectsARestartedServer) {
  const Outcome& outcome = start_call({"lost", 60'000});
  server.emplace(simulation, network, kServer);
  EXPECT_EQ(wait_for_code(outcome, 600ms), kOutcomeUnknown);
}

TEST_F(EndpointTest, SilentPeerIsUnreachableUntilItAnswers) {
  server->executor.set_paused(true);
  const Outcome& outcome = start_call({"unanswered"});
  EXPECT_EQ(wait_for_code(outcome, 2s), EINPROGRESS);
  EXPECT_EQ(wait_for_code(outcome, 1s), kOutcomeUnknown);
  EXPECT_THAT(client.endpoint.get_unreachable_peers(), ElementsAre(kServer));
  server->executor.set_paused(false);
  EXPECT_EQ(*run_call(Echo{"resumed"}), "resumed");
  EXPECT_THAT(client.endpoint.get_unreachable_peers(), IsEmpty());
}

TEST_F(EndpointTest, PeerThatServesACallIsReachableAlthoughPingsAreLost) {
  network.set_frame_filter([](const FrameSummary& frame) {
    const bool is_ping = !frame.is_reply && frame.channel == Channel::kControl;
    return is_ping ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  EXPECT_EQ(run_call(Echo{"slow", 10'000}).get_code(), 0);
  EXPECT_THAT(client.endpoint.get_unreachable_peers(), IsEmpty());
  planted_bug = "served_call_is_silent";
  EXPECT_EQ(run_call(Echo{"slow", 10'000}).get_code(), kOutcomeUnknown);
  planted_bug = {};
}

/// Delivers no frame, as while a large reply crosses a saturated link.
struct UnfinishedReplyTransport final : Transport {
  void set_receiver(Receiver /*receiver*/) override {}
  void set_router(Router /*router*/) override {}
  void send_frame(NodeId /*peer*/, Channel channel, uint32_t /*flow*/, Frame /*frame*/) override {
    if (channel == Channel::kControl) ++ping_count;
  }
  void send_reply(Origin /*origin*/, Frame /*frame*/) override {}
  void disconnect_peer(NodeId /*peer*/) override {}
  void set_address(NodeId /*peer*/, const std::string& /*address*/) override {}
  uint64_t take_acknowledged_bytes() override { return 0; }
  bool take_reply_progress(NodeId /*peer*/) override { return has_progress; }
  RetransmissionCounts count_echo_retransmissions(NodeId /*peer*/) override { return {}; }

  bool has_progress = true;
  int ping_count = 0;
};

TEST_F(EndpointTest, PeerIsReachableWhileItsReplyArrives) {
  SimulatedExecutor executor(simulation);
  UnfinishedReplyTransport transport;
  Endpoint endpoint(executor, transport, kClient);
  const CallOptions options{.deadline = executor.get_time() + 20s};
  EXPECT_FALSE(executor.run_task(endpoint.call(kServer, Echo{}, options)));
  EXPECT_GE(executor.get_time(), options.deadline);
  EXPECT_EQ(transport.ping_count, 0);
  transport.has_progress = false;
  simulation.run_for(3s);
  EXPECT_THAT(endpoint.get_unreachable_peers(), ElementsAre(kServer));
  executor.stop();
}

TEST_F(EndpointTest, PausedCallerDoesNotSuspectItsPeer) {
  const Outcome& outcome = start_call({"slow", 70'000});
  client.executor.set_paused(true);
  simulation.run_for(60s);
  client.executor.set_paused(false);
  EXPECT_EQ(wait_for_code(outcome, 20s), 0);
}

TEST_F(EndpointTest, DisconnectingFailsPendingCallsAtOnce) {
  const Outcome& outcome = start_call({"slow", 60'000});
  client.executor.post([&] { client.endpoint.disconnect_peer(kServer); });
  EXPECT_EQ(wait_for_code(outcome, 1ms), kOutcomeUnknown);
}

TEST_F(EndpointTest, IgnoresTheDuplicateOfARunningCall) {
  network.set_conditions({.duplicate_probability = 1});
  EXPECT_EQ(*run_call(Echo{"once", 5000}), "once");
  EXPECT_THAT(server->senders, ElementsAre(kClient));
}

TEST_F(EndpointTest, EveryCallEndsWithItsOwnReplyOrUnknownOutcomeUnderFaults) {
  network.set_conditions(
      {.loss_probability = 0.1, .duplicate_probability = 0.2, .reorder_probability = 0.2});
  for (uint32_t index = 0; index < 1000; ++index) start_call({std::to_string(index), index});
  simulation.run_for(30s);
  int index = 0;
  std::map<int, int> code_counts;
  for (const Outcome& outcome : outcomes) {
    ASSERT_TRUE(outcome) << index;
    if (*outcome) EXPECT_EQ(**outcome, std::to_string(index));
    ++code_counts[outcome->get_code()];
    ++index;
  }
  EXPECT_THAT(code_counts,
              ElementsAre(testing::Pair(0, testing::Gt(700)), testing::Key(kOutcomeUnknown)));
}

TEST_F(EndpointTest, RefusesARequestOrReplyThatExceedsOneFrame) {
  EXPECT_EQ(run_call(Echo{std::string(kMaxFrameBytes, 'x')}).get_code(), EMSGSIZE);
  server->endpoint.register_handler(
      get_message_type<Notice>(), [](CallContext&, Encoded) -> Task<Result<Encoded>> {
        Encoded reply;
        reply.payload.assign(kMaxFramePayloadBytes / kBlockSize + 1, Buffer::allocate(kBlockSize));
        co_return reply;
      });
  EXPECT_EQ(run_call(Notice{}).get_code(), EMSGSIZE);
}

}  // namespace
}  // namespace mayfly
