#include "cli/output/timeline.h"

#include <algorithm>
#include <numeric>

namespace mayfly {
namespace {

TimelineSample merge_samples(const TimelineSample& earlier, TimelineSample later) {
  later.memory_bytes = std::max(earlier.memory_bytes, later.memory_bytes);
  later.disk_bytes = std::max(earlier.disk_bytes, later.disk_bytes);
  return later;
}

/// A member that is merely slow to reply has no fault.
std::optional<EventKind> find_fault(NodeState state, bool is_member) {
  if (state == NodeState::kExcluded) return EventKind::kNodeExcluded;
  if (state == NodeState::kDead) return EventKind::kNodeDied;
  if (!is_member) return EventKind::kNodeEvicted;
  return std::nullopt;
}

}  // namespace

void Timeline::add_status(Duration time, const StoreStatus& status) {
  traffic_.add_status(status);
  add_sample({time, traffic_.get_bytes(), status.sum_over_members(&NodeReport::memory_used_bytes),
              status.sum_over_members(&NodeReport::disk_used_bytes)});
  while (samples_.size() > kMaxSampleCount) {
    resolution_ *= 2;
    for (const TimelineSample& sample : std::exchange(samples_, {})) add_sample(sample);
  }
  add_node_events(time, status);
  add_store_event(time, status.state);
  if (status.state != StoreState::kUnavailable) available_event_count_ = events_.size();
}

void Timeline::discard_teardown_events() {
  for (; events_.size() > available_event_count_; events_.pop_back()) {
    if (events_.back().is_fault()) --fault_count_;
  }
}

TimelineSample Timeline::merge_all_samples() const {
  return std::accumulate(samples_.begin(), samples_.end(), TimelineSample(), merge_samples);
}

void Timeline::add_sample(const TimelineSample& sample) {
  // The first sample stays, as the start of the first interval.
  if (samples_.size() > 1 && samples_.back().time / resolution_ == sample.time / resolution_) {
    samples_.back() = merge_samples(samples_.back(), sample);
  } else {
    samples_.push_back(sample);
  }
}

void Timeline::add_node_events(Duration time, const StoreStatus& status) {
  // If the nodes with the latest view are silent, the status has an older one, or none.
  const bool has_latest_view = status.epoch >= epoch_;
  epoch_ = std::max(epoch_, status.epoch);
  nodes_.resize(status.nodes.size());
  for (const NodeStatus& node : status.nodes) {
    const NodeDescription& description = node.description;
    NodeHistory& history = nodes_[description.rank.value];
    if (has_latest_view) {
      if (history.is_member && !node.is_member && !description.is_excluded()) ++eviction_count_;
      history.is_member = node.is_member;
    }
    if (const auto fault = find_fault(node.state, history.is_member);
        fault && !history.has_failed) {
      history.has_failed = true;
      add_event({time, *fault, description.rank, description.host_name});
    } else if (history.has_failed && history.is_member && node.has_lease()) {
      history.has_failed = false;
      add_event({time, EventKind::kNodeJoined, description.rank, description.host_name});
    }
  }
  for (; eviction_count_ < status.eviction_count; ++eviction_count_) {
    add_event({time, EventKind::kNodeEvicted});
  }
}

void Timeline::add_store_event(Duration time, StoreState state) {
  if (state == StoreState::kReady && awaits_protection_)
    add_event({time, EventKind::kStoreProtected});
  if (std::exchange(state_, state) == state) return;
  if (state == StoreState::kReadOnly) add_event({time, EventKind::kStoreReadOnly});
  if (state == StoreState::kUnavailable) add_event({time, EventKind::kStoreUnavailable});
}

void Timeline::add_event(TimelineEvent event) {
  if (event.is_fault()) ++fault_count_;
  if (!event.is_recovery() && event.kind != EventKind::kNodeExcluded) awaits_protection_ = true;
  if (event.kind == EventKind::kStoreProtected) awaits_protection_ = false;
  if (events_.size() < kMaxEventCount) {
    events_.push_back(std::move(event));
  } else {
    ++omitted_event_count_;
  }
}

}  // namespace mayfly
