#pragma once

#include <cstdint>
#include <string>

#include "bench/dataset.h"
#include "bench/workload.h"

namespace mayfly::bench {

struct MainJobOptions {
  Dataset dataset;
  uint64_t slab_read_count = 2048;        ///< For each rank.
  uint64_t checkpoint_size = 16'000'000;  ///< For each rank, in each of the two checkpoints.
  std::string copy_in_archive;            ///< If not empty, the inputs are copied from it first.
  std::string copy_out_archive;           ///< If not empty, the results are copied to it last.
};

/// Writes the inputs of `dataset` into an archive directory.
Workload make_generate_workload(const Dataset& dataset);

/// The I/O of the tomography workers, on a directory that holds the inputs.
Workload make_main_job_workload(const MainJobOptions& options);

/// Checks that an archive's result directory holds the results of `dataset` and nothing else.
Workload make_check_workload(const Dataset& dataset);

}  // namespace mayfly::bench
