#include "daemon/listeners.h"

#include <net/if.h>

#include <memory>

#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

/// Debian's /etc/hosts maps a machine's own name to a loopback address, which no peer can reach.
bool is_loopback_alias(const Address& address) {
  const Result<Address> resolved = resolve_address(address);
  return !is_loopback_host(address.host) && resolved && is_loopback_host(resolved->host);
}

std::optional<std::string> find_external_host() {
  const std::unique_ptr<struct if_nameindex, decltype(&::if_freenameindex)> interfaces(
      ::if_nameindex(), ::if_freenameindex);
  for (const auto* entry = interfaces.get(); entry && entry->if_name; ++entry) {
    const Result<std::string> host = find_interface_host(entry->if_name);
    if (host && !is_loopback_host(*host)) return *host;
  }
  return std::nullopt;
}

}  // namespace

bool is_loopback_host(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

Result<std::string> select_local_host(const std::string& interface, const Address& peer) {
  if (!interface.empty()) return find_interface_host(interface);
  if (is_loopback_alias(peer)) {
    if (const std::optional<std::string> host = find_external_host()) return *host;
  }
  return find_source_host(peer);
}

Result<Listener> open_listener(const std::string& host, PortRange ports) {
  for (uint32_t port = ports.first; port <= ports.last; ++port) {
    Result<FileDescriptor> socket = bind_listener({host, static_cast<uint16_t>(port)});
    if (socket.get_code() == EADDRINUSE && port != 0) continue;
    RETURN_IF_ERROR(socket);
    ASSIGN_OR_RETURN(Address address, get_local_address(socket->get()));
    return Listener{*std::move(socket), std::move(address)};
  }
  return make_error(EADDRINUSE, "no port from {} to {} is free on {}", ports.first, ports.last,
                    host);
}

bool is_listener_closed(const Address& own_address, const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed || parsed->host != own_address.host) return false;
  if (parsed->port == own_address.port) return true;
  const Result<FileDescriptor> socket = start_connecting(*parsed);
  if (!socket) return socket.get_code() == ECONNREFUSED;
  char byte = 0;
  const iovec segment{&byte, 1};
  return receive_bytes(socket->get(), {&segment, 1}).get_code() == ECONNREFUSED;
}

Result<Listener> open_rendezvous_listener(const Address& rendezvous,
                                          const std::string& local_host) {
  const PortRange ports{rendezvous.port, rendezvous.port};
  if (!is_loopback_alias(rendezvous)) return open_listener(rendezvous.host, ports);
  ASSIGN_OR_RETURN(Listener listener, open_listener("0.0.0.0", ports));
  listener.address.host = local_host;
  return listener;
}

}  // namespace mayfly
