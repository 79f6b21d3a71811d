#pragma once

#include <cstdint>

#include "base/result.h"
#include "simulator/coverage.h"

namespace mayfly {

/// What a run exercised. The sums show whether a set of clean seeds means anything.
struct RunStatistics {
  uint64_t operation_count = 0;
  uint64_t success_count = 0;
  uint64_t indeterminate_count = 0;  ///< Operations that ended with EIO or with a crash.
  uint64_t no_space_count = 0;
  uint64_t eviction_count = 0;
  uint64_t migration_count = 0;  ///< Committed ones.
  uint64_t disk_read_count = 0;
  uint64_t data_loss_count = 0;  ///< Runs in which excess crashes lost a shard or the quorum.
  Coverage coverage;

  RunStatistics& operator+=(const RunStatistics& other);
};

struct SeedResult {
  Status status;  ///< The first violation.
  RunStatistics statistics;
  uint64_t digest = 0;  ///< Of the times and results of all operations, and of the frame count.
};

/// Draws a scenario from `seed`, runs it and checks the outcome. It logs each operation, fault and
/// view at spdlog's info level, and each frame at the trace level, with the simulated time.
SeedResult run_seed(uint64_t seed);

}  // namespace mayfly
