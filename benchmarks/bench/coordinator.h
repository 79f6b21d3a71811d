#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "bench/network.h"
#include "bench/report.h"
#include "bench/workload.h"

namespace mayfly::bench {

struct CoordinatorOptions {
  uint64_t group_count = 1;
  uint64_t local_process_count = 0;  ///< The size of group 0.
  std::chrono::seconds startup_timeout = 60s;
  std::chrono::seconds phase_timeout = 1h;
  uint64_t max_lost_node_count = 0;

  /// `on_midpoint` is called once, when rank 0 reaches its middle step of the phase with this name.
  std::string midpoint_phase;
  std::function<void()> on_midpoint;
};

/// Waits for all workers, runs the phases with a barrier after each, and shuts the workers down.
///
/// A node is lost when its mount fails or one of its workers disconnects. The ranks of
/// the first `max_lost_node_count` lost nodes move to the others: after a mount
/// failure a rank continues with the step that failed, and after a disconnection it repeats the
/// phase. Every other error fails the run.
Result<RunReport> coordinate_run(MessageServer& server, const Workload& workload,
                                 const CoordinatorOptions& options);

}  // namespace mayfly::bench
