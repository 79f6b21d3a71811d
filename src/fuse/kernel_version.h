#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace mayfly {

/// `release` has the form "6.17".
inline bool is_kernel_at_least(const char* release) {
  utsname system = {};
  return ::uname(&system) == 0 && ::strverscmp(system.release, release) >= 0;
}

}  // namespace mayfly
