#include "base/page_arena.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include <absl/base/config.h>
#include <absl/cleanup/cleanup.h>

#include "base/arena_populator.h"
#include "base/commit_reserve.h"
#include "base/shared_pages.h"
#include "base/spinning_mutex.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#define ASAN_UNPOISON_MEMORY_REGION(address, size)
#endif

namespace mayfly {
namespace {

static_assert(sizeof(ArenaRegion) == kArenaPageSize);

constexpr int64_t kPageBytes = kArenaPageSize;
constexpr int64_t kMinTrimBytes = kMiB;
/// A smaller heap is trimmed within 0.1 s.
constexpr int64_t kLargeHeapBytes = 256 * kMiB;
constexpr std::chrono::milliseconds kReleaseStepDuration{5};
constexpr size_t kMinBatchSize = 2;
constexpr size_t kMaxBatchSize = 64;

constexpr int64_t kHugePageBytes = 2 * kMiB;
constexpr int64_t kReserveDivisor = 8;
constexpr int64_t kMaxReserveBytes = kGiB;
/// The populator is woken for this much, so a smaller arena has no reserve.
constexpr int64_t kMinPopulationBytes = 16 * kMiB;

std::byte* map_region() {
  constexpr uint64_t kSize = ArenaRegion::kSize;
  std::byte* const region = map_private_region(kSize);
  madvise(region, kSize, MADV_HUGEPAGE);
  madvise(region, kSize, MADV_DONTDUMP);
  std::construct_at(reinterpret_cast<ArenaRegion*>(region));
  ASAN_POISON_MEMORY_REGION(region + kArenaPageSize, kSize - kArenaPageSize);
  return region;
}

std::byte* pop_page(std::deque<std::byte*>& pages) {
  std::byte* page = pages.back();
  pages.pop_back();
  return page;
}

class PageArena {
 public:
  /// Returns how many pages a thread's cache exchanges at once. A cache holds twice as many, which
  /// is a thousandth of the full arena.
  size_t get_batch_size() const {
    const int64_t full_bytes = std::max<int64_t>(arena_bytes_, tracked_limit_bytes_);
    return std::clamp<size_t>(full_bytes / kPageBytes / 2048, kMinBatchSize, kMaxBatchSize);
  }

  void take_pages(std::span<std::byte*> pages) {
    std::unique_lock lock(mutex_);
    // Two threads that fault in one huge page would each zero one.
    while (free_pages_.size() < pages.size() && get_missing_reserve_bytes() > 0)
      populate_huge_page(lock);
    const bool is_growing = free_pages_.size() < pages.size();
    // The cache pops from the back, and ascending addresses help the hardware prefetcher.
    std::generate(pages.rbegin(), pages.rend(), [this] { return take_page(); });
    if (is_populator_waiting_ && get_missing_reserve_bytes() >= kMinPopulationBytes) {
      is_populator_waiting_ = false;
      reserve_shrunk_.notify_one();
    }
    if (is_growing && is_over_limit() && has_heap_shrunk_from(heap_peak_bytes_)) {
      lock.unlock();
      // Each step frees more than a batch takes.
      if (!release_store_heap_pages()) return;
      heap_peak_bytes_ = heap_bytes_.load();
      release_heap_pages();
    }
  }

  void run_populator(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (!stop.stop_requested()) {
      if (get_missing_reserve_bytes() > 0) {
        populate_huge_page(lock);
        continue;
      }
      is_populator_waiting_ = true;
      reserve_shrunk_.wait(lock, stop, [this] { return !is_populator_waiting_; });
    }
  }

  bool trim_heap() {
    const int64_t trimmed_bytes = trimmed_heap_bytes_;
    if (trimmed_bytes >= kLargeHeapBytes && !has_heap_shrunk_from(trimmed_bytes)) return false;
    release_heap_pages();
    return true;
  }

  void return_pages(std::span<std::byte* const> pages) {
    const std::lock_guard lock(mutex_);
    free_pages_.insert(free_pages_.end(), pages.begin(), pages.end());
  }

