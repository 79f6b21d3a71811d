#pragma once

#include <cstddef>
#include <vector>

#include "base/byte_range.h"

namespace mayfly {

/// A superset of the added byte ranges, in bounded memory. Beyond `kMaxRangeCount` ranges it fills
/// the shortest gap.
class ByteRangeSet {
 public:
  static constexpr size_t kMaxRangeCount = 64;

  void add_range(ByteRange range);

  /// Returns disjoint, non-empty ranges in ascending order.
  const std::vector<ByteRange>& get_ranges() const { return ranges_; }

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace mayfly
