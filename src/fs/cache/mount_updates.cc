#include "fs/cache/mount_updates.h"

namespace mayfly {
namespace {

Task<Status> send_request(Client& client, FileState& file, MountAction action, Duration timeout) {
  const Membership& membership = client.node.membership;
  const UpdateMounts request{file.get_id(), action};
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

Task<Status> share_request(Client& client, FileState& file, MountAction action, Duration timeout) {
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<UpdateMounts>(file.get_id(), encode(action).bytes), {},
      [&] { return send_request(client, file, action, timeout); });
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
  FileActivity& activity = file.get_activity();
  const uint64_t change_count = activity.change_count;
  const bool revalidates = action == MountAction::kRevalidate;
  // Without a writable handle, the counts may have been reset since the change.
  const bool follows_changes =
      revalidates || (action == MountAction::kRaiseSize && activity.writable_handle_count > 0);
  if (follows_changes && activity.propagated_change_count >= change_count) co_return {};
  // A round for each process of a file that all nodes write would overload its primary.
  if (follows_changes && activity.may_defer_flushes && activity.writable_handle_count > 1) {
    CO_ASSIGN_OR_RETURN(const bool is_needed, co_await may_have_readers(client, file, timeout));
    if (!is_needed) co_return {};
  }
  CO_RETURN_IF_ERROR(co_await share_request(client, file, action, timeout));
  if (revalidates) activity.record_propagation(change_count);
  co_return {};
}

Task<Result<UpdateMount::Reply>> serve_mount_update(Client& client, UpdateMount request) {
  if (request.lease != client.node.membership.get_lease_id()) co_return Error{kNotServing};
  UpdateMount::Reply reply;
  if (const FileCache::MountHandler& handler = client.cache.get_mount_handler())
    reply.has_readers = co_await handler(request.file, request.action);
  co_return reply;
}

}  // namespace mayfly
