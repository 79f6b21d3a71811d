#pragma once

#include <memory>

#include "base/units.h"
#include "storage/disk.h"

namespace mayfly {

/// Spreads the offsets of one disk over several, in proportion to their sizes. So they fill at the
/// same time, and equal disks get equal parts of any long transfer.
class StripeLayout {
 public:
  static constexpr uint64_t kStripeSize = kMiB;

  struct Location {
    size_t disk_index = 0;
    uint64_t offset = 0;
  };

  /// A disk with less than 1/`kMaxPeriod` of the sum of `disk_sizes` gets no stripe.
  explicit StripeLayout(std::span<const uint64_t> disk_sizes);

  /// Returns the sum of the sizes, less what the rounding of the proportions leaves unused.
  uint64_t get_capacity() const { return capacity_; }

  Location locate_offset(uint64_t offset) const;

  /// Returns the lowest offset on each disk that has a stripe, in ascending order.
  std::vector<uint64_t> get_first_offsets() const;

  /// Returns a size that covers the part of `disk_index` in the first `total_bytes`.
  uint64_t get_share(size_t disk_index, uint64_t total_bytes) const;

 private:
  static constexpr uint64_t kMaxPeriod = 256;

  std::vector<uint64_t> stripe_counts_;  ///< Of each disk in one period.
  std::vector<Location> period_;         ///< The stripes that the later ones repeat.
  uint64_t capacity_ = 0;
};

/// Returns the combination of `disks`. The error of one is that of the whole.
std::unique_ptr<Disk> create_striped_disk(std::vector<std::unique_ptr<Disk>> disks,
                                          StripeLayout layout);

}  // namespace mayfly
