#pragma once

// How operations wait for what overlapped stage-in has not imported yet. A part that has arrived
// never becomes missing again, so one check before an operation covers all of its attempts.

#include "fs/client.h"
#include "metadata/import_messages.h"

namespace mayfly {

enum class ImportAccess : uint8_t { kRead, kChange };

/// Returns false if this node knows that all of `file` has arrived. Sends no message.
bool may_be_importing(Client& client, FileId file);

/// Sends one `AwaitImport`, and notes its reply in the node's caches.
Task<Result<AwaitImport::Reply>> poll_import(Client& client, const ImportPart& part,
                                             Deadline deadline);

/// Imports `part` ahead of background work. Fails with EIO if its source has failed, or once its
/// primary has completed no demand for `timeout`. For a change, a full or read-only store gives
/// ENOSPC or EROFS instead.
Task<Status> wait_for_part(Client& client, ImportPart part, ImportAccess access, Duration timeout);

/// As above, for the chunks that one read or write of `length` bytes at `offset` touches.
Task<Status> wait_for_range(Client& client, FileId file, uint64_t offset, uint64_t length,
                            ImportAccess access, Duration timeout);

}  // namespace mayfly
