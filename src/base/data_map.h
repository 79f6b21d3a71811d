#pragma once

#include <vector>

#include "base/byte_range.h"

namespace mayfly {

/// The result of a search for a sparse file's data, which has covered the offsets below `end`.
struct DataMap {
  /// Disjoint and in ascending order. They may contain holes, and all other bytes are holes.
  std::vector<ByteRange> ranges;
  uint64_t end = 0;
};

}  // namespace mayfly
