#pragma once

#include <map>
#include <optional>

#include "checker/history.h"
#include "simulator/scenario.h"

namespace mayfly {

/// Random bytes identify their write. None is zero, which identifies a hole.
std::string draw_data(Simulation& random, uint64_t length);

/// Random clients that contend for a few names.
///
/// Faults last seconds and operations about a millisecond, so evenly spread operations would seldom
/// be in flight when a fault begins or ends. Clients therefore work mostly in bursts.
class Workload {
 public:
  Workload(Simulation& simulation, const Scenario& scenario, checker::History& history)
      : simulation_(simulation), scenario_(scenario), history_(history) {}

  /// The clients run until `stop_clients` or until `node` crashes. This object must outlive it.
  void start_clients(SimulatedNode& node);

  /// Makes every idle client perform a few actions now.
  void start_burst() { burst_started_.notify_all(); }

  /// Makes every client close its handles and exit after its current action.
  void stop_clients();
  bool has_clients() const { return client_count_ > 0; }

 private:
  class Client;

  /// Records what `operation` found, so that clients on all nodes use it. Some of that goes stale.
  void remember_result(const checker::Operation& operation);

  Simulation& simulation_;
  const Scenario& scenario_;
  checker::History& history_;
  Condition burst_started_;
  bool is_stopping_ = false;
  uint32_t client_count_ = 0;
  int session_count_ = 0;
  uint32_t io_error_count_ = 0;
  std::vector<FileId> recent_directories_;
  std::vector<checker::EntryKey> recent_directory_entries_;
  std::vector<FileId> recent_files_;
  std::map<FileId, checker::EntryKey> directory_entries_;   ///< Of the first few directories.
  std::optional<std::pair<FileId, FileId>> opposite_move_;  ///< A directory and its new parent.
};

}  // namespace mayfly
