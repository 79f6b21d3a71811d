#include "cluster/placement/initial_pairing.h"

#include <algorithm>
#include <map>

namespace mayfly {

InitialPairing::InitialPairing(std::span<const uint32_t> domain_ids)
    : ring_indexes_(domain_ids.size()) {
  std::map<uint32_t, uint32_t> lowest_ranks;                // By domain id.
  std::map<uint32_t, std::vector<NodeId>> nodes_by_domain;  // By the domain's lowest rank.
  for (uint32_t rank = 0; rank < domain_ids.size(); ++rank) {
    nodes_by_domain[lowest_ranks.emplace(domain_ids[rank], rank).first->second].push_back({rank});
  }
  for (const auto& [lowest_rank, nodes] : nodes_by_domain) {
    const uint32_t domain_start = ring_.size();
    const uint32_t domain_size = nodes.size();
    largest_domain_size_ = std::max(largest_domain_size_, domain_size);
    for (const NodeId node : nodes) {
      ring_indexes_[node.value] = ring_.size();
      ring_.push_back({node, domain_start, domain_size});
    }
  }
}

NodeId InitialPairing::get_backup(NodeId primary, uint32_t round) const {
  const uint32_t node_count = ring_.size();
  uint32_t shift = 0;
  uint32_t rotation = 0;
  if (2 * largest_domain_size_ <= node_count) {
    const uint32_t shift_count = node_count - 2 * largest_domain_size_ + 1;
    shift = largest_domain_size_ + round % shift_count;
    rotation = round / shift_count;
  } else {
    // Within the largest domain, `shift + rotation` must not be a multiple of its size.
    shift = node_count - largest_domain_size_;
    rotation = largest_domain_size_ - shift + 1 + round % (largest_domain_size_ - 1);
  }
  const uint32_t index = (ring_indexes_[primary.value] + shift) % node_count;
  const RingEntry& entry = ring_[index];
  return ring_[entry.domain_start + (index - entry.domain_start + rotation) % entry.domain_size]
      .node;
}

}  // namespace mayfly
