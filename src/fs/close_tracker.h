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
  kClosedByOpener,  ///< See `FileSystem::flush_last_descriptor`.
};

/// Tracks whether this node's handles that have modified a file are still open.
///
/// The primary counts an evicted node's file as open if the node has *announced* that, which it
/// does with its modifications. Invariant: a close that leaves no unclosed handle withdraws the
/// announcement, and reports that before it returns. Each `serial` exceeds all that this node has
/// used.
///
/// A poll is stricter, because a duplicate descriptor or a mapping may still write: it counts a
/// handle's modifications as unclosed until the handle is released.
class CloseTracker {
 public:
  void set_state(HandleState& state, HandleState next) {
    const auto add_handle = [this](HandleState counted, int increment) {
      if (counted != HandleState::kUnmodified) modified_handle_count_ += increment;
      if (counted == HandleState::kUnclosed) unclosed_handle_count_ += increment;
      if (counted == HandleState::kClosed) unconfirmed_handle_count_ += increment;
    };
    add_handle(state, -1);
    add_handle(next, 1);
    state = next;
    if (next == HandleState::kClosed || next == HandleState::kClosedByOpener)
      record_append(state, 0, 0, false);
    if (next == HandleState::kUnmodified) {
      std::erase_if(first_appends_, [&](const Append& append) { return append.handle == &state; });
    }
  }

  bool has_modified_handles() const { return modified_handle_count_ > 0; }
  bool is_last_close(uint64_t serial) const { return close_serial_ == serial; }

  /// Follows the `set_state` of a close.
  void record_close(uint64_t serial) {
    close_serial_ = serial;
    if (unclosed_handle_count_ > 0) return;
    set_open_state(unconfirmed_handle_count_ > 0 ? OpenState::kUnknown : OpenState::kClosed,
                   serial);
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
    return has_modified_handles() && set_open_state(OpenState::kOpen, serial);
  }

  bool has_unreported_change() const { return awaited_serial_ > reported_serial_; }

  void add_to_report(SyncReport& report) const {
    report.has_unclosed_writes = has_modified_handles();
    report.open_serial = open_serial_;
    report.open_state = open_state_;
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

  bool set_open_state(OpenState open_state, uint64_t serial) {
    if (open_state_ == open_state) return false;
    if (open_state_ == OpenState::kOpen || open_state == OpenState::kOpen) awaited_serial_ = serial;
    open_state_ = open_state;
    open_serial_ = serial;
    return true;
  }

  int modified_handle_count_ = 0;
  int unclosed_handle_count_ = 0;
  int unconfirmed_handle_count_ = 0;
  uint64_t close_serial_ = 0;
  uint64_t open_serial_ = 0;
  uint64_t awaited_serial_ = 0;  ///< Of the last change from or to `OpenState::kOpen`.
  uint64_t reported_serial_ = 0;
  OpenState open_state_ = OpenState::kUnknown;
  std::vector<Append> first_appends_;  ///< One for each unreleased handle.
};

}  // namespace mayfly
