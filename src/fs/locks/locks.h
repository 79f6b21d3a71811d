#pragma once

// This node's side of file locks.

#include "fs/api/client.h"

namespace mayfly {

/// Asks the node that holds a lock to wait for its release if its file was just closed: the kernel
/// reports the end of an `flock` or F_OFD_SETLK lock only after `close` has returned. The reply
/// says whether the lock is gone.
struct AwaitUnlock {
  static constexpr std::string_view kName = "fs.await_unlock";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  FileId file;
  LockOwner owner;
};

Task<Result<bool>> serve_await_unlock(Client& client, AwaitUnlock request);

/// Sends one lock request, and returns the conflicting lock if there is one.
Task<Result<std::optional<FileLock>>> request_lock(Client& client, FileState& file,
                                                   FileHandle handle, FileLock lock, LockMode mode,
                                                   RequestScope scope);

/// Returns the owners that may hold locks and last locked through `handle`.
std::vector<LockOwner> get_lock_owners(const FileState& file, FileHandle handle);

bool may_hold_locks(const FileState& file, LockOwner owner);

/// Returns whether the owner of `lock` has a lock that overlaps it.
bool has_overlapping_lock(const FileState& file, const FileLock& lock);

/// Returns EIO if a lock of `handle` was revoked, and kLeaseEnded if it may have been.
Status check_locks(const Client& client, const FileState& file, FileHandle handle);

/// Notes that `handle` may be about to close, for its locks of `kind`.
void record_flush(const Client& client, FileState& file, FileHandle handle, LockKind kind);

/// Notes that the release of `handle` has begun.
void record_close(const Client& client, FileState& file, FileHandle handle);

/// Must precede the first `request_lock` of an unlock, which then spares later local locks.
void begin_unlock(FileState& file, const FileLock& lock);

}  // namespace mayfly
