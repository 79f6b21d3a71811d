#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload.h"

namespace mayfly::bench {

/// Returns the names of the suites: groups of phases that do not depend on each other.
std::vector<std::string> get_suite_names();

/// All counts and sizes are for each rank.
struct OperationsOptions {
  uint64_t seed = 1;
  /// Without "checkpoint": some file systems fail concurrent O_CREAT opens of a new file.
  std::vector<std::string> suites = {"empty", "small", "large", "shared", "cached"};
  uint64_t empty_file_count = 2000;
  uint64_t small_file_count = 1000;
  uint64_t large_file_size = 256 * kMiB;  ///< Rounded up to a multiple of 1 MiB.
  uint64_t shared_record_count = 1000;
  uint64_t cached_read_count = 5000;
};

/// Single operations in the shapes of mdtest and IOR. The workload removes all that it creates.
Workload make_operations_workload(const OperationsOptions& options);

}  // namespace mayfly::bench
