#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/messages.h"
#include "bench/network.h"

namespace mayfly::bench {

/// Numbers the registered workers as ranks, and tracks which worker executes each rank after a
/// node's loss. A node is one directory of one group. Not thread-safe.
class RankTable {
 public:
  /// Ranks and nodes are numbered in the order of group and process index. `workers` is not empty.
  explicit RankTable(const std::map<ConnectionId, Registration>& workers);

  uint64_t get_rank_count() const { return executors_.size(); }
  uint64_t get_node_count() const { return nodes_.size(); }
  Rank get_rank(uint64_t rank_index) const;

  /// Returns the worker that executes the rank's next assignment.
  ConnectionId get_executor(uint64_t rank_index) const { return executors_[rank_index]; }

  /// Returns the worker's node index, or nothing if `connection` is not a worker's.
  std::optional<uint64_t> find_node(ConnectionId connection) const;

  const std::string& get_directory(uint64_t node_index) const {
    return nodes_[node_index].directory;
  }

  const std::set<uint64_t>& get_lost_nodes() const { return lost_nodes_; }

  /// Spreads the node's ranks over the surviving nodes. Idempotent. Fails if `max_lost_count` other
  /// nodes are lost already, or if none survives.
  Status mark_node_lost(uint64_t node_index, uint64_t max_lost_count);

 private:
  struct Node {
    std::string directory;
    std::vector<ConnectionId> workers;
  };

  std::vector<Node> nodes_;
  std::map<ConnectionId, uint64_t> node_indexes_;
  std::vector<ConnectionId> executors_;
  uint64_t node_stride_ = 1;
  std::set<uint64_t> lost_nodes_;
};

}  // namespace mayfly::bench
