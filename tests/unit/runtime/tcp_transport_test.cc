#include <fcntl.h>
#include <linux/filter.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <list>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "runtime/loopback_cluster.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

TEST(TcpTransportTest, CarriesRequestsAndRepliesOnEveryChannel) {
  LoopbackCluster cluster(2);
  const auto server = cluster.start_node(0);
  const auto client = cluster.start_node(1);
  for (uint8_t channel = 0; channel < kChannelCount; ++channel) {
    client->send_frame(0, static_cast<Channel>(channel), make_test_frame(channel));
    const auto request = server->take_delivery();
    EXPECT_EQ(request.origin.node, NodeId{1});
    EXPECT_TRUE(are_frames_equal(request.frame, make_test_frame(channel)));
    server->send_reply(request.origin, make_bulk_frame(channel, 3));
    const auto reply = client->take_delivery();
    EXPECT_EQ(reply.origin.node, NodeId{0});
    EXPECT_TRUE(are_frames_equal(reply.frame, make_bulk_frame(channel, 3)));
  }
}

TEST(TcpTransportTest, OpensTheMetadataConnectionAheadOnlyToOtherHosts) {
  LoopbackCluster cluster(3);
  const LoopbackListener other_host{*bind_listener({"127.0.0.2", 0})};
  cluster.options.addresses[2] = other_host.address.to_string();
  const auto node = cluster.start_node(0);
  const FileDescriptor socket = other_host.wait_for_connection();
  Handshake handshake(cluster.secret);
  ASSERT_TRUE(wait_until([&] { return *handshake.advance(socket.get()); }));
  EXPECT_EQ(handshake.get_identity().channel, static_cast<uint8_t>(Channel::kMetadata));
  EXPECT_FALSE(*accept_connection(cluster.listeners[1].socket.get()));
}

TEST(TcpTransportTest, CountsAcknowledgedBytesOnce) {
  LoopbackCluster cluster(2);
  const auto server = cluster.start_node(0);
  const auto client = cluster.start_node(1);
  client->send_frame(0, Channel::kData, make_test_frame(1, 0, {kBlockSize, kBlockSize}));
  // The reply carries the acknowledgement.
  server->send_reply(server->take_delivery().origin, make_test_frame(1));
  client->take_delivery();
  uint64_t byte_count = 0;
  const auto add_bytes = [&](Transport& transport) {
    byte_count += transport.take_acknowledged_bytes();
  };
  while (byte_count < 2 * kBlockSize) client->call_transport(add_bytes);
  client->call_transport(add_bytes);
  EXPECT_LT(byte_count, 3 * kBlockSize);
}

TEST(TcpTransportTest, CarriesTheLargestFrameThroughASmallerPool) {
  LoopbackCluster cluster(2);
  cluster.options.request_bytes = kMiB;
  const auto server = cluster.start_node(0);
  const auto client = cluster.start_node(1);
  const std::vector<size_t> sizes(kMaxFrameBufferCount,
                                  kMaxFramePayloadBytes / kMaxFrameBufferCount);
  const Frame frame = make_test_frame(1, kMaxFrameBytes, sizes);
  client->send_frame(0, Channel::kData, {frame.header, frame.body});
  EXPECT_TRUE(are_frames_equal(server->take_delivery().frame, frame));
}

TEST(TcpTransportTest, KeepsEachFlowInOrderWithConcurrentSenders) {
  constexpr uint32_t kFlowCount = 4;
  constexpr uint64_t kFrameCount = 2000;
  const auto make_frame = [](uint64_t id) {
    return make_test_frame(id, id * 7 % 500, std::vector<size_t>(id % 5, id * 977 % kBlockSize));
  };
  LoopbackCluster cluster(2);
  cluster.options.data_connection_count = 3;
  cluster.options.request_bytes = 200 * kKiB;
  const auto server = cluster.start_node(0);
  const auto client = cluster.start_node(1);
  std::array<std::jthread, kFlowCount> senders;
  std::array<uint64_t, kFlowCount> expected_ids{};
  for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
    expected_ids[flow] = flow;
    senders[flow] = std::jthread([&, flow] {
      for (uint64_t id = flow; id < kFrameCount; id += kFlowCount) {
        client->send_frame(0, Channel::kData, make_frame(id), flow);
      }
    });
  }
  std::set<uint64_t> connection_ids;
  for (uint64_t count = 0; count < kFrameCount; ++count) {
    const auto [origin, frame] = server->take_delivery();
    uint64_t& expected_id = expected_ids[frame.header.call_id % kFlowCount];
    ASSERT_TRUE(are_frames_equal(frame, make_frame(expected_id))) << expected_id;
    expected_id += kFlowCount;
    connection_ids.insert(origin.connection_id);
  }
  EXPECT_EQ(connection_ids.size(), 3);
}

