#pragma once

// Results are not restored. So a resumed job that continues one, as with `>>`, gets a new file
// which lacks the earlier bytes.

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Fails with kFileNotClosed if `source` is such a file, unless `--allow-unclosed` matches its
/// archive path `path`. `replaces_result` says whether the file there can be an earlier result.
Task<Status> check_continuation(const WorkerContext& context, const Attempt& attempt,
                                std::string path, Attributes source, bool replaces_result);

}  // namespace mayfly::staging
