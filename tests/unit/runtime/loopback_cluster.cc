#include "runtime/loopback_cluster.h"

#include <sys/socket.h>

#include <thread>

namespace mayfly {

bool wait_until(const std::function<bool()>& predicate) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

void LoopbackListener::set_option(int level, int option, int value) const {
  MAYFLY_CHECK(::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0);
}

FileDescriptor LoopbackListener::wait_for_connection() const {
  FileDescriptor accepted;
  wait_until([&] {
    accepted = *accept_connection(socket.get());
    return static_cast<bool>(accepted);
  });
  MAYFLY_CHECK(accepted);
  return accepted;
}

LoopbackNode::LoopbackNode(FileDescriptor listener, const Secret& secret,
                           const TcpTransportOptions& options)
    : transport_(*create_tcp_transport(*executor_, std::move(listener), secret, options)) {
  call_transport([this](Transport& transport) {
    transport.set_receiver(
        [this](Origin origin, Frame frame) { deliveries_.push_back({origin, std::move(frame)}); });
  });
}

void LoopbackNode::call_transport(const std::function<void(Transport&)>& function) {
  executor_->run_callback([&] { function(*transport_); });
}

void LoopbackNode::send_frame(uint32_t rank, Channel channel, Frame frame, uint32_t flow) {
  call_transport(
      [&](Transport& transport) { transport.send_frame({rank}, channel, flow, std::move(frame)); });
}

void LoopbackNode::send_reply(Origin origin, Frame frame) {
  call_transport([&](Transport& transport) { transport.send_reply(origin, std::move(frame)); });
}

size_t LoopbackNode::count_deliveries() {
  size_t count = 0;
  executor_->run_callback([&] { count = deliveries_.size(); });
  return count;
}

LoopbackNode::Delivery LoopbackNode::take_delivery() {
  const bool has_delivery = wait_until([this] { return count_deliveries() > 0; });
  MAYFLY_CHECK(has_delivery);
  Delivery delivery;
  executor_->run_callback([&] {
    delivery = std::move(deliveries_.front());
    deliveries_.pop_front();
  });
  return delivery;
}

LoopbackCluster::LoopbackCluster(size_t node_count) : listeners(node_count) {
  for (const auto& listener : listeners) options.addresses.push_back(listener.address.to_string());
  // A test that expects a connection to be closed must not pass because of an unrelated timeout.
  options.handshake_timeout = options.stall_timeout = 1h;
}

std::unique_ptr<LoopbackNode> LoopbackCluster::start_node(uint32_t rank) {
  options.self = {rank};
  return std::make_unique<LoopbackNode>(std::move(listeners[rank].socket), secret, options);
}

Status RawConnection::run_handshake(Handshake&& handshake) {
  Result<bool> is_authenticated = false;
  const bool has_ended = wait_until([&] {
    is_authenticated = handshake.advance(socket_.get());
    return !is_authenticated || *is_authenticated;
  });
  RETURN_IF_ERROR(is_authenticated);
  return has_ended ? Status() : Error{ETIMEDOUT};
}

void RawConnection::send_all(std::string_view bytes) {
  wait_until([&] {
    const iovec segment{const_cast<char*>(bytes.data()), bytes.size()};
    const Result<size_t> byte_count = send_bytes(socket_.get(), {&segment, 1});
    bytes.remove_prefix(byte_count ? *byte_count : bytes.size());
    return bytes.empty();
  });
}

bool RawConnection::wait_until_closed() {
  std::string discarded(64 * kKiB, '\0');
  const iovec segment{discarded.data(), discarded.size()};
  return wait_until([&] { return !receive_bytes(socket_.get(), {&segment, 1}); });
}

}  // namespace mayfly
