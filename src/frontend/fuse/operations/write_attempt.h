#pragma once

#include "base/result.h"
#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {

/// A synchronous call of the `write` family.
struct WriteCall {
  SystemCall system_call;
  uint64_t length = 0;  ///< 0 if the buffers are unknown.

  bool operator==(const WriteCall&) const = default;
};

/// The state of one WRITE request that `HiddenWriteErrors` shares with the code that serves it.
struct WriteAttempt {
  pid_t thread = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  Status refusal;  ///< If it is an error, the request must fail with it and store nothing.

  // The server of the request sets these.
  std::optional<WriteCall> call;  ///< Empty if /proc does not show it.
  bool is_append = false;
  bool may_have_stored = false;
};

}  // namespace mayfly
