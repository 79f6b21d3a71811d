#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace mayfly {

/// The sizes that the kernel's inode of one file may have, now or through replies in flight.
struct SizeBounds {
  uint64_t min = 0;
  uint64_t max = 0;

  void add_size(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }
};

/// The server's knowledge of the kernel's size of an open file. A caller applies a reply when it
/// next runs, so the server knows only bounds, which its own changes of the size narrow.
class KernelSize {
 public:
  /// As in `EntryCache`, the kernel is assumed to run a woken thread within this time.
  static constexpr Duration kMaxReplyDelay = 1s;

  KernelSize(SizeBounds bounds, bool may_be_too_long)
      : bounds_(bounds), may_be_too_long_(may_be_too_long) {}

  SizeBounds get_bounds() const { return bounds_; }

  /// Returns the bounds once every `write` has returned.
  SizeBounds get_final_bounds() const { return {std::max(bounds_.min, written_end_), bounds_.max}; }

  /// Returns whether the size may exceed the file's even without a further truncate.
  bool may_be_too_long() const { return may_be_too_long_; }
  void mark_too_long() { may_be_too_long_ = true; }

  /// Returns whether the size may exceed `end`, also because a forced size has yet to be applied.
  bool may_exceed(uint64_t end, TimePoint now) const {
    return end < bounds_.max || now < forced_deadline_;
  }

  /// Records a WRITE request. Its caller holds the inode lock, so forced sizes have been applied.
  void begin_write(uint64_t end);
  void finish_write(uint64_t end);

  /// Records an append that the kernel believes to end at `end`, which is beyond its true end.
  void record_misplaced_append(uint64_t end, TimePoint now);

  /// Records a READ reply that ends early, at `end`.
  void record_short_read(uint64_t end);

  /// Records a reply whose `size` the kernel adopts even if it is outdated by then.
  void record_forced_size(uint64_t size, TimePoint now);

  /// Enclose a change by the server, one at a time. An extension may reach `max_size`.
  void begin_change(uint64_t max_size);
  void finish_extension(uint64_t size, TimePoint now);
  void finish_shrink(uint64_t kernel_size, TimePoint now);

  /// Records patches that may have raised the size to `end`.
  void record_patches(uint64_t end);

 private:
  void lower_minimum(uint64_t size);

  SizeBounds bounds_;
  bool may_be_too_long_;
  uint64_t written_end_ = 0;  ///< Of the writes that have succeeded since the size was lowered.
  uint64_t forced_size_ = 0;
  TimePoint forced_deadline_;  ///< Until then, `forced_size_` may still be applied.

  // Since `begin_change`:
  uint64_t concurrent_max_size_ = 0;
  bool was_lowered_ = false;
  bool was_forced_ = false;
};

}  // namespace mayfly
