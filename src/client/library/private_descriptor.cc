#include "client/library/private_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <span>

namespace mayfly::client {
namespace {

/// Above the numbers that programs expect to be free, and within the kernel's initial table of 64,
/// whose growth waits for an RCU grace period in a process with threads.
constexpr int kMinNumber = 48;

struct Registry {
  Mutex mutex;
  std::atomic<size_t> count = 0;
  std::array<PrivateDescriptor, 128> descriptors;

  std::span<PrivateDescriptor> get_descriptors() { return {descriptors.data(), count}; }
};

constinit Registry registry;

}  // namespace

std::optional<InodeIdentity> identify_path(int directory, const char* path, int flags) {
  struct statx status = {};
  flags |= AT_STATX_DONT_SYNC;
  // The preload library's `statx` would hide the device of a read mount.
  if (::syscall(SYS_statx, directory, path, flags, STATX_TYPE | STATX_INO, &status) != 0) return {};
  return InodeIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
                       static_cast<mode_t>(status.stx_mode & S_IFMT)};
}

std::optional<InodeIdentity> identify_descriptor(int descriptor) {
  return identify_path(descriptor, "", AT_EMPTY_PATH);
}

PrivateDescriptor* PrivateDescriptor::create(FileDescriptor descriptor) {
  const std::lock_guard lock(registry.mutex);
  FileDescriptor moved(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, kMinNumber));
  const std::optional<InodeIdentity> identity = identify_descriptor(moved.get());
  if (!identity || registry.count == registry.descriptors.size()) return nullptr;
  PrivateDescriptor& created = registry.descriptors[registry.count];
  created.identity_ = *identity;
  created.number_ = moved.release();
  ++registry.count;
  return &created;
}

std::optional<int> PrivateDescriptor::find_next(int minimum) {
  std::optional<int> lowest;
  for (const PrivateDescriptor& descriptor : registry.get_descriptors()) {
    const int number = descriptor.number_;
    if (number >= std::max(minimum, kMinNumber) && number <= lowest.value_or(number)) {
      lowest = number;
    }
  }
  return lowest;
}

bool PrivateDescriptor::release_number(int descriptor) {
  for (PrivateDescriptor& candidate : registry.get_descriptors()) {
    if (candidate.number_ != descriptor) continue;
    const std::lock_guard lock(candidate.mutex_);
    if (descriptor < 0 || candidate.get_verified_number() != descriptor) continue;
    const int number = ::fcntl(descriptor, F_DUPFD_CLOEXEC, kMinNumber);
    if (number < 0) return false;
    candidate.number_ = number;
  }
  return true;
}

void PrivateDescriptor::close_inherited() {
  for (PrivateDescriptor& descriptor : registry.get_descriptors()) {
    ::close(descriptor.get_verified_number());
  }
  std::construct_at(&registry);
}

bool PrivateDescriptor::replace_file(FileDescriptor descriptor) {
  const std::lock_guard lock(mutex_);
  const std::optional<InodeIdentity> identity = identify_descriptor(descriptor.get());
  if (!identity) return false;
  const int previous = get_verified_number();
  const int number = previous >= 0 ? ::dup3(descriptor.get(), previous, O_CLOEXEC)
                                   : ::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, kMinNumber);
  if (number < 0) return false;
  identity_ = *identity;
  number_ = number;
  return true;
}

int PrivateDescriptor::get_verified_number() {
  if (identify_descriptor(number_) != identity_) number_ = -1;
  return number_;
}

}  // namespace mayfly::client
