#include "cli/output/traffic_totals.h"

namespace mayfly {

void TrafficTotals::add_status(const StoreStatus& status) {
  last_reports_.resize(status.nodes.size());
  for (const NodeStatus& node : status.nodes) {
    if (!node.has_replied()) continue;
    LastReport& last = last_reports_[node.description.rank.value];
    if (last.incarnation != node.description.incarnation) last = {node.description.incarnation};
    for (size_t index = 0; index < kTrafficKinds.size(); ++index) {
      const auto counter = kTrafficKinds[index].counter;
      bytes_[index] += node.report.counters.*counter - last.counters.*counter;
    }
    last.counters = node.report.counters;
  }
}

}  // namespace mayfly
