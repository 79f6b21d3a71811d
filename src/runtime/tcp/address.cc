#include "runtime/tcp/address.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include <array>
#include <charconv>
#include <cstring>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "runtime/tcp/socket.h"
#include "runtime/tcp/socket_address.h"

namespace mayfly {
namespace {

std::optional<uint16_t> parse_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return port;
}

Result<SocketAddress> look_up_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error != 0) {
    return make_error(EHOSTUNREACH, "cannot resolve the host '{}': {}", address.host,
                      ::gai_strerror(error));
  }
  const absl::Cleanup free_list = [list] { ::freeaddrinfo(list); };
  const addrinfo* entry = list;
  while (entry && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (!entry) entry = list;
  SocketAddress result{.size = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  return result;
}

/// A link-local IPv6 address needs an interface name, which other nodes cannot use.
bool is_reachable_by_peers(const ifaddrs& interface) {
  const sockaddr* address = interface.ifa_addr;
  if (!address || (interface.ifa_flags & IFF_UP) == 0) return false;
  return address->sa_family == AF_INET ||
         (address->sa_family == AF_INET6 &&
          !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr));
}

using InterfaceList = std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)>;

Result<InterfaceList> list_interfaces() {
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) return make_system_error(errno, "cannot list network interfaces");
  return InterfaceList(list, ::freeifaddrs);
}

}  // namespace

std::string Address::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Result<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  if (colon == std::string_view::npos || host.empty() ||
      host.find_first_of(has_brackets ? "[]" : "[]:") != std::string_view::npos) {
    return make_error(EINVAL, "invalid address '{}': expected HOST:PORT or [IPV6]:PORT", text);
  }
  const std::optional<uint16_t> port = parse_port(text.substr(colon + 1));
  if (!port) return make_error(EINVAL, "invalid address '{}': the port must be 0 to 65535", text);
  return Address{std::string(host), *port};
}

Result<SocketAddress> to_socket_address(const Address& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<Address> to_address(const sockaddr& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  const socklen_t size = address.sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  const int error = ::getnameinfo(&address, size, host.data(), host.size(), port.data(),
                                  port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  if (error != 0) return make_error(EINVAL, "invalid socket address: {}", ::gai_strerror(error));
  return Address{host.data(), parse_port(port.data()).value_or(0)};
}

Result<Address> resolve_address(const Address& address) {
  ASSIGN_OR_RETURN(SocketAddress resolved, look_up_address(address, 0));
  return to_address(*resolved.get());
}

Result<std::string> find_interface_host(std::string_view name) {
  ASSIGN_OR_RETURN(const InterfaceList list, list_interfaces());
  std::map<std::string_view, const sockaddr*> addresses;
  for (const ifaddrs* entry = list.get(); entry; entry = entry->ifa_next) {
    if (!is_reachable_by_peers(*entry)) continue;
    const sockaddr*& best = addresses[entry->ifa_name];
    if (!best || (best->sa_family != AF_INET && entry->ifa_addr->sa_family == AF_INET)) {
      best = entry->ifa_addr;
    }
  }
  if (const auto found = addresses.find(name); found != addresses.end()) {
    ASSIGN_OR_RETURN(const Address address, to_address(*found->second));
    return address.host;
  }
  std::vector<std::string_view> names;
  names.reserve(addresses.size());
  for (const auto& entry : addresses) names.push_back(entry.first);
  return make_error(ENODEV, "no network interface '{}' is up and has an address; available: {}",
                    name, fmt::join(names, ", "));
}

bool is_on_lossless_interface(std::string_view host) {
  const Result<InterfaceList> list = list_interfaces();
  if (!list) return false;
  std::set<std::string_view> lossless_names;
  std::string_view owner_name;
  for (const ifaddrs* entry = list->get(); entry; entry = entry->ifa_next) {
    if (is_reachable_by_peers(*entry)) {
      const Result<Address> address = to_address(*entry->ifa_addr);
      if (address && address->host == host) owner_name = entry->ifa_name;
    } else if (entry->ifa_addr && entry->ifa_addr->sa_family == AF_PACKET) {
      const uint16_t type = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr)->sll_hatype;
      if (type == ARPHRD_LOOPBACK || type == ARPHRD_INFINIBAND)
        lossless_names.insert(entry->ifa_name);
    }
  }
  return lossless_names.contains(owner_name);
}

std::vector<LinkSpeed> list_link_speeds() {
  const Result<InterfaceList> list = list_interfaces();
  if (!list) return {};
  // Unlike /sys/class/net, the ioctl always refers to the caller's network namespace.
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::vector<LinkSpeed> links;
  for (const ifaddrs* entry = list->get(); entry; entry = entry->ifa_next) {
    if (!is_reachable_by_peers(*entry) || (entry->ifa_flags & IFF_RUNNING) == 0) continue;
    ethtool_cmd settings{.cmd = ETHTOOL_GSET};
    ifreq request = {};
    std::string_view(entry->ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(&settings);
    if (::ioctl(socket.get(), SIOCETHTOOL, &request) != 0) continue;
    const uint32_t speed = ethtool_cmd_speed(&settings);
    const Result<Address> address = to_address(*entry->ifa_addr);
    if (address && speed != 0 && speed != static_cast<uint32_t>(SPEED_UNKNOWN)) {
      links.push_back({address->host, speed});
    }
  }
  return links;
}

Result<std::string> find_source_host(const Address& destination) {
  ASSIGN_OR_RETURN(SocketAddress resolved, look_up_address(destination, 0));
  const std::string context = "cannot find a route to " + destination.to_string();
  const FileDescriptor socket(::socket(resolved.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket || ::connect(socket.get(), resolved.get(), resolved.size) != 0) {
    return make_system_error(errno, context);
  }
  ASSIGN_OR_RETURN(const Address source, get_local_address(socket.get()));
  return source.host;
}

}  // namespace mayfly
