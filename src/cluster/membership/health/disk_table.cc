#include "cluster/membership/health/disk_table.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A slow disk's service time exceeds the median of the others by this factor, and the minimum.
constexpr uint64_t kSlownessFactor = 16;
constexpr uint32_t kMinSlowServiceTimeUs = 1000;

}  // namespace

bool may_retire_outlier(const View& view) {
  const uint32_t retired_count = view.get_member_count() - view.get_storage_member_count();
  return retired_count < std::max(1U, view.get_member_count() / 4);
}

void DiskTable::record_health(NodeId node, DiskHealth health) {
  DiskHealth& recorded = disks_[node];
  if (recorded.state != DiskState::kFailed || !view_.can_retire(node)) recorded = health;
}

std::optional<NodeId> DiskTable::select_node_to_retire() const {
  std::optional<std::pair<NodeId, DiskHealth>> worst;
  for (const auto& [node, health] : disks_) {
    if (health.state == DiskState::kHealthy || !view_.can_retire(node)) continue;
    if (!worst || std::pair(health.state, health.service_time_us) >
                      std::pair(worst->second.state, worst->second.service_time_us)) {
      worst = {node, health};
    }
  }
  if (!worst) return std::nullopt;
  const auto [node, health] = *worst;
  if (health.state == DiskState::kFailed || is_bug_planted("loaded_disk_retired")) return node;
  return may_retire_outlier(view_) && is_outlier(node, health) ? std::optional(node) : std::nullopt;
}

bool DiskTable::is_outlier(NodeId node, DiskHealth health) const {
  std::vector<uint32_t> service_times;
  size_t unhealthy_count = 0;
  for (const auto& [peer, peer_health] : disks_) {
    if (peer == node || !view_.is_storage_member(peer)) continue;
    if (peer_health.service_time_us > 0) service_times.push_back(peer_health.service_time_us);
    // Disks that stall together report it at different times, but are all saturated before that.
    if (peer_health.state != DiskState::kHealthy) ++unhealthy_count;
  }
  if (health.state == DiskState::kStalled) {
    return 2 * unhealthy_count < view_.get_storage_member_count() - 1;
  }
  if (service_times.empty() || !view_.is_open_to_migrations()) return false;
  const auto median = service_times.begin() + std::ssize(service_times) / 2;
  std::ranges::nth_element(service_times, median);
  return health.service_time_us >
         std::max<uint64_t>(kSlownessFactor * *median, kMinSlowServiceTimeUs);
}

}  // namespace mayfly
