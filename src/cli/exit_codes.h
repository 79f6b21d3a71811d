#pragma once

#include <cstdio>

#include "base/result.h"

namespace mayfly {

/// See docs/command-line.md.
enum ExitCode : uint8_t {
  kExitSuccess = 0,
  kExitFailure = 1,
  kExitUsage = 2,
  kExitBringUpFailed = 121,
  kExitStageInFailed = 122,
  kExitStageOutFailed = 123,
  kExitStoreFailed = 125,
  kExitCommandNotExecutable = 126,
};

/// Prints `error` to standard error, and returns `exit_code`.
inline int report_error(const Error& error, int exit_code) {
  std::fputs(fmt::format("mayfly: {}\n", error.to_string()).c_str(), stderr);
  return exit_code;
}

}  // namespace mayfly
