#include "fs/locks/lock_fence.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "fs/api/posix_attributes.h"
#include "metadata/protocol/lock_messages.h"

namespace mayfly {
namespace {

using LockHolder = FileActivity::LockHolder;

constexpr Duration kRevokedLockPollInterval = 200ms;

bool is_unconfirmed(const Client& client, const LockHolder& holder) {
  return !holder.is_revoked && holder.lease != LeaseId{} &&
         holder.lease != client.node.membership.get_lease_id();
}

/// Applies the primary's answer, unless `expected` or the lease id has changed meanwhile.
Task<Status> confirm_holder(Client& client, FileState& file, LockHolder expected,
                            RequestScope scope) {
  ConfirmLocks request{file.get_id(), expected.owner};
  if (expected.is_delegated) {
    MAYFLY_CHECK(expected.lease_end && expected.lease.value < expected.lease_end->value);
    request.delegation_end = expected.lease_end;
  }
  const Result<bool> is_held = co_await client.shards.call(file.get_shard(), request, scope);
  if (is_held.get_code() == kLeaseEnded || is_held.get_code() == kConflict) {
    co_return is_held.get_error();
  }
  std::vector<LockHolder>& holders = file.get_activity().lock_holders;
  const auto holder = std::ranges::find(holders, expected.owner, &LockHolder::owner);
  if (holder == holders.end() || holder->lease != expected.lease ||
      holder->is_delegated != expected.is_delegated ||
      scope.lease != client.node.membership.get_lease_id()) {
    co_return {};
  }
  if (!is_held || !*is_held) {
    // The owner's own unlock may have ended the lock, and its reply will settle that.
    if ((holder->is_unlocking || holder->is_closing) && !is_bug_planted("own_unlock_fences")) {
      co_return Error{kConflict};
    }
    revoke_holder(file, *holder);
  } else {
    holder->lease = scope.lease;
    holder->lease_end.reset();
  }
  co_return {};
}

void report_stale_locks(const Client& client) {
  if (CacheObserver* observer = client.cache.get_observer()) {
    observer->set_stale_locks(!client.files_with_stale_locks.empty());
  }
}

/// Runs while `file` has unconfirmed or revoked locks.
Task<> watch_locks(Client& client, FileRef file) {
  FileActivity& activity = file->get_activity();
  std::vector<LockHolder>& holders = activity.lock_holders;
  for (Backoff backoff(client.node);;) {
    const auto holder =
        std::ranges::find_if(holders, std::bind_front(is_unconfirmed, std::cref(client)));
    const LeaseId lease = client.node.membership.get_lease_id();
    if (holder != holders.end()) {
      if (lease == LeaseId{} || !co_await confirm_holder(client, *file, *holder, {lease})) {
        co_await backoff.wait();
      }
    } else if (std::ranges::any_of(holders, &LockHolder::is_revoked)) {
      co_await activity.changed.wait(client.node.executor.get_time() + kRevokedLockPollInterval);
    } else {
      break;
    }
  }
  client.files_with_stale_locks.erase(file->get_id());
  report_stale_locks(client);
}

}  // namespace

void revoke_holder(const FileState& file, LockHolder& holder) {
  if (std::exchange(holder.is_revoked, true)) return;
  spdlog::error(
      "a lock on inode {} was revoked while this node was evicted; I/O of session {} fails with "
      "EIO until its owner unlocks or closes the file",
      get_inode_number(file.get_id()), holder.session.value_or(-1));
}

void confirm_all_locks(Client& client) {
  for (const FileRef& file : client.cache.get_files_in_use()) {
    if (!file->activity || file->activity->lock_holders.empty()) continue;
    for (LockHolder& holder : file->activity->lock_holders) {
      if (holder.lease == client.last_lease) holder.lease_end = client.node.get_epoch();
      // No primary knows of it, and nobody asks an evicted node for it.
      if (holder.local_grant) revoke_holder(*file, holder);
    }
    confirm_locks(client, *file);
  }
}

void confirm_locks(Client& client, FileState& file) {
  if (!client.files_with_stale_locks.emplace(file.get_id(), &file).second) return;
  report_stale_locks(client);
  client.node.executor.spawn(watch_locks(client, client.cache.get_file(file.get_id())));
}

Status check_holder(const Client& client, const FileState& file, const LockHolder& holder) {
  if (is_bug_planted("lost_lock_ignored")) return {};
  if (holder.is_revoked) {
    // The kernel reports the last `close` only after it has returned.
    if (client.node.executor.get_time() < holder.flush_time + kReleaseTimeout) {
      return Error{kLeaseEnded};
    }
    return make_error(EIO, "a lock on file {} was revoked while this node was evicted",
                      file.get_id());
  }
  if (!is_unconfirmed(client, holder)) return {};
  MAYFLY_CHECK(client.files_with_stale_locks.contains(file.get_id()));
  return is_bug_planted("unconfirmed_lock_trusted") ? Status() : Error{kLeaseEnded};
}

Status check_fence(const Client& client, CallingProcess process) {
  if (client.files_with_stale_locks.empty() || !process.is_application()) return {};
  if (is_bug_planted("session_not_fenced")) return {};
  // A process that has exited may have been in any session.
  const std::optional<int> session = process.find_session();
  for (const auto& [id, file] : client.files_with_stale_locks) {
    for (const LockHolder& holder : file->activity->lock_holders) {
      if (!holder.session || session.value_or(*holder.session) != holder.session) continue;
      if (holder.is_revoked && holder.is_closing) continue;  // A fault can stall its unlock.
      RETURN_IF_ERROR(check_holder(client, *file, holder));
    }
  }
  return {};
}

Status check_lease(const Client& client, CallingProcess process) {
  const Membership& membership = client.node.membership;
  if (!process.is_application() || membership.has_lease() || membership.is_sole_survivor()) {
    return {};
  }
  return Error{kLeaseEnded};
}

Status check_writeback_fence(const Client& client, const FileState& file) {
  if (client.files_with_stale_locks.empty()) return {};
  for (const LockHolder& holder : file.activity->lock_holders) {
    RETURN_IF_ERROR(check_holder(client, file, holder));
  }
  for (const CallingProcess opener : file.activity->writable_openers) {
    RETURN_IF_ERROR(check_fence(client, opener));
  }
  return {};
}

}  // namespace mayfly
