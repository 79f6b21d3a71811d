#include "base/store_heap.h"

#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/commit_reserve.h"
#include "base/page_arena.h"
#include "base/spinning_mutex.h"

namespace mayfly {
namespace {

constexpr size_t kRegionSize = 4 * kMiB;
constexpr size_t kHeaderSize = 8;
constexpr size_t kFooterSize = sizeof(uint64_t);
constexpr size_t kAlignment = 16;
constexpr size_t kMinChunkSize = get_heap_footprint(0);
/// No smaller chunk contains a page.
constexpr size_t kMinReleasedSize = 4 * kKiB;
constexpr size_t kExactBinLimit = 16 * kKiB;

size_t get_bin_index(size_t size) {
  return size < kExactBinLimit ? size / kAlignment
                               : kExactBinLimit / kAlignment + std::bit_width(size);
}

template <typename Chunk>
std::byte* get_start(Chunk& chunk) {
  return reinterpret_cast<std::byte*>(&chunk);
}

template <typename Chunk>
Chunk& get_next_chunk(Chunk& chunk) {
  return *reinterpret_cast<Chunk*>(get_start(chunk) + chunk.size);
}

/// Returns the whole pages from `begin` to `end` to the kernel.
void release_pages(std::byte* begin, std::byte* end) {
  static const auto page_size = static_cast<size_t>(getpagesize());
  void* first_page = begin;
  size_t length = end - begin;
  if (std::align(page_size, page_size, first_page, length) == nullptr) return;
  madvise(first_page, length - length % page_size, MADV_DONTNEED);
}

bool uses_store_heap(size_t size) { return !kIsSanitized && size <= StoreHeap::kMaxAllocationSize; }

/// I/O threads allocate small buffers beside the server partition, which a sleep would stall.
std::unique_lock<std::mutex> lock_after_spinning(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::defer_lock);
  if (!spin_until([&] { return lock.try_lock(); })) lock.lock();
  return lock;
}

}  // namespace

StoreHeap::~StoreHeap() {
  for (auto& bin : bins_) bin.clear();
  resident_chunks_.clear();
  for (std::byte* region : regions_) munmap(region, kRegionSize);
}

void* StoreHeap::allocate_bytes(size_t size) {
  MAYFLY_CHECK(size <= kMaxAllocationSize);
  const size_t chunk_size = get_heap_footprint(size);
  const std::unique_lock lock = lock_after_spinning(mutex_);
  Chunk* chunk = nullptr;
  while ((chunk = find_free_chunk(chunk_size)) == nullptr) add_region();
  const bool is_resident = unlink_chunk(*chunk);
  if (chunk->size - chunk_size >= kMinChunkSize) {
    link_chunk(get_start(*chunk) + chunk_size, chunk->size - chunk_size, is_resident);
    chunk->size = chunk_size;
  }
  used_bytes_ += chunk->size;
  return get_start(*chunk) + kHeaderSize;
}

void StoreHeap::free_bytes(void* bytes) {
  static_assert(offsetof(Chunk, bin_hook) == kHeaderSize);
  auto& chunk = *reinterpret_cast<Chunk*>(static_cast<std::byte*>(bytes) - kHeaderSize);
  const std::unique_lock lock = lock_after_spinning(mutex_);
  MAYFLY_CHECK(!chunk.is_free);
  used_bytes_ -= chunk.size;
  merge_chunk(chunk, /*is_resident=*/true);
}

bool StoreHeap::release_chunk() {
  std::unique_lock lock(mutex_);
  if (resident_chunks_.empty()) return false;
  Chunk& chunk = resident_chunks_.front();
  unlink_chunk(chunk);
  std::byte* const end = get_start(chunk) + chunk.size;
  lock.unlock();
  release_pages(get_start(chunk) + sizeof(Chunk), end - kFooterSize);
  lock.lock();
  merge_chunk(chunk, /*is_resident=*/false);
  return true;
}

uint64_t StoreHeap::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

