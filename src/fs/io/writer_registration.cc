#include "fs/io/writer_registration.h"

#include "base/planted_bug.h"
#include "fs/io/local_placement.h"
#include "metadata/writers/truncating_open.h"

namespace mayfly {
namespace {

/// The release of a handle follows the close of its last descriptor at once. If its node is evicted
/// within this delay after another close, the file has `WriteInterruption::kUnknown`.
constexpr Duration kAnnouncementDelay = 200ms;

/// Runs `change` while no other `AddWriter` or removal is in flight, since they must not reorder.
Task<Status> change_registration(FileActivity& activity, Deadline deadline, Task<Status> change) {
  return run_exclusively(activity, activity.is_changing_registration, deadline, std::move(change));
}

/// Returns the request that must precede a write to `range`, if any.
std::optional<AddWriter> plan_registration(const Client& client, FileState& file, FileRange range,
                                           bool defers_announcement = false) {
  const FileActivity& activity = file.get_activity();
  AddWriter request{file.get_id(), divide_rounding_up(range.end, client.node.layout.chunk_size),
                    plan_local_range(client, file, range)};
  const std::optional<LocalRange>& local_range = file.inode.local_range;
  const bool may_be_in_local_range = request.local_range || activity.is_placement_unknown ||
                                     (local_range && range.end > local_range->begin);
  request.needs_polling =
      range.begin < range.end && (request.chunk_count > 1 || may_be_in_local_range);
  request.is_write_only = activity.writable_openers.empty();
  const bool adds_read_access = activity.is_registered_write_only && !request.is_write_only &&
                                !is_bug_planted("read_access_not_registered");
  const bool may_write =
      !adds_read_access && activity.is_writer && !activity.is_placement_unknown &&
      !request.local_range && request.chunk_count <= file.inode.chunk_limit &&
      (activity.is_polled || !request.needs_polling) &&
      (!activity.syncs.needs_announcement() || (defers_announcement && !request.needs_polling));
  return may_write ? std::nullopt : std::optional(request);
}

/// Fails with kConflict if a recall has overtaken `grant`, which answers a request with `report`.
Status install_registration(const PendingGrant& pending, FileState& file, InodeGrant grant,
                            const SyncReport& report) {
  FileActivity& activity = file.get_activity();
  if (!pending.is_valid_for(file.get_id()) || grant.hold == Hold::kNone) {
    ++activity.overtaken_grant_count;
    return Error{kConflict};
  }
  activity.overtaken_grant_count = 0;
  FileCache::install_inode(pending, file, std::move(grant));
  activity.syncs.confirm_report(report);
  activity.is_writer = true;
  activity.is_placement_unknown = false;
  return {};
}

/// Returns the report for a request that registers this node.
SyncReport begin_registration(Client& client, FileState& file, RequestScope scope) {
  FileActivity& activity = *file.activity;
  activity.is_unregistered = false;
  // Without a lease id, the request is not sent.
  if (scope.lease != LeaseId{})
    activity.syncs.closes.record_registration(++client.modification_count, scope.lease);
  return activity.syncs.make_report();
}

Task<Status> send_add_writer(Client& client, FileState& file, FileRange range, RequestScope scope) {
  std::optional<AddWriter> request = plan_registration(client, file, range);
  if (!request) co_return {};
  request->sync = begin_registration(client, file, scope);
  if (request->local_range && !file.inode.local_range) ++client.local_range_count;
  if (request->local_range && !is_bug_planted("write_ignores_unknown_placement")) {
    file.get_activity().is_placement_unknown = true;
  }
  PendingGrant pending(client.cache, file.get_shard(), scope.lease);
  pending.set_serial(client.shards.get_next_serial());
  CO_ASSIGN_OR_RETURN(InodeGrant grant,
                      co_await client.shards.call(file.get_shard(), *request, scope));
  CO_RETURN_IF_ERROR(install_registration(pending, file, std::move(grant), request->sync));
  client.releases.finish_last_flush(file.get_id());
  file.activity->is_polled |= request->needs_polling;
  file.activity->is_registered_write_only = request->is_write_only;
  co_return {};
}

Task<Result<bool>> send_truncating_writer(Client& client, FileState& file, RequestScope scope) {
  const AddTruncatingWriter request{file.get_id(), begin_registration(client, file, scope),
                                    client.cache.release_file(&file, file.get_shard()),
                                    file.activity->writable_openers.empty()};
  PendingGrant pending(client.cache, file.get_shard(), scope.lease);
  pending.set_serial(client.shards.get_next_serial());
  CO_ASSIGN_OR_RETURN(AddTruncatingWriter::Reply reply,
                      co_await client.shards.call(file.get_shard(), request, scope));
  client.releases.finish_last_flush(file.get_id());
  // The caller registers again if the grant is void, but must not truncate again.
  std::ignore = install_registration(pending, file, std::move(reply.grant), request.sync);
  file.activity->is_registered_write_only = request.is_write_only;
  co_return reply.has_truncated;
}

Task<Status> register_if_open(Client& client, FileState& file, RequestScope scope) {
  // The release of the last handle ends the registration only if it follows this request.
  if (file.activity->writable_handle_count == 0) co_return {};
  if (!file.inode.attributes.is_linked && !file.activity->is_unregistered) co_return {};
  co_return co_await send_add_writer(client, file, {}, scope);
}

/// A sole survivor accepts no report, and counts its own files as synced and closed.
bool must_report_sync(const Client& client, const FileState& file) {
  const SyncTracker& syncs = file.activity->syncs;
  return (syncs.has_unreported_sync() || syncs.closes.has_unreported_change()) &&
         !client.node.membership.is_sole_survivor() &&
         !is_bug_planted("announced_sync_not_reported");
}

/// Announces the handles that are still open after the close `serial`.
Task<> send_announcement(Client& client, FileId id, uint64_t serial) {
  const FileRef file = client.cache.get_file(id);
  FileActivity* activity = file->activity.get();
  if (activity == nullptr || activity->writable_handle_count == 0) co_return;
  SyncTracker& syncs = activity->syncs;
  if (!syncs.closes.is_last_close(serial)) co_return;
  // `flush_and_unregister` may still be waiting for its reply.
  while (activity->is_changing_registration) co_await activity->changed.wait();
  if (!syncs.closes.is_last_close(serial) ||
      (!file->inode.attributes.is_linked && !activity->is_unregistered))
    co_return;
  const bool has_changed = syncs.closes.announce_open_handles(++client.modification_count);
  if (activity->is_unregistered && !is_bug_planted("open_handle_stays_unregistered")) {
    // It fails only if the file is gone.
    std::ignore = co_await retry_operation(
        client.node, {}, [&](RequestScope scope) { return restore_writer(client, *file, scope); });
    co_return;
  }
  if (!has_changed) co_return;
  const PublishWrites request{.file = id, .sync = syncs.make_report()};
  auto reply = co_await client.shards.call(file->get_shard(), request,
                                           {client.node.membership.get_lease_id()});
  if (reply) file->update_inode(std::move(reply->state));
}

Task<> serve_announcements(Client& client) {
  Executor& executor = client.node.executor;
  IntrusiveList<PendingAnnouncement>& entries = client.announcements.entries;
  while (!entries.empty()) {
    PendingAnnouncement& entry = entries.front();
    if (const Duration delay = entry.due_time - executor.get_time(); delay > 0s) {
      co_await sleep_for(delay);
      continue;
    }
    entry.unlink();
    executor.spawn(send_announcement(client, entry.file, entry.serial));
  }
  client.announcements.has_task = false;
}

/// Replaces the file's pending announcement, which the close `serial` has made obsolete.
void schedule_announcement(Client& client, FileState& file, uint64_t serial) {
  PendingAnnouncement& entry = file.get_activity().syncs.close_announcement;
  entry.unlink();
  entry = {{}, file.get_id(), serial, client.node.executor.get_time() + kAnnouncementDelay};
  client.announcements.entries.push_back(entry);
  if (!std::exchange(client.announcements.has_task, true)) {
    client.node.executor.spawn(serve_announcements(client));
  }
}

enum class PublishMode : uint8_t { kImmediate, kFlush, kLastFlush, kClose };

bool can_end_registration(const Client& client, const FileState& file) {
  // The registration may also be that of the file's creator, whose handle does not exist yet.
  return (file.activity->was_created_here || !client.cache.has_pending_create(file.get_shard())) &&
         !file.activity->has_pending_marks();
}

/// Returns whether the node's only writable handle needs no registration until its release.
bool is_last_flush(const Client& client, const FileState& file) {
  const FileActivity& activity = *file.activity;
  const bool is_writing = activity.syncs.has_pending_write(client.modification_count) &&
                          !is_bug_planted("last_flush_ignores_writes");
  return activity.is_writer && activity.writable_handle_count == 1 && !is_writing &&
         can_end_registration(client, file);
}

Task<Status> send_publish(Client& client, FileState& file, PublishMode mode, RequestScope scope) {
  FileActivity& activity = file.get_activity();
  PublishWrites request{.file = file.get_id(),
                        .progress = activity.unpublished,
                        .sync = activity.syncs.make_report()};
  if (mode == PublishMode::kClose && activity.writable_handle_count == 0) {
    if (activity.is_unregistered && !must_publish_sync(client, file)) co_return {};
    if (!can_end_registration(client, file)) co_return Error{kConflict};
    request.removes_writer = true;
    activity.suspend_writing();
    client.cache.take_back(file.get_id(), file.get_shard(), false);
    request.released = client.cache.release_file(&file, file.get_shard());
  } else if (mode == PublishMode::kLastFlush && is_last_flush(client, file)) {
    request.removes_writer = true;
    request.closer_serial = client.releases.begin_last_flush(file.get_id());
    activity.suspend_writing();
    file.backup_reads.reset();  // The hold stays, but this grant may predate the node's writes.
  } else if (mode == PublishMode::kImmediate) {
    if (!request.progress) co_return {};
  } else {
    if (activity.may_defer_flushes && client.cache.has_hold(file, Hold::kHeld) &&
        !must_report_sync(client, file)) {
      if (activity.unpublished) activity.unpublished->is_deferred = true;
      co_return {};
    }
    if ((!request.progress || request.progress->is_deferred) && !must_report_sync(client, file))
      co_return {};
    request.requests_deferral = activity.is_writer && activity.writable_handle_count > 1;
  }
  const uint64_t deferral_serial = activity.deferral_serial;
  const uint64_t change_count = activity.change_count;
  CO_ASSIGN_OR_RETURN(PublishWrites::Reply reply,
                      co_await client.shards.call(file.get_shard(), request, scope));
  file.update_inode(std::move(reply.state));
  activity.syncs.confirm_report(request.sync);
  activity.is_unregistered |= request.removes_writer;
  if (!reply.may_be_open_elsewhere) activity.record_propagation(change_count);
  if (reply.may_defer &&
      (deferral_serial == activity.deferral_serial || is_bug_planted("overtaken_deferral_used"))) {
    activity.may_defer_flushes = true;
  }
  if (activity.unpublished == request.progress) activity.unpublished.reset();
  co_return {};
}

Task<Status> share_publish(Client& client, FileState& file, PublishMode mode, RequestScope scope) {
  if (!must_publish_sync(client, file)) co_return {};
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<PublishWrites>(file.get_id(), encode(mode).bytes), scope.deadline,
      [&] { return send_publish(client, file, mode, scope); });
}

}  // namespace

