#pragma once

#include <sys/types.h>

#include <span>

#include "base/ids.h"

namespace mayfly {

enum class ReadDestination : uint8_t {
  kOtherMemory,
  kMapping,
  kUnknown,  ///< The process may have such a mapping, and /proc does not show the buffer.
};

/// Returns whether the `read` in which `thread` is blocked stores into a shared mapping of one of
/// `files`. It waits for the process's page faults, so do not call it on an I/O thread.
ReadDestination find_read_destination(pid_t thread, std::span<const FileId> files);

}  // namespace mayfly
