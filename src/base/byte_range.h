#pragma once

#include <cstdint>

namespace mayfly {

/// The file offsets from `begin` up to but excluding `end`.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_length() const { return end - begin; }

  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

}  // namespace mayfly
