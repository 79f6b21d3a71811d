#pragma once

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns whether the store's `file`, which has the path of the log `archive_path`, is a prefix of
/// that log. Returns false after any error.
Task<bool> is_stale_log_copy(WorkerContext& context, const Attempt& attempt, FileId file,
                             std::string archive_path);

}  // namespace mayfly::staging
