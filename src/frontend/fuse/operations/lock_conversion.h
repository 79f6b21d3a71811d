#pragma once

#include <sys/file.h>

#include "metadata/protocol/file_lock.h"

namespace mayfly {

/// `lock` has absolute offsets and no negative length, as libfuse passes it.
FileLock decode_posix_lock(uint64_t owner, const struct flock& lock);
struct flock encode_posix_lock(const FileLock& lock);

/// `operation` is the argument of flock(2).
FileLock decode_flock(uint64_t owner, int operation);

}  // namespace mayfly
