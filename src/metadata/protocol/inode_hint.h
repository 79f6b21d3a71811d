#pragma once

#include <cstdint>
#include <optional>

#include "cluster/placement/chunk_map.h"

namespace mayfly {

/// What a node can tell about an inode without a message, if it is its primary. A change may be in
/// flight, so a hint decides only what is safe to do either way.
struct InodeHint {
  std::optional<uint64_t> version;  ///< Absent if it is unknown, or the file has a writer.
  bool is_deleted = false;
  uint64_t size = 0;
  std::optional<LocalRange> local_range;
};

}  // namespace mayfly
