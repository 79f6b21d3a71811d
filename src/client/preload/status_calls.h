#pragma once

#include <sys/stat.h>

namespace mayfly::preload {

/// Returns the `result` of the system call `statx`. Gives a file of a read mount the device of its
/// store.
long correct_statx_result(long result, struct statx* output);

}  // namespace mayfly::preload
