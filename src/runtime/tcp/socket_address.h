#pragma once

#include <sys/socket.h>

#include "runtime/tcp/address.h"

namespace mayfly {

/// A numeric `Address` in the form of the socket system calls.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

/// Converts `address`, whose host must be numeric. Never blocks.
Result<SocketAddress> to_socket_address(const Address& address);

/// Converts an IPv4 or IPv6 socket address.
Result<Address> to_address(const sockaddr& address);

}  // namespace mayfly
