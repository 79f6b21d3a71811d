#pragma once

#include <string>

#include "base/result.h"
#include "base/units.h"

namespace mayfly {

/// Bytes in the DEFLATE format, as part of a message.
struct CompressedBytes {
  static constexpr uint32_t kMaxOriginalSize = 64 * kMiB;

  uint32_t original_size = 0;
  std::string bytes;

  bool is_valid() const { return original_size <= kMaxOriginalSize; }
};

/// `bytes` must not exceed `kMaxOriginalSize`. Thread-safe.
CompressedBytes compress_bytes(std::string bytes);

/// Fails with EBADMSG unless `compressed` expands to exactly its `original_size`. Thread-safe.
Result<std::string> decompress_bytes(CompressedBytes compressed);

}  // namespace mayfly
