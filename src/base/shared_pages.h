#pragma once

// A process-wide pool of pages that the daemon's clients have mapped. Replies to large reads are
// received into them, so that a client copies their bytes without another copy by the daemon. See
// journal/lent-reads.md. All functions are thread-safe.

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>

#include "base/buffer.h"
#include "base/result.h"

namespace mayfly {

/// Returns the size of the pool of a node with `MemoryBudget::readahead_bytes`. It holds the
/// readahead, and as much for the reads in progress. A node with a readahead of at most 2 MiB (1
/// GiB of memory) has no pool, since its store needs the memory.
constexpr uint64_t compute_shared_page_bytes(uint64_t readahead_bytes) {
  const uint64_t excess_bytes = readahead_bytes - std::min(readahead_bytes, 2 * kMiB);
  return std::min({2 * readahead_bytes, 4 * excess_bytes, 256 * kMiB}) / kMiB * kMiB;
}

/// Fills the pool with the pages of `region`, a shared mapping. Call it at most once, before any
/// use of the pool, which keeps a mapping of its own until the process exits.
Status create_shared_pages(std::span<std::byte> region);

/// Returns a buffer of `kBlockSize` bytes, or an empty one if the pool has no free page.
Buffer try_allocate_shared_buffer();

/// Returns the offset of `address` in the region, if it lies in the pool.
std::optional<uint32_t> find_shared_offset(const std::byte* address);

/// These are for the page arena. The first returns null outside `try_allocate_shared_buffer`, and
/// the second false for a page of the arena.
std::byte* take_selected_shared_page();
bool try_free_shared_page(std::byte* page);

}  // namespace mayfly
