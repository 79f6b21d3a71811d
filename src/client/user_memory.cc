#include "client/user_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <cstdint>

namespace mayfly::client {
namespace {

bool populate_pages(const void* address, size_t length, int advice) {
  if (length == 0 || address == nullptr) return length == 0;
  const int saved_errno = errno;
  const auto begin = std::bit_cast<uintptr_t>(address);
  const size_t page_offset = begin % ::getpagesize();
  // With a length of 0, `madvise` fails only if the kernel does not know `advice`.
  const bool may_be_valid =
      ::madvise(std::bit_cast<void*>(begin - page_offset), page_offset + length, advice) == 0 ||
      ::madvise(nullptr, 0, advice) != 0;
  errno = saved_errno;
  return may_be_valid;
}

}  // namespace

bool is_memory_readable(const void* address, size_t length) {
  return populate_pages(address, length, MADV_POPULATE_READ);
}

bool is_memory_writable(void* address, size_t length) {
  return populate_pages(address, length, MADV_POPULATE_WRITE);
}

}  // namespace mayfly::client
