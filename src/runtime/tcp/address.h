#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace mayfly {

/// A TCP endpoint.
struct Address {
  std::string host;  ///< A host name, or a numeric IPv4 or IPv6 address without brackets.
  uint16_t port = 0;

  /// Returns HOST:PORT, with an IPv6 address in brackets.
  std::string to_string() const;
};

/// Parses HOST:PORT or [IPV6]:PORT without resolving the host, or returns EINVAL.
Result<Address> parse_address(std::string_view text);

/// Returns `address` with a numeric host, preferring IPv4. May block on a name server.
Result<Address> resolve_address(const Address& address);

/// Returns the numeric host of the network interface `name`, preferring IPv4. An error lists the
/// interfaces that have an address.
Result<std::string> find_interface_host(std::string_view name);

/// Returns whether the numeric `host` belongs to a loopback or InfiniBand interface. Their links
/// drop no packets under congestion.
bool is_on_lossless_interface(std::string_view host);

struct LinkSpeed {
  std::string host;  ///< Numeric.
  uint32_t megabits_per_second = 0;
};

/// Returns an entry for each address of the interfaces that have a carrier and report a speed.
std::vector<LinkSpeed> list_link_speeds();

/// Returns the numeric local host from which packets to `destination` leave. Sends nothing to it,
/// but may block on a name server.
Result<std::string> find_source_host(const Address& destination);

}  // namespace mayfly
