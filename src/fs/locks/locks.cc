#include "fs/locks/locks.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "fs/io/reads.h"
#include "fs/io/writes.h"
#include "fs/locks/lock_fence.h"
#include "metadata/locks/locks.h"

namespace mayfly {
namespace {

using LockHolder = FileActivity::LockHolder;

/// No flush announces the close of a directory, so every conflict waits this long for a release.
constexpr Duration kDirectoryReleaseTimeout = 100ms;

/// How soon a lock request that waits for an unlock notices a read-only store.
constexpr Duration kUnlockPollInterval = 100ms;

/// The release of a local lock wakes no waiter.
constexpr Duration kLocalLockPollInterval = 20ms;

bool is_refused(const Client& client, const RequestScope& scope) {
  return scope.is_refusable && client.shards.is_store_read_only();
}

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

void record_grant(LockHolder& holder, const FileLock& lock) {
  holder.ranges = overlay_lock_range(holder.ranges, lock.range);
  holder.held_ranges = overlay_lock_range(holder.held_ranges, lock.range);
  holder.process_id = lock.process_id;
}

void record_unlock(LockHolder& holder, LockRange range) {
  // Local locks may have been taken since the unlock began.
  holder.ranges =
      holder.local_grant ? holder.held_ranges : overlay_lock_range(holder.ranges, range);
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
Task<Status> wait_for_previous_owner(const Client& client, FileState& file, FileHandle handle,
                                     LockOwner owner, RequestScope scope) {
  const LockHolder* holder = find_holder(file, owner);
  const FileHandle previous_handle = holder->handle;
  co_await wait_for_release(file, owner, previous_handle, holder->flush_time + kReleaseTimeout);
  while ((holder = find_holder(file, owner)) && holder->handle != handle && holder->is_closing &&
         !is_refused(client, scope)) {
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await file.get_activity().changed.wait(client.node.executor.get_time() +
                                              kUnlockPollInterval);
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
  record_grant(holder, lock);
  holder.is_delegated = true;
  return true;
}

void record_reply(Client& client, FileState& file, LockHolder& holder, const FileLock& lock,
                  const SetLock::Reply& reply, LeaseId lease) {
  if (lock.range.type == LockType::kUnlocked) {
    record_unlock(holder, lock.range);
  } else if (!reply.conflict) {
    const LockRange stored{LockType::kUnlocked, lock.range.begin, lock.range.end};
    if (overlay_lock_range(holder.held_ranges, stored).empty()) holder.local_grant.reset();
    record_grant(holder, lock);
  }
  // A refused conversion keeps the old lock.
  holder.is_delegated = holder.is_delegated && reply.conflict;
  holder.is_sent = reply.owner_has_locks;
  holder.may_exclude_readers = reply.owner_has_locks && lock.is_flock(LockType::kExclusive);
  if (holder.is_sent) {
    // A revocation erases all locks of an owner, so the reply confirms them for its lease id.
    if (!holder.is_delegated) holder.lease = lease;
  } else if (holder.ranges.empty()) {
    if (holder.unlock_count <= 1) remove_holder(file, holder.owner);
    return;
  } else if (!holder.is_delegated && holder.lease != lease) {
    revoke_holder(file, holder);  // The owner has unlocked only a part of what it has lost.
  }
  if (holder.is_revoked || holder.lease != client.node.membership.get_lease_id()) {
    confirm_locks(client, file);
  }
}

bool is_file_gone(int code) { return code == ESTALE || code == ENODATA; }

/// An unlock goes on after its call has returned in a read-only store, or with EIO. It must not
/// release a lock that `owner` takes later.
Task<Status> wait_for_unlock(Client& client, FileState& file, LockOwner owner, RequestScope scope) {
  for (const LockHolder* holder; (holder = find_holder(file, owner)) && holder->is_unlocking;) {
    if (is_refused(client, scope)) co_return Error{EROFS};
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await file.get_activity().changed.wait(client.node.executor.get_time() +
                                              kUnlockPollInterval);
  }
  co_return {};
}

void set_unlocking(FileState& file, LockOwner owner, bool is_unlocking) {
  LockHolder* holder = find_holder(file, owner);
  if (holder == nullptr || is_bug_planted("lock_overtakes_unlock")) return;
  holder->is_unlocking = is_unlocking;
  if (!is_unlocking) file.get_activity().changed.notify_all();
}

Task<Result<SetLock::Reply>> send_lock(Client& client, FileState& file, FileHandle handle,
                                       SetLock request, RequestScope scope) {
  const LockOwner owner = request.lock.owner;
  const bool is_known_owner = may_hold_locks(file, owner);
  // The owner is noted first: a request that times out may still take the lock.
  const CallingProcess process = co_await CurrentProcess();
  const auto get_holder = [&]() -> LockHolder& {
    // The pending unlock of a closed handle must not bind a later local lock to that handle.
    LockHolder* known = find_holder(file, owner);
    const bool keeps_handle =
        known != nullptr && known->local_grant && request.lock.range.type == LockType::kUnlocked;
    return keeps_handle ? *known : add_holder(file, owner, handle, process);
  };
  LockHolder& holder = get_holder();
  holder.is_sent = true;
  file.withdraw_attributes();
  if (request.lock.is_flock(LockType::kExclusive)) {
    holder.may_exclude_readers = true;
    request.sender_has_delegated_locks =
        client.cache.find_delegated_lock({request.file, owner}).has_value();
  }
  if (holder.lease != LeaseId{} && !is_bug_planted("unlock_skips_flush")) {
    const Status published = co_await publish_writes(client, file, scope);
    if (!is_file_gone(published.get_code())) CO_RETURN_IF_ERROR(published);
  }
  // A lock request that has timed out must not take effect after this one: nobody would unlock it.
  if (is_known_owner && !is_bug_planted("timed_out_lock_forgotten")) {
    const Status status =
        co_await client.shards.wait_for_cancellations(file.get_shard(), scope.deadline);
    if (!status) co_return is_refused(client, scope) ? Error{EROFS} : status.get_error();
  }
  Result<SetLock::Reply> reply = co_await client.shards.call(file.get_shard(), request, scope);
  if (reply.get_code() == EROFS && !is_known_owner) remove_holder(file, owner);
  // The locks have ended with the file, and the unlock must end their fence.
  if (is_file_gone(reply.get_code()) && request.lock.range.type == LockType::kUnlocked) {
    record_reply(client, file, get_holder(), request.lock, {}, scope.lease);
  }
  CO_RETURN_IF_ERROR(reply);
  record_reply(client, file, get_holder(), request.lock, *reply, scope.lease);
  if (!reply->owner_has_locks) co_return reply;
  const NodeId primary = client.node.get_view().get_assignment(file.get_shard()).primary.node;
  while (!co_await client.node.membership.wait_for_epoch(reply->epoch, primary,
                                                         scope.deadline.get_earliest_time())) {
    if (scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
  }
  co_return reply;
}

Task<Result<SetLock::Reply>> send_unlock(Client& client, FileState& file, FileHandle handle,
                                         SetLock request, RequestScope scope) {
  LockHolder* holder = find_holder(file, request.lock.owner);
  if (holder != nullptr && holder->local_grant && !holder->is_sent &&
      !file.get_activity().unpublished && client.node.membership.is_sole_survivor()) {
    record_unlock(*holder, request.lock.range);
    if (holder->ranges.empty()) remove_holder(file, request.lock.owner);
    co_return SetLock::Reply{};
  }
  if (holder != nullptr) ++holder->unlock_count;
  set_unlocking(file, request.lock.owner, true);
  Result<SetLock::Reply> reply = co_await send_lock(client, file, handle, request, scope);
  const bool is_retried = reply.get_code() == kLeaseEnded || reply.get_code() == kConflict;
  holder = find_holder(file, request.lock.owner);
  if (holder != nullptr && holder->unlock_count > 0) --holder->unlock_count;
  const bool has_other_unlock = holder != nullptr && holder->unlock_count > 0;
  set_unlocking(file, request.lock.owner, is_retried || has_other_unlock);
  co_return reply;
}

/// See `SurvivorLocks::test_as_survivor`. A reader of an SQLite database tests one byte, on which
/// SQLite never takes a shared lock. No member grants a local lock on it, so each can answer alone.
Task<Result<SurvivorLocks::Conflict>> test_as_survivor(Client& client, FileState& file,
                                                       FileLock lock, LockMode mode,
                                                       RequestScope scope) {
  constexpr auto kSqliteMagic = std::to_array("SQLite format 3");
  constexpr LockRange kReservedByte{LockType::kExclusive, kGiB + 1, kGiB + 2};
  const bool is_shared = lock.range.type == LockType::kShared;
  // Once its peer has exited, a member does grant that lock, and keeps it beside the next one.
  const std::optional<NodeId> peer = client.survivor_locks.find_silent_peer();
  const bool depends_on_format =
      peer && (is_shared || !client.survivor_locks.had_other_peer(*peer)) &&
      lock.owner.kind == LockKind::kPosix &&
      (is_shared ? mode != LockMode::kTest && lock.range.overlaps(kReservedByte)
                 : lock.range.begin == kReservedByte.begin && lock.range.end == kReservedByte.end);
  std::array<char, kSqliteMagic.size()> magic{};
  if (depends_on_format) {
    CO_ASSIGN_OR_RETURN(const ReadResult header,
                        co_await read_data(client, file, 0, magic.size(), scope));
    copy_blocks(header.blocks, 0, std::as_writable_bytes(std::span(magic).first(header.length)));
  }
  const bool is_range_reserved = magic == kSqliteMagic;
  if (is_range_reserved && is_shared) {
    co_return Error{client.shards.is_store_read_only() ? EROFS : kConflict};
  }
  co_return co_await client.survivor_locks.test_as_survivor(file.get_id(), lock, is_range_reserved,
                                                            scope);
}

/// In a read-only store, it takes a local lock unless a stored one conflicts.
Task<Result<SetLock::Reply>> send_shared_lock(Client& client, FileState& file, FileHandle handle,
                                              SetLock request, RequestScope scope) {
  const FileLock& lock = request.lock;
  Result<SetLock::Reply> reply = Error{EROFS};
  if (!client.shards.is_store_read_only()) {
    reply = co_await send_lock(client, file, handle, request, scope);
    const bool is_unanswered = reply.get_code() == EROFS || reply.get_code() == ETIMEDOUT;
    if (!is_unanswered || !client.shards.is_store_read_only()) co_return reply;
  }
  const CallingProcess process = co_await CurrentProcess();
  const auto conflict = co_await test_as_survivor(client, file, lock, request.mode, scope);
  if (conflict.get_code() == kConflict) co_return conflict.get_error();
  if (!conflict || *conflict) co_return reply;
  if (const LockHolder* known = find_holder(file, lock.owner)) {
    // The stored lock would stay exclusive.
    const auto is_downgraded = [&](const LockRange& range) {
      return range.type == LockType::kExclusive && range.overlaps(lock.range);
    };
    if (std::ranges::any_of(known->held_ranges, is_downgraded)) co_return reply;
    if (known->is_delegated && !known->held_ranges.empty()) co_return SetLock::Reply{};
  }
  LockHolder& holder = add_holder(file, lock.owner, handle, process);
  holder.lease = scope.lease;
  record_grant(holder, lock);
  client.survivor_locks.mark_local(holder);
  co_return SetLock::Reply{};
}

Task<Result<SetLock::Reply>> send_exclusive_lock(Client& client, FileState& file, FileHandle handle,
                                                 SetLock request, RequestScope scope) {
  if (is_refused(client, scope)) co_return Error{EROFS};
  const TimePoint query_time = client.node.executor.get_time();
  const Epoch query_epoch = client.node.get_epoch();
  SurvivorLocks& survivors = client.survivor_locks;
  CO_ASSIGN_OR_RETURN(const auto conflict,
                      co_await survivors.find_conflict(request.file, request.lock, scope));
  if (conflict) {
    if (request.mode == LockMode::kWait) co_await sleep_for(kLocalLockPollInterval);
    co_return SetLock::Reply{conflict};
  }
  CO_ASSIGN_OR_RETURN(const auto reply, co_await send_lock(client, file, handle, request, scope));
  if (reply.conflict) co_return reply;
  CO_RETURN_IF_ERROR(co_await survivors.confirm_exclusive_lock(request.file, request.lock,
                                                               query_time, query_epoch, scope));
  co_return reply;
}

Task<Result<SetLock::Reply>> send_test(Client& client, FileState& file, SetLock request,
                                       RequestScope scope) {
  SurvivorLocks& survivors = client.survivor_locks;
  SetLock::Reply reply;
  if (client.node.membership.is_sole_survivor()) {
    CO_ASSIGN_OR_RETURN(reply.conflict,
                        co_await test_as_survivor(client, file, request.lock, request.mode, scope));
  } else if (request.lock.range.type == LockType::kExclusive) {
    CO_ASSIGN_OR_RETURN(reply.conflict,
                        co_await survivors.find_conflict(request.file, request.lock, scope));
  }
  if (reply.conflict || client.shards.is_store_read_only()) co_return reply;
  co_return co_await client.shards.call(get_inode_shard(request.file), request, scope);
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

void begin_unlock(FileState& file, const FileLock& lock) {
  if (LockHolder* holder = find_holder(file, lock.owner)) {
    holder->held_ranges = overlay_lock_range(holder->held_ranges, lock.range);
  }
}

Task<Result<std::optional<FileLock>>> request_lock(Client& client, FileState& file,
                                                   FileHandle handle, FileLock lock, LockMode mode,
                                                   RequestScope scope) {
  const bool is_posix = lock.owner.kind == LockKind::kPosix;
  if (const LockHolder* known = find_holder(file, lock.owner);
      is_posix && known != nullptr && known->handle != handle) {
    CO_RETURN_IF_ERROR(co_await wait_for_previous_owner(client, file, handle, lock.owner, scope));
  }
  const bool is_unlock = lock.range.type == LockType::kUnlocked;
  if (mode != LockMode::kTest) {
    // No earlier unlock releases a local lock.
    if (!is_unlock) {
      const Status status = co_await wait_for_unlock(client, file, lock.owner, scope);
      if (status.get_code() != EROFS || lock.range.type != LockType::kShared) {
        CO_RETURN_IF_ERROR(status);
      }
    }
    LockHolder* holder = find_holder(file, lock.owner);
    // A local lock may have been granted since `begin_unlock`.
    if (holder != nullptr && is_unlock && !holder->local_grant) {
      holder->held_ranges = overlay_lock_range(holder->held_ranges, lock.range);
    }
    if (holder != nullptr && !is_unlock) CO_RETURN_IF_ERROR(check_holder(client, file, *holder));
    const CallingProcess process = co_await CurrentProcess();
    if (try_delegated_lock(client, file, handle, lock, process)) co_return std::nullopt;
    if (lock.is_flock(LockType::kUnlocked) && holder != nullptr && !holder->is_sent &&
        holder->held_ranges.empty() && !file.get_activity().unpublished) {
      remove_holder(file, lock.owner);
      co_return std::nullopt;
    }
  }
  const SetLock request{file.get_id(), lock, mode};
  const auto send_request = [&] {
    if (mode == LockMode::kTest) return send_test(client, file, request, scope);
    if (is_unlock) return send_unlock(client, file, handle, request, scope);
    const bool is_shared = lock.range.type == LockType::kShared;
    return (is_shared ? send_shared_lock : send_exclusive_lock)(client, file, handle, request,
                                                                scope);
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
    holder.held_ranges.clear();
  }
}

}  // namespace mayfly
