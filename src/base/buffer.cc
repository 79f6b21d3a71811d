#include "base/buffer.h"

#include "base/check.h"

namespace mayfly {

Buffer::Buffer(std::byte* bytes, size_t size)
    : bits_(reinterpret_cast<uintptr_t>(bytes) << kSizeBits | size) {
  // Linux maps nothing above 48 bits unless a process asks for such an address.
  MAYFLY_CHECK(data() == bytes);
  std::construct_at(&get_reference_count(), 1);
}

Buffer Buffer::allocate(size_t size) {
  MAYFLY_CHECK(size > 0 && size <= kBlockSize);
  if (size >= kMinPageBufferSize) return {allocate_arena_page(), size};
  auto* header = static_cast<std::byte*>(allocate_stored_bytes(kHeapHeaderSize + size));
  Buffer buffer(header + kHeapHeaderSize, size);
  track_heap_bytes(static_cast<int64_t>(buffer.get_footprint()));
  return buffer;
}

void Buffer::free_bytes() {
  if (is_page()) return free_arena_page(data());
  free_stored_bytes(data() - kHeapHeaderSize, kHeapHeaderSize + size());
  track_heap_bytes(-static_cast<int64_t>(get_footprint()));
}

}  // namespace mayfly
