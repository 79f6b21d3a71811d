#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/library_calls.h"
#include "bench/workload.h"

namespace mayfly::bench {

/// Equal TIFF projections in four scans. The scans differ in the form of their names, in the order
/// of their reads and in the height and stride of their slabs; the seed combines these anew.
struct Scans {
  static constexpr uint64_t kScanCount = 4;
  static constexpr uint64_t kMinRowCount = 32;

  std::string directory;
  uint64_t seed = 1;
  uint64_t projections_per_scan = 1;
  uint64_t row_count = kMinRowCount;
  uint64_t row_size = 1;

  uint64_t get_projection_count() const { return kScanCount * projections_per_scan; }

  /// Returns `directory`, then that of each scan.
  std::vector<std::string> get_directories() const;

  /// `index` counts through all scans, here and below.
  FileSpec get_projection(uint64_t index) const;

  /// Returns the index of the projection that `rank` reads at `position` of a pass over all scans.
  uint64_t get_index_at(const Rank& rank, uint64_t position) const;

  /// Returns the slab that `rank` reads in projection `index`, in one of `pass_count` passes.
  ByteRange get_slab(uint64_t index, const Rank& rank, uint64_t pass, uint64_t pass_count) const;

  /// Returns a slab of projection `index`; `slab_index` wraps around.
  ByteRange get_slab(uint64_t index, uint64_t slab_index) const;
};

}  // namespace mayfly::bench
