#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/file_io.h"
#include "bench/statistics.h"

namespace mayfly::bench {

/// One rank's position in the job.
struct Rank {
  uint64_t index = 0;
  uint64_t count = 1;
  uint64_t node_stride = 1;  ///< The difference between `index` and a rank of the next node.

  /// Returns the rank that is `node_distance` nodes after this one; 0 is this rank.
  Rank get_peer(uint64_t node_distance) const {
    return {(index + node_distance * node_stride) % count, count, node_stride};
  }

  /// Items are assigned round-robin. These return the number of this rank's items, and the global
  /// index of each.
  uint64_t get_item_count(uint64_t total) const { return (total + count - 1 - index) / count; }
  uint64_t get_item_index(uint64_t local_index) const { return local_index * count + index; }
};

struct StepContext {
  Rank rank;
  const FileTree& tree;
  Statistics& statistics;
  /// A lost node may have executed this step already, wholly or in part.
  bool is_retry = false;
};

/// The work between two barriers. Each rank executes its steps in order. A step is the unit of
/// recovery: it keeps no state, so any process can repeat it through any mount.
struct Phase {
  std::string name;
  std::function<uint64_t(const Rank&)> get_step_count;
  std::function<Status(const StepContext&, uint64_t step_index)> run_step;
};

struct Workload {
  /// Names every parameter that affects the phases. All processes of a run must agree on it.
  std::string description;
  uint64_t transfer_size = 0;  ///< For the `FileTree` of each rank.
  std::vector<Phase> phases;

  void add_phases(const std::vector<Phase>& new_phases) {
    phases.insert(phases.end(), new_phases.begin(), new_phases.end());
  }
};

}  // namespace mayfly::bench
