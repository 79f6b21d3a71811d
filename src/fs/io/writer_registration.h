#pragma once

// This node's registration as a file's writer, and its reports of modifications, syncs and closes.

#include "fs/api/client.h"

namespace mayfly {

/// Waits until `is_running`, a field of `activity`, is clear, and sets it while `task` runs.
template <typename T>
Task<T> run_exclusively(FileActivity& activity, bool& is_running, Deadline deadline, Task<T> task) {
  while (is_running) {
    if (deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await activity.changed.wait(deadline.get_earliest_time());
  }
  is_running = true;
  T result = co_await task;
  is_running = false;
  activity.changed.notify_all();
  co_return result;
}

/// Records the close of a descriptor or the release of the handle with `state`. Handles that remain
/// open for long afterwards are announced.
void record_handle_close(Client& client, FileState& file, HandleState& state, CloseState next);

/// Returns whether the close or fsync that has just been recorded must wait for a message.
bool must_publish_sync(const Client& client, const FileState& file);

/// Registers this node as a writer of `range`, which may be empty, unless it is one already. With
/// `defers_announcement`, it sends nothing just to announce a range that lies beside the inode: the
/// caller's next request to that shard must then have `make_announcement`.
Task<Status> register_writer(Client& client, FileState& file, FileRange range, RequestScope scope,
                             bool defers_announcement = false);

/// Returns the report that must precede or accompany the next modification of `file`, if any.
std::optional<SyncReport> make_announcement(const FileState& file);

/// Registers this node for its only writable handle of `file`. Returns whether the same request has
/// emptied the file, as it does unless there is another writer.
Task<Result<bool>> register_truncating_writer(Client& client, FileState& file, RequestScope scope);

/// Registers this node again if it has a writable handle of a file with a name. During its
/// eviction, another node may have cleared the mark that stood for that handle.
Task<Status> restore_writer(Client& client, FileState& file, RequestScope scope);

/// Publishes the size and mtime of the completed writes.
Task<Status> publish_writes(Client& client, FileState& file, RequestScope scope);

/// As above, but the primary of a shared file may have agreed to collect them when it needs them.
Task<Status> flush_writes(Client& client, FileState& file, RequestScope scope);

/// As `flush_writes`, for the close of a handle's last descriptor. If the node has no other
/// writable handle, the same request ends the registration. `scope` must have no deadline.
Task<Status> flush_and_unregister(Client& client, FileState& file, RequestScope scope);

/// As `flush_writes`, and ends the registration unless a writable handle is open.
Task<Status> unregister_writer(Client& client, FileState& file, RequestScope scope);

}  // namespace mayfly
