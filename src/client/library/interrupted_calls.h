#pragma once

#include <cerrno>

#include "client/library/mount_table.h"

namespace mayfly::client {

/// Returns `system_call()`, which reads, writes or truncates `descriptor`, and retries it after
/// EINTR on a regular file of a store. No signal causes that error there: the daemon replies with
/// it because FUSE cannot restart a call. Needs no `CallScope`.
auto retry_interrupted_call(int descriptor, auto system_call) {
  const int saved_errno = errno;
  while (true) {
    const auto result = system_call();
    if (result >= 0 || errno != EINTR || !is_regular_store_file(descriptor)) return result;
    errno = saved_errno;
  }
}

}  // namespace mayfly::client
