#pragma once

// Each attempt of a job stages the original input in. So a file in a stage-out's archive directory
// is either a copy of an input, or a result that an earlier attempt has made of it. Only contents
// tell them apart: a program can restore the size and the mtime of a file that it has edited.

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns whether the archive's file `path` must be kept (see staging/precopy/replaced_results.h)
/// if the transfer of `attempt` replaces it with `source`. Fails with EEXIST if `source` is
/// unchanged input, which must not replace it, and as `check_continuation` does. `checksum` is that
/// of `source`; before its first copy, when that is unknown, the result is provisional.
Task<Result<bool>> must_keep_result(WorkerContext& context, const Attempt& attempt,
                                    std::string path, Attributes source,
                                    std::optional<uint64_t> checksum);

}  // namespace mayfly::staging
