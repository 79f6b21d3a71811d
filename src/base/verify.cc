#include "base/verify.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {

Status report_violation(const char* expression, const char* file, int line) {
  if (is_violation_fatal && planted_bug.empty()) fail_check(expression, file, line);
  if (is_violation_fatal) return {};
  Error error = make_error(EIO, "invariant violated at {}:{}: {}", file, line, expression);
  spdlog::critical("{}; the operation is refused", error.message);
  return error;
}

}  // namespace mayfly
