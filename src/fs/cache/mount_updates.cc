#include "fs/cache/mount_updates.h"

namespace mayfly {
namespace {

Task<Status> send_request(Client& client, FileState& file, UpdateMounts request, Duration timeout) {
  const Membership& membership = client.node.membership;
  for (; !membership.is_sole_survivor(); timeout *= 2) {
    const Status status = co_await retry_operation(
        client.node, {client.shards.make_deadline(timeout)},
        [&](RequestScope scope) { return client.shards.call(file.get_shard(), request, scope); });
    if (status.get_code() != ETIMEDOUT || !membership.has_lease() ||
        !client.node.get_view().get_assignment(file.get_shard()).is_served()) {
      co_return status;
    }
  }
  co_return {};
}

Task<Status> send_changes(Client& client, FileState& file, Duration timeout) {
  FileActivity& activity = file.get_activity();
  const uint64_t change_count = activity.change_count;
  if (activity.propagated_change_count >= change_count) co_return {};
  const Attributes attributes = file.get_attributes();
  UpdateMounts request{file.get_id(), MountAction::kApplyChanges};
  request.changes = {std::exchange(activity.changed_ranges, {}).get_ranges(),
                     attributes.truncate_count, attributes.size};
  const Status status = co_await send_request(client, file, request, timeout);
  if (status) {
    activity.record_propagation(change_count);
  } else {
    for (const ByteRange range : request.changes.ranges) activity.record_change(range);
  }
  co_return status;
}

Task<Status> share_request(Client& client, FileState& file, MountAction action, Duration timeout) {
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<UpdateMounts>(file.get_id(), encode(action).bytes), {}, [&] {
        return action == MountAction::kApplyChanges
                   ? send_changes(client, file, timeout)
                   : send_request(client, file, {file.get_id(), action}, timeout);
      });
}

/// For a node that defers its flushes. A mount requests the attributes when it gets its first
/// readable descriptor, which ends the deferral. So the absence of readers is valid until then.
Task<Result<bool>> may_have_readers(Client& client, FileState& file, Duration timeout) {
  FileActivity& activity = file.get_activity();
  const uint64_t serial = activity.deferral_serial;
  if (!activity.has_found_readers && activity.probed_deferral_serial != serial) {
    const Status status = co_await share_request(client, file, MountAction::kFindReaders, timeout);
    if (status.get_code() != EBUSY) CO_RETURN_IF_ERROR(status);
    activity.has_found_readers |= !status;
    activity.probed_deferral_serial = serial;
  }
  co_return activity.has_found_readers;
}

}  // namespace

Task<Status> request_mount_updates(Client& client, FileState& file, MountAction action,
                                   Duration timeout) {
  // The primary calls no mount if the sender is the only writer. Unlike an application, the daemon
  // itself does not read through the kernel, which would wait for the writebacks.
  const CallingProcess process = co_await CurrentProcess();
  if (action == MountAction::kWriteBack && process.get_session_id == nullptr) {
    const FileCache::MountHandler& handler = client.cache.get_mount_handler();
    if (handler) co_await handler({file.get_id(), action});
  }
  // The primary does not call the sender's own mounts.
  CachedHandles* const cached_handles = client.cache.get_cached_handles();
  if (cached_handles != nullptr && file.read_only_handle_count > 0 &&
      (action == MountAction::kApplyChanges || action == MountAction::kResize)) {
    co_await cached_handles->apply_local_changes(file.get_id());
  }
  FileActivity& activity = file.get_activity();
  // Without a writable handle, the counts may have been reset since the change.
  const bool follows_changes =
      action == MountAction::kApplyChanges ||
      (action == MountAction::kResize && activity.writable_handle_count > 0);
  if (follows_changes && activity.propagated_change_count >= activity.change_count) co_return {};
  // A round for each process of a file that all nodes write would overload its primary.
  if (follows_changes && activity.may_defer_flushes && activity.writable_handle_count > 1) {
    CO_ASSIGN_OR_RETURN(const bool is_needed, co_await may_have_readers(client, file, timeout));
    if (!is_needed) co_return {};
  }
  co_return co_await share_request(client, file, action, timeout);
}

Task<Result<UpdateMount::Reply>> serve_mount_update(Client& client, UpdateMount request) {
  if (request.lease != client.node.membership.get_lease_id()) co_return Error{kNotServing};
  const FileCache::MountHandler& handler = client.cache.get_mount_handler();
  if (!handler) co_return MountState();
  co_return co_await handler(std::move(request.update));
}

}  // namespace mayfly
