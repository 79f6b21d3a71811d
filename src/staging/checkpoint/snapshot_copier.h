#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Runs `work` on the primary of its file. Fails with kFileNotClosed if the file's contents are no
/// longer those of the snapshot. After an error the caller must unlink `work.archive_path`.
Task<Result<VerifiedCopy>> copy_snapshot_file(WorkerContext& context, Attempt& attempt,
                                              FileSystem& file_system, const SnapshotWork& work);

/// Copies chunks of a file to `work.clone`. The result is no checksum of them.
Task<Result<FileChecksum>> clone_chunks(WorkerContext& context, Attempt& attempt,
                                        FileSystem& file_system, const ChunkWork& work);

}  // namespace mayfly::staging
