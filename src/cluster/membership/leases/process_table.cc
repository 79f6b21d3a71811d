#include "cluster/membership/leases/process_table.h"

#include <algorithm>

namespace mayfly {

ProcessTable::ProcessTable(const View& view, NodeId self)
    : view_(view), unstarted_nodes_(view.get_members()) {
  record_start(self);
}

void ProcessTable::record_start(NodeId node) { std::erase(unstarted_nodes_, node); }

void ProcessTable::merge_unstarted_nodes(std::vector<NodeId> unstarted_nodes) {
  std::ranges::sort(unstarted_nodes);
  std::erase_if(unstarted_nodes_,
                [&](NodeId node) { return !std::ranges::binary_search(unstarted_nodes, node); });
}

void ProcessTable::record_exit(NodeId node, Incarnation incarnation) {
  if (node.value < view_.get_node_count()) exits_.emplace(node, incarnation);
}

bool ProcessTable::has_exited(NodeId node) const {
  return exits_.contains({node, view_.get_incarnation(node)});
}

}  // namespace mayfly
