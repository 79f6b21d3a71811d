#pragma once

#include "base/units.h"

namespace mayfly {

/// Estimates how many leading bytes of a file an application will read after its lookup, so that
/// the lookup can bring them. A `stat` and the kernel's lookups do not show whether an open will
/// follow, so they bring data only shortly after a read.
class FirstReadEstimate {
 public:
  /// Records a read at offset 0. Of a file above `kMaxBytes`, only a header is expected.
  void record_read(uint64_t file_size) {
    byte_count_ = file_size > kMaxBytes || file_size == 0
                      ? kBlockSize
                      : divide_rounding_up(file_size, kBlockSize) * kBlockSize;
    remaining_lookup_count_ = kLookupsPerRead;
  }

  uint64_t get_byte_count() const { return byte_count_; }

  /// Returns whether a lookup of unknown purpose should bring data, and counts it.
  bool take_lookup() {
    if (remaining_lookup_count_ == 0) return false;
    --remaining_lookup_count_;
    return true;
  }

 private:
  static constexpr uint64_t kMaxBytes = 4 * kBlockSize;
  static constexpr uint32_t kLookupsPerRead = 16;

  uint64_t byte_count_ = kBlockSize;
  uint32_t remaining_lookup_count_ = 0;
};

}  // namespace mayfly
