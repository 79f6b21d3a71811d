#pragma once

// The kernel closes the files of a process that dies from a signal. Front ends report such a death
// before they pass that close on, so that the file does not count as complete.

#include "fs/api/client.h"

namespace mayfly {

/// Applies `mark`, which reports a killed writer, to file `id`. The request to the inode is
/// repeated beyond `deadline`. Until it has succeeded, the node remains a writer that has unsynced
/// writes.
Task<Status> mark_killed_writer(Client& client, FileId id, AttributeChange mark, Deadline deadline);

/// Waits until this node's marks have reached the inode, so that none follows a later open.
Task<Status> wait_for_kill_reports(FileState& file, Deadline deadline);

/// Clears the marks of all dead writers, unless the inode's `kill_count` has changed. After a
/// failure they stay.
Task<> clear_killed_writer(Client& client, FileState& file, uint32_t kill_count,
                           RetryLimits limits);

}  // namespace mayfly