  void track_heap_bytes(int64_t delta_bytes) {
    const int64_t heap_bytes = heap_bytes_ += delta_bytes;
    if (heap_bytes <= heap_peak_bytes_) return;
    const std::lock_guard lock(mutex_);
    while (heap_peak_bytes_ < heap_bytes) {
      heap_peak_bytes_ += kPageBytes;
      if (is_over_limit() && !free_pages_.empty()) release_free_page();
    }
  }

  void set_limits(uint64_t tracked_bytes, uint64_t untracked_bytes) {
    tracked_limit_bytes_ = static_cast<int64_t>(tracked_bytes);
    untracked_limit_bytes_ = static_cast<int64_t>(untracked_bytes);
  }

  uint64_t measure_excess_bytes(uint64_t lent_bytes) const {
    if (untracked_limit_bytes_ == 0) return 0;
    const auto resident_bytes = static_cast<int64_t>(measure_resident_bytes() + lent_bytes);
    return std::max<int64_t>(0, resident_bytes - get_tracked_bytes() - untracked_limit_bytes_);
  }

 private:
  int64_t get_tracked_bytes() const { return arena_bytes_ + heap_peak_bytes_; }
  bool is_over_limit() const { return get_tracked_bytes() > tracked_limit_bytes_; }

  bool has_heap_shrunk_from(int64_t earlier_bytes) const {
    return earlier_bytes - heap_bytes_ > std::max(kMinTrimBytes, get_tracked_bytes() / 256);
  }

  /// Released pages show that the heap competes for the memory.
  int64_t get_missing_reserve_bytes() const {
    const int64_t limit_bytes = tracked_limit_bytes_;
    if (kIsSanitized || std::cmp_less(limit_bytes, kMinPopulatedLimitBytes) ||
        !released_pages_.empty())
      return 0;
    const auto free_bytes = static_cast<int64_t>(free_pages_.size()) * kPageBytes;
    const int64_t used_bytes = arena_bytes_ - free_bytes;
    if (used_bytes < kMinPopulationBytes) return 0;
    const int64_t reserve_bytes =
        std::min({used_bytes, limit_bytes / kReserveDivisor, kMaxReserveBytes});
    const int64_t room_bytes = limit_bytes - limit_bytes / kReserveDivisor - get_tracked_bytes();
    return std::min(reserve_bytes - free_bytes, room_bytes);
  }

  /// Adds the new pages up to the next multiple of `kHugePageBytes` to the free ones. Unlocks
  /// `lock` while it faults them in.
  void populate_huge_page(auto& lock) {
    std::byte* const begin = take_new_page();
    while (ArenaRegion::get_offset(next_new_page_) % kHugePageBytes != 0) take_new_page();
    std::byte* const end = next_new_page_;
    lock.unlock();
    const int system_page_size = getpagesize();
    for (std::byte* address = begin; address < end; address += system_page_size)
      *static_cast<volatile std::byte*>(address) = {};
    lock.lock();
    // Pages that have been used come first, since they may be in a cache.
    for (std::byte* page = begin; page < end; page += kPageBytes) free_pages_.push_front(page);
  }

  void release_heap_pages() {
    trimmed_heap_bytes_ = heap_bytes_.load();
    malloc_trim(0);
  }

  std::byte* take_page() {
    if (!free_pages_.empty()) return pop_page(free_pages_);
    if (released_pages_.empty()) return take_new_page();
    arena_bytes_ += kPageBytes;
    std::byte* page = pop_page(released_pages_);
    ArenaRegion& region = ArenaRegion::from_page(page);
    if (--region.released_page_count == 0) madvise(&region, ArenaRegion::kSize, MADV_HUGEPAGE);
    return page;
  }

  std::byte* take_new_page() {
    arena_bytes_ += kPageBytes;
    if (ArenaRegion::get_offset(next_new_page_) == 0) next_new_page_ = map_region() + kPageBytes;
    return std::exchange(next_new_page_, next_new_page_ + kPageBytes);
  }

