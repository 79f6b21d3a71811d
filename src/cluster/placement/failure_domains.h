#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/ids.h"

namespace mayfly {

/// The domain id of a rank that bring-up excluded. It is no member until a daemon joins for it.
inline constexpr uint32_t kExcludedDomainId = UINT32_MAX;

/// Returns a hash of `domain_name`, so that a joining daemon needs no agreement on its id. A
/// collision merges two domains, which is safe.
uint32_t make_domain_id(std::string_view domain_name);

/// The failure domain of each node: a set of nodes that may die together, such as a chassis or the
/// nodes of a leaf switch.
class FailureDomains {
 public:
  /// `domain_ids` is indexed by rank.
  explicit FailureDomains(std::vector<uint32_t> domain_ids);

  uint32_t get_domain_id(NodeId node) const { return domain_ids_.at(node.value); }
  bool share_domain(NodeId left, NodeId right) const {
    return get_domain_id(left) == get_domain_id(right);
  }
  void set_domain_id(NodeId node, uint32_t domain_id);

  /// Returns how many of `nodes` are in the domain that has the most of them.
  size_t count_largest_domain(std::span<const NodeId> nodes) const;

  /// Returns the first `max_count` candidates in a fixed order: the lowest rank of each domain,
  /// then the second lowest of each, and so on. So a node that replaces another comes last. If
  /// `max_count` is at least 2, the result is within one domain only if all candidates are.
  std::vector<NodeId> select_across_domains(size_t max_count,
                                            absl::FunctionRef<bool(NodeId)> is_candidate) const;

 private:
  void sort_nodes();

  std::vector<uint32_t> domain_ids_;
  std::vector<NodeId> interleaved_nodes_;
};

}  // namespace mayfly
