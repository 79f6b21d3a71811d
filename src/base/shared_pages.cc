#include "base/shared_pages.h"

#include <sys/mman.h>

#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/spinning_mutex.h"

namespace mayfly {
namespace {

struct SharedPagePool {
  SpinningMutex mutex;
  std::vector<std::byte*> free_pages;  ///< A stack, which keeps the pages in use few and cached.
};

// The pool is never destroyed, since detached threads may hold buffers at exit.
SharedPagePool* shared_pool = nullptr;
uintptr_t shared_begin = 0;
uintptr_t shared_size = 0;

thread_local std::byte* selected_shared_page = nullptr;

}  // namespace

// A page finds its reference count by its address, so the pool has the arena's alignment.
Status create_shared_pages(std::span<std::byte> region) {
  MAYFLY_CHECK(shared_pool == nullptr && region.size() % kArenaPageSize == 0);
  if (region.empty()) return {};
  constexpr uint64_t kAlignment = ArenaRegion::kSize;
  void* const reservation = ::mmap(nullptr, region.size() + kAlignment, PROT_NONE,
                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reservation == MAP_FAILED) return make_system_error(errno, "cannot map the shared pages");
  auto* const start = static_cast<std::byte*>(reservation);
  const uint64_t padding = (kAlignment - ArenaRegion::get_offset(start)) % kAlignment;
  std::byte* const pages = start + padding;
  // With an old size of 0, it duplicates the mapping.
  if (::mremap(region.data(), 0, region.size(), MREMAP_MAYMOVE | MREMAP_FIXED, pages) != pages)
    return make_system_error(errno, "cannot map the shared pages");
  if (padding > 0) ::munmap(start, padding);
  ::munmap(pages + region.size(), kAlignment - padding);
  shared_pool = new SharedPagePool();
  for (uint64_t offset = region.size(); offset > 0;) {
    offset -= kArenaPageSize;
    if (offset % kAlignment != 0) shared_pool->free_pages.push_back(pages + offset);
  }
  shared_begin = reinterpret_cast<uintptr_t>(pages);
  shared_size = region.size();
  return {};
}

Buffer try_allocate_shared_buffer() {
  if (shared_pool == nullptr) return {};
  {
    const std::lock_guard lock(shared_pool->mutex);
    if (shared_pool->free_pages.empty()) return {};
    selected_shared_page = shared_pool->free_pages.back();
    shared_pool->free_pages.pop_back();
  }
  return Buffer::allocate(kBlockSize);
}

std::optional<uint32_t> find_shared_offset(const std::byte* address) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(address) - shared_begin;
  return offset < shared_size ? std::optional(static_cast<uint32_t>(offset)) : std::nullopt;
}

std::byte* take_selected_shared_page() { return std::exchange(selected_shared_page, nullptr); }

bool try_free_shared_page(std::byte* page) {
  if (!find_shared_offset(page)) return false;
  const std::lock_guard lock(shared_pool->mutex);
  shared_pool->free_pages.push_back(page);
  return true;
}

}  // namespace mayfly
