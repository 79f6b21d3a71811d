#pragma once

// Arithmetic on both components of a `Space`.

#include <algorithm>

#include "storage/store.h"

namespace mayfly {

inline Space get_minimum(Space left, Space right) {
  return {std::min(left.total_bytes, right.total_bytes),
          std::min(left.metadata_bytes, right.metadata_bytes)};
}

inline Space operator+(Space left, Space right) {
  return {left.total_bytes + right.total_bytes, left.metadata_bytes + right.metadata_bytes};
}

/// Saturates at zero.
inline Space operator-(Space left, Space right) {
  right = get_minimum(left, right);
  return {left.total_bytes - right.total_bytes, left.metadata_bytes - right.metadata_bytes};
}

inline Space operator*(Space space, double factor) {
  return {static_cast<uint64_t>(static_cast<double>(space.total_bytes) * factor),
          static_cast<uint64_t>(static_cast<double>(space.metadata_bytes) * factor)};
}

inline Space& operator+=(Space& left, Space right) { return left = left + right; }
inline Space& operator-=(Space& left, Space right) { return left = left - right; }

inline bool fits_in(Space amount, Space limit) {
  return amount.total_bytes <= limit.total_bytes && amount.metadata_bytes <= limit.metadata_bytes;
}

}  // namespace mayfly
