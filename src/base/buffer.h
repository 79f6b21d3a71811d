#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/units.h"

namespace mayfly {

/// The unit of checksums, allocation and reads, and the largest size of a `Buffer`.
inline constexpr uint64_t kBlockSize = 16 * kKiB;

/// A reference-counted piece of bulk data. Its creator fills it; once shared it is immutable, so
/// the transport, the store and readers pass it on without copying. Copies may be used and
/// destroyed on any thread.
class Buffer {
 public:
  Buffer() = default;

  /// Returns `size` uninitialized bytes, 1 to `kBlockSize`. Never fails or waits: callers bound
  /// their allocations with a `CreditPool`. Thread-safe.
  static Buffer allocate(size_t size) {
    Buffer buffer;
    buffer.bytes_ = std::make_shared<std::byte[]>(size);
    buffer.size_ = size;
    return buffer;
  }

  std::byte* data() const { return bytes_.get(); }
  size_t size() const { return size_; }
  std::span<std::byte> get_bytes() const { return {data(), size()}; }

 private:
  std::shared_ptr<std::byte[]> bytes_;
  size_t size_ = 0;
};

}  // namespace mayfly
