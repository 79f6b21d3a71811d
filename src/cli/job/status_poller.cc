#include "cli/job/status_poller.h"

#include <algorithm>

namespace mayfly {

StatusPoller::StatusPoller(StoreAccess store, int interrupt_descriptor)
    : store_(std::move(store)), interrupt_descriptor_(interrupt_descriptor) {
  std::ignore = raise_descriptor_limit(store_.nodes.size());
  for (const NodeDescription& node : store_.nodes) connections_.push_back(open_connection(node));
}

StoreStatus StatusPoller::query_status(GetNodeReport request) {
  StoreStatus status = query_known_nodes(request);
  const bool has_silent_member = std::ranges::any_of(
      status.nodes, [](const NodeStatus& node) { return node.is_member && !node.has_replied(); });
  if (has_silent_member && find_restarted_nodes()) return query_known_nodes(request);
  return status;
}

ControlConnection StatusPoller::open_connection(const NodeDescription& node) const {
  return {node.get_control_address(), ControlService::kDataProcess, store_.secret};
}

StoreStatus StatusPoller::query_known_nodes(GetNodeReport request) {
  for (const size_t index : std::exchange(stale_indexes_, {})) {
    connections_[index] = open_connection(store_.nodes[index]);
  }
  std::vector<Result<NodeReport>> reports(connections_.size());
  ControlConnection::exchange_messages(
      connections_, encode_control_request(request).second,
      {.interrupt_descriptor = interrupt_descriptor_}, [&](size_t index, Result<Encoded> reply) {
        reports[index] = decode_control_reply<NodeReport>(std::move(reply));
        if (!reports[index]) stale_indexes_.push_back(index);
        return false;
      });
  // Only a new connection shows whether the process that has closed one has exited.
  for (const size_t index : stale_indexes_) {
    if (reports[index].get_code() != ECONNRESET) continue;
    reports[index] = open_connection(store_.nodes[index])
                         .call(request, {.interrupt_descriptor = interrupt_descriptor_});
  }
  return summarize_reports(store_.nodes, reports);
}

bool StatusPoller::find_restarted_nodes() {
  const Result<NodeTable> nodes = find_running_store(store_, interrupt_descriptor_);
  if (!nodes) return false;
  const size_t stale_count = stale_indexes_.size();
  for (const NodeDescription& node : *nodes) {
    if (store_.merge_node(node)) stale_indexes_.push_back(node.rank.value);
  }
  return stale_indexes_.size() > stale_count;
}

}  // namespace mayfly
