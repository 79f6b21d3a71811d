#pragma once

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "fs/io/announcement_queue.h"
#include "fs/io/close_tracker.h"

namespace mayfly {

/// Tracks which of this node's modifications of a file a close or fsync has followed.
///
/// Invariant: a modification is *announced* to the primary before it starts, and a sync is reported
/// before it returns. So the primary knows whether an evicted node had unsynced modifications.
class SyncTracker {
 public:
  /// `serial` exceeds all that this node has used.
  void record_modification(uint64_t serial) { modified_serial_ = serial; }

  void add_unsynced_handle(uint64_t handle) {
    if (std::ranges::count(unsynced_handles_, handle) == 0) unsynced_handles_.push_back(handle);
  }

  /// A write counts as unsynced while it is in flight, whatever is synced meanwhile.
  void begin_write(uint64_t serial) { pending_serials_.push_back(serial); }
  void end_write(uint64_t serial) {
    pending_serials_.erase(std::ranges::find(pending_serials_, serial));
  }

  /// Returns whether a write that began at or before modification `serial` is in flight.
  bool has_pending_write(uint64_t serial) const {
    return !pending_serials_.empty() && pending_serials_.front() <= serial;
  }

  /// An fsync covers the modifications through all handles.
  void record_sync() {
    synced_serial_ = modified_serial_;
    unsynced_handles_.clear();
  }

  /// A close covers only those through `handle`: another one may be in the middle of writing.
  void record_close(uint64_t handle) {
    auto* const found = std::ranges::find(unsynced_handles_, handle);
    if (found == unsynced_handles_.end()) return;
    unsynced_handles_.erase(found);
    if (unsynced_handles_.empty()) record_sync();
  }

  bool needs_announcement() const {
    return (has_unsynced_writes() && announced_serial_ <= synced_serial_) ||
           closes.has_unreported_open();
  }

  bool has_unreported_sync() const { return synced_serial_ > reported_serial_; }

  SyncReport make_report() const {
    SyncReport report{has_unreported_sync() ? synced_serial_ : 0,
                      has_unsynced_writes() ? std::max(modified_serial_, synced_serial_ + 1) : 0,
                      has_unsynced_writes()};
    closes.add_to_report(report);
    return report;
  }

  /// The primary has applied `report`.
  void confirm_report(const SyncReport& report) {
    if (report.synced_serial > reported_serial_) reported_serial_ = report.synced_serial;
    announced_serial_ = std::max(announced_serial_, report.announced_serial);
    closes.confirm_report(report);
  }

  CloseTracker closes;
  PendingAnnouncement close_announcement;

 private:
  bool has_unsynced_writes() const {
    return modified_serial_ > synced_serial_ || !pending_serials_.empty();
  }

  uint64_t modified_serial_ = 0;
  uint64_t synced_serial_ = 0;
  uint64_t announced_serial_ = 0;  ///< The highest that the primary has confirmed.
  uint64_t reported_serial_ = 0;
  absl::InlinedVector<uint64_t, 2> pending_serials_;  ///< Ascending.
  absl::InlinedVector<uint64_t, 2> unsynced_handles_;
};

}  // namespace mayfly
