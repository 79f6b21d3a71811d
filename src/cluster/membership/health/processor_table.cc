#include "cluster/membership/health/processor_table.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "cluster/membership/health/disk_table.h"

namespace mayfly {
namespace {

/// An outlier's timer delay exceeds that of half of the storage members by this factor.
constexpr uint64_t kOutlierFactor = 8;

}  // namespace

std::optional<NodeId> ProcessorTable::select_node_to_retire() const {
  std::optional<std::pair<uint32_t, NodeId>> worst;
  for (const auto& [node, health] : processors_) {
    if (health.is_starved && view_.can_retire(node)) {
      worst = std::max(worst, std::optional(std::pair(health.timer_delay_us, node)));
    }
  }
  if (!worst || !may_retire_outlier(view_) || is_bug_planted("starvation_ignored")) {
    return std::nullopt;
  }
  if (!view_.is_open_to_migrations() && !is_bug_planted("starved_nodes_retired_together")) {
    return std::nullopt;
  }
  const NodeId node = worst->second;
  return is_outlier(processors_.at(node)) ? std::optional(node) : std::nullopt;
}

bool ProcessorTable::is_outlier(ProcessorHealth health) const {
  if (!health.is_starved || is_bug_planted("common_starvation_retires")) return health.is_starved;
  // A member that has not reported to this leader yet may be just as slow.
  const auto is_much_faster = [&](const auto& entry) {
    return view_.is_storage_member(entry.first) &&
           entry.second.timer_delay_us * kOutlierFactor < health.timer_delay_us;
  };
  return 2 * std::ranges::count_if(processors_, is_much_faster) >= view_.get_storage_member_count();
}

}  // namespace mayfly
