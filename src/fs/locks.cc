#include "fs/locks.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "fs/lock_fence.h"
#include "fs/writes.h"
#include "metadata/locks.h"

namespace mayfly {
namespace {

using LockHolder = FileActivity::LockHolder;

/// No flush announces the close of a directory, so every conflict waits this long for a release.
constexpr Duration kDirectoryReleaseTimeout = 100ms;

std::span<LockHolder> get_holders(const FileState& file) {
  return file.activity ? file.activity->lock_holders : std::span<LockHolder>();
}

LockHolder* find_holder(const FileState& file, LockOwner owner) {
  const std::span<LockHolder> holders = get_holders(file);
  const auto holder = std::ranges::find(holders, owner, &LockHolder::owner);
  return holder == holders.end() ? nullptr : &*holder;
}

LockHolder& add_holder(FileState& file, LockOwner owner, FileHandle handle,
                       CallingProcess process) {
  LockHolder* holder = find_holder(file, owner);
  if (holder == nullptr) holder = &file.get_activity().lock_holders.emplace_back(LockHolder{owner});
  if (std::exchange(holder->handle, handle) != handle) holder->is_closing = false;
  if (!holder->session) holder->session = process.find_session();
  return *holder;
}

void remove_holder(FileState& file, LockOwner owner) {
  std::erase_if(file.get_activity().lock_holders,
                [&](const LockHolder& holder) { return holder.owner == owner; });
  file.get_activity().changed.notify_all();
}

/// Returns whether `owner` has ceased to hold locks through `handle` by `deadline`.
Task<bool> wait_for_release(FileState& file, LockOwner owner, FileHandle handle,
                            TimePoint deadline) {
  while (const LockHolder* holder = find_holder(file, owner)) {
    if (holder->handle != handle) break;
    if (!co_await file.get_activity().changed.wait(deadline)) co_return false;
  }
  co_return true;
}

/// The id of an F_OFD_SETLK owner encodes a kernel address, which the next open may reuse before
/// the release arrives. An owner that outlasts the wait is a process with several descriptors.
Task<Status> wait_for_previous_owner(FileState& file, FileHandle handle, LockOwner owner,
                                     RequestScope scope) {
  const LockHolder* holder = find_holder(file, owner);
  const FileHandle previous_handle = holder->handle;
  co_await wait_for_release(file, owner, previous_handle, holder->flush_time + kReleaseTimeout);
  while ((holder = find_holder(file, owner)) && holder->handle != handle && holder->is_closing) {
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await file.get_activity().changed.wait(scope.deadline.get_earliest_time());
  }
  co_return {};
}

/// Takes a shared `flock` lock without a message, if `file` is delegated. The primary asks for such
/// locks before it grants an exclusive one.
bool try_delegated_lock(Client& client, FileState& file, FileHandle handle, const FileLock& lock,
                        CallingProcess process) {
  const LockHolder* known = find_holder(file, lock.owner);
  if (!lock.is_flock(LockType::kShared) || (known != nullptr && known->is_sent) ||
      file.inode.attributes.type != FileType::kRegular ||
      !client.cache.has_hold(file, Hold::kDelegated) || file.may_have_exclusive_flock()) {
    return false;
  }
  LockHolder& holder = add_holder(file, lock.owner, handle, process);
  holder.lease = client.node.membership.get_lease_id();
  holder.ranges = {lock.range};
  holder.is_delegated = true;
  return true;
}

void record_reply(Client& client, FileState& file, LockHolder& holder, const FileLock& lock,
                  const SetLock::Reply& reply, LeaseId lease) {
  if (!reply.conflict) holder.ranges = overlay_lock_range(holder.ranges, lock.range);
  // A refused conversion keeps the old lock.
  holder.is_delegated = holder.is_delegated && reply.conflict;
  holder.is_sent = reply.owner_has_locks;
  holder.may_exclude_readers = reply.owner_has_locks && lock.is_flock(LockType::kExclusive);
  if (holder.is_sent) {
    // A revocation erases all locks of an owner, so the reply confirms them for its lease id.
    if (!holder.is_delegated) holder.lease = lease;
  } else if (holder.ranges.empty()) {
    return remove_holder(file, holder.owner);
  } else if (!holder.is_delegated && holder.lease != lease) {
    revoke_holder(file, holder);  // The owner has unlocked only a part of what it has lost.
  }
  if (holder.is_revoked || holder.lease != client.node.membership.get_lease_id()) {
    confirm_locks(client, file);
  }
}

bool is_file_gone(int code) { return code == ESTALE || code == ENODATA; }

Task<Result<SetLock::Reply>> send_lock(Client& client, FileState& file, FileHandle handle,
                                       SetLock request, RequestScope scope) {
  const LockOwner owner = request.lock.owner;
  const bool is_known_owner = may_hold_locks(file, owner);
  // The owner is noted first: a request that times out may still take the lock.
  const CallingProcess process = co_await CurrentProcess();
  LockHolder& holder = add_holder(file, owner, handle, process);
  holder.is_sent = true;
  if (request.lock.is_flock(LockType::kExclusive)) {
    holder.may_exclude_readers = true;
    client.cache.withdraw_attributes(file);
    request.sender_has_delegated_locks =
        client.cache.find_delegated_lock({request.file, owner}).has_value();
  }
  if (holder.lease != LeaseId{} && !is_bug_planted("unlock_skips_flush")) {
    const Status published = co_await publish_writes(client, file, scope);
    if (!is_file_gone(published.get_code())) CO_RETURN_IF_ERROR(published);
  }
  // A lock request that has timed out must not take effect after this one: nobody would unlock it.
  if (is_known_owner && !is_bug_planted("timed_out_lock_forgotten")) {
    CO_RETURN_IF_ERROR(
        co_await client.shards.wait_for_cancellations(file.get_shard(), scope.deadline));
  }
  Result<SetLock::Reply> reply = co_await client.shards.call(file.get_shard(), request, scope);
  if (reply.get_code() == EROFS && !is_known_owner) remove_holder(file, owner);
  // The locks have ended with the file, and the unlock must end their fence.
  if (is_file_gone(reply.get_code()) && request.lock.range.type == LockType::kUnlocked) {
    record_reply(client, file, add_holder(file, owner, handle, process), request.lock, {},
                 scope.lease);
  }
  CO_RETURN_IF_ERROR(reply);
  record_reply(client, file, add_holder(file, owner, handle, process), request.lock, *reply,
               scope.lease);
  if (!reply->owner_has_locks) co_return reply;
  const NodeId primary = client.node.get_view().get_assignment(file.get_shard()).primary.node;
  while (!co_await client.node.membership.wait_for_epoch(reply->epoch, primary,
                                                         scope.deadline.get_earliest_time())) {
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
  }
  co_return reply;
}

}  // namespace

Task<Result<bool>> serve_await_unlock(Client& client, AwaitUnlock request) {
  const FileRef file = client.cache.get_file(request.file);
  const LockHolder* holder = find_holder(*file, request.owner);
  if (holder == nullptr) co_return true;
  const TimePoint deadline = file->inode.attributes.type == FileType::kDirectory
                                 ? client.node.executor.get_time() + kDirectoryReleaseTimeout
                                 : holder->flush_time + kReleaseTimeout;
  co_return co_await wait_for_release(*file, request.owner, holder->handle, deadline);
}

Task<Result<std::optional<FileLock>>> request_lock(Client& client, FileState& file,
                                                   FileHandle handle, FileLock lock, LockMode mode,
                                                   RequestScope scope) {
  const bool is_posix = lock.owner.kind == LockKind::kPosix;
  if (const LockHolder* known = find_holder(file, lock.owner);
      is_posix && known != nullptr && known->handle != handle) {
    CO_RETURN_IF_ERROR(co_await wait_for_previous_owner(file, handle, lock.owner, scope));
  }
  if (mode != LockMode::kTest) {
    const LockHolder* holder = find_holder(file, lock.owner);
    if (holder != nullptr && lock.range.type != LockType::kUnlocked) {
      CO_RETURN_IF_ERROR(check_holder(client, file, *holder));
    }
    const CallingProcess process = co_await CurrentProcess();
    if (try_delegated_lock(client, file, handle, lock, process)) co_return std::nullopt;
    if (lock.is_flock(LockType::kUnlocked) && holder != nullptr && !holder->is_sent &&
        !file.get_activity().unpublished) {
      remove_holder(file, lock.owner);
      co_return std::nullopt;
    }
  }
  const SetLock request{file.get_id(), lock, mode};
  const auto send_request = [&] {
    return mode == LockMode::kTest ? client.shards.call(file.get_shard(), request, scope)
                                   : send_lock(client, file, handle, request, scope);
  };
  CO_ASSIGN_OR_RETURN(SetLock::Reply reply, co_await send_request());
  while (reply.conflict && mode != LockMode::kWait) {
    const SetLock::Conflict conflict = *reply.conflict;
    if (!client.node.get_view().is_member(conflict.node)) break;
    const Result<bool> is_released = co_await client.node.endpoint.call(
        conflict.node, AwaitUnlock{file.get_id(), conflict.lock.owner},
        {scope.deadline.get_earliest_time()});
    // A POSIX owner that still has locks may be a successor with the same id and other ranges.
    if (!is_released || (!*is_released && !is_posix)) break;
    CO_ASSIGN_OR_RETURN(reply, co_await send_request());
    if (!*is_released) break;
    if (reply.conflict && reply.conflict->lock.owner == conflict.lock.owner) break;
  }
  co_return reply.conflict ? std::optional(reply.conflict->lock) : std::nullopt;
}

std::vector<LockOwner> get_lock_owners(const FileState& file, FileHandle handle) {
  std::vector<LockOwner> owners;
  for (const LockHolder& holder : get_holders(file)) {
    if (holder.handle == handle) owners.push_back(holder.owner);
  }
  return owners;
}

bool may_hold_locks(const FileState& file, LockOwner owner) {
  return find_holder(file, owner) != nullptr;
}

bool has_overlapping_lock(const FileState& file, const FileLock& lock) {
  const LockHolder* holder = find_holder(file, lock.owner);
  return holder != nullptr && std::ranges::any_of(holder->ranges, [&](const LockRange& range) {
           return range.overlaps(lock.range);
         });
}

Status check_locks(const Client& client, const FileState& file, FileHandle handle) {
  const Membership& membership = client.node.membership;
  for (const LockHolder& holder : get_holders(file)) {
    if (holder.handle != handle || holder.lease == LeaseId{}) continue;
    RETURN_IF_ERROR(check_holder(client, file, holder));
    if (!membership.has_lease() && !membership.is_sole_survivor()) return Error{kLeaseEnded};
  }
  return {};
}

void record_flush(const Client& client, FileState& file, FileHandle handle, LockKind kind) {
  for (LockHolder& holder : get_holders(file)) {
    if (holder.handle != handle || holder.owner.kind != kind) continue;
    holder.flush_time = client.node.executor.get_time();
  }
}

void record_close(const Client& client, FileState& file, FileHandle handle) {
  for (LockHolder& holder : get_holders(file)) {
    if (holder.handle != handle) continue;
    holder.flush_time = client.node.executor.get_time();
    holder.is_closing = true;
  }
}

}  // namespace mayfly
