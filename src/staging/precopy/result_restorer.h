#pragma once

// A resumed job finds its earlier results (see earlier_results.h) as on a persistent file system.
// The first lookup of a name restores it. So does any call that depends on all entries of its
// directory: a listing, a removal or a rename. The store then answers those calls, so they agree.
// A call that creates the name anew restores nothing. journal/restored-results.md has the reasons.

#include "staging/job/drain_context.h"

namespace mayfly::staging {

/// Returns a decorator of `environment.file_system` that restores earlier results.
std::unique_ptr<FileSystem> create_result_restorer(const StagingEnvironment& environment,
                                                   CheckpointWatches& watches);

/// The drain leader's part: stores the index, and returns once all members have loaded it.
Task<Status> distribute_result_index(DrainContext& context);

}  // namespace mayfly::staging