TEST(TcpTransportTest, DropsTheReplyToADisconnectedPeer) {
  LoopbackCluster cluster(2);
  const auto server = cluster.start_node(0);
  const auto client = cluster.start_node(1);
  client->send_frame(0, Channel::kMetadata, make_test_frame(1));
  const Origin old_origin = server->take_delivery().origin;
  client->call_transport([](Transport& transport) { transport.disconnect_peer({0}); });
  client->send_frame(0, Channel::kMetadata, make_test_frame(2));
  const Origin new_origin = server->take_delivery().origin;
  server->send_reply(old_origin, make_test_frame(1));
  server->send_reply(new_origin, make_test_frame(2));
  EXPECT_EQ(client->take_delivery().frame.header.call_id, 2);
}

TEST(TcpTransportTest, RestartedPeerLosesNoFrameWhileItsOldConnectionsAreOpen) {
  LoopbackCluster cluster(2);
  const auto survivor = cluster.start_node(0);
  const auto predecessor = cluster.start_node(1);
  predecessor->send_frame(0, Channel::kControl, make_test_frame(1));
  survivor->send_frame(1, Channel::kControl, make_test_frame(2));
  survivor->take_delivery();
  predecessor->take_delivery();

  cluster.listeners[1] = LoopbackListener();
  const auto successor = cluster.start_node(1);
  successor->send_frame(0, Channel::kControl, make_test_frame(3));
  survivor->send_reply(survivor->take_delivery().origin, make_test_frame(4));
  EXPECT_EQ(successor->take_delivery().frame.header.call_id, 4);
  survivor->call_transport([&](Transport& transport) {
    transport.set_address({1}, cluster.listeners[1].address.to_string());
  });
  survivor->send_frame(1, Channel::kControl, make_test_frame(5));
  EXPECT_EQ(successor->take_delivery().frame.header.call_id, 5);
}

TEST(TcpTransportTest, ReconnectsToAFailingPeerWithBackoff) {
  LoopbackCluster cluster(2);
  const auto client = cluster.start_node(1);
  int attempt_count = 0;
  const auto start = std::chrono::steady_clock::now();
  ASSERT_TRUE(wait_until([&] {
    client->send_frame(0, Channel::kControl, make_test_frame(1));
    return *accept_connection(cluster.listeners[0].socket.get()) && ++attempt_count == 8;
  }));
  EXPECT_GE(std::chrono::steady_clock::now() - start, 400ms);

  const auto server = cluster.start_node(0);
  EXPECT_TRUE(wait_until([&] {
    client->send_frame(0, Channel::kControl, make_test_frame(2));
    return server->count_deliveries() > 0;
  }));
}

TEST(TcpTransportTest, ReplacesAConnectionWhosePacketsAreDropped) {
  LoopbackCluster cluster(2);
  const auto client = cluster.start_node(1);
  client->send_frame(0, Channel::kReplication, make_test_frame(1));
  FileDescriptor socket = cluster.listeners[0].wait_for_connection();
  const int descriptor = socket.get();
  RawConnection server(std::move(socket));
  ASSERT_TRUE(server.run_handshake(Handshake(cluster.secret)));
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{.len = 1, .filter = &drop_packet};
  ASSERT_EQ(::setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  EXPECT_TRUE(wait_until([&] {
    client->send_frame(0, Channel::kReplication, make_test_frame(2));
    return static_cast<bool>(*accept_connection(cluster.listeners[0].socket.get()));
  }));
}

TEST(TcpTransportTest, AuthenticatesAThousandPeersThatConnectAtOnce) {
  constexpr uint32_t kPeerCount = 1000;
  ASSERT_TRUE(raise_descriptor_limit(2 * kPeerCount + 100));
  LoopbackCluster cluster(1);
  cluster.options.addresses.resize(kPeerCount + 1);
  const auto server = cluster.start_node(0);
  std::list<RawConnection> peers;
  while (peers.size() < kPeerCount) peers.emplace_back(cluster.listeners[0].address);
  uint32_t rank = 0;
  for (RawConnection& peer : peers) {
    ASSERT_TRUE(peer.run_handshake({cluster.secret, {.source_rank = ++rank}})) << rank;
    peer.send_all(serialize_frame(make_test_frame(rank)));
  }
  EXPECT_TRUE(wait_until([&] { return server->count_deliveries() == kPeerCount; }));
}

TEST(TcpTransportTest, SleepsWhileDescriptorsAreExhaustedAndThenAccepts) {
  LoopbackCluster cluster(2);
  const auto server = cluster.start_node(0);
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  absl::Cleanup restore_limit = [&] { ::setrlimit(RLIMIT_NOFILE, &original_limit); };
  const rlim_t lowest_free_descriptor = FileDescriptor(::open("/", O_PATH)).get();
  const rlimit one_more_descriptor{lowest_free_descriptor + 1, original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &one_more_descriptor), 0);

  RawConnection peer(cluster.listeners[0].address);
  const std::clock_t start = std::clock();
  std::this_thread::sleep_for(300ms);
  const std::clock_t processor_time = std::clock() - start;
  std::move(restore_limit).Invoke();
  EXPECT_LT(processor_time, CLOCKS_PER_SEC / 10);
  EXPECT_TRUE(peer.run_handshake({cluster.secret, {.source_rank = 1}}));
}

}  // namespace
}  // namespace mayfly
