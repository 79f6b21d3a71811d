#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "bench/messages.h"

// TCP transport for messages. At both ends a connection fails once the other machine has not
// answered keepalive probes for `peer_timeout`, since a machine that dies sends no reset.

namespace mayfly::bench {

struct Address {
  std::string host;
  uint16_t port = 0;

  /// Parses HOST:PORT, where an IPv6 address stands in brackets.
  static Result<Address> parse(std::string_view text);
};

/// A worker's blocking connection. Any threads may send while one receives.
class MessageClient {
 public:
  /// Retries until `deadline`, since the coordinator may start later.
  static Result<std::unique_ptr<MessageClient>> connect(const Address& address, TimePoint deadline,
                                                        Duration peer_timeout);
  virtual ~MessageClient() = default;

  /// A failure to send surfaces as the error of `receive_message`.
  virtual void send_message(const Message& message) = 0;
  virtual Result<Message> receive_message() = 0;
};

using ConnectionId = uint64_t;

struct ServerEvent {
  ConnectionId connection = 0;
  Result<Message> message;  ///< An error is the connection's last event.
};

/// The coordinator's end of all connections. Not thread-safe.
class MessageServer {
 public:
  /// Listens on `address`, or on every IPv4 interface if its host is a name: many systems resolve
  /// their own name to a loopback address. Port 0 selects a free port.
  static Result<std::unique_ptr<MessageServer>> listen(const Address& address,
                                                       Duration peer_timeout);
  virtual ~MessageServer() = default;

  virtual uint16_t get_port() const = 0;

  /// A failure to send surfaces as the connection's last event.
  virtual void send_message(ConnectionId connection, const Message& message) = 0;

  /// Fails with ETIMEDOUT at `deadline`, or with the error that stopped the server from accepting.
  virtual Result<ServerEvent> wait_for_event(TimePoint deadline) = 0;
};

}  // namespace mayfly::bench
