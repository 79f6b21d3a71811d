#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/loopback_cluster.h"
#include "runtime/tcp/socket_address.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

constexpr size_t kBlocksPerMiB = kMiB / kBlockSize;

FileDescriptor connect_with_receive_buffer(const Address& address, int buffer_bytes) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  EXPECT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int)), 0);
  SocketAddress remote = *to_socket_address(address);
  EXPECT_TRUE(::connect(socket.get(), remote.get(), remote.size) == 0 || errno == EINPROGRESS);
  return socket;
}

class FlowControlTest : public testing::Test {
 protected:
  void start_nodes(Duration stall_timeout = 1h) {
    cluster.options.request_bytes = cluster.options.replication_bytes = 4 * kMiB;
    cluster.options.stall_timeout = stall_timeout;
    server = cluster.start_node(0);
    client = cluster.start_node(1);
  }

  /// Gives `frame` a credit, whose return makes `is_tracked_frame_queued` false.
  Frame track_frame(Frame frame) {
    frame.credit = *sender_pool.acquire_or_enqueue(1, nullptr);
    sender_pool.acquire_or_enqueue(1, [](Credit) {});
    return frame;
  }
  bool is_tracked_frame_queued() const { return sender_pool.has_waiters(); }

  /// Sends more than the pool and the socket buffers hold, and tracks the last frame.
  void fill_data_channel() {
    for (uint64_t id = 0; id < kFrameCount; ++id) {
      Frame frame = make_bulk_frame(id, kBlocksPerMiB);
      if (id == kFrameCount - 1) frame = track_frame(std::move(frame));
      client->send_frame(0, Channel::kData, std::move(frame));
    }
    expect_steady_delivery_count(3);  // The overhead of the buffers excludes a fourth.
  }

  void expect_steady_delivery_count(size_t expected_count) {
    EXPECT_TRUE(wait_until([&] { return server->count_deliveries() >= expected_count; }));
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(server->count_deliveries(), expected_count);
  }

  RawConnection connect_data_channel() {
    RawConnection connection(cluster.listeners[0].address);
    EXPECT_TRUE(connection.run_handshake(
        {cluster.secret, {.source_rank = 2, .channel = static_cast<uint8_t>(Channel::kData)}}));
    return connection;
  }

  static constexpr uint64_t kFrameCount = 200;
  CreditPool sender_pool{1};
  LoopbackCluster cluster{3};
  std::unique_ptr<LoopbackNode> server;
  std::unique_ptr<LoopbackNode> client;
};

TEST_F(FlowControlTest, CreditBoundsReceivedPayloadAndBlocksTheSender) {
  start_nodes();
  fill_data_channel();
  EXPECT_TRUE(is_tracked_frame_queued());
  for (uint64_t id = 0; id < kFrameCount; ++id) {
    ASSERT_LE(server->count_deliveries(), 3);
    ASSERT_EQ(server->take_delivery().frame.header.call_id, id);
  }
  EXPECT_TRUE(wait_until([&] { return !is_tracked_frame_queued(); }));
}

TEST_F(FlowControlTest, BackfillIsReceivedWhileTheReplicationPoolIsFull) {
  cluster.options.backfill_bytes = 3 * kMiB;
  start_nodes();
  for (uint64_t id = 0; id < 8; ++id) {
    client->send_frame(0, Channel::kReplication, make_bulk_frame(id, kBlocksPerMiB));
  }
  expect_steady_delivery_count(3);
  for (uint64_t id = 0; id < 8; ++id) {
    client->send_frame(0, Channel::kBackfill, make_bulk_frame(id, kBlocksPerMiB));
  }
  expect_steady_delivery_count(3 + 2);
}

