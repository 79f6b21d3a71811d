#pragma once

// How operations wait for what overlapped stage-in has not imported yet. A part that has arrived
// never becomes missing again, so one check before an operation covers all of its attempts.
//
// A wait fails with EIO if the source has failed, or once the inode's primary has completed no
// demand for `timeout`.

#include "fs/api/client.h"
#include "metadata/protocol/import_messages.h"

namespace mayfly {

enum class ImportAccess : uint8_t { kReadNames, kReadData, kChange };

/// Returns false if this node knows that all of `file` has arrived. Sends no message.
bool may_be_importing(Client& client, FileId file);

/// Sends one `AwaitImport`, and notes its reply in the node's cache.
Task<Result<AwaitImport::Reply>> poll_import(Client& client, const ImportPart& part,
                                             Deadline deadline);

/// Imports `part` ahead of background work. A full or read-only store gives ENOSPC or EROFS for a
/// change, and EIO for a read.
Task<Status> wait_for_part(Client& client, ImportPart part, ImportAccess access, Duration timeout);

/// Imports the chunks that one write of `length` bytes at `offset` changes.
Task<Status> wait_before_write(Client& client, FileId file, uint64_t offset, uint64_t length,
                               Duration timeout);

/// Imports the chunks of one read and awaits `read_stored`, which reads the same range. What a full
/// or read-only store cannot take comes directly from the source.
Task<Result<ReadResult>> read_importing_file(
    Client& client, FileId file, uint64_t offset, uint64_t length, Duration timeout,
    absl::FunctionRef<Task<Result<ReadResult>>()> read_stored);

}  // namespace mayfly
