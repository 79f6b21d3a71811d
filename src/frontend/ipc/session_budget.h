#pragma once

#include <memory>
#include <mutex>

#include "client/protocol/protocol.h"

namespace mayfly::ipc {

/// Divides memory among the session regions of an unknown number of clients. Early clients get
/// large buffers, but never so large that `kGuaranteedSessionCount` clients would not each get a
/// *guaranteed* one. Those grow with the memory, of which they take up to half. Thread-safe; must
/// outlive its reservations.
class SessionBudget {
 public:
  static constexpr uint64_t kGuaranteedSessionCount = 72;
  static constexpr uint64_t kMinRegionSize = sizeof(SessionHeader) + kMinBufferSize;

  struct Releaser {
    uint64_t region_size;
    void operator()(SessionBudget* budget) const;
  };
  using Reservation = std::unique_ptr<SessionBudget, Releaser>;

  explicit SessionBudget(uint64_t memory_bytes);

  /// Returns null if the memory is used up.
  Reservation reserve_region();

  static uint64_t get_region_size(const Reservation& reservation) {
    return reservation.get_deleter().region_size;
  }

 private:
  const uint64_t guaranteed_buffer_size_;
  std::mutex mutex_;
  uint64_t available_bytes_;
  uint64_t session_count_ = 0;
};

}  // namespace mayfly::ipc
