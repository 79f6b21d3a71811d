#pragma once

// Which of a file's modifications applications have closed or synced: the inode's side of
// `Attributes::sync_count` and `Attributes::has_lost_writer`. See fs/io/sync_tracker.h.

#include "metadata/protocol/records.h"
#include "metadata/protocol/sync_report.h"

namespace mayfly {

/// Merges the report of the registered `writer`, and returns whether `inode` has changed.
bool apply_sync_report(Inode& inode, LeasedNode writer, const SyncReport& report);

/// As `apply_sync_report` for a node whose registration has ended.
bool apply_former_writer_report(Inode& inode, NodeId node, const SyncReport& report);

/// Returns whether `serial` belongs to a write of `writer` that the inode did not know of. Times
/// cannot tell, because the clocks of nodes differ.
bool record_progress(Inode& inode, LeasedNode writer, uint64_t serial);

/// Sets `WriterSync::needs_polling` and `may_delay_mtime`, and returns whether `inode` has changed.
bool require_polling(Inode& inode, LeasedNode writer);

/// Sets `WriterSync::is_write_only`, and returns whether that has changed `inode`.
bool set_write_only(Inode& inode, LeasedNode writer, bool is_write_only);

/// Returns the writers that may have a writable handle that can read or map the file.
std::vector<LeasedNode> list_reading_writers(const Inode& inode);

/// Returns whether `writer` may have unsynced writes that are later than the inode's mtime.
bool may_have_later_mtime(const Inode& inode, LeasedNode writer);

WriteInterruption get_interruption(const Inode& inode);
bool has_dead_writer(const Inode& inode);
bool has_unclosed_writes(const Inode& inode);

/// See `Attributes::closed_size`.
uint64_t get_closed_size(const Inode& inode);

void clear_dead_writers(Inode& inode);

/// Applies the effect of `change` on the records of dead writers.
void apply_writer_change(Inode& inode, const AttributeChange& change);

enum class WriterExit : uint8_t {
  kClosed,
  kEvicted,
};

/// Ends the registration of `writer`.
void remove_writer(Inode& inode, LeasedNode writer, WriterExit exit);

}  // namespace mayfly
