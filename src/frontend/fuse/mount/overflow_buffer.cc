#include "frontend/fuse/mount/overflow_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/file_descriptor.h"

namespace mayfly {

Result<std::shared_ptr<std::byte>> create_overflow_buffer(size_t size) {
  // Not TMPDIR, which a job may point into the mount itself.
  FileDescriptor file(::open("/tmp", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file && ::posix_fallocate(file.get(), 0, static_cast<off_t>(size)) != 0) file.reset();
  const int flags = MAP_SHARED | (file ? 0 : MAP_ANONYMOUS);
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot create a request buffer");
  return std::shared_ptr<std::byte>(static_cast<std::byte*>(address),
                                    [size](std::byte* buffer) { ::munmap(buffer, size); });
}

void release_resident_pages(std::byte* buffer, size_t size) {
  ::madvise(buffer, size, MADV_DONTNEED);
}

}  // namespace mayfly
