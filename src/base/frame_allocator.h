#pragma once

// Memory for coroutine frames. A request creates dozens of short-lived frames, most of them too
// large for malloc's thread cache, so each thread keeps a few freed ones of each size.

#include <cstddef>

namespace mayfly {

void* allocate_frame(size_t size);

/// May be called on another thread than `allocate_frame`.
void free_frame(void* frame, size_t size);

}  // namespace mayfly
