#pragma once

#include <functional>
#include <map>
#include <set>

#include "checker/history.h"
#include "simulator/coverage.h"
#include "simulator/scenario.h"

namespace mayfly {

/// Injects a scenario's faults at random times and just after view changes, and ends each after a
/// random duration. It notes in the history when the faults exceed what the store must tolerate.
class FaultInjector {
 public:
  /// `start_burst` is called just before a fault begins, and when one ends.
  FaultInjector(SimulatedCluster& cluster, const Scenario& scenario, checker::History& history,
                std::function<void()> start_burst);

  /// Spreads the scenario's faults over the next `period`.
  void schedule_faults(Duration period);

  /// May inject a further fault into the failover or backfill that a new view starts.
  void handle_new_view(const ViewChange& change);

  /// Ends all faults, and injects no more.
  void heal_faults();

  const Coverage& get_coverage() const { return coverage_; }

 private:
  using MessageKind = std::pair<uint32_t, bool>;  ///< A message type, and whether it is a reply.

  void inject_fault_soon(std::optional<NodeId> victim = {});
  void inject_fault(Fault fault, std::optional<NodeId> victim);
  void degrade_network();
  void drop_message_kind();
  void degrade_link(NodeId node);
  void block_links(const std::vector<NodeId>& sources, const std::vector<NodeId>& destinations);
  void pause_node(NodeId node, int duration_factor = 1);
  void slow_down_node(NodeId node);
  /// Pauses overlap, and a node runs while it has none.
  void add_pauses(NodeId node, int count);
  void crash_node(NodeId node);
  void crash_domain(NodeId node);
  /// `kind` describes the crash in the trace.
  void kill_node(NodeId node, bool announces_exit, std::string_view kind);
  void damage_disk();
  /// Most stores never use their disk, so this skips the detection.
  void retire_node(NodeId id);
  /// The rebalancer alone would rarely start a migration while clients are active.
  void start_migration();

  void record_excess_faults();
  bool has_dead_member() const;

  /// Returns whether the store must survive a crash of `node` now without losing anything.
  bool is_crash_tolerable(NodeId node) const;

  /// Likewise for a whole failure domain. It relies on the promise, not on the placement.
  bool is_domain_crash_tolerable() const;

  /// Calls `repair` after a random duration, or in `heal_faults`.
  void schedule_repair(std::string description, std::function<void()> repair,
                       int duration_factor = 1);
  void run_repair(uint64_t repair_id);

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  const Scenario& scenario_;
  checker::History& history_;
  const std::function<void()> start_burst_;
  const NodeId faulty_disk_node_;
  bool is_healed_ = false;
  bool is_disk_failing_ = false;
  bool may_have_same_domain_shards_ = false;  ///< A view has had one of the causes of `View`.
  bool has_crashed_domain_ = false;
  uint32_t remaining_view_faults_;
  uint64_t next_repair_id_ = 0;
  std::map<uint64_t, std::function<void()>> repairs_;
  std::map<NodeId, int> pause_counts_;
  Coverage coverage_;
  std::set<MessageKind> seen_messages_;
  std::set<MessageKind> dropped_messages_;
};

}  // namespace mayfly
