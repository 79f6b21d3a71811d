#pragma once

// A file is damaged once data that `write` or a store to a mapping had accepted could not be
// stored. It then fails the stage-out until it is truncated to 0. After a lost `write` it is also
// unreadable, because the range would read as a hole. A lost store was never acknowledged.

#include "fs/api/client.h"

namespace mayfly {

/// Returns EIO if `file` is unreadable.
Status check_damage(const FileState& file);

/// Marks file `id` as damaged. That holds on this node at once. The request to the inode is
/// repeated beyond `deadline`, and the node remains a writer until it has succeeded.
Task<Status> mark_damaged(Client& client, FileId id, bool keeps_readable, Deadline deadline);

/// Sends `event` to the inode, after this node's earlier marks. It is repeated beyond `deadline`.
Task<Status> report_damage_event(Client& client, FileId id, DamageEvent event, Deadline deadline);

/// Returns whether a read of `file` may return only after a report of `DamageEvent::kRead`.
bool needs_read_report(const FileState& file);

}  // namespace mayfly
