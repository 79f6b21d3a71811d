#pragma once

#include <optional>
#include <vector>

#include "base/block.h"
#include "metadata/protocol/byte_mask.h"

namespace mayfly {

/// What the range of a `WriteData` must hold when the primary submits the write.
struct DataCondition {
  /// See `compute_masked_checksum`. Without it, the range must be a hole.
  std::optional<uint32_t> checksum;
};

/// Returns the checksum of those of `bytes`, which start at `offset`, that are in `mask`.
inline uint32_t compute_masked_checksum(uint64_t offset, std::span<const std::byte> bytes,
                                        const std::optional<ByteMask>& mask) {
  if (!mask) return compute_crc32c(bytes);
  std::vector<std::byte> selected;
  for (const std::byte value : bytes) {
    if (mask->contains(offset++)) selected.push_back(value);
  }
  return compute_crc32c(selected);
}

}  // namespace mayfly
