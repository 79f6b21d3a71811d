#include "fs/mount_updates.h"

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

}  // namespace

Task<Status> request_mount_updates(Client& client, FileState& file, MountAction action,
                                   Duration timeout) {
  FileActivity& activity = file.get_activity();
  const uint64_t change_count = activity.change_count;
  const bool revalidates = action == MountAction::kRevalidate;
  if (revalidates && activity.propagated_change_count >= change_count) co_return {};
  // A round for each process of a file that all nodes write would overload its primary.
  if (revalidates && activity.may_defer_flushes && activity.writable_handle_count > 1) co_return {};
  CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
      RequestCoalescer::make_key<UpdateMounts>(file.get_id(), encode(action).bytes), {},
      [&] { return send_request(client, file, action, timeout); }));
  if (revalidates) activity.record_propagation(change_count);
  co_return {};
}

Task<Status> serve_mount_update(Client& client, UpdateMount request) {
  if (request.lease != client.node.membership.get_lease_id()) co_return Error{kNotServing};
  if (const FileCache::MountHandler& handler = client.cache.get_mount_handler())
    co_await handler(request.file, request.action);
  co_return {};
}

}  // namespace mayfly
