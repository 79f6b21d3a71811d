#pragma once

#include "cli/output/store_status.h"

namespace mayfly {

/// Queries a store repeatedly over connections that stay open, so that a query costs each node one
/// small message and no handshake. It follows restarted nodes. Not thread-safe.
class StatusPoller {
 public:
  /// Once `interrupt_descriptor` is readable, a query returns at once, with an incomplete result.
  explicit StatusPoller(StoreAccess store, int interrupt_descriptor = -1);
  StatusPoller(const StatusPoller&) = delete;  // The connections refer to the secret in `store_`.

  /// As `query_store_status`.
  StoreStatus query_status(GetNodeReport request = {});

 private:
  ControlConnection open_connection(const NodeDescription& node) const;
  StoreStatus query_known_nodes(GetNodeReport request);
  bool find_restarted_nodes();

  StoreAccess store_;
  const int interrupt_descriptor_;
  std::vector<ControlConnection> connections_;  ///< Indexed by rank.
  std::vector<size_t> stale_indexes_;           ///< Of the connections to open again.
};

}  // namespace mayfly
