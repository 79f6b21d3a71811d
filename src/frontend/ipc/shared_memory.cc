#include "frontend/ipc/shared_memory.h"

#include <fcntl.h>

#include "base/commit_reserve.h"

namespace mayfly::ipc {

Result<SharedMemory> SharedMemory::create(const char* name, uint64_t size, ClientAccess access) {
  const auto make_failure = [&] {
    const int code = errno;
    return make_system_error(code, fmt::format("cannot share {} bytes as {}", size, name));
  };
  FileDescriptor descriptor(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!descriptor || ::ftruncate(descriptor.get(), static_cast<off_t>(size)) != 0 ||
      ::fcntl(descriptor.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return make_failure();
  }
  // At CommitLimit, the first access to a page would raise SIGBUS.
  if (has_commit_reserve() && ::fallocate(descriptor.get(), 0, 0, static_cast<off_t>(size)) != 0)
    return make_failure();
  Mapping mapping(descriptor.get(), PROT_READ | PROT_WRITE);
  if (!mapping) return make_failure();
  if (access == ClientAccess::kReadOnly) {
    // F_SEAL_FUTURE_WRITE would need Linux 5.1.
    const std::string path = fmt::format("/proc/self/fd/{}", descriptor.get());
    descriptor.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor) return make_failure();
  }
  return SharedMemory{std::move(descriptor), std::move(mapping)};
}

}  // namespace mayfly::ipc
