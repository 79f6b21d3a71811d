#pragma once

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns the CRC-64/XZ of the regular file or symlink `path`, which had `attributes` just now.
/// Each version is read once, within the archive's limits.
Task<Result<uint64_t>> get_archive_checksum(WorkerContext& context, const Attempt& attempt,
                                            std::string path, ArchiveAttributes attributes);

}  // namespace mayfly::staging
