#pragma once

#include <algorithm>
#include <vector>

#include "metadata/sync_report.h"

namespace mayfly {

/// What has happened to the modifications of one handle.
enum class HandleState : uint8_t {
  kUnmodified,  ///< Or released.
  kUnclosed,
  kClosed,  ///< A descriptor has been closed since the last one, but it may have duplicates.
};

/// Tracks whether this node's handles that have modified a file are still open.
///
/// An ordinary close waits for no message, so the primary counts an evicted node's file as open
/// only if the node has *announced* that. Invariant: a close that leaves no unclosed handle
/// withdraws the announcement, and reports that before it returns. Each `serial` exceeds all that
/// this node has used.
///
/// A poll is stricter, because a duplicate descriptor or a mapping may still write: it counts a
/// handle's modifications as unclosed until the handle is released.
class CloseTracker {
 public:
  void set_state(HandleState& state, HandleState next) {
    const auto add_handle = [this](HandleState counted, int increment) {
      if (counted != HandleState::kUnmodified) modified_handle_count_ += increment;
      if (counted == HandleState::kUnclosed) unclosed_handle_count_ += increment;
    };
    add_handle(state, -1);
    add_handle(next, 1);
    state = next;
    if (next == HandleState::kClosed) record_append(state, 0, 0, false);
    if (next == HandleState::kUnmodified) {
      std::erase_if(first_appends_, [&](const Append& append) { return append.handle == &state; });
    }
  }

  bool has_modified_handles() const { return modified_handle_count_ > 0; }
  bool is_last_close(uint64_t serial) const { return close_serial_ == serial; }

  /// Follows the `set_state` of a close.
  void record_close(uint64_t serial) {
    close_serial_ = serial;
    if (unclosed_handle_count_ == 0) set_open(false, serial);
  }

  /// Records a completed append. Any other modification counts as one at offset 0, from its start.
  /// So does a first append that `may_follow_another` which is still in flight, and a close without
  /// a release, after which the end of the closed contents is unknown.
  void record_append(const HandleState& handle, uint64_t offset, uint64_t generation,
                     bool may_follow_another) {
    const auto first = std::ranges::find(first_appends_, &handle, &Append::handle);
    if (first == first_appends_.end()) {
      first_appends_.push_back({&handle, may_follow_another ? 0 : offset, generation});
    } else {
      first->offset = std::min(first->offset, offset);
    }
  }

  /// Returns whether the announcement is new.
  bool announce_open_handles(uint64_t serial) {
    return has_modified_handles() && set_open(true, serial);
  }

  bool has_unreported_change() const { return open_serial_ > reported_serial_; }

  void add_to_report(SyncReport& report) const {
    report.has_unclosed_writes = has_modified_handles();
    report.open_serial = open_serial_;
    report.is_open = is_open_;
    if (first_appends_.empty()) return;
    report.closed_size = std::ranges::min(first_appends_, {}, &Append::offset).offset;
    report.generation = std::ranges::min(first_appends_, {}, &Append::generation).generation;
  }

  /// The primary has applied `report`.
  void confirm_report(const SyncReport& report) {
    reported_serial_ = std::max(reported_serial_, report.open_serial);
  }

 private:
  struct Append {
    const HandleState* handle = nullptr;
    uint64_t offset = 0;
    uint64_t generation = 0;
  };

  bool set_open(bool is_open, uint64_t serial) {
    if (is_open_ == is_open) return false;
    is_open_ = is_open;
    open_serial_ = serial;
    return true;
  }

  int modified_handle_count_ = 0;
  int unclosed_handle_count_ = 0;
  uint64_t close_serial_ = 0;
  uint64_t open_serial_ = 0;
  uint64_t reported_serial_ = 0;
  bool is_open_ = false;
  std::vector<Append> first_appends_;  ///< One for each unreleased handle.
};

}  // namespace mayfly
