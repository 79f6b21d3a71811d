#pragma once

// What /proc shows of the call that has caused a WRITE request. That costs about 60 µs, so it is
// for rare requests only. These functions run on the executor.

#include "frontend/fuse/inspection/caller_inspector.h"
#include "frontend/fuse/inspection/system_call.h"

namespace mayfly {

/// A synchronous call of the `write` family.
struct WriteCall : TransferCall {
  SystemCall system_call;
  uint64_t length = 0;
  int flags = 0;  ///< RWF_APPEND, RWF_NOAPPEND or 0.
};

/// Returns the call in which `thread` writes to `file`, if /proc shows one. Fails with EINTR after
/// repeated timeouts, since a guess could overwrite other nodes' data.
Task<Result<std::optional<WriteCall>>> find_write_call(CallerInspector& inspector, pid_t thread,
                                                       FileId file);

/// Returns `WriteCall::flags` of the call that `thread` is in, if /proc shows one of the `write`
/// family. It reads a single file, and checks neither the descriptor nor the buffers.
Task<Result<std::optional<int>>> find_write_flags(CallerInspector& inspector, pid_t thread);

/// Returns whether the kernel accepts RWF_NOAPPEND, which distributions may have backported.
bool is_no_append_flag_supported();

/// Returns `length` bytes of `call` from `index` on, or fewer if they cannot be read.
Task<Result<std::vector<std::byte>>> read_call_bytes(CallerInspector& inspector, pid_t thread,
                                                     const WriteCall& call, uint64_t index,
                                                     uint64_t length);

}  // namespace mayfly
