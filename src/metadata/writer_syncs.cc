#include "metadata/writer_syncs.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

void count_sync(Inode& inode) {
  if (!inode.has_killed_writer) inode.sync_count = std::max(inode.sync_count + 1, 1U);
}

/// Returns whether the eviction of `node` was recorded.
bool erase_eviction(Inode& inode, NodeId node) {
  return std::erase(inode.lost_writers, node) + std::erase(inode.unconfirmed_writers, node) > 0;
}

void clear_evictions(Inode& inode) {
  inode.lost_writers.clear();
  inode.unconfirmed_writers.clear();
}

void record_death_after_sync(Inode& inode) {
  if (is_bug_planted("synced_writer_counts_as_closed")) return;
  inode.interrupted_registration_count = inode.registration_count;
}

WriterSync get_writer_sync(const Inode& inode, LeasedNode writer) {
  const auto found = std::ranges::find(inode.writer_syncs, writer, &WriterSync::writer);
  return found == inode.writer_syncs.end() ? WriterSync{writer} : *found;
}

void erase_writer_sync(Inode& inode, LeasedNode writer) {
  std::erase_if(inode.writer_syncs, [&](const WriterSync& sync) { return sync.writer == writer; });
}

void put_writer_sync(Inode& inode, const WriterSync& sync) {
  erase_writer_sync(inode, sync.writer);
  inode.writer_syncs.push_back(sync);
}

}  // namespace

bool apply_sync_report(Inode& inode, LeasedNode writer, const SyncReport& report) {
  WriterSync sync = get_writer_sync(inode, writer);
  const bool has_new_sync = report.synced_serial > sync.synced_serial;
  if (!has_new_sync && report.announced_serial <= sync.announced_serial) return false;
  if (has_new_sync) {
    count_sync(inode);
    if (report.announced_serial == 0) erase_eviction(inode, writer.node);
  }
  sync.synced_serial = std::max(sync.synced_serial, report.synced_serial);
  sync.announced_serial = std::max(sync.announced_serial, report.announced_serial);
  put_writer_sync(inode, sync);
  return true;
}

bool record_progress(Inode& inode, LeasedNode writer, uint64_t serial) {
  WriterSync sync = get_writer_sync(inode, writer);
  if (serial <= sync.progress_serial) return false;
  sync.progress_serial = serial;
  put_writer_sync(inode, sync);
  return true;
}

bool require_polling(Inode& inode, LeasedNode writer) {
  WriterSync sync = get_writer_sync(inode, writer);
  if (std::exchange(sync.needs_polling, true)) return false;
  put_writer_sync(inode, sync);
  return true;
}

bool apply_former_writer_report(Inode& inode, NodeId node, const SyncReport& report) {
  if (report.synced_serial == 0 || report.announced_serial > 0) return false;
  // Any other removal of the registration has counted as a sync.
  if (!erase_eviction(inode, node)) return false;
  count_sync(inode);
  return true;
}

WriteInterruption get_interruption(const Inode& inode) {
  if (inode.has_killed_writer) return WriteInterruption::kKilled;
  if (!inode.unconfirmed_writers.empty()) return WriteInterruption::kUnknown;
  return inode.interrupted_registration_count ? WriteInterruption::kAfterSync
                                              : WriteInterruption::kNone;
}

void apply_writer_change(Inode& inode, const AttributeChange& change) {
  if (change.size == 0) {
    clear_evictions(inode);
    inode.has_killed_writer = false;
    inode.interrupted_registration_count.reset();
  }
  if (change.marks_killed_synced_writer) record_death_after_sync(inode);
  if (change.cleared_kill_count == inode.kill_count &&
      std::exchange(inode.has_killed_writer, false)) {
    count_sync(inode);
  }
  if (change.marks_killed_writer && !is_bug_planted("killed_writer_counts_as_closed")) {
    inode.has_killed_writer = true;
    ++inode.kill_count;
  }
}

void remove_writer(Inode& inode, LeasedNode writer, WriterExit exit) {
  const WriterSync sync = get_writer_sync(inode, writer);
  const bool may_have_deferred_close =
      std::erase(inode.deferring_writers, writer) > 0 && !is_bug_planted("deferring_writer_lost");
  std::erase(inode.writers, writer);
  erase_writer_sync(inode, writer);
  if (exit == WriterExit::kClosed) {
    if (sync.synced_serial > 0) clear_evictions(inode);
    if (sync.synced_serial > 0 &&
        inode.interrupted_registration_count != inode.registration_count) {
      inode.interrupted_registration_count.reset();
    }
    if (inode.sync_count == 0 && inode.lost_writers.empty()) count_sync(inode);
    return;
  }
  const bool is_lost =
      !may_have_deferred_close && (sync.announced_serial > sync.synced_serial ||
                                   exit == WriterExit::kEvictedWithUnpublishedWrites);
  // The node may have overwritten data, and closed the file, without a report.
  if (!is_lost || inode.sync_count > 0 || !inode.lost_writers.empty()) count_sync(inode);
  if (!is_lost && inode.is_synced) return record_death_after_sync(inode);
  if (!is_lost && is_bug_planted("unannounced_writes_count_as_closed")) return;
  std::vector<NodeId>& nodes = is_lost ? inode.lost_writers : inode.unconfirmed_writers;
  if (std::ranges::count(nodes, writer.node) == 0) nodes.push_back(writer.node);
}

}  // namespace mayfly
