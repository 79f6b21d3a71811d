#include "bench/dataset.h"

#include <cmath>

#include "base/units.h"

namespace mayfly::bench {
namespace {

constexpr double kMaxToMinSizeRatio = 64;

uint64_t get_scan_count(const Dataset& dataset) {
  return divide_rounding_up(dataset.projection_count, Dataset::kProjectionsPerScan);
}

std::string get_scan_directory(uint64_t scan_index) {
  return fmt::format("{}/scan_{:05}", kInputDirectory, scan_index);
}

/// Returns a quantile in [0, 1]. Steps of the golden ratio cover the interval more evenly than
/// independent samples do, which keeps the total size of a small dataset similar across seeds.
double get_quantile(uint64_t seed, uint64_t index) {
  constexpr uint64_t kGoldenRatioFraction = 0x9e3779b97f4a7c15;
  return std::ldexp(static_cast<double>(get_random_value(seed, 0) + index * kGoldenRatioFraction),
                    -64);
}

/// The inverse distribution function of the bounded Pareto distribution with shape 2 and mean 1.
double get_relative_size(double quantile) {
  constexpr double kMinSize = (1 + 1 / kMaxToMinSizeRatio) / 2;
  return kMinSize / std::sqrt(1 - quantile * (1 - 1 / (kMaxToMinSizeRatio * kMaxToMinSizeRatio)));
}

}  // namespace

FileSpec Dataset::get_projection(uint64_t index) const {
  const double size =
      get_relative_size(get_quantile(seed, index)) * static_cast<double>(mean_projection_size);
  const std::string directory = get_scan_directory(index / kProjectionsPerScan);
  return {fmt::format("{}/projection_{:03}.raw", directory, index % kProjectionsPerScan),
          static_cast<uint64_t>(std::ceil(size)), seed};
}

FileSpec Dataset::get_field(uint64_t scan_index, uint64_t field_index) const {
  const char* name = field_index == 0 ? "flat" : "dark";
  return {fmt::format("{}/{}.raw", get_scan_directory(scan_index), name), mean_projection_size,
          seed};
}

std::vector<std::string> Dataset::get_input_directories() const {
  std::vector<std::string> directories = {kInputDirectory};
  for (uint64_t index = 0; index < get_scan_count(*this); ++index) {
    directories.push_back(get_scan_directory(index));
  }
  return directories;
}

uint64_t Dataset::get_input_count() const {
  return projection_count + get_scan_count(*this) * kFieldsPerScan;
}

FileSpec Dataset::get_input(uint64_t index) const {
  if (index < projection_count) return get_projection(index);
  index -= projection_count;
  return get_field(index / kFieldsPerScan, index % kFieldsPerScan);
}

FileSpec Dataset::get_intermediate(uint64_t index) const {
  return {fmt::format("{}/normalized_{:08}.raw", kIntermediateDirectory, index),
          2 * get_projection(index).size, seed};
}

uint64_t Dataset::get_result_count() const { return divide_rounding_up(projection_count, 2); }

FileSpec Dataset::get_result(uint64_t index) const {
  return {fmt::format("{}/slice_{:08}.raw", kResultDirectory, index), mean_projection_size, seed};
}

std::string Dataset::to_string() const {
  return fmt::format("--seed {} --projections {} --projection-size {}", seed, projection_count,
                     mean_projection_size);
}

}  // namespace mayfly::bench
