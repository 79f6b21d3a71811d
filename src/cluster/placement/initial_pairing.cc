#include "cluster/placement/initial_pairing.h"

#include <algorithm>
#include <map>

namespace mayfly {

InitialPairing::InitialPairing(std::span<const uint32_t> host_indexes)
    : ring_indexes_(host_indexes.size()) {
  std::map<uint32_t, std::vector<NodeId>> nodes_by_host;
  for (uint32_t rank = 0; rank < host_indexes.size(); ++rank) {
    nodes_by_host[host_indexes[rank]].push_back({rank});
  }
  for (const auto& [host_index, nodes] : nodes_by_host) {
    const uint32_t host_start = ring_.size();
    const uint32_t host_size = nodes.size();
    largest_host_size_ = std::max(largest_host_size_, host_size);
    for (const NodeId node : nodes) {
      ring_indexes_[node.value] = ring_.size();
      ring_.push_back({node, host_start, host_size});
    }
  }
}

NodeId InitialPairing::get_backup(NodeId primary, uint32_t round) const {
  const uint32_t node_count = ring_.size();
  uint32_t shift = 0;
  uint32_t rotation = 0;
  if (2 * largest_host_size_ <= node_count) {
    const uint32_t shift_count = node_count - 2 * largest_host_size_ + 1;
    shift = largest_host_size_ + round % shift_count;
    rotation = round / shift_count;
  } else {
    // Within the largest host, `shift + rotation` must not be a multiple of its size.
    shift = node_count - largest_host_size_;
    rotation = largest_host_size_ - shift + 1 + round % (largest_host_size_ - 1);
  }
  const uint32_t index = (ring_indexes_[primary.value] + shift) % node_count;
  const RingEntry& entry = ring_[index];
  return ring_[entry.host_start + (index - entry.host_start + rotation) % entry.host_size].node;
}

}  // namespace mayfly
