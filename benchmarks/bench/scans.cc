#include "bench/scans.h"

#include <algorithm>
#include <array>

namespace mayfly::bench {
namespace {

constexpr std::array<uint64_t, Scans::kScanCount> kSlabRowCounts = {16, 8, Scans::kMinRowCount, 12};
constexpr uint64_t kMaxFirstNumber = 900;
constexpr uint64_t kInterlaceStride = 4;
constexpr double kHalfTurnDegrees = 180;

std::string get_scan_directory(const Scans& scans, uint64_t scan) {
  return fmt::format("{}/sample_{:04x}_{}", scans.directory,
                     get_random_value(scans.seed, scan) % UINT16_MAX, scan);
}

/// Returns element `position` of 0, 4, 8, ..., 1, 5, 9, ..., which has the numbers below `count`.
uint64_t interlace(uint64_t position, uint64_t count) {
  for (uint64_t first = 0;; ++first) {
    const uint64_t length = (count - first + kInterlaceStride - 1) / kInterlaceStride;
    if (position < length) return first + position * kInterlaceStride;
    position -= length;
  }
}

}  // namespace

std::vector<std::string> Scans::get_directories() const {
  std::vector<std::string> directories = {directory};
  for (uint64_t scan = 0; scan < kScanCount; ++scan) {
    directories.push_back(get_scan_directory(*this, scan));
  }
  return directories;
}

FileSpec Scans::get_projection(uint64_t index) const {
  const uint64_t scan = index / projections_per_scan;
  const uint64_t local_index = index % projections_per_scan;
  const uint64_t number = get_random_value(seed, scan) % kMaxFirstNumber + local_index;
  const double angle = kHalfTurnDegrees * static_cast<double>(local_index) /
                       static_cast<double>(projections_per_scan);
  std::string name;
  if (scan == 0) name = fmt::format("proj_{:05}.tif", number);
  if (scan == 1) name = fmt::format("{}.tiff", number);
  if (scan == 2) name = fmt::format("tomo_{:06}_{:07.3f}deg.tif", number, angle);
  if (scan == 3) name = fmt::format("img{:04}_cam2.tif", 3 * number);
  return {fmt::format("{}/{}", get_scan_directory(*this, scan), name),
          kTiffHeaderSize + row_count * row_size, seed};
}

uint64_t Scans::get_index_at(const Rank& rank, uint64_t position) const {
  const uint64_t count = projections_per_scan;
  const uint64_t scan = position / count;
  const uint64_t ascending = position % count;
  const std::array<uint64_t, kScanCount> local_indexes = {
      ascending, count - 1 - ascending, interlace(ascending, count),
      (ascending + rank.index * count / rank.count) % count};
  return scan * count + local_indexes[(scan + seed) % kScanCount];
}

ByteRange Scans::get_slab(uint64_t index, const Rank& rank, uint64_t pass,
                          uint64_t pass_count) const {
  const bool is_cyclic = (index / projections_per_scan) % 2 == 0;
  return get_slab(index, is_cyclic ? rank.get_item_index(pass) : rank.index * pass_count + pass);
}

ByteRange Scans::get_slab(uint64_t index, uint64_t slab_index) const {
  const uint64_t scan = index / projections_per_scan;
  const uint64_t slab_row_count = kSlabRowCounts[(scan + seed / kScanCount) % kScanCount];
  const uint64_t length = slab_row_count * row_size;
  return {kTiffHeaderSize + slab_index % (row_count / slab_row_count) * length, length};
}

}  // namespace mayfly::bench
