#pragma once

#include <memory>

#include "base/result.h"

namespace mayfly {

/// Maps `size` bytes of a new unlinked file in /tmp, with their space reserved. If /tmp is full or
/// lacks O_TMPFILE it uses shared memory: the stalled writes may be waiting for a later request.
Result<std::shared_ptr<std::byte>> create_overflow_buffer(size_t size);

/// Leaves the contents of such a buffer to its file, until they are next accessed.
void release_resident_pages(std::byte* buffer, size_t size);

}  // namespace mayfly
