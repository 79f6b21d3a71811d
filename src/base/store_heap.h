#pragma once

// The heap for stored records, the block index and small buffers, which can reach most of
// `--memory`. `malloc_trim` blocks all allocation for a time that grows with its heap, which would
// cost a large node its lease. This heap returns memory in short steps, outside its mutex.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "base/units.h"

namespace mayfly {

/// Returns the memory that an allocation of `size` bytes takes, here and in glibc's allocator.
constexpr uint64_t get_heap_footprint(uint64_t size) {
  return std::max<uint64_t>(32, divide_rounding_up(size + 8, 16) * 16);
}

/// A best-fit allocator with boundary tags. Invariant: no two free chunks are adjacent.
/// Thread-safe.
class StoreHeap {
 public:
  static constexpr size_t kMaxAllocationSize = kMiB;

  StoreHeap() = default;
  StoreHeap(const StoreHeap&) = delete;
  StoreHeap& operator=(const StoreHeap&) = delete;
  ~StoreHeap();

  /// Returns `size` uninitialized bytes, at most `kMaxAllocationSize`, that are aligned to 16.
  void* allocate_bytes(size_t size);
  void free_bytes(void* bytes);

  /// Returns the pages of one free chunk, of at most 4 MiB, to the kernel. Returns false if no free
  /// chunk has a resident page left.
  bool release_chunk();

  /// Returns the total size of the allocated chunks.
  uint64_t get_used_bytes() const;

 private:
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  /// The start of a chunk. An allocation overwrites the hooks, and the last 8
  /// bytes of a free chunk repeat its size.
  struct Chunk {
    uint32_t size;
    bool is_free;
    bool follows_free_chunk;
    Hook bin_hook;
    Hook resident_hook;  ///< Exists only in a chunk that is large enough to contain a page.
  };

  template <Hook Chunk::* hook>
  using ChunkList = boost::intrusive::list<Chunk, boost::intrusive::member_hook<Chunk, Hook, hook>,
                                           boost::intrusive::constant_time_size<false>>;

  /// One bin for each size below 16 KiB, and then one for each power of two.
  static constexpr size_t kBinCount = 1024 + 64;

  Chunk* find_free_chunk(size_t size);
  void add_region();
  void link_chunk(std::byte* start, size_t size, bool is_resident);
  /// Marks `chunk` as allocated, and returns whether it may have had resident pages.
  bool unlink_chunk(Chunk& chunk);
  void merge_chunk(Chunk& chunk, bool is_resident);

  mutable std::mutex mutex_;
  std::array<ChunkList<&Chunk::bin_hook>, kBinCount> bins_;
  std::array<uint64_t, kBinCount / 64> occupied_bins_{};  ///< A bit for each bin.
  ChunkList<&Chunk::resident_hook> resident_chunks_;
  std::vector<std::byte*> regions_;
  uint64_t used_bytes_ = 0;
};

/// Returns the heap of the process.
StoreHeap& get_store_heap();

/// These use that heap, unless `size` is too large for it or a sanitizer checks the allocations.
void* allocate_stored_bytes(size_t size);
void free_stored_bytes(void* bytes, size_t size);

template <typename T>
struct StoreAllocator {
  using value_type = T;

  StoreAllocator() = default;
  template <typename Other>
  StoreAllocator(const StoreAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_stored_bytes(count * sizeof(T))); }
  void deallocate(T* elements, size_t count) { free_stored_bytes(elements, count * sizeof(T)); }

  friend bool operator==(StoreAllocator, StoreAllocator) = default;
};

}  // namespace mayfly
