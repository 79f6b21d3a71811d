#pragma once

#include <atomic>
#include <cstdint>

namespace mayfly::client {

/// Leaves the first calls of a kind to the kernel alone, since small tools would spend more on
/// setting a fast path up than it saves. MAYFLY_FAST_PATHS, "always" or "never", overrides that.
/// Needs no `CallScope`.
class WarmUp {
 public:
  /// With `starts_warm`, only `reset_count` leaves calls to the kernel.
  explicit constexpr WarmUp(uint32_t call_count, bool starts_warm = false)
      : call_count_(call_count), counted_call_count_(starts_warm ? call_count : 0) {}

  /// Counts a call, and returns whether it may use the fast path. A call that `is_costly` without
  /// that path pays for the setup by itself.
  bool admit_call(bool is_costly = false);

  /// Begins again, as after an attempt that was of no use.
  void reset_count() { counted_call_count_ = 0; }

 private:
  const uint32_t call_count_;
  std::atomic<uint32_t> counted_call_count_;
};

}  // namespace mayfly::client