void record_handle_close(Client& client, FileState& file, HandleState& state, CloseState next) {
  if (state.close_state == CloseState::kReleased) return;
  CloseTracker& closes = file.get_activity().syncs.closes;
  const uint64_t serial = ++client.modification_count;
  closes.record_close(state, next, serial);
  if (closes.has_handles()) schedule_announcement(client, file, serial);
}

bool must_publish_sync(const Client& client, const FileState& file) {
  return file.activity && (file.activity->unpublished || must_report_sync(client, file));
}

Task<Status> register_writer(Client& client, FileState& file, FileRange range, RequestScope scope,
                             bool defers_announcement) {
  if (!plan_registration(client, file, range, defers_announcement)) co_return {};
  // An earlier change cannot complete while this node is alone.
  if (file.get_activity().is_changing_registration && client.node.membership.is_sole_survivor()) {
    co_return Error{scope.is_refusable && client.shards.is_store_read_only() ? EROFS : kConflict};
  }
  co_return co_await change_registration(file.get_activity(), scope.deadline,
                                         send_add_writer(client, file, range, scope));
}

std::optional<SyncReport> make_announcement(const FileState& file) {
  const SyncTracker& syncs = file.activity->syncs;
  if (!syncs.needs_announcement() || is_bug_planted("write_omits_announcement"))
    return std::nullopt;
  return syncs.make_report();
}

