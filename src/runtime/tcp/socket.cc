#include "runtime/tcp/socket.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <limits>
#include <optional>

#include "runtime/tcp/socket_address.h"

namespace mayfly {
namespace {

constexpr int kBacklog = std::numeric_limits<int>::max();  // Reduced to net.core.somaxconn.

/// That of an MTU of 9,000. TCP keeps several segments in flight on each connection, so larger ones
/// overflow a bottleneck's queue, and lease renewals are lost in it (journal/failover-stall.md).
constexpr int kMaxSegmentBytes = 8960;

constexpr uint64_t kMaxTcpWindow = uint64_t{65535} << 14;

bool set_option(int socket, int level, int option, int value) {
  return ::setsockopt(socket, level, option, &value, sizeof(value)) == 0;
}

bool enable_option(int socket, int level, int option) {
  return set_option(socket, level, option, 1);
}

/// Small frames leave at once, and their retransmission timeout does not double after each loss.
bool minimize_latency(int socket) {
  enable_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS);
  return enable_option(socket, IPPROTO_TCP, TCP_NODELAY);
}

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket || !minimize_latency(socket.get())) {
    return make_system_error(errno, "cannot create a socket");
  }
  return socket;
}

std::optional<tcp_info> read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

// The indexes of 32-bit fields of the kernel's `tcp_info`, of which glibc declares only a prefix.
constexpr size_t kSndMssIndex = 4;
constexpr size_t kTotalRetransIndex = 25;
constexpr size_t kMinRttIndex = 37;
constexpr size_t kDsackDupsIndex = 54;
constexpr size_t kRcvOoopackIndex = 56;
using TcpInfoFields = std::array<uint32_t, kRcvOoopackIndex + 1>;
static_assert(offsetof(tcp_info, tcpi_snd_mss) == kSndMssIndex * sizeof(uint32_t));
static_assert(offsetof(tcp_info, tcpi_total_retrans) == kTotalRetransIndex * sizeof(uint32_t));

/// The fields that the kernel lacks are 0.
TcpInfoFields read_tcp_info_fields(int socket) {
  TcpInfoFields fields{};
  socklen_t size = sizeof(fields);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, fields.data(), &size) != 0) return {};
  return fields;
}

msghdr make_message(std::span<const iovec> segments) {
  return {.msg_iov = const_cast<iovec*>(segments.data()), .msg_iovlen = segments.size()};
}

Result<size_t> to_byte_count(ssize_t result) {
  if (result > 0) return static_cast<size_t>(result);
  if (result == 0) return Error{ECONNRESET};
  if (errno == EAGAIN || errno == EINTR) return size_t{0};
  return Error{errno};
}

}  // namespace

Result<FileDescriptor> bind_listener(const Address& address) {
  ASSIGN_OR_RETURN(const Address numeric_address, resolve_address(address));
  ASSIGN_OR_RETURN(SocketAddress local, to_socket_address(numeric_address));
  ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(local));
  const std::string context = "cannot listen on " + address.to_string();
  // The handshake of each accepted connection applies the limit to both directions.
  if (!is_on_lossless_interface(numeric_address.host)) {
    set_option(socket.get(), IPPROTO_TCP, TCP_MAXSEG, kMaxSegmentBytes);
  }
  // With port 0, SO_REUSEADDR could give two processes the same port before either listens.
  if ((address.port != 0 && !enable_option(socket.get(), SOL_SOCKET, SO_REUSEADDR)) ||
      ::bind(socket.get(), local.get(), local.size) != 0 || ::listen(socket.get(), kBacklog) != 0) {
    return make_system_error(errno, context);
  }
  return socket;
}

Status adopt_listener(int listener) {
  if (::fcntl(listener, F_SETFL, O_NONBLOCK) != 0 || ::fcntl(listener, F_SETFD, FD_CLOEXEC) != 0) {
    return make_system_error(errno, "cannot configure the listening socket");
  }
  return {};
}

Result<Address> get_local_address(int socket) {
  SocketAddress local;
  if (::getsockname(socket, local.get(), &local.size) != 0) {
    return make_system_error(errno, "cannot get the address of a socket");
  }
  return to_address(*local.get());
}

Result<FileDescriptor> start_connecting(const Address& address) {
  ASSIGN_OR_RETURN(SocketAddress remote, to_socket_address(address));
  ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(remote));
  if (::connect(socket.get(), remote.get(), remote.size) != 0 && errno != EINPROGRESS) {
    return Error{errno};
  }
  // Many daemons on one host would leave all its ports in TIME_WAIT, which a reset avoids. Between
  // hosts a reset can be lost, and the peer would then keep the connection forever.
  if (const auto local = get_local_address(socket.get()); local && local->host == address.host) {
    const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
  }
  return socket;
}

Result<FileDescriptor> accept_connection(int listener) {
  FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket) {
    minimize_latency(socket.get());
  } else if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) {
    return make_system_error(errno, "cannot accept a connection");
  }
  return socket;
}

Result<size_t> send_bytes(int socket, std::span<const iovec> segments) {
  const msghdr message = make_message(segments);
  return to_byte_count(::sendmsg(socket, &message, MSG_NOSIGNAL));
}

Result<size_t> receive_bytes(int socket, std::span<const iovec> segments) {
  msghdr message = make_message(segments);
  return to_byte_count(::recvmsg(socket, &message, 0));
}

uint64_t count_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  return ::ioctl(socket, SIOCOUTQ, &byte_count) == 0 ? static_cast<uint64_t>(byte_count) : 0;
}

uint64_t count_retransmitted_bytes(int socket) {
  const TcpInfoFields fields = read_tcp_info_fields(socket);
  const uint32_t total_count = fields[kTotalRetransIndex];
  const uint32_t needless_count = std::min(total_count, fields[kDsackDupsIndex]);
  return uint64_t{total_count - needless_count} * fields[kSndMssIndex];
}

ReceiveState get_receive_state(int socket) {
  const TcpInfoFields fields = read_tcp_info_fields(socket);
  return {fields[kRcvOoopackIndex], fields[kMinRttIndex] * 1us, fields[kSndMssIndex]};
}

void limit_receive_window(int socket, std::optional<uint64_t> limit_bytes) {
  // Unlike SO_RCVBUF, this option leaves the buffer's size to the kernel.
  set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP,
             static_cast<int>(std::min(limit_bytes.value_or(kMaxTcpWindow), kMaxTcpWindow)));
}

DeliveryState get_delivery_state(int socket, Duration interval) {
  if (count_unacknowledged_bytes(socket) == 0) return DeliveryState::kComplete;
  const std::optional<tcp_info> found = read_tcp_info(socket);
  if (!found) return DeliveryState::kComplete;
  const tcp_info& info = *found;
  // While the peer's window is closed, only probes are sent, and their answers have a rate limit.
  const bool is_answer_due = info.tcpi_unacked > 0 || info.tcpi_probes > 1;
  return is_answer_due && info.tcpi_last_ack_recv * 1ms >= interval ? DeliveryState::kUnanswered
                                                                    : DeliveryState::kPending;
}

Status raise_descriptor_limit(uint64_t required_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_system_error(errno, "cannot read the limit on open files");
  }
  if (limit.rlim_max < required_count) {
    return make_error(EMFILE, "the hard limit on open files (ulimit -Hn) is {}, but {} are needed",
                      limit.rlim_max, required_count);
  }
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_system_error(errno, "cannot raise the limit on open files");
  }
  return {};
}

}  // namespace mayfly
