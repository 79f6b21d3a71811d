#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "base/page_arena.h"
#include "base/units.h"

namespace mayfly {

/// The unit of checksums, allocation and reads, and the largest size of a `Buffer`.
inline constexpr uint64_t kBlockSize = kArenaPageSize;

/// A reference-counted piece of bulk data. Its creator fills it; once shared it is immutable, so
/// the transport, the store and readers pass it on without copying. Copies may be used and
/// destroyed on any thread.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer& other) noexcept : bits_(other.bits_) {
    if (bits_ != 0) get_reference_count().fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept : bits_(std::exchange(other.bits_, 0)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(bits_, other.bits_);
    return *this;
  }
  ~Buffer() {
    if (bits_ == 0) return;
    if (get_reference_count().fetch_sub(1, std::memory_order_acq_rel) == 1) free_bytes();
  }

  /// Returns `size` uninitialized bytes, 1 to `kBlockSize`. Never fails or waits: callers bound
  /// their allocations with a `CreditPool`. A full block is aligned for direct I/O. Thread-safe.
  static Buffer allocate(size_t size);

  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address shares a word with the size.
  std::byte* data() const { return reinterpret_cast<std::byte*>(bits_ >> kSizeBits); }
  size_t size() const { return static_cast<uint16_t>(bits_); }
  std::span<std::byte> get_bytes() const { return {data(), size()}; }

  /// Returns the memory that the bytes occupy, with the allocator's overhead.
  uint64_t get_footprint() const {
    if (bits_ == 0) return 0;
    return is_page() ? kBlockSize : get_heap_footprint(kHeapHeaderSize + size());
  }

 private:
  static constexpr int kSizeBits = 16;
  /// A smaller buffer lies on the heap, after its reference count.
  static constexpr size_t kMinPageBufferSize = 15 * kKiB;
  static constexpr size_t kHeapHeaderSize = 8;

  Buffer(std::byte* bytes, size_t size);

  bool is_page() const { return size() >= kMinPageBufferSize; }
  ReferenceCount& get_reference_count() const {
    return is_page() ? get_page_reference_count(data())
                     : *reinterpret_cast<ReferenceCount*>(data() - kHeapHeaderSize);
  }
  void free_bytes();

  uint64_t bits_ = 0;  ///< The address, then `kSizeBits` bits of size.
};

}  // namespace mayfly
