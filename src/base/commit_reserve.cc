#include "base/commit_reserve.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>
#include <utility>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr uint64_t kStrictOvercommitMode = 2;
constexpr size_t kMinRegionSize = 4 * kMiB;
constexpr size_t kMaxRegionSize = 64 * kMiB;
constexpr Duration kRetryInterval = 10ms;

/// The largest regions come from `begin`, which so stays aligned for them, and others from `end`.
struct Reserve {
  std::mutex mutex;
  std::byte* begin = nullptr;
  std::byte* end = nullptr;
  uint64_t release_bytes = 0;
  bool has_reported_exhaustion = false;
};

constinit Reserve reserve;
constinit std::atomic<bool> is_reserve_created = false;

/// Returns null on failure. The padding is never writable, and so is not committed.
std::byte* map_aligned_bytes(size_t size, size_t alignment) {
  void* const mapping = ::mmap(nullptr, size + alignment, PROT_NONE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  auto* const start = static_cast<std::byte*>(mapping);
  const size_t padding = (alignment - reinterpret_cast<uintptr_t>(start) % alignment) % alignment;
  std::byte* const bytes = start + padding;
  if (padding > 0) ::munmap(start, padding);
  ::munmap(bytes + size, alignment - padding);
  if (::mprotect(bytes, size, PROT_READ | PROT_WRITE) == 0) return bytes;
  ::munmap(bytes, size);
  return nullptr;
}

std::byte* take_reserved_region(size_t size) {
  const std::lock_guard lock(reserve.mutex);
  if (std::cmp_less(reserve.end - reserve.begin, size + reserve.release_bytes)) return nullptr;
  if (size == kMaxRegionSize) return std::exchange(reserve.begin, reserve.begin + size);
  return reserve.end -= size;
}

}  // namespace

std::optional<uint64_t> read_commit_limit() {
  uint64_t mode = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> mode;
  if (mode != kStrictOvercommitMode) return std::nullopt;
  std::ifstream statistics("/proc/meminfo");
  uint64_t limit_kib = 0;
  for (std::string word; statistics >> word;) {
    if (word == "CommitLimit:" && statistics >> limit_kib) return limit_kib * kKiB;
  }
  return std::nullopt;
}

Status create_commit_reserve(CommitReserveSize size) {
  const uint64_t total_bytes =
      divide_rounding_up(size.get_total_bytes(), kMinRegionSize) * kMinRegionSize;
  std::byte* const bytes = map_aligned_bytes(total_bytes, kMaxRegionSize);
  if (bytes == nullptr) {
    return make_error(ENOMEM,
                      "cannot commit {} MiB: vm.overcommit_memory is 2, and Committed_AS would "
                      "exceed CommitLimit in /proc/meminfo; lower --memory",
                      total_bytes / kMiB);
  }
  ::madvise(bytes, total_bytes, MADV_DONTFORK);  // A child would commit it again.
  const std::lock_guard lock(reserve.mutex);
  reserve.begin = bytes;
  reserve.end = bytes + total_bytes;
  reserve.release_bytes = size.release_bytes;
  MAYFLY_CHECK(!is_reserve_created.exchange(true));
  std::set_new_handler(recover_from_failed_allocation);
  return {};
}

bool has_commit_reserve() { return is_reserve_created; }

std::byte* map_private_region(size_t size) {
  MAYFLY_CHECK(size == kMinRegionSize || size == kMaxRegionSize);
  std::byte* region = take_reserved_region(size);
  while (region == nullptr && (region = map_aligned_bytes(size, size)) == nullptr)
    recover_from_failed_allocation();
  return region;
}

void recover_from_failed_allocation() {
  if (!has_commit_reserve()) throw std::bad_alloc();
  std::unique_lock lock(reserve.mutex);
  if (reserve.begin != reserve.end) {
    reserve.end -= kMinRegionSize;
    ::munmap(reserve.end, kMinRegionSize);
    return;
  }
  const bool was_reported = std::exchange(reserve.has_reported_exhaustion, true);
  lock.unlock();
  // The logger would allocate.
  constexpr std::string_view kMessage =
      "mayfly: the host has reached CommitLimit; waiting until a process frees memory\n";
  if (!was_reported) std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  std::this_thread::sleep_for(kRetryInterval);
}

}  // namespace mayfly
