#pragma once

// With vm.overcommit_memory=2, an allocation fails once the host's processes together have reached
// CommitLimit. The workers would bring that about on all nodes at once, so a daemon commits its
// memory in advance. All functions are thread-safe. See journal/strict-overcommit.md.

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/result.h"

namespace mayfly {

/// Returns CommitLimit in bytes, if the kernel enforces it.
std::optional<uint64_t> read_commit_limit();

struct CommitReserveSize {
  uint64_t region_bytes = 0;   ///< For `map_private_region`.
  uint64_t release_bytes = 0;  ///< Only for `recover_from_failed_allocation`.

  uint64_t get_total_bytes() const { return region_bytes + release_bytes; }
};

/// Commits `size` without making it resident, and installs the new-handler. Call it at most once.
/// The process must not use regions of the reserve after a `fork`.
Status create_commit_reserve(CommitReserveSize size);

bool has_commit_reserve();

/// Returns `size` zero bytes that are aligned to `size`, which is 4 or 64 MiB.
std::byte* map_private_region(size_t size);

/// Call it before repeating a failed allocation. It returns a part of the reserve to the kernel, or
/// sleeps briefly if none is left. Throws `std::bad_alloc` unless `has_commit_reserve()`.
void recover_from_failed_allocation();

}  // namespace mayfly
