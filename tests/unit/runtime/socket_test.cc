#include "runtime/tcp/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr int kJumboSegmentBytes = 8960;

/// Returns both ends of a connection to a new listener on `host`.
std::array<FileDescriptor, 2> connect_sockets(const std::string& host) {
  const FileDescriptor listener = *bind_listener({host});
  FileDescriptor client = *start_connecting(*get_local_address(listener.get()));
  pollfd entry{listener.get(), POLLIN};
  EXPECT_EQ(::poll(&entry, 1, 10'000), 1);
  return {std::move(client), *accept_connection(listener.get())};
}

int get_tcp_option(const FileDescriptor& socket, int option) {
  int value = 0;
  socklen_t size = sizeof(value);
  EXPECT_EQ(::getsockopt(socket.get(), IPPROTO_TCP, option, &value, &size), 0);
  return value;
}

// No interface lists 127.0.0.2, so it stands for an Ethernet link with the loopback's large MTU.
TEST(SocketTest, BothEndsLimitSegmentsAndRetransmitLinearly) {
  for (const FileDescriptor& socket : connect_sockets("127.0.0.2")) {
    EXPECT_LE(get_tcp_option(socket, TCP_MAXSEG), kJumboSegmentBytes);
    EXPECT_EQ(get_tcp_option(socket, TCP_THIN_LINEAR_TIMEOUTS), 1);
  }
}

TEST(SocketTest, LosslessInterfaceKeepsLargeSegments) {
  for (const FileDescriptor& socket : connect_sockets("127.0.0.1")) {
    EXPECT_GT(get_tcp_option(socket, TCP_MAXSEG), kJumboSegmentBytes);
  }
}

TEST(SocketTest, CloseResetsOnlyWithinAHostAndKeepsTheLastMessage) {
  for (const bool is_same_host : {true, false}) {
    auto [client, server] = connect_sockets(is_same_host ? "127.0.0.1" : "127.0.0.2");
    std::array<char, 8> buffer = {};
    ASSERT_EQ(::send(client.get(), "last", 4, 0), 4);
    client.reset();
    pollfd entry{server.get(), POLLRDHUP};
    ASSERT_EQ(::poll(&entry, 1, 10'000), 1);
    EXPECT_EQ((entry.revents & POLLERR) != 0, is_same_host);
    EXPECT_EQ(::recv(server.get(), buffer.data(), buffer.size(), 0), 4);
  }
}

}  // namespace
}  // namespace mayfly
