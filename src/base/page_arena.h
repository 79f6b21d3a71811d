#pragma once

// The process-wide arena of pages for bulk data, and the balance between it and the heap.
//
// Freed memory stays resident, since a page fault costs ten times a copy. Neither the arena nor
// the heap can reuse what the other has freed, so when one grows, the other returns free memory to
// the kernel. All functions are thread-safe.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include <absl/base/config.h>

#include "base/store_heap.h"
#include "base/units.h"

namespace mayfly {

inline constexpr uint64_t kArenaPageSize = 16 * kKiB;

/// Whether a sanitizer replaces the heap and adds its shadow memory to the resident set.
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

using ReferenceCount = std::atomic<uint32_t>;

/// The first page of one of the arena's mappings, which are aligned to their size.
struct ArenaRegion {
  static constexpr uint64_t kSize = 64 * kMiB;

  static uint64_t get_offset(const std::byte* page) {
    return reinterpret_cast<uintptr_t>(page) % kSize;
  }
  static ArenaRegion& from_page(std::byte* page) {
    return *reinterpret_cast<ArenaRegion*>(page - get_offset(page));
  }

  uint32_t released_page_count = 0;  ///< Pages that were returned to the kernel.
  std::array<ReferenceCount, kSize / kArenaPageSize - 1> reference_counts;
};

/// Returns `kArenaPageSize` uninitialized bytes that are aligned to that size.
std::byte* allocate_arena_page();
void free_arena_page(std::byte* page);

/// Returns a counter that belongs to the owner of `page`.
inline ReferenceCount& get_page_reference_count(std::byte* page) {
  return ArenaRegion::from_page(page)
      .reference_counts[ArenaRegion::get_offset(page) / kArenaPageSize - 1];
}

/// Reports a change in the heap memory that holds small buffers or stored metadata.
void track_heap_bytes(int64_t delta_bytes);

/// Lets the arena and the tracked heap together keep `tracked_bytes` resident before either returns
/// memory (by default 0), and declares that the rest of the process should need `untracked_bytes`.
void set_resident_limits(uint64_t tracked_bytes, uint64_t untracked_bytes);

/// Returns the resident set size of the process, or 0 if /proc is not mounted.
uint64_t measure_resident_bytes();

/// Returns how far the untracked resident memory exceeds its limit, or 0 if none was set. It
/// includes free heap memory that shares its pages with live allocations. `lent_bytes` of the limit
/// hold tracked memory for the time being.
uint64_t measure_excess_resident_bytes(uint64_t lent_bytes);

/// Returns free pages of the `StoreHeap` to the kernel for a few milliseconds. Returns whether none
/// are left.
bool release_store_heap_pages();

/// Returns the free pages of glibc's heap to the kernel, unless the tracked heap is large and has
/// hardly shrunk since the last trim. Returns whether it did. A trim blocks `malloc`, so that heap
/// must not grow with the stored data.
bool trim_heap();

}  // namespace mayfly
