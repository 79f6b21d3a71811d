#pragma once

#include "cluster/placement/view.h"

namespace mayfly::staging {

inline constexpr size_t kPlanHolderCount = 5;

/// Returns the members that keep the plan of a job, in the order in which they succeed each other.
/// They span failure domains. A larger `max_count` adds those that are next in that order.
inline std::vector<NodeId> select_plan_holders(const View& view,
                                               size_t max_count = kPlanHolderCount) {
  return view.get_domains().select_across_domains(
      max_count, [&](NodeId node) { return view.is_member(node); });
}

}  // namespace mayfly::staging
