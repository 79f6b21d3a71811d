#pragma once

#include "base/file_descriptor.h"
#include "daemon/options.h"

namespace mayfly {

struct Listener {
  FileDescriptor socket;
  Address address;  ///< Numeric; where peers connect.
};

bool is_loopback_host(std::string_view host);

/// Returns the numeric host at which the other nodes can reach this one: that of `interface` unless
/// it is empty, and otherwise the source of the route to `peer`.
Result<std::string> select_local_host(const std::string& interface, const Address& peer);

/// Listens on `host`, at the first free port of `ports`.
Result<Listener> open_listener(const std::string& host, PortRange ports);

/// Returns whether another process's listener at `address` is certainly closed: it was on the host
/// of this one's listener `own_address`, and has the same port or refuses. Does not block.
bool is_listener_closed(const Address& own_address, const std::string& address);

/// Listens on `rendezvous`, which names this node.
Result<Listener> open_rendezvous_listener(const Address& rendezvous, const std::string& local_host);

}  // namespace mayfly
