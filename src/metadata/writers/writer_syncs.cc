#include "metadata/writers/writer_syncs.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

void count_sync(Inode& inode) {
  if (!inode.has_killed_writer) inode.sync_count = std::max(inode.sync_count + 1, 1U);
}

bool has_announced_writes(const WriterSync& sync) {
  return sync.announced_serial > sync.synced_serial;
}

/// Erases the entry of `since.node`, unless it is from before `since.lease`.
bool erase_writer_since(std::vector<LeasedNode>& writers, LeasedNode since) {
  if (is_bug_planted("report_covers_predecessor")) since.lease = {};
  return std::erase_if(writers, [&](LeasedNode writer) {
           return writer.node == since.node && writer.lease >= since.lease;
         }) > 0;
}

/// Returns whether an eviction of `since.node` was recorded, and none from before `since.lease`.
bool erase_eviction(Inode& inode, LeasedNode since) {
  const bool was_lost = erase_writer_since(inode.lost_writers, since);
  if (was_lost) count_sync(inode);
  const bool was_superseded = erase_writer_since(inode.superseded_writers, since);
  return erase_writer_since(inode.unconfirmed_writers, since) || was_lost || was_superseded;
}

/// Applies the report of a node that has returned. Returns whether that has cleared a record.
bool confirm_close(Inode& inode, LeasedNode since, const SyncReport& report) {
  if (report.open_serial == 0 || is_open(report.open_state)) return false;
  const bool was_unclosed = erase_writer_since(inode.unclosed_writers, since);
  return (!report.has_unsynced_writes && erase_eviction(inode, since)) || was_unclosed;
}

void list_writer(std::vector<LeasedNode>& writers, LeasedNode writer) {
  const auto listed = std::ranges::find(writers, writer.node, &LeasedNode::node);
  if (listed == writers.end()) return writers.push_back(writer);
  listed->lease = std::min(listed->lease, writer.lease);
}

void record_eviction(Inode& inode, std::vector<LeasedNode>& writers, LeasedNode writer) {
  list_writer(writers, writer);
  ++inode.kill_count;
}

/// Records the handles in `state` that an evicted `writer` has, and that have no announced writes.
void record_open_handles(Inode& inode, LeasedNode writer, OpenState state) {
  if (is_open(state) && is_bug_planted("open_state_not_reported")) state = OpenState::kUnknown;
  if (is_open(state)) record_eviction(inode, inode.unclosed_writers, writer);
  if (state == OpenState::kUnknown || state == OpenState::kOpenUnsynced)
    record_eviction(inode, inode.unconfirmed_writers, writer);
}

bool has_death_after_sync(const Inode& inode) {
  return (inode.has_killed_synced_writer || !inode.unclosed_writers.empty()) &&
         !is_bug_planted("synced_writer_counts_as_closed");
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

/// A paused node can still confirm its close, so the nodes keep their identities.
void supersede_dead_writers(Inode& inode) {
  const bool has_kill =
      inode.has_superseded_kill || inode.has_killed_writer || inode.has_killed_synced_writer;
  std::vector<LeasedNode> writers;
  for (const auto* list : {&inode.lost_writers, &inode.unconfirmed_writers, &inode.unclosed_writers,
                           &inode.superseded_writers}) {
    for (const LeasedNode writer : *list) list_writer(writers, writer);
  }
  clear_dead_writers(inode);
  if (is_bug_planted("later_write_hides_dead_writer")) return;
  inode.has_superseded_kill = has_kill;
  inode.superseded_writers = std::move(writers);
}

}  // namespace

