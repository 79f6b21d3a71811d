#pragma once

#include <sys/types.h>

#include "client/preload/mapping_reports.h"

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

/// Returns false if an earlier definition of `mmap` makes the system call itself, as that of
/// tcmalloc does. It keeps errno.
bool is_mmap_intercepted();

/// Precedes a `munmap`. It keeps errno.
void prepare_unmapping(const void* address, size_t length);

/// Returns `unmap()`, which is the `munmap` of the range.
auto run_unmapping(const void* address, size_t length, auto unmap) {
  const MappingWithdrawal withdrawal(address, length);
  prepare_unmapping(address, length);
  return unmap();
}

/// Follows an `mprotect`, and returns its `result`. It keeps errno.
long finish_protection_change(long result, const void* address, size_t length, int protection);

/// Precedes the end of the process. It keeps errno.
void prepare_exit();

/// Serves `syscall(SYS_mmap, ...)`, with which UCX replaces libc's function.
long map_with_system_call(const MappingRequest& request);

}  // namespace mayfly::preload
