#pragma once

#include "base/result.h"

namespace mayfly {

/// Only the simulator sets it. A failed `MAYFLY_VERIFY` then aborts. With a planted bug it passes
/// instead, so that a test still has to detect the bug by its effects.
inline thread_local bool is_violation_fatal = false;

/// Logs the violated invariant, and returns EIO with the same text.
Status report_violation(const char* expression, const char* file, int line);

}  // namespace mayfly

/// Asserts an invariant in every build type, and evaluates to a `Status`. It replaces
/// `MAYFLY_CHECK` where the condition depends on replicated state or on a request: after an abort,
/// the retry would end the holder of the other copy too. The caller must change nothing on failure.
#define MAYFLY_VERIFY(condition) \
  ((condition) ? ::mayfly::Status() : ::mayfly::report_violation(#condition, __FILE__, __LINE__))