Task<Result<bool>> register_truncating_writer(Client& client, FileState& file, RequestScope scope) {
  FileActivity& activity = file.get_activity();
  if (activity.is_writer || activity.is_changing_registration || activity.writable_handle_count > 1)
    co_return false;
  co_return co_await run_exclusively(activity, activity.is_changing_registration, scope.deadline,
                                     send_truncating_writer(client, file, scope));
}

Task<Status> restore_writer(Client& client, FileState& file, RequestScope scope) {
  if (!file.activity || file.activity->writable_handle_count == 0) co_return {};
  co_return co_await change_registration(*file.activity, scope.deadline,
                                         register_if_open(client, file, scope));
}

Task<Status> publish_writes(Client& client, FileState& file, RequestScope scope) {
  return share_publish(client, file, PublishMode::kImmediate, scope);
}

Task<Status> flush_writes(Client& client, FileState& file, RequestScope scope) {
  return share_publish(client, file, PublishMode::kFlush, scope);
}

Task<Status> flush_and_unregister(Client& client, FileState& file, RequestScope scope) {
  return change_registration(file.get_activity(), scope.deadline,
                             send_publish(client, file, PublishMode::kLastFlush, scope));
}

Task<Status> unregister_writer(Client& client, FileState& file, RequestScope scope) {
  return change_registration(file.get_activity(), scope.deadline,
                             send_publish(client, file, PublishMode::kClose, scope));
}

}  // namespace mayfly