StoreHeap::Chunk* StoreHeap::find_free_chunk(size_t size) {
  // A bin of several sizes may hold smaller chunks.
  const size_t first_index = get_bin_index(size) + (size < kExactBinLimit ? 0 : 1);
  uint64_t mask = ~uint64_t{0} << (first_index % 64);
  for (size_t word = first_index / 64; word < occupied_bins_.size(); ++word) {
    const uint64_t bits = occupied_bins_[word] & std::exchange(mask, ~uint64_t{0});
    if (bits != 0) return &bins_[word * 64 + std::countr_zero(bits)].front();
  }
  return nullptr;
}

void StoreHeap::add_region() {
  std::byte* const region = regions_.emplace_back(map_private_region(kRegionSize));
  // Otherwise khugepaged would make released pages resident again.
  madvise(region, kRegionSize, MADV_NOHUGEPAGE);
  // The zeros at the region's end are the header of an allocated chunk.
  link_chunk(region + kAlignment - kHeaderSize, kRegionSize - kAlignment, /*is_resident=*/false);
}

void StoreHeap::link_chunk(std::byte* start, size_t size, bool is_resident) {
  auto& chunk = *reinterpret_cast<Chunk*>(start);
  chunk.size = size;
  chunk.is_free = true;
  chunk.follows_free_chunk = false;
  const uint64_t footer = size;
  std::memcpy(start + size - kFooterSize, &footer, kFooterSize);
  get_next_chunk(chunk).follows_free_chunk = true;
  const size_t index = get_bin_index(size);
  std::construct_at(&chunk.bin_hook);
  // Resident chunks are used first, or brief allocations would touch every released page again.
  bins_[index].insert(is_resident ? bins_[index].begin() : bins_[index].end(), chunk);
  occupied_bins_[index / 64] |= uint64_t{1} << (index % 64);
  if (size < kMinReleasedSize) return;
  std::construct_at(&chunk.resident_hook);
  if (is_resident) resident_chunks_.push_back(chunk);
}

bool StoreHeap::unlink_chunk(Chunk& chunk) {
  chunk.is_free = false;
  get_next_chunk(chunk).follows_free_chunk = false;
  chunk.bin_hook.unlink();
  const size_t index = get_bin_index(chunk.size);
  if (bins_[index].empty()) occupied_bins_[index / 64] &= ~(uint64_t{1} << (index % 64));
  if (chunk.size < kMinReleasedSize) return true;
  const bool is_resident = chunk.resident_hook.is_linked();
  chunk.resident_hook.unlink();
  return is_resident;
}

void StoreHeap::merge_chunk(Chunk& chunk, bool is_resident) {
  std::byte* start = get_start(chunk);
  size_t size = chunk.size;
  if (Chunk& next = get_next_chunk(chunk); next.is_free) {
    unlink_chunk(next);
    size += next.size;
  }
  if (chunk.follows_free_chunk) {
    uint64_t previous_size = 0;
    std::memcpy(&previous_size, start - kFooterSize, kFooterSize);
    start -= previous_size;
    size += previous_size;
    unlink_chunk(*reinterpret_cast<Chunk*>(start));
  }
  // At least the page at the boundary between two merged chunks is resident.
  const bool has_merged = size != chunk.size;
  chunk.is_free = true;  // So that a second free is detected.
  link_chunk(start, size, is_resident || has_merged);
}

StoreHeap& get_store_heap() {
  // Never destroyed, since static objects and detached threads may hold buffers at exit.
  static StoreHeap& heap = *new StoreHeap();
  return heap;
}

void* allocate_stored_bytes(size_t size) {
  return uses_store_heap(size) ? get_store_heap().allocate_bytes(size) : ::operator new(size);
}

void free_stored_bytes(void* bytes, size_t size) {
  if (uses_store_heap(size)) return get_store_heap().free_bytes(bytes);
  ::operator delete(bytes);
}

}  // namespace mayfly
