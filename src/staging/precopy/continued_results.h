#pragma once

// A resumed job can continue a result that has not been restored, because a stage-in has supplied
// its path or an exclusive open has created it. The new file then lacks the earlier bytes.

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Fails with kFileNotClosed if `source` is such a file, unless `--allow-unclosed` matches its
/// archive path `path`. `replaces_result` says whether the file there can be an earlier result.
Task<Status> check_continuation(const WorkerContext& context, const Attempt& attempt,
                                std::string path, Attributes source, bool replaces_result);

/// Fails likewise if `source` has been written and differs in size from the result at `path`. It
/// has `FileOrigin::kRestoredDuplicate`, so the job may rely on the absence of the restored bytes.
Task<Status> check_restored_duplicate(const WorkerContext& context, const Attempt& attempt,
                                      std::string path, Attributes source);

}  // namespace mayfly::staging
