#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Lists the directory of `work` page by page, sends its files to their primaries and its
/// subdirectories to random nodes, publishes their records and waits for all of them. Errors of the
/// store and the archive become records: it fails only if `attempt` is cancelled.
Task<Result<Totals>> walk_directory(WorkerContext& context, Attempt& attempt, Copier& copier,
                                    const DirectoryWork& work);

}  // namespace mayfly::staging
