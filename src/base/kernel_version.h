#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace mayfly {

/// `release` has the form "6.17".
inline bool is_kernel_at_least(const char* release) {
  utsname system = {};
  return ::uname(&system) == 0 && ::strverscmp(system.release, release) >= 0;
}

/// From Linux 6.17, a writeback zeroes its page beyond the kernel's size, even while a cached
/// `write` is extending the file there.
inline bool does_writeback_zero_pages() { return is_kernel_at_least("6.17"); }

/// Before Linux 6.16, `munmap` queues copies of the dirty pages, and does not wait for the replies.
inline bool does_munmap_queue_writebacks() { return !is_kernel_at_least("6.16"); }

}  // namespace mayfly
