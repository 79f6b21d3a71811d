#include "cluster/placement/failure_domains.h"

#include <xxhash.h>

#include <algorithm>
#include <map>

namespace mayfly {

uint32_t make_domain_id(std::string_view domain_name) {
  return XXH3_64bits(domain_name.data(), domain_name.size()) % kExcludedDomainId;
}

FailureDomains::FailureDomains(std::vector<uint32_t> domain_ids)
    : domain_ids_(std::move(domain_ids)) {
  sort_nodes();
}

void FailureDomains::set_domain_id(NodeId node, uint32_t domain_id) {
  if (std::exchange(domain_ids_.at(node.value), domain_id) != domain_id) sort_nodes();
}

size_t FailureDomains::count_largest_domain(std::span<const NodeId> nodes) const {
  std::map<uint32_t, size_t> node_counts;
  size_t max_count = 0;
  for (const NodeId node : nodes) {
    max_count = std::max(max_count, ++node_counts[get_domain_id(node)]);
  }
  return max_count;
}

std::vector<NodeId> FailureDomains::select_across_domains(
    size_t max_count, absl::FunctionRef<bool(NodeId)> is_candidate) const {
  std::vector<NodeId> nodes;
  bool has_several_domains = false;
  for (const NodeId node : interleaved_nodes_) {
    if (!is_candidate(node)) continue;
    has_several_domains |= !nodes.empty() && !share_domain(node, nodes.front());
    if (nodes.size() < max_count) {
      nodes.push_back(node);
    } else if (has_several_domains && max_count > 1) {
      nodes.back() = node;
    }
    if (has_several_domains && nodes.size() == max_count) break;
  }
  return nodes;
}

void FailureDomains::sort_nodes() {
  std::map<uint32_t, uint32_t> node_counts;
  std::vector<uint32_t> indexes_in_domain;
  interleaved_nodes_.clear();
  for (NodeId node; node.value < domain_ids_.size(); ++node.value) {
    indexes_in_domain.push_back(node_counts[get_domain_id(node)]++);
    interleaved_nodes_.push_back(node);
  }
  std::ranges::sort(interleaved_nodes_, {},
                    [&](NodeId node) { return std::pair(indexes_in_domain[node.value], node); });
}

}  // namespace mayfly
