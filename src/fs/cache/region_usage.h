#pragma once

#include <deque>

#include "base/executor.h"
#include "metadata/protocol/relay_messages.h"

namespace mayfly {

/// Measures how much of each region of a hot file this node's processes read together. If that is
/// nearly all, one fetch of the region replaces the two requests that each slab would need.
class RegionUsage {
 public:
  void record_read(const Attributes& file, ByteRange range, TimePoint now);

  /// Returns whether whole regions would have added at most 1/8 to the recent reads.
  bool is_dense() const;

 private:
  struct Region {
    FileId file;
    uint64_t index = 0;
    uint64_t block_count = 0;
    uint64_t read_blocks = 0;  ///< See `make_block_mask`.
  };

  std::deque<Region> regions_;  ///< In the order of their first reads.
  TimePoint last_read_time_ = TimePoint::min();
};

}  // namespace mayfly
