// A transport closes a connection with invalid input, delivers none of it, and serves other peers.

#include <list>

#include <gtest/gtest.h>

#include "runtime/loopback_cluster.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

class InvalidInputTest : public testing::Test {
 protected:
  void TearDown() override {
    client->send_frame(0, Channel::kData, make_bulk_frame(42, 1024));  // Needs the whole pool.
    EXPECT_EQ(server->take_delivery().frame.header.call_id, 42);
  }

  RawConnection connect_as_peer(Channel channel) {
    RawConnection connection(address);
    EXPECT_TRUE(connection.run_handshake(
        {cluster.secret, {.source_rank = 2, .channel = static_cast<uint8_t>(channel)}}));
    return connection;
  }

  bool is_refused(Channel channel, std::string_view bytes) {
    RawConnection connection = connect_as_peer(channel);
    connection.send_all(bytes);
    return connection.wait_until_closed();
  }

  /// Makes the server connect to rank 2, and returns the accepted end.
  RawConnection accept_from_server() {
    server->send_frame(2, Channel::kControl, make_test_frame(1));
    return RawConnection(cluster.listeners[2].wait_for_connection());
  }

  LoopbackCluster cluster{3};
  const Address address = cluster.listeners[0].address;
  const std::unique_ptr<LoopbackNode> server = cluster.start_node(0);
  const std::unique_ptr<LoopbackNode> client = cluster.start_node(1);
};

std::string make_greeting(uint16_t version) {
  return "MAYFLY" + std::string{static_cast<char>(version), static_cast<char>(version >> 8)} +
         std::string(24, 'n');
}

TEST_F(InvalidInputTest, ClientWithWrongSecret) {
  RawConnection connection(address);
  EXPECT_EQ(connection.run_handshake({Secret::generate(), {.source_rank = 2}}).get_code(), EACCES);
  connection.send_all(serialize_frame(make_test_frame(1)));
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(InvalidInputTest, ServerWithWrongProof) {
  RawConnection connection = accept_from_server();
  connection.send_all(make_greeting(kProtocolVersion) + std::string(32, 'p') +
                      serialize_frame(make_test_frame(1)));
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(InvalidInputTest, OtherProtocolVersion) {
  RawConnection connection = accept_from_server();
  connection.send_all(make_greeting(kProtocolVersion + 1));
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(InvalidInputTest, FramesWithoutHandshake) {
  RawConnection connection(address);
  connection.send_all(serialize_frame(make_test_frame(1, 1000)));
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(InvalidInputTest, InvalidIdentity) {
  for (const ConnectionIdentity& identity :
       std::vector<ConnectionIdentity>{{.source_rank = 0},
                                       {.source_rank = 3},
                                       {.source_rank = 2, .destination_rank = 1},
                                       {.source_rank = 2, .channel = kChannelCount},
                                       {.source_rank = 2, .index = 16}}) {
    RawConnection connection(address);
    std::ignore = connection.run_handshake({cluster.secret, identity});
    EXPECT_TRUE(connection.wait_until_closed());
  }
}

TEST_F(InvalidInputTest, TruncatedFrames) {
  const std::string bytes = serialize_frame(make_test_frame(1, 10, {20, 5}));
  for (size_t size = 1; size < bytes.size(); ++size) {
    connect_as_peer(Channel::kData).send_all(bytes.substr(0, size));
  }
}

TEST_F(InvalidInputTest, OversizedFrames) {
  EXPECT_TRUE(is_refused(Channel::kData, serialize_frame(make_test_frame(1, kMaxFrameBytes + 1))));
  EXPECT_TRUE(is_refused(Channel::kData, serialize_frame(make_bulk_frame(1, 1025))));
}

TEST_F(InvalidInputTest, RandomBytes) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    EXPECT_TRUE(is_refused(Channel::kData, make_test_frame(seed, 1000).body.bytes)) << seed;
  }
}

TEST_F(InvalidInputTest, PayloadOnAChannelWithoutCredit) {
  const std::string bytes = serialize_frame(make_test_frame(1, 10, {1}));
  EXPECT_TRUE(is_refused(Channel::kControl, bytes));
  EXPECT_TRUE(is_refused(Channel::kMetadata, bytes));
}

TEST_F(InvalidInputTest, TooManySilentConnections) {
  std::list<RawConnection> connections;
  while (connections.size() < 100) connections.emplace_back(address);
  EXPECT_TRUE(connections.front().wait_until_closed());
  connect_as_peer(Channel::kControl);
}

TEST_F(InvalidInputTest, HandshakeTimeout) {
  cluster.options.handshake_timeout = 20ms;
  const auto node = cluster.start_node(2);
  EXPECT_TRUE(RawConnection(cluster.listeners[2].address).wait_until_closed());
}

}  // namespace
}  // namespace mayfly
