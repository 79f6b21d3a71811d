#include "fs/io/following.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

Task<Status> wait_for_local_writes(Client& client, FileState& file, Deadline deadline) {
  // Nothing notifies the waiters when this node becomes the sole survivor.
  constexpr Duration kCheckInterval = 1s;
  FileActivity& activity = file.get_activity();
  const uint64_t serial = client.modification_count;
  while (activity.syncs.has_pending_write(serial) && !client.node.membership.is_sole_survivor()) {
    if (deadline.has_passed()) {
      co_return make_error(ETIMEDOUT, "a write to file {} did not end within the I/O timeout",
                           file.get_id());
    }
    co_await activity.changed.wait(
        std::min(deadline.get_earliest_time(), client.node.executor.get_time() + kCheckInterval));
  }
  co_return {};
}

}  // namespace

bool is_following(const FileState& file) {
  const uint32_t writable_count = file.activity ? file.activity->writable_handle_count : 0;
  return writable_count == 0 || file.read_only_handle_count > 0;
}

bool may_have_unfilled_range(const Client& client, const FileState& file, uint64_t end) {
  if (end <= file.filled_size || client.node.membership.is_sole_survivor() ||
      is_bug_planted("write_in_flight_reads_as_hole")) {
    return false;
  }
  return (file.activity && file.activity->syncs.has_pending_write(client.modification_count)) ||
         (file.inode.attributes.has_writer && !client.cache.has_hold(file, Hold::kDelegated));
}

Task<Status> wait_for_writes(Client& client, FileState& file, RequestScope scope) {
  const uint64_t size = file.get_attributes().size;
  const uint64_t generation = file.inode.generation;
  const bool was_sole_survivor = client.node.membership.is_sole_survivor();
  const auto send_request = [&]() -> Task<Status> {
    co_return co_await client.shards.call(file.get_shard(), AwaitWrites{file.get_id()}, scope);
  };
  if (!client.cache.has_hold(file, Hold::kDelegated)) {
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<AwaitWrites>(file.get_id()), scope.deadline, send_request));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_local_writes(client, file, scope.deadline));
  // This outlasts the hold, which the polls of an unlinked file can end during every wait.
  if (generation == file.inode.generation && !was_sole_survivor &&
      !client.node.membership.is_sole_survivor()) {
    file.filled_size = std::max(file.filled_size, size);
  }
  co_return {};
}

Task<Result<ReportProgress::Reply>> serve_report_progress(Client& client, ReportProgress request) {
  if (request.lease != client.node.membership.get_lease_id()) co_return Error{kNotServing};
  const FileRef file = client.cache.get_file(request.file);
  if (request.awaits_writes) CO_RETURN_IF_ERROR(co_await wait_for_local_writes(client, *file, {}));
  FileActivity& activity = file->get_activity();
  while (request.awaited_append_serial &&
         (activity.append_serial == request.awaited_append_serial ||
          activity.timed_out_write_count > 0)) {
    co_await activity.changed.wait();
    // The primary must take the end of that attempt for an eviction, after which it may resume.
    if (request.lease != client.node.membership.get_lease_id()) co_return Error{kNotServing};
  }
  // The primary discards the reply to a request with `awaits_writes`.
  if (activity.unpublished && !request.awaits_writes)
    activity.polled_serial = activity.unpublished->serial;
  co_return activity.unpublished;
}

}  // namespace mayfly
