#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns the copier from the store into the archive. It only reads the store.
///
/// The archive cannot refuse an evicted node, so the temporary file is the fence. An attempt
/// confirms its lease between creating the file and renaming it, and its successor, which starts
/// after that lease has ended, first unlinks the file. A late rename therefore finds nothing.
std::unique_ptr<Copier> create_stage_out_copier(WorkerContext& context, Attempt& attempt,
                                                FileSystem& file_system);

}  // namespace mayfly::staging
