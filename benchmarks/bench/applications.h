#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload.h"

namespace mayfly::bench {

/// Returns the names of the suites. Each has its own files, so none finds another's in a cache.
std::vector<std::string> get_application_suite_names();

struct ApplicationsOptions {
  uint64_t seed = 1;
  std::vector<std::string> suites = get_application_suite_names();
  uint64_t projection_count = 1024;      ///< Rounded up to a multiple of the number of scans.
  uint64_t projection_size = 3'750'000;  ///< Rounded to whole rows, of which there are at least 32.
  uint64_t pass_count = 2;               ///< Slabs that each rank reads from every projection.
  uint64_t tree_file_count = 2000;       ///< For each rank.
};

/// The access patterns of programs that use tifffile, dxchange and h5py. Phases whose names start
/// with "prepare-" create the input. The workload leaves its files.
Workload make_applications_workload(const ApplicationsOptions& options);

}  // namespace mayfly::bench
