#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include "fs/api/file_system.h"

namespace mayfly {

/// Returns the origin of a file that `create_file` creates with `mode` and `options`.
inline FileOrigin get_file_origin(uint32_t mode, const OpenOptions& options) {
  if (!options.is_exclusive || options.is_probe)
    return options.truncates ? FileOrigin::kTruncated : FileOrigin::kUntruncated;
  // O_RDWR | O_EXCL is how a program that would have updated an existing file creates a missing
  // one, as h5py does in mode `a`. `mkstemp` has the same flags, but the mode 0600.
  const bool would_have_updated = options.required_access == (R_OK | W_OK) && !options.truncates &&
                                  (mode & (S_IRWXG | S_IRWXO)) != 0;
  return would_have_updated ? FileOrigin::kAppended : FileOrigin::kExclusive;
}

}  // namespace mayfly
