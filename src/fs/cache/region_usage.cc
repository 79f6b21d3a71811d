#include "fs/cache/region_usage.h"

#include <bit>

namespace mayfly {
namespace {

constexpr size_t kMaxRegionCount = 32;
constexpr size_t kMinRegionCount = 3;
constexpr uint64_t kWasteDivisor = 8;
/// Reads after a longer gap belong to another phase of the job.
constexpr Duration kHistoryLifetime = 1s;

}  // namespace

void RegionUsage::record_read(const Attributes& file, ByteRange range, TimePoint now) {
  if (std::exchange(last_read_time_, now) < now - kHistoryLifetime) regions_.clear();
  for (uint64_t offset = range.begin; offset < range.end;) {
    const uint64_t index = offset / kRelayRegionSize;
    const uint64_t end = std::min(range.end, (index + 1) * kRelayRegionSize);
    auto region = std::find_if(regions_.rbegin(), regions_.rend(), [&](const Region& other) {
      return other.file == file.id && other.index == index;
    });
    if (region == regions_.rend()) {
      if (regions_.size() == kMaxRegionCount) regions_.pop_front();
      const uint64_t length = std::min(kRelayRegionSize, file.size - index * kRelayRegionSize);
      regions_.push_back({file.id, index, divide_rounding_up(length, kBlockSize)});
      region = regions_.rbegin();
    }
    region->read_blocks |= make_block_mask({file.id, offset, end});
    offset = end;
  }
}

bool RegionUsage::is_dense() const {
  if (regions_.size() < kMinRegionCount) return false;
  uint64_t block_count = 0;
  uint64_t read_count = 0;
  // The slower processes have not reached the newer half.
  for (size_t index = 0; index < regions_.size() / 2; ++index) {
    block_count += regions_[index].block_count;
    read_count += std::popcount(regions_[index].read_blocks);
  }
  return block_count <= read_count + read_count / kWasteDivisor;
}

}  // namespace mayfly
