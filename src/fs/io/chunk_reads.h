#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Reads a non-empty range of `file` from the shards of its chunks, and verifies it. With
/// `backup_reads`, the caller must discard the result if the file has changed meanwhile.
Task<Result<BlockList>> read_chunks(Client& client, const FileState& file, FileRange range,
                                    std::optional<BackupReadGrant> backup_reads,
                                    RequestScope scope);

}  // namespace mayfly
