#include "fs/api/client_startup.h"

#include <map>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "fs/cache/mount_updates.h"
#include "fs/io/append_call.h"
#include "fs/io/following.h"
#include "fs/io/writes.h"
#include "fs/locks/lock_fence.h"
#include "fs/locks/locks.h"
#include "fs/namespace/directory_changes.h"
#include "metadata/writers/possible_survivors.h"

namespace mayfly {
namespace {

Task<Status> restore_hold(Client& client, FileRef file, LeaseId lease) {
  co_return co_await retry_operation(client.node, {.required_lease = lease},
                                     [&](RequestScope scope) -> Task<Status> {
                                       CO_RETURN_IF_ERROR(co_await hold_file(client, *file, scope));
                                       co_return co_await restore_writer(client, *file, scope);
                                     });
}

/// No close has updated this node's mount while it was evicted.
Task<> restore_hold_and_mount(Client& client, FileRef file, LeaseId lease) {
  const FileId id = file->get_id();
  if (!co_await restore_hold(client, std::move(file), lease)) co_return;
  // It fails if `lease` has ended, and the next rejoin repeats it.
  std::ignore = co_await serve_mount_update(client, {{id, MountAction::kRevalidate}, lease});
}

/// Each shard has a limit of its own, so that one that is unavailable delays no other.
Task<> restore_shard_holds(Client& client, std::vector<FileRef> files, LeaseId lease) {
  constexpr size_t kConcurrency = 4;
  std::ignore =
      co_await run_concurrently(files.size(), kConcurrency, [&](size_t index) -> Task<Status> {
        co_await restore_hold_and_mount(client, std::move(files[index]), lease);
        co_return {};
      });
}

void restore_holds(Client& client) {
  if (is_bug_planted("holds_not_restored")) return;
  const LeaseId lease = client.node.membership.get_lease_id();
  std::map<ShardId, std::vector<FileRef>> files_by_shard;
  for (FileRef& file : client.cache.get_files_in_use()) {
    client.users.restore_registration(*file);
    const ShardId shard = file->get_shard();
    files_by_shard[shard].push_back(std::move(file));
  }
  for (auto& [shard, files] : files_by_shard) {
    client.node.executor.spawn(restore_shard_holds(client, std::move(files), lease));
  }
}

Task<Status> serve_restore_holds(Client& client, NodeId sender, RestoreHolds request) {
  CO_RETURN_IF_ERROR(co_await client.node.catch_up(sender, request.epoch, {}));
  const LeaseId lease = client.node.membership.get_lease_id();
  for (FileRef& file : client.cache.get_files_in_use()) {
    client.users.restore_registration(*file);  // The end of a short survival can go unnoticed.
    const Status status = co_await restore_hold(client, std::move(file), lease);
    if (status.get_code() != ESTALE && status.get_code() != ENODATA) CO_RETURN_IF_ERROR(status);
  }
  co_return {};
}

/// A sole survivor opens files without a hold, and keeps its lease id if the other node returns.
Task<> restore_holds_after_sole_survival(Client& client) {
  Membership& membership = client.node.membership;
  while (true) {
    const bool was_sole_survivor = membership.is_sole_survivor();
    co_await membership.get_change_condition().wait();
    if (was_sole_survivor && !membership.is_sole_survivor()) restore_holds(client);
  }
}

}  // namespace

void start_client(Client& client) {
  handle_entry_change_flushes(client);
  LockWait::handle_probes(client);
  client.node.endpoint.handle_calls<AwaitUnlock>(
      [&client](CallContext&, AwaitUnlock request) { return serve_await_unlock(client, request); });
  client.node.endpoint.handle_calls<UpdateMount>(
      [&client](CallContext&, UpdateMount request) { return serve_mount_update(client, request); });
  client.node.endpoint.handle_calls<RecallAppendTurn>(
      [&client](CallContext&, RecallAppendTurn request) {
        return serve_recall_append_turn(client, request);
      });
  client.node.endpoint.handle_calls<ReportProgress>(
      [&client](CallContext&, ReportProgress request) {
        return serve_report_progress(client, request);
      });
  client.node.endpoint.handle_calls<IsChangeAwaited>(
      [&client](CallContext&, IsChangeAwaited request) -> Task<Result<bool>> {
        co_return request.lease == client.node.membership.get_lease_id() &&
            client.awaited_changes.contains(request.change_id);
      });
  client.node.endpoint.handle_calls<RestoreHolds>(
      [&client](CallContext& call, RestoreHolds request) {
        return serve_restore_holds(client, call.sender, request);
      });
  client.node.membership.add_observer([&client](const ViewChange&, std::span<const ShardId>) {
    const LeaseId lease = client.node.membership.get_lease_id();
    if (client.last_lease != lease && client.last_lease != LeaseId{}) confirm_all_locks(client);
    client.last_lease = lease;
    if (lease.value == client.node.get_epoch().value) restore_holds(client);
  });
  client.node.executor.spawn(restore_holds_after_sole_survival(client));
}

}  // namespace mayfly
