#pragma once

#include "staging/copier.h"
#include "staging/worker_context.h"

namespace mayfly::staging {

/// Returns the copier of a background pass of stage-out. It writes each closed regular file that
/// has no current precopy into `Transfer::precopy_directory`, and touches nothing else.
///
/// No daemon creates that directory. Once it is removed, a node that resumes can create nothing.
std::unique_ptr<Copier> create_precopier(WorkerContext& context, Attempt& attempt,
                                         FileSystem& file_system);

/// Durably removes the precopy directory of the job of `attempt`, if it has one, with its contents.
Task<Status> remove_precopy_directory(const Attempt& attempt, size_t concurrency);

}  // namespace mayfly::staging
