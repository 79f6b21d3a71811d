#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/file_io.h"

namespace mayfly::bench {

inline constexpr char kInputDirectory[] = "raw";
inline constexpr char kIntermediateDirectory[] = "intermediates";
inline constexpr char kResultDirectory[] = "results";

/// The names and sizes of the main job's files that do not depend on the number of ranks. Each is
/// computed from its index, so no process holds a file list.
struct Dataset {
  static constexpr uint64_t kProjectionsPerScan = 256;
  /// The flat field and the dark field.
  static constexpr uint64_t kFieldsPerScan = 2;

  uint64_t seed = 1;
  uint64_t projection_count = 512;
  uint64_t mean_projection_size = 3'750'000;

  /// Sizes follow a Pareto distribution of shape 2, from about 0.5 to 32 times the mean.
  FileSpec get_projection(uint64_t index) const;
  FileSpec get_field(uint64_t scan_index, uint64_t field_index) const;

  /// The inputs are all projections and fields. Parents precede their subdirectories.
  std::vector<std::string> get_input_directories() const;
  uint64_t get_input_count() const;
  FileSpec get_input(uint64_t index) const;

  /// Returns the normalized form of projection `index`: 32-bit samples for 16-bit ones.
  FileSpec get_intermediate(uint64_t index) const;

  uint64_t get_result_count() const;
  FileSpec get_result(uint64_t index) const;

  std::string to_string() const;
};

}  // namespace mayfly::bench
