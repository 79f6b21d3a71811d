#pragma once

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "fs/announcement_queue.h"
#include "fs/close_tracker.h"

namespace mayfly {

/// Tracks which of this node's modifications of a file a close or fsync has followed.
///
/// Reports travel with messages that are sent anyway, so the primary may not know of a sync. It
/// therefore counts an evicted node's modifications as unsynced only if they were *announced*.
/// Invariant: the sync that follows an announced modification is reported before it returns.
class SyncTracker {
 public:
  /// `serial` exceeds all that this node has used. Returns whether the file was synced until now.
  bool record_modification(uint64_t serial) {
    const bool was_synced = modified_serial_ == synced_serial_;
    modified_serial_ = serial;
    return was_synced;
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

  void record_sync() { synced_serial_ = modified_serial_; }
  void announce_modifications() {
    if (modified_serial_ > synced_serial_) announced_serial_ = modified_serial_;
  }

  /// Returns whether modification `serial` is unsynced, and no later sync would be reported.
  bool needs_announcement(uint64_t serial) const {
    return serial > synced_serial_ && announced_serial_ <= synced_serial_ &&
           modified_serial_ > synced_serial_;
  }

  bool has_unreported_sync() const { return synced_serial_ > reported_serial_; }
  bool has_open_announcement() const { return announced_serial_ > reported_serial_; }

  SyncReport make_report() const {
    SyncReport report{has_unreported_sync() ? synced_serial_ : 0,
                      announced_serial_ > synced_serial_ ? announced_serial_ : 0,
                      modified_serial_ > synced_serial_ || !pending_serials_.empty()};
    closes.add_to_report(report);
    return report;
  }

  /// The primary has applied `report`.
  void confirm_report(const SyncReport& report) {
    if (report.synced_serial > reported_serial_) reported_serial_ = report.synced_serial;
    closes.confirm_report(report);
  }

  CloseTracker closes;
  PendingAnnouncement modification_announcement;
  PendingAnnouncement close_announcement;

 private:
  uint64_t modified_serial_ = 0;
  uint64_t synced_serial_ = 0;
  uint64_t announced_serial_ = 0;
  uint64_t reported_serial_ = 0;
  absl::InlinedVector<uint64_t, 2> pending_serials_;  ///< Ascending.
};

}  // namespace mayfly
