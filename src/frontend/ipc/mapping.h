#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <memory>
#include <span>

namespace mayfly::ipc {

/// Owns a shared mapping of a whole file. Child processes do not inherit it.
class Mapping {
 public:
  Mapping() = default;

  /// On failure the mapping is empty, and errno has the cause.
  Mapping(int descriptor, int protection) {
    // The preload library's `fstat` would need too much of a signal handler's stack.
    struct stat status = {};
    if (::syscall(SYS_fstat, descriptor, &status) != 0) return;
    const auto size = static_cast<size_t>(status.st_size);
    void* const address = ::mmap(nullptr, size, protection, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) return;
    ::madvise(address, size, MADV_DONTFORK);
    ::madvise(address, size, MADV_DONTDUMP);
    bytes_ = {static_cast<std::byte*>(address), Unmapper{size}};
  }

  explicit operator bool() const { return bytes_ != nullptr; }
  std::span<std::byte> get_bytes() const { return {bytes_.get(), bytes_.get_deleter().size}; }

 private:
  struct Unmapper {
    size_t size;
    void operator()(std::byte* address) const { ::munmap(address, size); }
  };

  std::unique_ptr<std::byte, Unmapper> bytes_;
};

}  // namespace mayfly::ipc
