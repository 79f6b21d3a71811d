#pragma once

// A resumed job that asks for the name of an earlier result (see earlier_results.h) gets that file,
// as on a persistent file system: the first lookup imports it. A call that creates the name anew
// imports nothing, and neither does a listing. journal/restored-results.md has the reasons.

#include "staging/job/drain_context.h"

namespace mayfly::staging {

/// Returns a decorator of `environment.file_system` that restores earlier results.
std::unique_ptr<FileSystem> create_result_restorer(const StagingEnvironment& environment);

/// The drain leader's part: stores the index, and returns once all members have loaded it.
Task<Status> distribute_result_index(DrainContext& context);

/// Waits until no file of the store has yet to import data from the result `archive_path`, which
/// the caller may then replace.
Task<Status> wait_for_restored_data(const StagingEnvironment& environment,
                                    std::string archive_path);

}  // namespace mayfly::staging
