#include "fuse/overflow_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/file_descriptor.h"

namespace mayfly {

Result<std::shared_ptr<std::byte>> create_overflow_buffer(size_t size) {
  constexpr std::string_view kContext = "cannot create a request buffer in /tmp";
  // Not TMPDIR, which a job may point into the mount itself.
  const FileDescriptor file(::open("/tmp", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file) return make_system_error(errno, kContext);
  if (const int code = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size))) {
    return make_system_error(code, kContext);
  }
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, kContext);
  return std::shared_ptr<std::byte>(static_cast<std::byte*>(address),
                                    [size](std::byte* buffer) { ::munmap(buffer, size); });
}

void release_resident_pages(std::byte* buffer, size_t size) {
  ::madvise(buffer, size, MADV_DONTNEED);
}

}  // namespace mayfly
