#include <gmock/gmock.h>

#include "rpc/endpoint.h"
#include "support/simulated_network.h"

namespace mayfly {
namespace {

constexpr NodeId kCaller{0};
constexpr NodeId kPeer{1};

/// The reply is whether only the partition of the handler was accessible.
struct ServerRequest {
  static constexpr std::string_view kName = "test.server_request";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  uint32_t delay_ms = 0;
};

struct ClientRequest {
  static constexpr std::string_view kName = "test.client_request";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  uint32_t delay_ms = 0;
};

struct PartitionedNode {
  PartitionedNode(Simulation& simulation, SimulatedNetwork& network, NodeId self)
      : executor(simulation),
        transport(network.create_transport(self, executor)),
        control(partitions.control, *transport, self) {
    handle_requests<ServerRequest>(server, partitions.client);
    handle_requests<ClientRequest>(client, partitions.server);
  }
  ~PartitionedNode() { executor.stop(); }

  template <typename Request>
  static void handle_requests(Endpoint& endpoint, const Executor& other_partition) {
    endpoint.handle_calls<Request>([&](CallContext&, Request request) -> Task<Result<bool>> {
      const bool is_isolated = !other_partition.is_accessible();
      co_await sleep_for(request.delay_ms * 1ms);
      co_return is_isolated;
    });
  }

  template <typename Request>
  Result<bool> call_from_client(NodeId peer, const Request& request) {
    return executor.run_task(client.call(peer, request));
  }

  template <typename Request>
  Result<bool> call_from_server(NodeId peer, const Request& request) {
    return executor.run_task(run_on(partitions.server, [&] { return server.call(peer, request); }));
  }

  SimulatedExecutor executor;
  const Partitions partitions = executor.create_partitions(/*are_separate=*/true);
  std::unique_ptr<Transport> transport;
  Endpoint control;
  Endpoint server{partitions.server, control};
  Endpoint client{partitions.client, control};
};

class PartitionEndpointTest : public testing::Test {
 protected:
  Simulation simulation;
  SimulatedNetwork network{simulation};
  PartitionedNode caller{simulation, network, kCaller};
  PartitionedNode peer{simulation, network, kPeer};
};

TEST_F(PartitionEndpointTest, RequestsAndRepliesReachTheirPartitions) {
  for (const NodeId node : {kCaller, kPeer}) {
    EXPECT_TRUE(*caller.call_from_client(node, ServerRequest{}));
    EXPECT_TRUE(*caller.call_from_client(node, ClientRequest{}));
    EXPECT_TRUE(*caller.call_from_server(node, ServerRequest{}));
    EXPECT_TRUE(*caller.call_from_server(node, ClientRequest{}));
  }
  EXPECT_EQ(peer.server.get_traffic().served_call_count, 4U);
}

TEST_F(PartitionEndpointTest, ProbesFindASlowCallInEitherPartition) {
  EXPECT_TRUE(caller.call_from_client(kPeer, ServerRequest{.delay_ms = 10'000}));
  EXPECT_TRUE(caller.call_from_server(kPeer, ClientRequest{.delay_ms = 10'000}));
}

TEST_F(PartitionEndpointTest, ControlFailsTheCallsToASilentPeer) {
  peer.executor.set_paused(true);
  EXPECT_EQ(caller.call_from_client(kPeer, ServerRequest{}).get_code(), kOutcomeUnknown);
  EXPECT_EQ(caller.call_from_server(kPeer, ServerRequest{}).get_code(), kOutcomeUnknown);
  EXPECT_THAT(caller.control.get_unreachable_peers(), testing::ElementsAre(kPeer));
  peer.executor.set_paused(false);
  EXPECT_TRUE(caller.call_from_client(kPeer, ServerRequest{}));
  EXPECT_THAT(caller.control.get_unreachable_peers(), testing::IsEmpty());
}

}  // namespace
}  // namespace mayfly
