#include "daemon/fast_networks.h"

#include <algorithm>
#include <functional>

#include "daemon/control_client.h"

namespace mayfly {
namespace {

/// A firewall that drops the probe delays bring-up by this time. It covers one lost SYN.
constexpr Duration kProbeTimeout = 2s;

/// Returns the local hosts whose link is faster than that of `default_host`, fastest first.
std::vector<std::string> find_faster_hosts(const std::string& default_host) {
  std::vector<LinkSpeed> links = list_link_speeds();
  const auto default_link = std::ranges::find(links, default_host, &LinkSpeed::host);
  if (default_link == links.end()) return {};
  const uint32_t default_speed = default_link->megabits_per_second;
  std::ranges::sort(links, std::greater(), [](const LinkSpeed& link) {
    const bool is_ipv4 = link.host.find(':') == std::string::npos;
    return std::pair(link.megabits_per_second, is_ipv4);
  });
  std::vector<std::string> hosts;
  for (const LinkSpeed& link : links) {
    if (link.megabits_per_second > default_speed) hosts.push_back(link.host);
  }
  return hosts;
}

}  // namespace

std::vector<Listener> open_fast_listeners(const std::string& default_host, PortRange ports) {
  std::vector<Listener> listeners;
  for (const std::string& host : find_faster_hosts(default_host)) {
    Result<Listener> listener = open_listener(host, ports);
    if (listener) listeners.push_back(*std::move(listener));
  }
  return listeners;
}

std::vector<std::string> probe_fast_networks(const std::vector<Address>& monitor_addresses,
                                             const std::string& default_host, const Secret& secret,
                                             int interrupt_descriptor) {
  if (monitor_addresses.empty()) return {};
  const std::vector<std::string> faster_hosts = find_faster_hosts(default_host);
  std::vector<std::string> hosts(monitor_addresses.size());
  std::vector<Address> probed_addresses;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<std::string> host = find_source_host(monitor_addresses[index]);
    if (!host || std::ranges::find(faster_hosts, *host) == faster_hosts.end()) continue;
    hosts[index] = *host;
    probed_addresses.push_back(monitor_addresses[index]);
  }
  const auto replies = call_servers(probed_addresses, secret, ProbeNetwork{},
                                    {kProbeTimeout, kProbeTimeout, interrupt_descriptor});
  auto reply = replies.begin();
  for (std::string& host : hosts) {
    if (!host.empty() && !*reply++) host.clear();
  }
  return hosts;
}

}  // namespace mayfly
