#include "fs/namespace/directory_changes.h"

#include "base/planted_bug.h"
#include "metadata/namespace/directory_times.h"

namespace mayfly {
namespace {

/// Bounds the memory of a cached directory.
constexpr size_t kMaxCachedEntryShards = 64;

/// Bounds the memory of a node that changes very many directories: beyond this many, a directory's
/// first changes are published after `kShortPublishInterval`.
constexpr uint32_t kMaxPublisherCount = 1024;
constexpr Duration kShortPublishInterval = 10ms;

DirectoryActivity& get_directory_activity(FileState& directory) {
  return directory.get_activity().directory;
}

/// The primary recalls the delegation before it begins another generation.
bool is_registered(FileState& directory) {
  return directory.hold == Hold::kDelegated &&
         get_directory_activity(directory).registration ==
             DirectoryActivity::Registration{directory.hold_serial, directory.inode.generation};
}

/// Registers the node, and the shards of all creates that wait for `directory`.
Task<Status> send_registration(Client& client, FileState& directory, RequestScope scope) {
  DirectoryActivity& activity = get_directory_activity(directory);
  const AddEntryShard request{directory.get_id(), std::exchange(activity.missing_shards, {})};
  if (is_registered(directory) && (request.shards.empty() || directory.entry_shards.is_all)) {
    co_return {};
  }
  const PendingGrant pending(client.cache, directory.get_shard(), scope.lease);
  auto reply = co_await client.shards.call(directory.get_shard(), request, scope);
  if (!reply) co_return reply.get_code() == ESTALE ? Error{ENOENT} : reply.get_error();
  activity.is_listed = true;
  if (!pending.is_valid_for(directory.get_id()) || reply->grant.hold == Hold::kNone) {
    co_return Error{kConflict};
  }
  activity.registration = {directory.hold_serial, reply->grant.state.generation};
  FileCache::install_inode(pending, directory, std::move(reply->grant));
  EntryShards& known = directory.entry_shards;
  if (reply->is_spread || known.shards.size() >= kMaxCachedEntryShards) known = {reply->is_spread};
  for (const ShardId shard : request.shards) known.insert(shard);
  co_return {};
}

/// Registers the node as an entry writer, and for creates in `shard`.
Task<Status> register_in_directory(Client& client, FileState& directory,
                                   std::optional<ShardId> shard, RequestScope scope) {
  const auto lacks_shard = [&] { return shard && !directory.entry_shards.contains(*shard); };
  if (is_registered(directory) && !lacks_shard()) co_return {};
  if (lacks_shard()) get_directory_activity(directory).missing_shards.push_back(*shard);
  CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
      RequestCoalescer::make_key<AddEntryShard>(directory.get_id()), scope.deadline,
      [&] { return send_registration(client, directory, scope); }));
  co_return is_registered(directory) && !lacks_shard() ? Status() : Error{kConflict};
}

/// Also ends the registration if the directory has had no change for half an interval.
Task<Status> send_entry_changes(Client& client, FileState& directory, RequestScope scope) {
  DirectoryActivity& activity = get_directory_activity(directory);
  const Duration idle_time = client.node.executor.get_time() - activity.last_change_time;
  const bool is_idle = activity.change_count == 0 && idle_time >= kEntryChangePublishInterval / 2;
  if (activity.registration && activity.registration->generation < directory.inode.generation) {
    activity.is_listed = activity.change_count > 0;  // A new generation begins without writers.
  }
  if (!directory.has_unpublished_entry_changes()) activity.unpublished.reset();
  const PublishEntryChanges request{directory.get_id(), activity.unpublished,
                                    is_idle && activity.is_listed};
  if (!request.changes && !request.removes_writer) co_return {};
  if (request.removes_writer) activity.registration.reset();
  Result<InodeState> state = co_await client.shards.call(directory.get_shard(), request, scope);
  CO_RETURN_IF_ERROR(state);
  if (request.removes_writer && !activity.registration) activity.is_listed = false;
  if (activity.unpublished == request.changes) {
    activity.unpublished.reset();
  } else if (activity.unpublished && request.changes &&
             state->attributes.ctime_ns == request.changes->time_ns) {
    activity.unpublished->base_ctime_ns = request.changes->time_ns;
  }
  directory.update_inode(*std::move(state));
  co_return {};
}

Task<Status> share_publication(Client& client, FileState& directory, RequestScope scope) {
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<PublishEntryChanges>(directory.get_id()), scope.deadline,
      [&] { return send_entry_changes(client, directory, scope); });
}

