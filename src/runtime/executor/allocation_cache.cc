#include "runtime/executor/allocation_cache.h"

#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include <absl/base/config.h>

#include "base/commit_reserve.h"
#include "base/units.h"

namespace mayfly {

/// A *batch* is a list of these.
struct FreeBlock {
  FreeBlock* next;
  size_t list_bytes;      ///< Of this block and all that follow it.
  FreeBlock* next_batch;  ///< Only in a `SharedAllocationCache`.
};

namespace {

// Class `index` has the blocks with at least `get_class_size(index)` usable bytes. These are the
// sizes of glibc, so no allocation is rounded up further.
constexpr size_t kClassStep = 16;
constexpr size_t kClassOffset = 8;

constexpr size_t get_class_size(size_t index) { return index * kClassStep + kClassOffset; }

constexpr size_t kMaxCachedSize = get_class_size(kAllocationClassCount - 1);
static_assert(sizeof(FreeBlock) <= get_class_size(1));

constexpr size_t get_class_index(size_t size) {
  return std::max<size_t>((size + kClassStep - kClassOffset - 1) / kClassStep, 1);
}

constexpr size_t kMaxBatchBlockCount = 32;
constexpr size_t kMaxBatchBytes = 16 * kKiB;

void free_batch(FreeBlock* batch) {
  while (batch != nullptr) std::free(std::exchange(batch, batch->next));
}

[[gnu::tls_model("initial-exec")]] constinit thread_local AllocationCache* thread_cache = nullptr;

}  // namespace

SharedAllocationCache::~SharedAllocationCache() {
  for (size_t index = 0; index < kAllocationClassCount; ++index) {
    while (FreeBlock* const batch = pop_batch(index)) free_batch(batch);
  }
}

bool SharedAllocationCache::push_batch(size_t class_index, FreeBlock* batch) {
  BatchStack& stack = stacks_[class_index];
  const size_t bytes = batch->list_bytes;
  const bool is_full = cached_bytes_.fetch_add(bytes) + bytes > capacity_bytes_;
  if (is_full || stack.is_locked.exchange(true, std::memory_order_acquire)) {
    cached_bytes_ -= bytes;
    if (is_full) evict_batch();
    return false;
  }
  batch->next_batch = stack.top.load(std::memory_order_relaxed);
  stack.top.store(batch, std::memory_order_relaxed);
  stack.is_locked.store(false, std::memory_order_release);
  return true;
}

FreeBlock* SharedAllocationCache::pop_batch(size_t class_index) {
  BatchStack& stack = stacks_[class_index];
  if (stack.top.load(std::memory_order_relaxed) == nullptr ||
      stack.is_locked.exchange(true, std::memory_order_acquire)) {
    return nullptr;
  }
  FreeBlock* const batch = stack.top.load(std::memory_order_relaxed);
  if (batch != nullptr) stack.top.store(batch->next_batch, std::memory_order_relaxed);
  stack.is_locked.store(false, std::memory_order_release);
  if (batch != nullptr) cached_bytes_ -= batch->list_bytes;
  return batch;
}

void SharedAllocationCache::evict_batch() {
  const size_t first_index = next_evicted_class_;
  for (size_t index = first_index; index < first_index + kAllocationClassCount; ++index) {
    if (FreeBlock* const batch = pop_batch(index % kAllocationClassCount)) {
      next_evicted_class_ = index + 1;
      return free_batch(batch);
    }
  }
}

AllocationCache::AllocationCache(size_t capacity_bytes, SharedAllocationCache* shared)
    : capacity_bytes_(capacity_bytes), shared_(shared) {
  if (capacity_bytes > 0) thread_cache = this;
  if (shared_ != nullptr) shared_->capacity_bytes_ += capacity_bytes;
}

AllocationCache::~AllocationCache() {
  thread_cache = nullptr;
  if (shared_ != nullptr) shared_->capacity_bytes_ -= capacity_bytes_;
  release_blocks();
}

void* AllocationCache::take_block(size_t size) {
  if (size > kMaxCachedSize) return nullptr;
  const size_t index = get_class_index(size);
  auto& [active, spare] = classes_[index];
  if (active == nullptr) active = std::exchange(spare, nullptr);
  if (active == nullptr) {
    if (shared_ == nullptr || cached_bytes_ >= capacity_bytes_) return nullptr;
    active = shared_->pop_batch(index);
    if (active == nullptr) return nullptr;
    cached_bytes_ += active->list_bytes;
  }
  FreeBlock* const block = std::exchange(active, active->next);
  __builtin_prefetch(active, /*rw=*/1);  // It may be in another core's cache.
  cached_bytes_ -= get_class_size(index);
  return block;
}

void AllocationCache::return_block(void* block) {
  const size_t index = (::malloc_usable_size(block) - kClassOffset) / kClassStep;
  if (index == 0 || index >= kAllocationClassCount) return std::free(block);
  push_block(index, block);
}

void AllocationCache::return_block(void* block, size_t size) {
  if (block == nullptr || size > kMaxCachedSize) return std::free(block);
  push_block(get_class_index(size), block);
}

void AllocationCache::push_block(size_t class_index, void* block) {
  auto& [active, spare] = classes_[class_index];
  const size_t size = get_class_size(class_index);
  const size_t list_bytes = size + (active != nullptr ? active->list_bytes : 0);
  active = new (block) FreeBlock{active, list_bytes};
  cached_bytes_ += size;
  if (shared_ != nullptr && list_bytes >= std::min(kMaxBatchBytes, kMaxBatchBlockCount * size)) {
    release_batch(class_index, spare);
    spare = std::exchange(active, nullptr);
  }
  if (cached_bytes_ > capacity_bytes_) release_blocks();
}

void AllocationCache::release_batch(size_t class_index, FreeBlock*& batch) {
  if (batch == nullptr) return;
  cached_bytes_ -= batch->list_bytes;
  if (shared_ == nullptr || !shared_->push_batch(class_index, batch)) free_batch(batch);
  batch = nullptr;
}

void AllocationCache::release_blocks() {
  for (size_t index = 0; index < kAllocationClassCount; ++index) {
    release_batch(index, classes_[index].spare);
    release_batch(index, classes_[index].active);
  }
}

}  // namespace mayfly

#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)

// The other forms without an alignment call these.
void* operator new(size_t size) {
  void* block = mayfly::thread_cache != nullptr ? mayfly::thread_cache->take_block(size) : nullptr;
  if (block != nullptr) return block;
  // Whichever thread frees the block takes it for one of the whole size of its class.
  if (size <= mayfly::kMaxCachedSize) size = mayfly::get_class_size(mayfly::get_class_index(size));
  while ((block = std::malloc(size)) == nullptr) mayfly::recover_from_failed_allocation();
  return block;
}

void operator delete(void* block) noexcept {
  if (mayfly::thread_cache == nullptr) return std::free(block);
  mayfly::thread_cache->return_block(block);
}

void operator delete(void* block, size_t size) noexcept {
  if (mayfly::thread_cache == nullptr) return std::free(block);
  mayfly::thread_cache->return_block(block, size);
}

#endif
