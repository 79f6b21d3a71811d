#pragma once

#include "cli/output/traffic_totals.h"

namespace mayfly {

/// Describes the interval that ends at `time` and begins at the previous sample.
struct TimelineSample {
  Duration time{};
  TrafficBytes total_bytes{};  ///< Since the start of the store.
  uint64_t memory_bytes = 0;   ///< This and the next are the interval's highest sums over members.
  uint64_t disk_bytes = 0;
};

enum class EventKind : uint8_t {
  kNodeExcluded,
  kNodeDied,
  kNodeEvicted,
  kNodeJoined,
  kStoreReadOnly,
  kStoreUnavailable,
  kStoreProtected
};

struct TimelineEvent {
  Duration time{};  ///< Of the first status that showed the event.
  EventKind kind = EventKind::kNodeDied;
  /// Absent for an event of the store, and if a node left and rejoined between two statuses.
  std::optional<NodeId> rank;
  std::string host_name;

  bool is_fault() const { return kind <= EventKind::kNodeEvicted; }
  bool is_recovery() const {
    return kind == EventKind::kNodeJoined || kind == EventKind::kStoreProtected;
  }
};

/// The history of a store, derived from successive statuses. Its size is bounded: at
/// `kMaxSampleCount` the resolution is halved, which preserves totals and peaks, and events beyond
/// `kMaxEventCount` are only counted. Not thread-safe.
class Timeline {
 public:
  static constexpr size_t kMaxSampleCount = 600;
  static constexpr size_t kMaxEventCount = 1000;

  /// `time` counts from the start of the job, and must increase.
  void add_status(Duration time, const StoreStatus& status);

  /// Removes the events since the store was last available, because a teardown has caused them.
  void discard_teardown_events();

  const std::vector<TimelineSample>& get_samples() const { return samples_; }
  const std::vector<TimelineEvent>& get_events() const { return events_; }
  uint64_t get_omitted_event_count() const { return omitted_event_count_; }
  uint64_t get_fault_count() const { return fault_count_; }

  /// Returns one sample for the whole history.
  TimelineSample merge_all_samples() const;

 private:
  struct NodeHistory {
    bool is_member = true;
    bool has_failed = false;
  };

  void add_sample(const TimelineSample& sample);
  void add_node_events(Duration time, const StoreStatus& status);
  void add_store_event(Duration time, StoreState state);
  void add_event(TimelineEvent event);

  TrafficTotals traffic_;
  Duration resolution_ = 1ms;  ///< At most one sample lies in each multiple of it.
  std::vector<TimelineSample> samples_;
  std::vector<TimelineEvent> events_;
  size_t available_event_count_ = 0;  ///< The size of `events_` when the store was last available.
  uint64_t omitted_event_count_ = 0;
  uint64_t fault_count_ = 0;
  std::vector<NodeHistory> nodes_;  ///< Indexed by rank.
  Epoch epoch_;
  uint64_t eviction_count_ = 0;
  StoreState state_ = StoreState::kReady;
  bool awaits_protection_ = false;
};

}  // namespace mayfly
