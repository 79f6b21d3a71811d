#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace mayfly {

inline constexpr size_t kAllocationClassCount = 256;

struct FreeBlock;

/// Passes batches of free blocks between the `AllocationCache`s of several threads. A frame or a
/// callback is allocated by one thread and freed by another, so without it each cache would only
/// fill or only drain. Its capacity is the sum of theirs. Thread-safe, and never waits.
class SharedAllocationCache {
 public:
  SharedAllocationCache() = default;
  SharedAllocationCache(const SharedAllocationCache&) = delete;
  SharedAllocationCache& operator=(const SharedAllocationCache&) = delete;
  ~SharedAllocationCache();

  size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  friend class AllocationCache;

  struct alignas(64) BatchStack {
    std::atomic<bool> is_locked = false;
    std::atomic<FreeBlock*> top = nullptr;
  };

  /// Returns false if it does not take `batch`.
  bool push_batch(size_t class_index, FreeBlock* batch);
  FreeBlock* pop_batch(size_t class_index);
  /// Frees a batch of each class in turn, so that one whose blocks nobody takes cannot fill the
  /// cache.
  void evict_batch();

  std::atomic<size_t> capacity_bytes_ = 0;
  std::atomic<size_t> next_evicted_class_ = 0;
  std::atomic<size_t> cached_bytes_ = 0;
  std::array<BatchStack, kAllocationClassCount> stacks_;
};

/// While it exists, `operator delete` on its thread keeps small blocks for the next `operator new`.
/// A request allocates hundreds of coroutine frames, and glibc's own cache holds only seven blocks
/// of each size, and none above 1 KiB. Sanitized builds keep their own operators.
class AllocationCache {
 public:
  /// It is emptied whenever it exceeds `capacity_bytes`. With 0 it has no effect.
  explicit AllocationCache(size_t capacity_bytes, SharedAllocationCache* shared = nullptr);
  AllocationCache(const AllocationCache&) = delete;
  AllocationCache& operator=(const AllocationCache&) = delete;
  ~AllocationCache();

  /// Returns a block of at least `size` bytes, or null.
  void* take_block(size_t size);

  /// Keeps or frees `block`, which comes from `malloc`.
  void return_block(void* block);

  /// As above, and faster, for the result of `operator new(size)`.
  void return_block(void* block, size_t size);

  size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  /// A full `active` list becomes the `spare` one, so that a count that varies by less than a batch
  /// causes no transfers.
  struct SizeClass {
    FreeBlock* active = nullptr;
    FreeBlock* spare = nullptr;
  };

  void push_block(size_t class_index, void* block);
  /// Passes the list to `shared_`, or frees it.
  void release_batch(size_t class_index, FreeBlock*& batch);
  void release_blocks();

  const size_t capacity_bytes_;
  SharedAllocationCache* const shared_;
  size_t cached_bytes_ = 0;
  std::array<SizeClass, kAllocationClassCount> classes_{};
};

}  // namespace mayfly
