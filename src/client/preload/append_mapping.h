#pragma once

#include <sys/types.h>

namespace mayfly::preload {

/// The arguments of `mmap`.
struct MappingRequest {
  void* address = nullptr;
  size_t length = 0;
  int protection = 0;
  int flags = 0;
  int descriptor = -1;
  off_t offset = 0;
};

/// Repeats an `mmap` that has failed with ENODEV. Before Linux 6.6, FUSE refuses a shared mapping
/// of a descriptor with direct I/O, which O_RDWR | O_APPEND needs for atomic appends. So this maps
/// the file through a second descriptor. For any other descriptor it fails with ENODEV again.
void* map_append_descriptor(MappingRequest request);

}  // namespace mayfly::preload
