#pragma once

#include <sys/types.h>

#include <optional>

#include "base/result.h"

namespace mayfly {

/// The state of one WRITE request that `HiddenWriteErrors` shares with the code that serves it.
struct WriteAttempt {
  pid_t thread = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  Status refusal;  ///< If it is an error, the request must fail with it and store nothing.

  // The server of the request sets these, the first two only unless it has stored all bytes.
  std::optional<uint64_t> call_length;  ///< Empty if /proc shows no synchronous call.
  bool starts_call = false;             ///< False if that is unknown.
  bool is_append = false;
  bool may_have_stored = false;
};

}  // namespace mayfly
