#pragma once

// The client's side of metadata/files/mount_updates.h.

#include "fs/api/client.h"
#include "metadata/files/mount_updates.h"

namespace mayfly {

/// Sends no message for `MountAction::kApplyChanges` and `kResize` if no other node can have missed
/// a change of this one, or if it defers its flushes, has further writable handles and has found no
/// reader. It waits beyond `timeout` while the shard is served, since the time that a mount needs
/// grows with its mapped pages.
Task<Status> request_mount_updates(Client& client, FileState& file, MountAction action,
                                   Duration timeout);

Task<Result<UpdateMount::Reply>> serve_mount_update(Client& client, UpdateMount request);

}  // namespace mayfly
