#pragma once

// RLIMIT_FSIZE. A write that may exceed it is left to the kernel, which shortens it or raises
// SIGXFSZ. These functions need no `CallScope`.

#include <cstdint>
#include <optional>

namespace mayfly::client {

/// Returns whether a file of `size` bytes exceeds the limit; without `size`, whether there is one.
/// A process without a limit asks the kernel only once a second, in case another process sets one.
bool may_exceed_file_size_limit(std::optional<uint64_t> size);

/// Call it after the limit may have changed.
void invalidate_file_size_limit();

}  // namespace mayfly::client