TEST_F(FlowControlTest, SmallBuffersAreChargedTheirOverhead) {
  start_nodes();
  for (uint64_t id = 0; id < 3; ++id) {
    client->send_frame(0, Channel::kReplication,
                       make_test_frame(id, 0, std::vector<size_t>(20'000, 1)));
  }
  expect_steady_delivery_count(1);
}

TEST_F(FlowControlTest, FullDataChannelBlocksNoOtherChannelAndNoReply) {
  start_nodes();
  fill_data_channel();
  client->send_frame(0, Channel::kReplication, make_bulk_frame(1, kBlocksPerMiB));
  client->send_frame(0, Channel::kMetadata, make_test_frame(2));
  client->send_frame(0, Channel::kControl, make_test_frame(3));
  server->send_frame(1, Channel::kData, make_test_frame(4));
  client->send_reply(client->take_delivery().origin, make_bulk_frame(4, kBlocksPerMiB));
  expect_steady_delivery_count(3 + 4);
}

TEST_F(FlowControlTest, DisconnectingReturnsTheCreditOfQueuedFrames) {
  start_nodes();
  fill_data_channel();
  client->call_transport([](Transport& transport) { transport.disconnect_peer({0}); });
  EXPECT_TRUE(wait_until([&] { return !is_tracked_frame_queued(); }));
}

TEST_F(FlowControlTest, CrashOfTheReceiverReturnsTheCreditOfQueuedFrames) {
  start_nodes();
  fill_data_channel();
  server = nullptr;
  EXPECT_TRUE(wait_until([&] { return !is_tracked_frame_queued(); }));
}

TEST_F(FlowControlTest, PeerThatStallsInsideARequestLosesItsCredit) {
  start_nodes(/*stall_timeout=*/1s);
  RawConnection stalled = connect_data_channel();
  stalled.send_all(serialize_frame(make_bulk_frame(1, 4 * kBlocksPerMiB)).substr(0, 5000));
  EXPECT_TRUE(stalled.wait_until_closed());
  client->send_frame(0, Channel::kData, make_bulk_frame(2, 1));
  EXPECT_EQ(server->take_delivery().frame.header.call_id, 2);
}

TEST_F(FlowControlTest, PeerThatReadsNoRepliesLosesTheirCredit) {
  start_nodes(/*stall_timeout=*/100ms);
  RawConnection stalled = connect_data_channel();
  stalled.send_all(serialize_frame(make_test_frame(1)));
  const Origin origin = server->take_delivery().origin;
  for (int count = 0; count < 10; ++count) server->send_reply(origin, make_bulk_frame(1, 1024));
  server->send_reply(origin, track_frame(make_test_frame(2)));
  EXPECT_TRUE(wait_until([&] { return !is_tracked_frame_queued(); }));
  EXPECT_TRUE(stalled.wait_until_closed());
}

TEST_F(FlowControlTest, PeerThatReadsRepliesSlowlyKeepsItsConnection) {
  constexpr Duration kStallTimeout = 500ms;
  constexpr size_t kReadsPerWindow = 8;
  // The reads free less than a third of the server's send buffer, so it never becomes writable.
  cluster.listeners[0].set_option(SOL_SOCKET, SO_SNDBUF, 200'000);
  cluster.listeners[0].set_option(IPPROTO_TCP, TCP_MAXSEG, 1000);
  start_nodes(kStallTimeout);
  FileDescriptor socket = connect_with_receive_buffer(cluster.listeners[0].address, 2048);
  const int descriptor = socket.get();
  RawConnection connection(std::move(socket));
  ASSERT_TRUE(connection.run_handshake(
      {cluster.secret, {.source_rank = 2, .channel = static_cast<uint8_t>(Channel::kData)}}));
  connection.send_all(serialize_frame(make_test_frame(1)));
  const Origin origin = server->take_delivery().origin;

  std::vector<TimePoint> read_times(kReadsPerWindow, std::chrono::steady_clock::now());
  server->send_reply(origin, track_frame(make_bulk_frame(1, 1024)));
  for (int count = 0; count < 100; ++count) {
    std::this_thread::sleep_for(10ms);
    std::array<char, 1024> bytes{};
    std::ignore = ::recv(descriptor, bytes.data(), bytes.size(), 0);
    const bool is_connected = is_tracked_frame_queued();
    read_times.push_back(std::chrono::steady_clock::now());
    if (read_times.back() - read_times.rbegin()[kReadsPerWindow] > kStallTimeout / 2) {
      GTEST_SKIP() << "the reader was descheduled, so the server may close the connection";
    }
    ASSERT_TRUE(is_connected) << "after " << count << " reads";
  }
}

TEST_F(FlowControlTest, ReportsTheProgressOfAnIncompleteReplyOnce) {
  start_nodes();
  const auto take_progress = [&] {
    bool has_progress = false;
    client->call_transport(
        [&](Transport& transport) { has_progress = transport.take_reply_progress({2}); });
    return has_progress;
  };
  client->send_frame(2, Channel::kData, make_test_frame(1));
  RawConnection peer(cluster.listeners[2].wait_for_connection());
  ASSERT_TRUE(peer.run_handshake(Handshake(cluster.secret)));
  EXPECT_FALSE(take_progress());
  const std::string reply = serialize_frame(make_bulk_frame(1, 1));
  constexpr size_t kPieceBytes = 1000;  // Less than a TCP segment, so that one read takes it all.
  size_t offset = 0;
  for (; offset + kPieceBytes < reply.size(); offset += kPieceBytes) {
    peer.send_all(reply.substr(offset, kPieceBytes));
    ASSERT_TRUE(wait_until(take_progress));
    EXPECT_FALSE(take_progress());
  }
  peer.send_all(reply.substr(offset));
  client->take_delivery();
  EXPECT_FALSE(take_progress());
}

TEST_F(FlowControlTest, WaitingForCreditIsNoStall) {
  start_nodes(/*stall_timeout=*/1s);
  fill_data_channel();
  std::this_thread::sleep_for(1300ms);
  for (uint64_t id = 0; id < 10; ++id) ASSERT_EQ(server->take_delivery().frame.header.call_id, id);
}

}  // namespace
}  // namespace mayfly
