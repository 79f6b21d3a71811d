#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace mayfly {

void fail_check(const char* expression, const char* file, int line) {
  std::fprintf(stderr, "mayfly: invariant violated at %s:%d: %s\n", file, line, expression);
  std::abort();
}

}  // namespace mayfly
