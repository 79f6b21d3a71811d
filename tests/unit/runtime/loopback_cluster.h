#pragma once

#include <deque>
#include <functional>

#include "runtime/tcp/handshake.h"
#include "runtime/tcp/socket.h"
#include "runtime/tcp/tcp_transport.h"

namespace mayfly {

/// Polls `predicate` until it holds (returns true) or 30 seconds have passed.
bool wait_until(const std::function<bool()>& predicate);

struct LoopbackListener {
  FileDescriptor wait_for_connection() const;
  /// Accepted sockets inherit the option.
  void set_option(int level, int option, int value) const;

  FileDescriptor socket = *bind_listener({"127.0.0.1", 0});
  Address address = *get_local_address(socket.get());
};

/// A transport on its own executor that keeps the frames that it receives, with their credit.
class LoopbackNode {
 public:
  struct Delivery {
    Origin origin;
    Frame frame;
  };

  LoopbackNode(FileDescriptor listener, const Secret& secret, const TcpTransportOptions& options);
  ~LoopbackNode() { executor_->stop(); }

  void call_transport(const std::function<void(Transport&)>& function);
  void send_frame(uint32_t rank, Channel channel, Frame frame, uint32_t flow = 0);
  void send_reply(Origin origin, Frame frame);

  size_t count_deliveries();
  /// Waits for the oldest delivery. Aborts if none arrives.
  Delivery take_delivery();

 private:
  std::unique_ptr<ThreadedExecutor> executor_ = *ThreadedExecutor::create({.thread_count = 2});
  std::unique_ptr<Transport> transport_;
  std::deque<Delivery> deliveries_;
};

/// A listener for each rank, on which a test starts nodes or plays the peer itself.
struct LoopbackCluster {
  explicit LoopbackCluster(size_t node_count);
  std::unique_ptr<LoopbackNode> start_node(uint32_t rank);

  Secret secret = Secret::generate();
  std::vector<LoopbackListener> listeners;
  TcpTransportOptions options;
};

/// A connection on which a test sends arbitrary bytes.
class RawConnection {
 public:
  explicit RawConnection(FileDescriptor socket) : socket_(std::move(socket)) {}
  explicit RawConnection(const Address& address) : socket_(*start_connecting(address)) {}

  Status run_handshake(Handshake&& handshake);
  /// Stops early if the peer closes the connection.
  void send_all(std::string_view bytes);
  /// Discards input until the peer closes the connection. Returns false if it does not.
  bool wait_until_closed();

 private:
  FileDescriptor socket_;
};

}  // namespace mayfly
