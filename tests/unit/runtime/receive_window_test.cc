#include "runtime/tcp/receive_window.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/loopback_cluster.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

constexpr uint64_t kSegmentBytes = 1000;

/// Connections that share a link, whose queue drops packets when their windows exceed it.
struct LinkModel {
  uint64_t bytes_per_ms = 40'000;
  Duration round_trip = 2ms;
  uint64_t queue_bytes = 1'000'000;
  uint64_t connection_count = 40;
  bool has_random_loss = false;
  bool has_lossy_peer = false;
};

class ReceiveWindowTest : public testing::Test {
 protected:
  struct Totals {
    uint64_t byte_count = 0;
    uint64_t overflow_count = 0;  ///< Of sample intervals.
  };

  Totals run_link(const LinkModel& link, Duration duration) {
    constexpr Duration kInterval = ReceiveWindow::kSampleInterval;
    Totals totals;
    for (const TimePoint end = now + duration; now < end; now += kInterval) {
      const uint64_t window_bytes = limit.value_or(kGiB) * link.connection_count;
      const uint64_t path_bytes = link.bytes_per_ms * (link.round_trip / 1ms);
      const bool overflows = window_bytes > path_bytes + link.queue_bytes;
      const uint64_t byte_count =
          std::min(window_bytes, path_bytes) * (kInterval / link.round_trip);
      totals.byte_count += byte_count;
      totals.overflow_count += overflows ? 1 : 0;
      for (uint64_t index = 0; index < link.connection_count; ++index) {
        const bool has_loss =
            overflows || link.has_random_loss || (link.has_lossy_peer && index == 0);
        limit = window.add_sample(
            now, {byte_count / link.connection_count, has_loss, link.round_trip, kSegmentBytes});
      }
    }
    return totals;
  }

  ReceiveWindow window;
  TimePoint now = TimePoint() + 1h;
  std::optional<uint64_t> limit;
};

TEST_F(ReceiveWindowTest, IsUnlimitedWithoutLoss) {
  run_link({.queue_bytes = 100 * kGiB}, 10s);
  EXPECT_EQ(limit, std::nullopt);
}

TEST_F(ReceiveWindowTest, OneLossyPeerDoesNotLimitTheOthers) {
  run_link({.queue_bytes = 100 * kGiB, .has_lossy_peer = true}, 10s);
  EXPECT_EQ(limit, std::nullopt);
}

TEST_F(ReceiveWindowTest, KeepsTheLinkFullAndRarelyOverflowsItsQueue) {
  run_link({}, 1s);
  const Totals totals = run_link({}, 10s);
  EXPECT_EQ(totals.byte_count, 400'000'000);
  EXPECT_LE(totals.overflow_count, 30);  // Of 200.
}

TEST_F(ReceiveWindowTest, RandomLossCostsNoThroughput) {
  for (const Duration round_trip : {1ms, 25ms}) {
    const LinkModel link{.round_trip = round_trip, .has_random_loss = true};
    run_link(link, 5s);
    EXPECT_EQ(run_link(link, 10s).byte_count, 400'000'000);
  }
}

TEST_F(ReceiveWindowTest, FollowsARateThatRisesAHundredfold) {
  run_link({.bytes_per_ms = 4000, .has_random_loss = true}, 10s);
  const LinkModel link{.bytes_per_ms = 400'000, .has_random_loss = true};
  run_link(link, 500ms);
  EXPECT_EQ(run_link(link, 1s).byte_count, 400'000'000);
}

TEST_F(ReceiveWindowTest, SilentConnectionsHaveNoShare) {
  run_link({}, 5s);
  const uint64_t shared_limit = limit.value_or(kGiB);
  run_link({.connection_count = 1}, 300ms);
  EXPECT_GT(limit, 20 * shared_limit);
}

TEST_F(ReceiveWindowTest, LeavesEachConnectionThreeSegments) {
  run_link({.connection_count = 1000}, 5s);
  EXPECT_EQ(limit, 3 * kSegmentBytes);
}

TEST_F(ReceiveWindowTest, BecomesUnlimitedWhenTheLossHasEnded) {
  run_link({}, 5s);
  ASSERT_TRUE(limit);
  run_link({.queue_bytes = 100 * kGiB}, 30s);
  EXPECT_EQ(limit, std::nullopt);
}

/// Makes the accepted sockets of `listener` drop one in 16 of the packets over 500 bytes.
void drop_large_packets(int listener) {
  std::array<sock_filter, 6> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 500, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 15, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{program.size(), program.data()};
  ASSERT_EQ(::setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
}

/// Returns the window limit of the connected socket of this process that is bound to `port`.
int get_window_limit(uint16_t port) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const Result<Address> address = get_local_address(descriptor);
    int limit_bytes = 0;
    socklen_t size = sizeof(limit_bytes);
    if (address && address->port == port &&
        ::getsockopt(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, &limit_bytes, &size) == 0 &&
        limit_bytes > 0) {
      return limit_bytes;
    }
  }
  return INT32_MAX;
}

TEST(TransportReceiveWindowTest, LossLimitsTheWindowOfASocket) {
  LoopbackCluster cluster{2};
  cluster.options.stall_timeout = 1h;
  const LoopbackListener& listener = cluster.listeners[0];
  listener.set_option(IPPROTO_TCP, TCP_MAXSEG, kSegmentBytes);
  drop_large_packets(listener.socket.get());
  const auto server = cluster.start_node(0);
  RawConnection connection(listener.address);
  ASSERT_TRUE(connection.run_handshake(
      {cluster.secret, {.source_rank = 1, .channel = static_cast<uint8_t>(Channel::kData)}}));
  const std::string frame = serialize_frame(make_bulk_frame(1, 1024));
  size_t offset = 0;
  EXPECT_TRUE(wait_until([&] {
    std::this_thread::sleep_for(4ms);
    for (int count = 0; count < 2; ++count, offset += 600) {
      connection.send_all(std::string_view(frame).substr(offset % frame.size(), 600));
    }
    return get_window_limit(listener.address.port) <= 8 * static_cast<int>(kSegmentBytes);
  }));
}

}  // namespace
}  // namespace mayfly
