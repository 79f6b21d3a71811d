#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns the outcome for each file of `work`: kFileNotClosed if its contents are no longer those
/// of the snapshot. After an error the caller must unlink its `archive_path`.
Task<std::vector<Result<SnapshotCopy>>> copy_snapshot_files(WorkerContext& context,
                                                            Attempt& attempt,
                                                            FileSystem& file_system,
                                                            const SnapshotWork& work);

/// Copies chunks of a file to `work.clone`. The result is no checksum of them.
Task<Result<FileChecksum>> clone_chunks(WorkerContext& context, Attempt& attempt,
                                        FileSystem& file_system, const ChunkWork& work);

}  // namespace mayfly::staging
