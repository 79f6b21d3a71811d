#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "checker/history.h"

namespace mayfly {

/// The partial failures that a sweep must reach. A drawn fault counts only if it was injected.
enum class CoveragePoint : uint8_t {
  kIntermittentDiskErrors,
  kFailedDisk,
  kHungDisk,
  kFullDisk,
  kReadOnlyDisk,
  kSlowDisk,
  kCorruptReads,
  kCorruptStoredBlock,
  kRetirement,
  kMtuMismatch,
  kPacketLoss,
  kSlowLink,
  kSlowNode,
  kDomainCrash,              ///< Of several nodes, which the store had to survive.
  kEvictionWithLock,         ///< The node returned and used the handle again.
  kEvictionWithUnnamedFile,  ///< Likewise.
  kFencedOperation,
  kReadOnlyStore,
  kCount,
};

std::string_view get_name(CoveragePoint point);

/// The number of seeds that reached each `CoveragePoint`.
class Coverage {
 public:
  /// These two record the points of one seed.
  void mark_point(CoveragePoint point) { seed_counts_[static_cast<size_t>(point)] = 1; }
  void mark_history(const checker::History& history);

  uint64_t get_seed_count(CoveragePoint point) const {
    return seed_counts_[static_cast<size_t>(point)];
  }
  Coverage& operator+=(const Coverage& other);

 private:
  std::array<uint64_t, static_cast<size_t>(CoveragePoint::kCount)> seed_counts_{};
};

}  // namespace mayfly
