#include "metadata/writers/eviction_log.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {

EvictionLog::EvictionLog(const NodeContext& context) : context_(context) {
  context.membership.add_observer(
      [this](const ViewChange& change, std::span<const ShardId>) { record_change(change); });
}

void EvictionLog::record_change(const ViewChange& change) {
  for (const NodeId node : change.evicted) {
    if (std::ranges::count(change.exited, node) > 0) {
      exit_epochs_[node] = context_.get_epoch();
    } else {
      silent_evictions_[node] = {context_.get_epoch(), context_.executor.get_time()};
    }
  }
}

// A lease id is the epoch in which its node joined.
bool EvictionLog::is_dead(LeasedNode holder) const {
  const Epoch join_epoch{holder.lease.value};
  const auto exit = exit_epochs_.find(holder.node);
  return context_.get_view().is_destroyed({holder.node, join_epoch}) ||
         (exit != exit_epochs_.end() && join_epoch < exit->second);
}

bool EvictionLog::has_grace_expired(LeasedNode holder) const {
  if (context_.get_view().is_member(holder.node) || is_dead(holder)) return false;
  MAYFLY_CHECK(silent_evictions_.contains(holder.node));
  return !is_in_grace_period(holder.node);
}

bool EvictionLog::is_in_grace_period(NodeId node) const {
  const auto found = silent_evictions_.find(node);
  if (found == silent_evictions_.end() || is_bug_planted("grace_period_skipped")) return false;
  const auto& [epoch, time] = found->second;
  return context_.executor.get_time() < time + kGracePeriod && !is_dead({node, {epoch.value - 1}});
}

bool EvictionLog::was_evicted_within(NodeId node, Duration duration) const {
  const auto found = silent_evictions_.find(node);
  return found != silent_evictions_.end() &&
         context_.executor.get_time() < found->second.time + duration;
}

std::vector<NodeId> EvictionLog::list_nodes_in_grace_period(Epoch last_epoch) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, eviction] : silent_evictions_) {
    if (eviction.epoch <= last_epoch && is_in_grace_period(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<LeasedNode> EvictionLog::list_silent_evictions(Epoch epoch) const {
  std::vector<LeasedNode> nodes;
  for (const auto& [node, eviction] : silent_evictions_) {
    const LeasedNode holder{node, {eviction.epoch.value - 1}};
    if (eviction.epoch > epoch && !is_dead(holder)) nodes.push_back(holder);
  }
  return nodes;
}

}  // namespace mayfly
