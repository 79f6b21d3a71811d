#include "frontend/ipc/session_budget.h"

#include <algorithm>
#include <bit>

namespace mayfly::ipc {
namespace {

/// A buffer takes at most this part, as a divisor, of the memory that is not guaranteed to others.
constexpr uint64_t kBufferDivisor = 4;

uint64_t round_buffer_size(uint64_t bytes) {
  return std::clamp(std::bit_floor(bytes), kMinBufferSize, kMaxBufferSize);
}

}  // namespace

SessionBudget::SessionBudget(uint64_t memory_bytes)
    : guaranteed_buffer_size_(round_buffer_size(memory_bytes / 2 / kGuaranteedSessionCount)),
      available_bytes_(memory_bytes) {}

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
      (sizeof(SessionHeader) + guaranteed_buffer_size_);
  const uint64_t spare_bytes = available_bytes_ - std::min(available_bytes_, guaranteed_bytes);
  uint64_t buffer_size = round_buffer_size(spare_bytes / kBufferDivisor);
  if (session_count_ <= kGuaranteedSessionCount &&
      spare_bytes >= sizeof(SessionHeader) + guaranteed_buffer_size_) {
    buffer_size = std::max(buffer_size, guaranteed_buffer_size_);
  }
  const uint64_t region_size = sizeof(SessionHeader) + buffer_size;
  available_bytes_ -= region_size;
  return {this, Releaser{region_size}};
}

}  // namespace mayfly::ipc
