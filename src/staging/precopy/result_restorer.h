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

/// Follows COMMAND, which need not have named the store path of `stage_out`.
Task<> restore_stage_out_path(DrainContext& context, const Transfer& stage_out);

/// Precedes the `stage_out` of a command: restores the earlier results that it has to copy.
Task<Status> restore_stage_out_source(const StagingEnvironment& environment,
                                      const Transfer& stage_out);

}  // namespace mayfly::staging
