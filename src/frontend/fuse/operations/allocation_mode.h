#pragma once

#include <linux/falloc.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// Converts the arguments of `fallocate`. Returns EOPNOTSUPP for a `mode` that moves data.
inline Result<Allocation> decode_allocation(int mode, uint64_t offset, uint64_t length) {
  const int operation = mode & ~FALLOC_FL_KEEP_SIZE;
  if (operation != 0 && operation != FALLOC_FL_PUNCH_HOLE && operation != FALLOC_FL_ZERO_RANGE) {
    return Error{EOPNOTSUPP};
  }
  return Allocation{.offset = offset,
                    .length = length,
                    .keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
                    .erases_data = operation != 0,
                    .is_hole = operation == FALLOC_FL_PUNCH_HOLE};
}

}  // namespace mayfly
