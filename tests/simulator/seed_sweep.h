#pragma once

#include <functional>
#include <map>
#include <string>

#include "simulator/seed_run.h"

namespace mayfly {

struct SweepOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  uint32_t job_count = 1;
  uint64_t max_failure_count = 20;  ///< The sweep ends once this many seeds have failed.
};

struct SweepResult {
  uint64_t completed_count = 0;
  std::map<uint64_t, std::string> failures;  ///< By seed.
  RunStatistics statistics;
};

/// Calls `run` for a range of seeds, each in a child process, so that a seed that aborts or loops
/// forever is reported like any other failure. The calling process must have only one thread.
SweepResult sweep_seeds(const SweepOptions& options,
                        const std::function<SeedResult(uint64_t)>& run = run_seed);

}  // namespace mayfly
