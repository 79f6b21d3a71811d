#include "runtime/tcp/socket.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>

#include <gtest/gtest.h>

#include "runtime/loopback_cluster.h"
#include "runtime/tcp/loss_counter.h"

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

struct RetransmittedSegments {
  uint64_t total_count = 0;
  uint64_t reported_count = 0;  ///< By `count_retransmitted_bytes`.
};

/// Sends a byte while `receiver`, which may be `sender`, drops all packets until two
/// retransmissions.
RetransmittedSegments cause_retransmissions(const FileDescriptor& sender,
                                            const FileDescriptor& receiver) {
  const auto read_info = [&] {
    tcp_info info{};
    socklen_t size = sizeof(info);
    EXPECT_EQ(::getsockopt(sender.get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    return info;
  };
  EXPECT_TRUE(wait_until([&] { return read_info().tcpi_state == TCP_ESTABLISHED; }));
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  EXPECT_EQ(::setsockopt(receiver.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  EXPECT_EQ(::send(sender.get(), "x", 1, 0), 1);
  EXPECT_TRUE(wait_until([&] { return read_info().tcpi_total_retrans > 1; }));
  const int unused = 0;
  EXPECT_EQ(::setsockopt(receiver.get(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused)), 0);
  EXPECT_TRUE(wait_until([&] { return count_unacknowledged_bytes(sender.get()) == 0; }));
  const tcp_info info = read_info();
  return {info.tcpi_total_retrans, count_retransmitted_bytes(sender.get()) / info.tcpi_snd_mss};
}

TEST(SocketTest, RetransmissionOfALostSegmentCounts) {
  const auto [client, server] = connect_sockets("127.0.0.1");
  EXPECT_GE(cause_retransmissions(client, server).reported_count, 2);
}

TEST(SocketTest, RetransmissionThatThePeerReceivesTwiceDoesNotCount) {
  const auto [client, server] = connect_sockets("127.0.0.1");
  const RetransmittedSegments segments = cause_retransmissions(client, client);
  EXPECT_LT(segments.reported_count, segments.total_count);
}

TEST(LossCounterTest, OmitsARetransmissionThatTheNextSampleRefutes) {
  LossCounter counter;
  const TimePoint start_time = TimePoint() + 1h;
  EXPECT_EQ(counter.take_lost_bytes(start_time, 0), 0);
  EXPECT_EQ(counter.take_lost_bytes(start_time + 600ms, 3000), 0);
  EXPECT_EQ(counter.take_lost_bytes(start_time + 610ms, 1000), 1000);
  EXPECT_EQ(counter.take_lost_bytes(start_time + 620ms, 1000), 0);
  EXPECT_EQ(counter.take_lost_bytes(start_time + 5s, 6000), 5000);
  EXPECT_EQ(counter.take_lost_bytes(start_time + 9s, 2000), 0);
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
