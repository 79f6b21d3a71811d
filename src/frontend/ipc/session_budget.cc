#include "frontend/ipc/session_budget.h"

#include <algorithm>
#include <bit>

namespace mayfly::ipc {
namespace {

/// A buffer takes at most this part, as a divisor, of the memory that is not guaranteed to others.
constexpr uint64_t kBufferDivisor = 4;

}  // namespace

void SessionBudget::Releaser::operator()(SessionBudget* budget) const {
  const std::lock_guard lock(budget->mutex_);
  budget->available_bytes_ += region_size;
  --budget->session_count_;
}

SessionBudget::Reservation SessionBudget::reserve_region() {
  const std::lock_guard lock(mutex_);
  if (available_bytes_ < kMinRegionSize) return nullptr;
  ++session_count_;
  const uint64_t guaranteed_bytes =
      (kGuaranteedSessionCount - std::min(kGuaranteedSessionCount, session_count_)) *
      kMinRegionSize;
  const uint64_t spare_bytes = available_bytes_ - std::min(available_bytes_, guaranteed_bytes);
  const uint64_t region_size =
      sizeof(SessionHeader) +
      std::clamp(std::bit_floor(spare_bytes / kBufferDivisor), kMinBufferSize, kMaxBufferSize);
  available_bytes_ -= region_size;
  return {this, Releaser{region_size}};
}

}  // namespace mayfly::ipc
