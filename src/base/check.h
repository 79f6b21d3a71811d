#pragma once

namespace mayfly {

/// Prints the violated invariant and aborts the process.
[[noreturn]] void fail_check(const char* expression, const char* file, int line);

}  // namespace mayfly

/// Asserts an invariant in every build type. Never use it on input from a user or a peer.
#define MAYFLY_CHECK(condition) \
  ((condition) ? void() : ::mayfly::fail_check(#condition, __FILE__, __LINE__))
