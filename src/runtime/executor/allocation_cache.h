#pragma once

#include <array>
#include <cstddef>

namespace mayfly {

/// While it exists, `operator delete` on its thread keeps small blocks for the next `operator new`.
/// A request allocates hundreds of coroutine frames, and glibc's own cache holds only seven blocks
/// of each size, and none above 1 KiB. Sanitized builds keep their own operators.
class AllocationCache {
 public:
  /// It is emptied whenever it exceeds `capacity_bytes`. With 0 it has no effect.
  explicit AllocationCache(size_t capacity_bytes);
  AllocationCache(const AllocationCache&) = delete;
  AllocationCache& operator=(const AllocationCache&) = delete;
  ~AllocationCache();

  /// Returns a block of at least `size` bytes, or null.
  void* take_block(size_t size);

  /// Keeps or frees `block`, which comes from `malloc`.
  void return_block(void* block);

  size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  static constexpr size_t kClassCount = 256;

  struct FreeBlock {
    FreeBlock* next;
  };

  void free_blocks();

  const size_t capacity_bytes_;
  size_t cached_bytes_ = 0;
  std::array<FreeBlock*, kClassCount> free_lists_{};
};

}  // namespace mayfly
