#include <unistd.h>

#include <cstdint>
#include <cstdlib>

/// libstdc++'s `std::random_device` refers to this function of glibc 2.36. Defining it lets the
/// programs run on glibc 2.34, the version of Enterprise Linux 9.
extern "C" uint32_t arc4random() noexcept {
  uint32_t value = 0;
  if (::getentropy(&value, sizeof value) != 0) std::abort();
  return value;
}
