#pragma once

// What becomes of this node's locks after an eviction.
//
// A lock from an ended lease id is *unconfirmed* until its primary has said whether a conflicting
// request revoked it. Meanwhile the operations of its holder's session wait. If it was revoked they
// fail, until the owner unlocks or closes.
//
// Invariant: no mutation of such a session takes effect after the revocation. One that was sent
// under the ended lease id is refused, and each attempt under a later one passes `check_fence`.

#include "fs/api/client.h"

namespace mayfly {

/// How long after a flush the release of its handle is expected.
inline constexpr Duration kReleaseTimeout = 1s;

/// Starts to confirm all locks from `client.last_lease`, which has just ended.
void confirm_all_locks(Client& client);

/// Does so for the locks of `file`.
void confirm_locks(Client& client, FileState& file);

/// Notes that the primary no longer has the locks of `holder`.
void revoke_holder(const FileState& file, FileActivity::LockHolder& holder);

/// Returns EIO if `holder` has lost its locks, and kLeaseEnded while they are unconfirmed or
/// may be about to be released.
Status check_holder(const Client& client, const FileState& file,
                    const FileActivity::LockHolder& holder);

/// As `check_holder`, for all locks that were taken in the session of `process`. It makes a system
/// call only while the node has unconfirmed or revoked locks.
Status check_fence(const Client& client, CallingProcess process);

/// Returns kLeaseEnded if this node has no lease, so that it may not know yet that a lock of the
/// session of `process` was revoked. An operation that sends no mutation must end with this check.
Status check_lease(const Client& client, CallingProcess process);

/// As `check_holder`, for all locks of `file` and of the sessions that have opened it for writing.
/// A writeback does not tell which process has made its stores.
Status check_writeback_fence(const Client& client, const FileState& file);

/// As `retry_operation`, with `check_fence` for the calling process before each attempt.
template <typename Attempt, typename AttemptTask = std::invoke_result_t<Attempt, RequestScope>>
AttemptTask retry_unless_fenced(const Client& client, RetryLimits limits, Attempt attempt) {
  return retry_operation(
      client.node, limits,
      [&client, attempt = std::move(attempt)](RequestScope scope) mutable -> AttemptTask {
        const CallingProcess process = co_await CurrentProcess();
        CO_RETURN_IF_ERROR(check_fence(client, process));
        co_return co_await attempt(scope);
      });
}

}  // namespace mayfly
