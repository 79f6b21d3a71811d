#include "bench/network.h"

#include <netinet/tcp.h>

#include <charconv>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

namespace mayfly::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kConnectRetryInterval = 100ms;
constexpr int64_t kMaxKeepaliveSeconds = 32767;  // The kernel's limit.

Error convert_error(const error_code& error, std::string_view context) {
  return make_error(ECONNABORTED, "{}: {}", context, error.message());
}

/// A socket and the bytes received from it that are not yet decoded.
struct Connection {
  tcp::socket socket;
  std::string input;

  void set_options(Duration peer_timeout) {
    const auto set_option = [&](int level, int name, int value) {
      MAYFLY_CHECK(::setsockopt(socket.native_handle(), level, name, &value, sizeof(value)) == 0);
    };
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    // With a probe each second, 16,384 idle ranks would send the coordinator as many packets.
    const int64_t idle_seconds = std::clamp<int64_t>(peer_timeout / 2s, 1, kMaxKeepaliveSeconds);
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_seconds));
    set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
    set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(peer_timeout / 1ms));
  }

  auto get_input_buffer() { return asio::dynamic_buffer(input, kMaxMessageSize); }

  /// Takes the results of reading up to a newline character.
  Result<Message> consume_message(const error_code& error, size_t length) {
    if (error) return convert_error(error, "connection lost");
    Result<Message> message = decode_message(std::string_view(input).substr(0, length));
    input.erase(0, length);
    return message;
  }

  void send_message(const Message& message) {
    error_code error;
    asio::write(socket, asio::buffer(encode_message(message)), error);
    if (error) ::shutdown(socket.native_handle(), SHUT_RDWR);
  }
};

class TcpClient final : public MessageClient {
 public:
  error_code try_connect(const Address& address, TimePoint deadline, Duration peer_timeout) {
    error_code error;
    const auto endpoints =
        tcp::resolver(context_).resolve(address.host, std::to_string(address.port), error);
    if (error) return error;
    error = asio::error::timed_out;
    asio::async_connect(connection_.socket, endpoints,
                        [&](const error_code& result, const tcp::endpoint&) { error = result; });
    context_.run_until(deadline);
    if (!error) connection_.set_options(peer_timeout);
    return error;
  }

  void send_message(const Message& message) override {
    const std::lock_guard lock(send_mutex_);
    connection_.send_message(message);
  }

  Result<Message> receive_message() override {
    error_code error;
    const size_t length =
        asio::read_until(connection_.socket, connection_.get_input_buffer(), '\n', error);
    return connection_.consume_message(error, length);
  }

 private:
  asio::io_context context_;
  Connection connection_ = {tcp::socket(context_)};
  std::mutex send_mutex_;
};

class TcpServer final : public MessageServer {
 public:
  /// Throws boost::system::system_error.
  TcpServer(const tcp::endpoint& endpoint, Duration peer_timeout)
      : acceptor_(context_, endpoint), peer_timeout_(peer_timeout) {
    start_accept();
  }

  uint16_t get_port() const override { return acceptor_.local_endpoint().port(); }

  void send_message(ConnectionId connection, const Message& message) override {
    const auto entry = connections_.find(connection);
    if (entry != connections_.end()) entry->second.send_message(message);
  }

  Result<ServerEvent> wait_for_event(TimePoint deadline) override {
    while (!event_) {
      if (context_.run_one_until(deadline) == 0) return Error{ETIMEDOUT};
    }
    return *std::exchange(event_, std::nullopt);
  }

 private:
  void start_accept() {
    acceptor_.async_accept([this](const error_code& error, tcp::socket socket) {
      if (error) {
        event_ = convert_error(error, "accept");
        return;
      }
      const ConnectionId id = next_id_++;
      connections_.emplace(id, Connection{std::move(socket)});
      connections_.at(id).set_options(peer_timeout_);
      start_read(id);
      start_accept();
    });
  }

  void start_read(ConnectionId id) {
    Connection& connection = connections_.at(id);
    const auto handle_line = [this, id, &connection](const error_code& error, size_t length) {
      Result<Message> message = connection.consume_message(error, length);
      if (message) {
        start_read(id);
      } else {
        connections_.erase(id);
      }
      event_ = ServerEvent{id, std::move(message)};
    };
    asio::async_read_until(connection.socket, connection.get_input_buffer(), '\n', handle_line);
  }

  asio::io_context context_;
  tcp::acceptor acceptor_;
  Duration peer_timeout_;
  ConnectionId next_id_ = 0;
  std::map<ConnectionId, Connection> connections_;
  std::optional<Result<ServerEvent>> event_;  ///< Handlers run singly, and each sets at most one.
};

}  // namespace

Result<Address> Address::parse(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos && separator > 0) {
    std::string_view host = text.substr(0, separator);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const char* end = text.data() + text.size();
    if (std::from_chars(text.data() + separator + 1, end, port).ptr == end && port != 0) {
      return Address{std::string(host), port};
    }
  }
  return make_error(EINVAL, "address '{}' is not HOST:PORT with a port from 1 to 65535", text);
}

Result<std::unique_ptr<MessageClient>> MessageClient::connect(const Address& address,
                                                              TimePoint deadline,
                                                              Duration peer_timeout) {
  while (true) {
    auto client = std::make_unique<TcpClient>();
    const error_code error = client->try_connect(address, deadline, peer_timeout);
    if (!error) return client;
    if (std::chrono::steady_clock::now() + kConnectRetryInterval >= deadline) {
      return convert_error(error, fmt::format("connect to {}:{}", address.host, address.port));
    }
    std::this_thread::sleep_for(kConnectRetryInterval);
  }
}

Result<std::unique_ptr<MessageServer>> MessageServer::listen(const Address& address,
                                                             Duration peer_timeout) {
  error_code parse_error;
  const auto ip_address = asio::ip::make_address(address.host, parse_error);
  const tcp::endpoint endpoint(parse_error ? asio::ip::address_v4::any() : ip_address,
                               address.port);
  try {
    return std::make_unique<TcpServer>(endpoint, peer_timeout);
  } catch (const boost::system::system_error& exception) {
    return convert_error(exception.code(),
                         fmt::format("listen on {}:{}", address.host, address.port));
  }
}

}  // namespace mayfly::bench