  void release_free_page() {
    std::byte* page = pop_page(free_pages_);
    ArenaRegion& region = ArenaRegion::from_page(page);
    // Otherwise khugepaged would make the page resident again, as part of a huge page.
    if (region.released_page_count++ == 0) madvise(&region, ArenaRegion::kSize, MADV_NOHUGEPAGE);
    madvise(page, kArenaPageSize, MADV_DONTNEED);
    released_pages_.push_back(page);
    arena_bytes_ -= kPageBytes;
  }

  SpinningMutex mutex_;
  std::condition_variable_any reserve_shrunk_;
  bool is_populator_waiting_ = false;
  std::deque<std::byte*> free_pages_;      ///< Resident.
  std::deque<std::byte*> released_pages_;  ///< Not resident.
  std::byte* next_new_page_ = nullptr;
  std::atomic<int64_t> arena_bytes_ = 0;  ///< Resident pages, in use or free.
  std::atomic<int64_t> heap_bytes_ = 0;
  std::atomic<int64_t> heap_peak_bytes_ =
      0;  ///< The maximum since the arena last trimmed the heap.
  std::atomic<int64_t> trimmed_heap_bytes_ = 0;  ///< `heap_bytes_` at the last trim.
  std::atomic<int64_t> tracked_limit_bytes_ = 0;
  std::atomic<int64_t> untracked_limit_bytes_ = 0;
};

PageArena& get_arena() {
  // Never destroyed, since static objects and detached threads may hold buffers at exit.
  static PageArena& arena = *new PageArena();
  return arena;
}

/// One thread's free pages. It has no destructor, so that the destructors of other thread-local
/// and static objects can still use it after `close`.
class PageCache {
 public:
  std::byte* take_page() {
    if (page_count_ == 0) {
      update_batch_size();
      page_count_ = std::max<size_t>(batch_size_, 1);
      get_arena().take_pages(std::span(pages_).first(page_count_));
    }
    return pages_[--page_count_];
  }

  void return_page(std::byte* page) {
    pages_[page_count_++] = page;
    if (page_count_ >= 2 * batch_size_) return_surplus_pages();
  }

  void close() {
    is_closed_ = true;
    return_surplus_pages();
  }

 private:
  void update_batch_size() { batch_size_ = is_closed_ ? 0 : get_arena().get_batch_size(); }

  void return_surplus_pages() {
    update_batch_size();
    if (page_count_ <= batch_size_) return;
    get_arena().return_pages(std::span(pages_).first(page_count_).subspan(batch_size_));
    page_count_ = batch_size_;
  }

  std::array<std::byte*, 2 * kMaxBatchSize> pages_{};
  size_t page_count_ = 0;
  size_t batch_size_ = 0;
  bool is_closed_ = false;
};

PageCache& get_page_cache() {
  thread_local PageCache cache;
  thread_local const absl::Cleanup close_at_thread_exit = [] { cache.close(); };
  return cache;
}

}  // namespace

std::byte* allocate_arena_page() {
  if (std::byte* shared_page = take_selected_shared_page()) return shared_page;
  std::byte* page = get_page_cache().take_page();
  ASAN_UNPOISON_MEMORY_REGION(page, kArenaPageSize);
  return page;
}

void free_arena_page(std::byte* page) {
  if (try_free_shared_page(page)) return;
  ASAN_POISON_MEMORY_REGION(page, kArenaPageSize);
  get_page_cache().return_page(page);
}

void run_arena_populator(const std::stop_token& stop) { get_arena().run_populator(stop); }

void track_heap_bytes(int64_t delta_bytes) { get_arena().track_heap_bytes(delta_bytes); }

void set_resident_limits(uint64_t tracked_bytes, uint64_t untracked_bytes) {
  get_arena().set_limits(tracked_bytes, untracked_bytes);
}

uint64_t measure_resident_bytes() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

uint64_t measure_excess_resident_bytes(uint64_t lent_bytes) {
  return kIsSanitized ? 0 : get_arena().measure_excess_bytes(lent_bytes);
}

bool release_store_heap_pages() {
  const auto deadline = std::chrono::steady_clock::now() + kReleaseStepDuration;
  while (get_store_heap().release_chunk()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
  }
  return true;
}

bool trim_heap() { return get_arena().trim_heap(); }

}  // namespace mayfly