/// Publishes at intervals until the directory is idle. It has no deadline, because other nodes
/// would never see a change that it abandoned.
Task<> run_publisher(Client& client, FileRef directory) {
  DirectoryActivity& activity = get_directory_activity(*directory);
  const bool is_over_limit = ++client.directory_publisher_count > kMaxPublisherCount;
  Duration interval = is_over_limit ? kShortPublishInterval : kEntryChangePublishInterval;
  do {
    co_await sleep_for(std::exchange(interval, kEntryChangePublishInterval));
    if (is_over_limit) activity.last_change_time = {};
    const Status status = co_await retry_operation(client.node, {}, [&](RequestScope scope) {
      return share_publication(client, *directory, scope);
    });
    if (!status) {  // The directory has been removed or lost.
      activity.unpublished.reset();
      activity.registration.reset();
      activity.is_listed = false;
    }
  } while (activity.change_count > 0 || activity.unpublished || activity.is_listed);
  activity.has_publisher = false;
  --client.directory_publisher_count;
}

Task<Status> serve_flush(Client& client, FileRef directory) {
  constexpr Duration kTimeout = 10s;
  const RequestScope scope{client.node.membership.get_lease_id(),
                           client.shards.make_deadline(kTimeout)};
  co_return co_await publish_entry_changes(client, *directory, scope);
}

}  // namespace

DirectoryChange::DirectoryChange(Client& client, FileId directory)
    : client_(client), directory_(client.cache.get_file(directory)) {
  DirectoryActivity& activity = get_directory_activity(*directory_);
  ++activity.change_count;
  if (!std::exchange(activity.has_publisher, true)) {
    client.node.executor.spawn(run_publisher(client, client.cache.get_file(directory)));
  }
}

DirectoryChange::~DirectoryChange() {
  if (directory_) --get_directory_activity(*directory_).change_count;
}

Task<Status> DirectoryChange::begin_removal(RequestScope scope) {
  return register_node(std::nullopt, scope);
}

Task<Status> DirectoryChange::begin_create(ShardId shard, RequestScope scope) {
  CO_RETURN_IF_ERROR(co_await register_node(shard, scope));
  guard_.emplace(*directory_);
  co_return {};
}

Task<Status> DirectoryChange::register_node(std::optional<ShardId> shard, RequestScope scope) {
  CO_RETURN_IF_ERROR(co_await register_in_directory(client_, *directory_, shard, scope));
  lease_ = scope.lease;
  generation_ = directory_->inode.generation;
  co_return {};
}

Task<> DirectoryChange::finish_change(DirectoryChange change, ShardId shard, int error_code,
                                      RequestScope scope) {
  if (error_code == ETIMEDOUT && !is_bug_planted("timed_out_create_forgotten")) {
    change.client_.node.executor.spawn(finish_after_cancellation(std::move(change), shard));
  } else if (error_code == 0) {
    co_await change.record_change(scope);
  } else {
    change.guard_.reset();
  }
}

Task<> DirectoryChange::finish_after_cancellation(DirectoryChange change, ShardId shard) {
  DirectoryChange local_change = std::move(change);  // It must end with the task's body.
  std::ignore = co_await local_change.client_.shards.wait_for_cancellations(shard, {});
  co_await local_change.record_change({});
}

Task<> DirectoryChange::record_change(RequestScope scope) {
  guard_.reset();  // A registration waits for an `rmdir`, which waits for the guard.
  FileState& directory = *directory_;
  std::optional<LeaseId> lease = lease_;
  if (is_bug_planted("evicted_change_registers_again")) lease.reset();
  // The mtime may have been set while the request was in flight, so the change counts as later.
  if (!is_registered(directory) && !is_bug_planted("change_keeps_old_generation")) {
    // After a failure, the generation that this node knows is the best that it can use.
    std::ignore =
        co_await retry_operation(client_.node, {scope.deadline, lease},
                                 [&](RequestScope retry) { return begin_removal(retry); });
  }
  // The change preceded the end of its lease, so it must not replace an mtime that was set since.
  if (lease_ != client_.node.membership.get_lease_id() && generation_ != directory.inode.generation)
    co_return;
  DirectoryActivity& activity = get_directory_activity(directory);
  const int64_t ctime_ns = directory.get_attributes().ctime_ns;
  if (!directory.has_unpublished_entry_changes()) {
    activity.unpublished = EntryChanges{directory.inode.generation, ctime_ns};
  }
  Executor& executor = client_.node.executor;
  activity.unpublished->time_ns = get_next_directory_time(ctime_ns, executor.get_wall_time_ns());
  activity.last_change_time = executor.get_time();
  if (directory.observer != nullptr) directory.observer->publish_attributes(directory);
}

Task<Status> publish_entry_changes(Client& client, FileState& directory, RequestScope scope) {
  if (!directory.has_unpublished_entry_changes()) co_return {};
  co_return co_await share_publication(client, directory, scope);
}

void handle_entry_change_flushes(Client& client) {
  client.node.endpoint.handle_calls<FlushEntryChanges>(
      [&client](CallContext&, FlushEntryChanges request) {
        return serve_flush(client, client.cache.get_file(request.directory));
      });
}

}  // namespace mayfly
