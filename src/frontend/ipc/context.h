#pragma once

#include "cluster/membership/membership.h"
#include "frontend/fuse/operations/client_mutations.h"
#include "frontend/fuse/operations/kernel_files.h"
#include "fs/api/file_system.h"

namespace mayfly {
class FileCache;
class Prefetcher;
class ReadMount;
}  // namespace mayfly

namespace mayfly::ipc {

/// The parts of a daemon that serve its clients.
struct Context {
  FileSystem& file_system;
  FileCache& cache;
  Prefetcher& prefetcher;
  const Membership& membership;
  KernelFiles& kernel_files;
  int block_region;  ///< A read-only descriptor of the memory of the node's `BlockTable`.
  ReadMount* read_mount = nullptr;
  ClientMutations* mutations = nullptr;  ///< Without it, all changes use the mount.
  uint64_t shared_page_bytes = 0;        ///< They precede the table in `block_region`.
};

}  // namespace mayfly::ipc
