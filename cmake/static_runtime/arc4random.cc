// The static archives of Expat and libstdc++ refer to these functions of glibc 2.36. Defining them
// lets the programs run on glibc 2.34, the version of Enterprise Linux 9.

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>

extern "C" void arc4random_buf(void* buf, size_t size) noexcept {
  constexpr size_t kMaxEntropySize = 256;
  for (size_t offset = 0; offset < size; offset += kMaxEntropySize) {
    const size_t length = std::min(size - offset, kMaxEntropySize);
    if (::getentropy(static_cast<char*>(buf) + offset, length) != 0) std::abort();
  }
}

extern "C" uint32_t arc4random() noexcept {
  uint32_t value = 0;
  arc4random_buf(&value, sizeof value);
  return value;
}
