#pragma once

#include <algorithm>
#include <vector>

#include "metadata/protocol/sync_report.h"

namespace mayfly {

enum class CloseState : uint8_t {
  kReleased,     ///< Or read-only.
  kOpen,         ///< No descriptor has been closed since the open or the last modification.
  kUnconfirmed,  ///< One has, but the handle may have other descriptors or mappings.
  kConfirmed,    ///< See `FileSystem::flush_last_descriptor`.
};

struct HandleState {
  CloseState close_state = CloseState::kReleased;
  bool is_modified = false;
  uint64_t modified_serial = 0;
};

/// Tracks whether this node's writable handles of a file are still open. One that has not modified
/// the file counts too, because its process may have the data in a buffer or a mapping.
///
/// The primary counts an evicted node's file as closed only if the node has reported that.
/// Invariant: an open and the close of a descriptor report the resulting `OpenState` before they
/// return. Each `serial` exceeds all that this node has used.
///
/// A poll is stricter, because a duplicate descriptor or a mapping may still write: it counts a
/// handle's modifications as unclosed until the handle is released.
class CloseTracker {
 public:
  void record_open(HandleState& state, uint64_t serial) {
    set_state(state, {CloseState::kOpen});
    reopen_file(serial);
  }

  /// Precedes each request under `lease` that may register this node, even if its reply is lost.
  void record_registration(uint64_t serial, LeaseId lease) {
    first_lease_ = std::min(first_lease_, lease);
    if (open_serial_ == 0) open_serial_ = serial;
  }

  void record_modification(HandleState& state, uint64_t serial) {
    set_state(state, {CloseState::kOpen, true, serial});
    mark_open(serial);
  }

  /// An fsync through `state` covers the modifications through all handles.
  void record_sync(const HandleState& state, uint64_t serial) {
    synced_serial_ = serial;
    unsynced_handle_count_ = 0;
    for (Append& append : first_appends_) append.is_synced = true;
    if (state.is_modified || is_open(open_state_)) mark_open(serial);
  }

  void record_close(HandleState& state, CloseState next, uint64_t serial) {
    set_state(state,
              {next, state.is_modified && next != CloseState::kReleased, state.modified_serial});
    if (state.is_modified) {
      record_append(state, 0, 0, false);
    } else {
      std::erase_if(first_appends_, [&](const Append& append) { return append.handle == &state; });
    }
    close_serial_ = serial;
    if (unclosed_handle_count_ > 0 && is_open(open_state_)) mark_open(serial);
    // An open that has sent no request has nothing to report.
    if (unclosed_handle_count_ > 0 || open_serial_ == 0) return;
    const bool has_changed = set_open_state(
        unconfirmed_handle_count_ > 0 ? OpenState::kUnknown : OpenState::kClosed, serial);
    if (has_changed && next != CloseState::kReleased) awaited_serial_ = serial;
  }

  bool has_handles() const { return handle_count_ > 0; }
  bool has_modified_handles() const { return modified_handle_count_ > 0; }
  bool is_last_close(uint64_t serial) const { return close_serial_ == serial; }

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

  /// Counts all unreleased handles as open. Returns whether that changes the `OpenState`.
  bool announce_open_handles(uint64_t serial) {
    return has_modified_handles() ? mark_open(serial) : has_handles() && reopen_file(serial);
  }

  bool has_unreported_open() const { return reopen_serial_ > reported_serial_; }
  bool has_unreported_change() const { return awaited_serial_ > reported_serial_; }

  void add_to_report(SyncReport& report) const {
    report.has_unclosed_writes = has_modified_handles();
    report.has_open_writes = unclosed_handle_count_ > 0;
    report.open_serial = open_serial_;
    report.open_state = open_state_;
    report.first_lease = first_lease_;
    // A precopy of the closed contents alone would omit the synced appends.
    if (first_appends_.empty() ||
        (unsynced_handle_count_ > 0 && std::ranges::any_of(first_appends_, &Append::is_synced)))
      return;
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
    bool is_synced = false;
  };

  void set_state(HandleState& state, HandleState next) {
    const auto add_handle = [this](HandleState counted, int increment) {
      if (counted.close_state == CloseState::kReleased) return;
      handle_count_ += increment;
      if (counted.is_modified) modified_handle_count_ += increment;
      if (counted.close_state == CloseState::kConfirmed) return;
      if (counted.modified_serial > synced_serial_) unsynced_handle_count_ += increment;
      const bool is_unclosed = counted.is_modified && counted.close_state == CloseState::kOpen;
      (is_unclosed ? unclosed_handle_count_ : unconfirmed_handle_count_) += increment;
    };
    add_handle(state, -1);
    add_handle(next, 1);
    state = next;
  }

  bool mark_open(uint64_t serial) {
    return set_open_state(unsynced_handle_count_ > 0 ? OpenState::kOpenUnsynced : OpenState::kOpen,
                          serial);
  }

  bool reopen_file(uint64_t serial) {
    if (open_state_ != OpenState::kClosed) return false;
    reopen_serial_ = serial;
    return set_open_state(OpenState::kUnknown, serial);
  }

  bool set_open_state(OpenState open_state, uint64_t serial) {
    if (open_state_ == open_state) return false;
    if (is_open(open_state_) || is_open(open_state)) awaited_serial_ = serial;
    open_state_ = open_state;
    open_serial_ = serial;
    return true;
  }

  int handle_count_ = 0;
  int modified_handle_count_ = 0;
  int unclosed_handle_count_ = 0;
  int unconfirmed_handle_count_ = 0;  ///< With the open ones that are unmodified.
  int unsynced_handle_count_ = 0;  ///< Modified since the last fsync, and not confirmed as closed.
  uint64_t synced_serial_ = 0;
  uint64_t close_serial_ = 0;
  uint64_t open_serial_ = 0;
  uint64_t awaited_serial_ = 0;  ///< Of the last change that a close or fsync must report.
  uint64_t reopen_serial_ = 0;   ///< Of the last change from `OpenState::kClosed` to `kUnknown`.
  uint64_t reported_serial_ = 0;
  LeaseId first_lease_ = kNeverRegistered;
  OpenState open_state_ = OpenState::kUnknown;
  std::vector<Append> first_appends_;  ///< One for each unreleased handle.
};

}  // namespace mayfly
