#include "daemon/store_access.h"

#include <algorithm>
#include <random>

#include "daemon/system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Most searches end among this many nodes, so that their cost does not grow with the store.
constexpr ptrdiff_t kSampleSize = 8;

}  // namespace

NodeTable StoreAccess::get_current_nodes() const {
  const Result<std::string> contents = read_whole_file(nodes_path);
  const Result<NodeTable> saved_nodes = decode<NodeTable>(contents ? *contents : std::string());
  if (!saved_nodes) return nodes;
  StoreAccess current = *this;
  for (const NodeDescription& node : *saved_nodes) current.merge_node(node);
  return std::move(current.nodes);
}

std::vector<Address> StoreAccess::get_supervisor_addresses(
    std::optional<NodeId> excluded_rank) const {
  std::vector<Address> addresses;
  for (const NodeDescription& node : get_current_nodes()) {
    if (node.rank != excluded_rank) addresses.push_back(node.supervisor);
  }
  return addresses;
}

NodeTable StoreAccess::get_local_nodes() const {
  const std::string host_name = get_local_host_name();
  NodeTable local_nodes = nodes;
  std::erase_if(local_nodes, [&](const auto& node) { return node.host_name != host_name; });
  return local_nodes;
}

NodeDescription StoreAccess::get_nearest_node() const {
  const NodeTable local_nodes = get_local_nodes();
  return local_nodes.empty() ? nodes.front() : local_nodes.front();
}

bool StoreAccess::merge_node(const NodeDescription& node) {
  const size_t index = node.rank.value;
  if (index >= nodes.size() || node.incarnation <= nodes[index].incarnation) return false;
  nodes[index] = node;
  return true;
}

Status StoreAccess::refresh_nodes() {
  ASSIGN_OR_RETURN(const NodeTable current_nodes, find_running_store(*this));
  for (const NodeDescription& node : current_nodes) merge_node(node);
  return {};
}

Secret derive_transport_secret(const Secret& secret, std::span<const uint32_t> host_indexes) {
  return secret.derive_secret(std::as_bytes(host_indexes));
}

bool is_process_gone(const Error& error) {
  // With the last two, another program has taken the port. A live server can reset a connection.
  return error.code == ECONNREFUSED || error.code == EACCES || error.code == EPROTO;
}

Result<NodeTable> find_running_store(const StoreAccess& store, int interrupt_descriptor) {
  std::vector<Address> addresses = store.get_supervisor_addresses();
  std::erase_if(addresses, [](const Address& address) { return address.host.empty(); });
  std::ranges::shuffle(addresses, std::minstd_rand(std::random_device{}()));
  const auto middle = addresses.begin() + std::min(kSampleSize, std::ssize(addresses));
  size_t silent_count = 0;
  size_t refusal_count = 0;
  std::optional<Error> version_error;
  for (const auto& batch :
       {std::vector(addresses.begin(), middle), std::vector(middle, addresses.end())}) {
    for (auto& reply : call_servers(batch, store.secret, DescribeStore{},
                                    {.interrupt_descriptor = interrupt_descriptor},
                                    &StoreDescription::has_data_process)) {
      if (reply && reply->has_data_process) return std::move(reply->nodes);
      if (reply.get_code() == EPROTONOSUPPORT) version_error = reply.get_error();
      if (reply.get_code() == EACCES) ++refusal_count;
      if (!reply && !is_process_gone(reply.get_error())) ++silent_count;
    }
  }
  if (version_error) return *version_error;
  if (refusal_count == addresses.size()) return Error{EACCES, "the store refuses the secret"};
  const int silence_code = 2 * silent_count < addresses.size() ? ETIMEDOUT : EHOSTUNREACH;
  return Error{silent_count == 0 ? ESRCH : silence_code, "no node of the store answers"};
}

bool have_most_nodes_exited(const Result<NodeTable>& search) {
  return !search && search.get_code() != EHOSTUNREACH && search.get_code() != EPROTONOSUPPORT;
}

}  // namespace mayfly
