#include "fs/api/client.h"

#include "base/planted_bug.h"
#include "fs/io/following.h"

namespace mayfly {
namespace {

struct DetachedResult {
  std::optional<Status> status;
  Condition completed;
};

Task<> store_status(Task<Status> task, std::shared_ptr<DetachedResult> result) {
  result->status = co_await task;
  result->completed.notify_all();
}

bool has_current_inode(const Client& client, const FileState& file) {
  return client.cache.has_hold(file, Hold::kDelegated) &&
         (file.times_expiry == TimePoint::max() ||
          client.node.executor.get_time() < file.times_expiry ||
          is_bug_planted("directory_times_never_expire"));
}

Task<Status> send_get_inode(Client& client, FileState& file, SizeSource size_source,
                            RequestScope scope) {
  ReaderGrantTable& reader_grants = client.users.get_grants();
  const uint64_t release_count = reader_grants.get_release_count();
  const PendingGrant pending(client.cache, file.get_shard(), scope.lease);
  const GetInode request{file.get_id(), size_source, client.users.has_readers(file.get_id())};
  CO_ASSIGN_OR_RETURN(InodeGrant grant,
                      co_await client.shards.call(file.get_shard(), request, scope));
  if (grant.is_reader_grant) reader_grants.install_grant(pending, release_count, file);
  FileCache::install_inode(pending, file, std::move(grant));
  co_return {};
}

Task<Result<Attributes>> get_attributes_from(Client& client, FileState& file,
                                             SizeSource size_source, RequestScope scope) {
  if (!has_current_inode(client, file)) {
    CO_RETURN_IF_ERROR(co_await fetch_inode(client, file, size_source, scope));
  }
  co_return file.get_attributes();
}

}  // namespace

Task<Status> run_detached(Task<Status> task, Deadline deadline) {
  const auto result = std::make_shared<DetachedResult>();
  (co_await CurrentExecutor()).spawn(store_status(std::move(task), result));
  while (!result->status && !deadline.has_passed()) {
    co_await result->completed.wait(deadline.get_earliest_time());
  }
  co_return result->status.value_or(Error{ETIMEDOUT});
}

Task<Status> run_detached_mutation(Client& client, Task<Status> task, Deadline deadline) {
  // The task gets one whole interval in a read-only store, to fail with EROFS if it had no effect.
  constexpr Duration kPollInterval = 200ms;
  Executor& executor = client.node.executor;
  const auto result = std::make_shared<DetachedResult>();
  executor.spawn(store_status(std::move(task), result));
  while (!result->status && !deadline.has_passed()) {
    const bool was_read_only = client.shards.is_store_read_only();
    co_await result->completed.wait(
        std::min(deadline.get_earliest_time(), executor.get_time() + kPollInterval));
    if (was_read_only && client.shards.is_store_read_only()) break;
  }
  co_return result->status.value_or(Error{ETIMEDOUT, "the outcome of the mutation is unknown"});
}

Task<> discard_status(Task<Status> task) { std::ignore = co_await task; }

Task<Status> fetch_inode(Client& client, FileState& file, SizeSource size_source,
                         RequestScope scope) {
  const auto send_request = [&]() -> Task<Status> {
    // The request that this call has waited for may have brought a delegation.
    if (size_source != SizeSource::kWriters && has_current_inode(client, file)) {
      co_return {};
    }
    co_return co_await send_get_inode(client, file, size_source, scope);
  };
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<GetInode>(file.get_id(), encode(size_source).bytes),
      scope.deadline, send_request);
}

Task<Status> fetch_reader_grant(Client& client, FileState& file, RequestScope scope) {
  const auto send_request = [&]() -> Task<Status> {
    if (client.users.get_grants().has_grant(file)) co_return {};
    co_return co_await send_get_inode(client, file, SizeSource::kInode, scope);
  };
  co_return co_await client.coalescer.share_request(
      RequestCoalescer::make_key<GetInode>(file.get_id()), scope.deadline, send_request);
}

Task<Result<Attributes>> get_current_attributes(Client& client, FileState& file,
                                                RequestScope scope) {
  const SizeSource size_source = is_following(file) ? SizeSource::kProgress : SizeSource::kInode;
  return get_attributes_from(client, file, size_source, scope);
}

Task<Result<Attributes>> get_published_attributes(Client& client, FileState& file,
                                                  RequestScope scope) {
  return get_attributes_from(client, file, SizeSource::kInode, scope);
}

Task<Result<Attributes>> get_measured_attributes(Client& client, FileState& file,
                                                 RequestScope scope) {
  return get_attributes_from(client, file, SizeSource::kProgress, scope);
}

bool has_shared_registration(const Client& client, const FileState& file) {
  return file.hold == Hold::kShared && client.cache.has_hold(file, Hold::kShared) &&
         file.activity && file.activity->is_writer;
}

Task<Result<Attributes>> get_opening_attributes(Client& client, FileState& file,
                                                RequestScope scope) {
  if (client.cache.has_hold(file, Hold::kDelegated) || has_shared_registration(client, file)) {
    co_return file.get_attributes();
  }
  co_return co_await get_published_attributes(client, file, scope);
}

Task<Status> hold_file(Client& client, FileState& file, RequestScope scope,
                       SizeSource size_source) {
  if (client.cache.has_hold(file, Hold::kHeld)) co_return {};
  CO_RETURN_IF_ERROR(co_await fetch_inode(client, file, size_source, scope));
  // A sole survivor gets no holds. Its reads check the generation of the inode instead.
  if (file.hold == Hold::kNone && !client.node.membership.is_sole_survivor()) {
    co_return Error{kConflict};
  }
  co_return {};
}

}  // namespace mayfly
