#include "runtime/executor/allocation_cache.h"

#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include <absl/base/config.h>

namespace mayfly {
namespace {

// Class `index` has the blocks with at least `get_class_size(index)` usable bytes. These are the
// sizes of glibc, so no allocation is rounded up further.
constexpr size_t kClassStep = 16;
constexpr size_t kClassOffset = 8;

constexpr size_t get_class_size(size_t index) { return index * kClassStep + kClassOffset; }

[[gnu::tls_model("initial-exec")]] constinit thread_local AllocationCache* thread_cache = nullptr;

}  // namespace

AllocationCache::AllocationCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {
  if (capacity_bytes > 0) thread_cache = this;
}

AllocationCache::~AllocationCache() {
  thread_cache = nullptr;
  free_blocks();
}

void* AllocationCache::take_block(size_t size) {
  if (size > get_class_size(kClassCount - 1)) return nullptr;
  const size_t index = std::max<size_t>((size + kClassStep - kClassOffset - 1) / kClassStep, 1);
  FreeBlock* const block = free_lists_[index];
  if (block == nullptr) return nullptr;
  free_lists_[index] = block->next;
  cached_bytes_ -= get_class_size(index);
  return block;
}

void AllocationCache::return_block(void* block) {
  const size_t index = (::malloc_usable_size(block) - kClassOffset) / kClassStep;
  if (index == 0 || index >= kClassCount) return std::free(block);
  free_lists_[index] = new (block) FreeBlock{free_lists_[index]};
  cached_bytes_ += get_class_size(index);
  if (cached_bytes_ > capacity_bytes_) free_blocks();
}

void AllocationCache::free_blocks() {
  for (FreeBlock*& head : free_lists_) {
    while (head != nullptr) std::free(std::exchange(head, head->next));
  }
  cached_bytes_ = 0;
}

}  // namespace mayfly

#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)

// The other forms without an alignment call these.
void* operator new(size_t size) {
  void* block = mayfly::thread_cache != nullptr ? mayfly::thread_cache->take_block(size) : nullptr;
  if (block == nullptr) block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  if (mayfly::thread_cache == nullptr) return std::free(block);
  mayfly::thread_cache->return_block(block);
}

void operator delete(void* block, size_t /*size*/) noexcept { ::operator delete(block); }

#endif
