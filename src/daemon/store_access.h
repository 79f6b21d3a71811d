#pragma once

// Questions to the supervisors of a running store. All functions block.

#include <filesystem>

#include "daemon/control_client.h"

namespace mayfly {

/// What a process needs to reach the nodes of a store.
struct StoreAccess {
  Secret secret;
  NodeTable nodes;
  /// The file in which this host's processes keep the table current, or empty.
  std::filesystem::path nodes_path;

  /// Returns `nodes` with the restarts that `nodes_path` has recorded since. Calls no node.
  NodeTable get_current_nodes() const;

  /// Uses `get_current_nodes`.
  std::vector<Address> get_supervisor_addresses(std::optional<NodeId> excluded_rank = {}) const;

  /// Returns the nodes on this host, in rank order.
  NodeTable get_local_nodes() const;

  /// Returns the first node on this host, or rank 0 if there is none.
  NodeDescription get_nearest_node() const;

  /// Records `node` if it is a newer incarnation of its rank, and returns whether it is.
  bool merge_node(const NodeDescription& node);

  /// Learns of restarted nodes. Fails as `find_running_store` does, and then changes nothing.
  Status refresh_nodes();
};

/// Returns the secret of the data processes' connections. It depends on the first view: an excluded
/// rank may resume with the view of an abandoned roster, and must not reach the store.
Secret derive_transport_secret(const Secret& secret, std::span<const uint32_t> host_indexes);

/// Returns whether `error`, from a control call, proves that the called process does not exist.
bool is_process_gone(const Error& error);

/// Returns the node table of a supervisor whose data process is alive. Fails with EACCES if all
/// refuse the secret, with EHOSTUNREACH if half or more do not answer, with ETIMEDOUT if fewer do
/// not, and with ESRCH if all are known to have no data process. A store of another version gives
/// EPROTONOSUPPORT.
Result<NodeTable> find_running_store(const StoreAccess& store, int interrupt_descriptor = -1);

/// Returns whether `search`, a result of `find_running_store`, shows that most data processes have
/// exited and none answers. A host without power never answers, so not all can be required.
bool have_most_nodes_exited(const Result<NodeTable>& search);

}  // namespace mayfly
