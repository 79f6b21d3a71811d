#pragma once

// Without --interface, the launch monitor also listens on each network that is faster than the one
// of its host name. Each daemon offers those through which it has reached the monitor, and the
// roster has the fastest one that all ranks offer. See journal/other-launchers.md.

#include <vector>

#include "daemon/listeners.h"
#include "runtime/tcp/secret.h"

namespace mayfly {

/// Listens on each interface with a higher link speed than that of `default_host`, fastest first.
/// Returns none if that speed is unknown, and omits an interface without a free port.
std::vector<Listener> open_fast_listeners(const std::string& default_host, PortRange ports);

/// Returns, for each of `monitor_addresses`, this node's host in its network. That is empty unless
/// the link is faster than that of `default_host` and the monitor has answered through it.
std::vector<std::string> probe_fast_networks(const std::vector<Address>& monitor_addresses,
                                             const std::string& default_host, const Secret& secret,
                                             int interrupt_descriptor);

}  // namespace mayfly
