#include "client/library/user_memory.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cerrno>
#include <cstdint>
#include <utility>

namespace mayfly::client {
namespace {

constexpr size_t kMinPageSize = 4096;

size_t get_page_offset(const void* address) {
  return std::bit_cast<uintptr_t>(address) % kMinPageSize;
}

/// Replaces `advice` before Linux 5.14. Both futex operations access a word without changing it.
bool probe_pages(uintptr_t begin, size_t length, int advice) {
  constexpr int kAddZero = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 1234);
  uint32_t unused = 0;
  if (begin + length < begin) return false;
  for (uintptr_t address = begin - begin % sizeof(unused); address < begin + length;
       address += ::getpagesize() - address % ::getpagesize()) {
    const long result =
        advice == MADV_POPULATE_WRITE
            ? ::syscall(SYS_futex, &unused, FUTEX_WAKE_OP_PRIVATE, 0, 0L, address, kAddZero)
            : ::syscall(SYS_futex, address, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unused, 0);
    if (result < 0 && errno == EFAULT) return false;
  }
  return true;
}

bool populate_pages(const void* address, size_t length, int advice) {
  if (length == 0 || address == nullptr) return length == 0;
  const int saved_errno = errno;
  const auto begin = std::bit_cast<uintptr_t>(address);
  const size_t page_offset = begin % ::getpagesize();
  static constinit std::atomic<bool> lacks_advice = false;
  bool may_be_valid = !lacks_advice && ::madvise(std::bit_cast<void*>(begin - page_offset),
                                                 page_offset + length, advice) == 0;
  // With a length of 0, `madvise` fails only if the kernel does not know `advice`.
  if (!may_be_valid && (lacks_advice || ::madvise(nullptr, 0, advice) != 0)) {
    lacks_advice = true;
    may_be_valid = probe_pages(begin, length, advice);
  }
  errno = saved_errno;
  return may_be_valid;
}

}  // namespace

bool is_memory_readable(const void* address, size_t length) {
  if (length > 0 && address != nullptr && length <= kMinPageSize - get_page_offset(address)) {
    // This call reads the set before it refuses the operation, in a quarter of the time.
    constexpr long kInvalidOperation = -1;
    const uintptr_t set = std::bit_cast<uintptr_t>(address) & ~uintptr_t{7};
    const int saved_errno = errno;
    ::syscall(SYS_rt_sigprocmask, kInvalidOperation, set, nullptr, sizeof(uint64_t));
    return std::exchange(errno, saved_errno) != EFAULT && set != 0;
  }
  return populate_pages(address, length, MADV_POPULATE_READ);
}

bool is_memory_writable(void* address, size_t length) {
  return populate_pages(address, length, MADV_POPULATE_WRITE);
}

bool try_overwrite_memory(void* address, size_t length) {
  if (address == nullptr) return false;
  const int saved_errno = errno;
  // It stores an `unsigned` at each of two addresses.
  const long result =
      ::syscall(SYS_getcpu, address, std::bit_cast<uintptr_t>(address) + length - sizeof(unsigned));
  errno = saved_errno;
  return result == 0;
}

}  // namespace mayfly::client
