#pragma once

#include <sys/types.h>

namespace mayfly {

/// Reaps the child `pid`, which has got SIGKILL. Waits while the kernel frees its memory, but
/// returns false once it has used no CPU time for several seconds: a thread is then blocked
/// uninterruptibly, for example in a hung archive.
bool reap_killed_child(pid_t pid);

}  // namespace mayfly
