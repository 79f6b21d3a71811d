#include "fs/io/damage.h"

#include "fs/io/writes.h"

namespace mayfly {
namespace {

/// Returns whether the inode is known to have the marks in `change`.
bool has_marks(const Client& client, const FileState& file, const AttributeChange& change) {
  // A truncate would have ended the hold.
  if (!client.cache.has_hold(file, Hold::kHeld)) return false;
  if (!change.marks_damaged)
    return change.damage_event == DamageEvent::kRead && !file.inode.needs_read_report;
  if (!change.keeps_readable) return file.inode.is_unreadable;
  return file.activity->unreported_damage_generation == file.inode.generation;
}

Task<Status> send_change(Client& client, FileState& file, const AttributeChange& change) {
  if (has_marks(client, file, change)) co_return {};
  // It precedes any truncate that follows the mark.
  const uint64_t generation = file.inode.generation;
  if (change.damage_event == DamageEvent::kErrorReported)
    file.activity->unreported_damage_generation.reset();
  CO_RETURN_IF_ERROR(co_await retry_operation(client.node, {}, [&](RequestScope scope) {
    return change_attributes(client, file, change, scope);
  }));
  if (change.keeps_readable) file.activity->unreported_damage_generation = generation;
  co_return {};
}

/// Sends `change` once `index` requests of `file` have finished.
Task<Status> run_request(Client& client, FileRef file, AttributeChange change, uint32_t index) {
  FileActivity& activity = *file->activity;
  while (activity.finished_damage_request_count != index) co_await activity.changed.wait();
  const Status status = co_await send_change(client, *file, change);
  if (change.marks_damaged) --activity.damage_report_count;
  if (change.marks_damaged && !change.keeps_readable) --activity.unreadable_report_count;
  if (++activity.finished_damage_request_count == activity.damage_request_count) {
    activity.is_reporting_read = false;
    std::erase(client.unreported_damage, file->get_id());
  }
  activity.changed.notify_all();
  co_return status;
}

bool has_pending_requests(const FileActivity& activity) {
  return activity.finished_damage_request_count != activity.damage_request_count;
}

/// Returns a task that must be run. The requests of a file take effect in the order of these calls.
Task<Status> queue_request(Client& client, FileRef file, const AttributeChange& change) {
  FileActivity& activity = file->get_activity();
  if (!has_pending_requests(activity)) client.unreported_damage.push_back(file->get_id());
  activity.is_reporting_read = change.damage_event == DamageEvent::kRead;
  return run_request(client, std::move(file), change, activity.damage_request_count++);
}

/// Queues `DamageEvent::kRead` unless it is the last pending request, and does not wait for it.
void start_read_report(Client& client, FileId id) {
  FileRef file = client.cache.get_file(id);
  if (file->get_activity().is_reporting_read) return;
  client.node.executor.spawn(
      discard_status(queue_request(client, std::move(file), {.damage_event = DamageEvent::kRead})));
}

}  // namespace

Status check_damage(const FileState& file) {
  const bool has_pending_mark = file.activity && file.activity->unreadable_report_count > 0;
  if (!file.inode.is_unreadable && !has_pending_mark) return {};
  return make_error(EIO, "file {} is damaged: some of its data could not be written back",
                    file.get_id());
}

Task<Status> mark_damaged(Client& client, FileId id, bool keeps_readable, Deadline deadline) {
  FileRef file = client.cache.get_file(id);
  FileActivity& activity = file->get_activity();
  const AttributeChange change{.marks_damaged = true, .keeps_readable = keeps_readable};
  // The next sync then makes other nodes read their mapped pages again.
  activity.record_change({0, kMaxFileSize});
  if (!has_pending_requests(activity) && has_marks(client, *file, change)) co_return {};
  ++activity.damage_report_count;
  if (!keeps_readable) ++activity.unreadable_report_count;
  file->withdraw_attributes();
  Task<Status> request = queue_request(client, std::move(file), change);
  if (client.node.membership.is_sole_survivor()) {
    // No other node can read the file until the request gets through.
    client.node.executor.spawn(discard_status(std::move(request)));
    co_return {};
  }
  const Status status = co_await run_detached_mutation(client, std::move(request), deadline);
  // Other nodes do not report the reads that precede the mark.
  if (!status && keeps_readable) start_read_report(client, id);
  co_return status;
}

Task<Status> report_damage_event(Client& client, FileId id, DamageEvent event, Deadline deadline) {
  // Reads go on in a read-only store. The pending request fails the job.
  const auto is_deferred = [&] {
    return event == DamageEvent::kRead && client.shards.is_store_read_only();
  };
  if (is_deferred()) {
    start_read_report(client, id);
    co_return {};
  }
  const Status status = co_await run_detached_mutation(
      client, queue_request(client, client.cache.get_file(id), {.damage_event = event}), deadline);
  co_return is_deferred() ? Status() : status;
}

bool needs_read_report(const FileState& file) {
  return file.inode.needs_read_report || (file.activity && file.activity->damage_report_count > 0);
}

}  // namespace mayfly