bool apply_sync_report(Inode& inode, LeasedNode writer, const SyncReport& report) {
  WriterSync sync = get_writer_sync(inode, writer);
  const bool has_new_sync = report.synced_serial > sync.synced_serial;
  const bool has_new_open_state = report.open_serial > sync.open_serial;
  if (!has_new_sync && !has_new_open_state && report.announced_serial <= sync.announced_serial) {
    return false;
  }
  if (report.announced_serial > 0 && !inode.annotation.empty()) {
    inode.annotation.clear();
    // Conditions and downloads that began with the annotation must notice.
    ++inode.ctime_ns;
    ++inode.registration_count;
  }
  sync.first_lease = std::min(sync.first_lease, report.first_lease);
  const LeasedNode since{writer.node, sync.first_lease};
  if (has_new_open_state) {
    sync.open_serial = report.open_serial;
    sync.open_state = report.open_state;
    confirm_close(inode, since, report);
  }
  if (has_new_sync) {
    count_sync(inode);
    if (report.announced_serial == 0) erase_eviction(inode, since);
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
  if (sync.may_delay_mtime) return false;
  sync.needs_polling = sync.may_delay_mtime = true;
  put_writer_sync(inode, sync);
  return true;
}

bool set_write_only(Inode& inode, LeasedNode writer, bool is_write_only) {
  WriterSync sync = get_writer_sync(inode, writer);
  if (std::exchange(sync.is_write_only, is_write_only) == is_write_only) return false;
  put_writer_sync(inode, sync);
  return true;
}

std::vector<LeasedNode> list_reading_writers(const Inode& inode) {
  std::set<LeasedNode> writers(inode.writers.begin(), inode.writers.end());
  for (const WriterSync& sync : inode.writer_syncs) {
    if (sync.is_write_only) writers.erase(sync.writer);
  }
  return {writers.begin(), writers.end()};
}

bool may_have_later_mtime(const Inode& inode, LeasedNode writer) {
  const WriterSync sync = get_writer_sync(inode, writer);
  return sync.may_delay_mtime && has_announced_writes(sync);
}

bool apply_former_writer_report(Inode& inode, NodeId node, const SyncReport& report) {
  const LeasedNode since{node, report.first_lease};
  const bool has_closed = confirm_close(inode, since, report);
  // Any other removal of the registration has counted as a sync.
  const bool has_synced =
      report.synced_serial > 0 && report.announced_serial == 0 && erase_eviction(inode, since);
  if (!has_closed && !has_synced) return false;
  // No registration stands for the handles that the node still has.
  record_open_handles(inode, since, report.open_state);
  return true;
}

WriteInterruption get_interruption(const Inode& inode) {
  using enum WriteInterruption;
  const bool has_crash = inode.has_crashed_writer || !inode.lost_writers.empty() ||
                         !inode.unclosed_writers.empty() || !inode.unconfirmed_writers.empty();
  if (inode.has_killed_writer) return has_crash ? kKilled : kTerminated;
  if (!inode.unconfirmed_writers.empty()) return kUnknown;
  if (has_death_after_sync(inode)) return has_crash ? kAfterSync : kTerminatedAfterSync;
  return inode.has_superseded_kill || !inode.superseded_writers.empty() ? kSuperseded : kNone;
}

bool has_dead_writer(const Inode& inode) {
  return inode.has_killed_writer || !inode.lost_writers.empty() ||
         !inode.unconfirmed_writers.empty() || has_death_after_sync(inode);
}

bool has_unclosed_writes(const Inode& inode) {
  return (!inode.writers.empty() && !(inode.is_synced && inode.is_closed)) ||
         inode.has_killed_writer || !inode.lost_writers.empty() || has_death_after_sync(inode);
}

uint64_t get_closed_size(const Inode& inode) {
  return inode.writers.empty() || has_dead_writer(inode) ? 0 : inode.closed_size;
}

void clear_dead_writers(Inode& inode) {
  inode.lost_writers.clear();
  inode.unconfirmed_writers.clear();
  inode.unclosed_writers.clear();
  inode.has_killed_writer = inode.has_killed_synced_writer = false;
  inode.superseded_writers.clear();
  inode.has_crashed_writer = inode.has_superseded_kill = false;
}

void apply_writer_change(Inode& inode, const AttributeChange& change) {
  if (change.size == 0) clear_dead_writers(inode);
  if (change.cleared_kill_count == inode.kill_count && has_dead_writer(inode)) {
    supersede_dead_writers(inode);
    count_sync(inode);
  }
  inode.has_killed_synced_writer |= change.marks_killed_synced_writer;
  inode.has_killed_writer |=
      change.marks_killed_writer && !is_bug_planted("killed_writer_counts_as_closed");
  if (change.marks_killed_writer || change.marks_killed_synced_writer) {
    inode.has_crashed_writer |= !change.was_writer_terminated;
    ++inode.kill_count;
  }
}

void remove_writer(Inode& inode, LeasedNode writer, WriterExit exit) {
  const WriterSync sync = get_writer_sync(inode, writer);
  std::erase(inode.deferring_writers, writer);
  std::erase(inode.writers, writer);
  erase_writer_sync(inode, writer);
  if (exit == WriterExit::kClosed) {
    if (sync.synced_serial > 0 && is_bug_planted("any_close_clears_dead_writers"))
      clear_dead_writers(inode);
    if (inode.sync_count == 0 && inode.lost_writers.empty()) count_sync(inode);
    return;
  }
  const bool is_lost = has_announced_writes(sync);
  if (is_bug_planted("unannounced_writes_count_as_closed")) return count_sync(inode);
  if (is_lost) {
    // The node may have overwritten data.
    if (inode.sync_count > 0 || !inode.lost_writers.empty()) count_sync(inode);
    record_eviction(inode, inode.lost_writers, writer);
  } else {
    record_open_handles(inode, writer, sync.open_state);
  }
}

}  // namespace mayfly
