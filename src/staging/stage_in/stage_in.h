#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns the copier from the archive into the store. `file_system` must be fenced by the lease id
/// of `attempt`: then an attempt that resumes after its eviction cannot change the store.
std::unique_ptr<Copier> create_stage_in_copier(WorkerContext& context, Attempt& attempt,
                                               FileSystem& file_system);

}  // namespace mayfly::staging
