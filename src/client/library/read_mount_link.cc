#include "client/library/read_mount_link.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "frontend/fuse/mount/read_names.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::client {
namespace {

/// A direct system call may have replaced `directory`, so this checks what it has opened.
int open_verified(const PrivateDescriptor* directory, const ipc::IdName& name, FileId file,
                  int flags) {
  if (directory == nullptr) return -1;
  const int saved_errno = errno;
  auto descriptor = static_cast<int>(
      ::syscall(SYS_openat, directory->get_unverified_number(), name.data(), flags));
  if (descriptor < 0) {
    descriptor = -errno;
  } else {
    const std::optional<InodeIdentity> identity = identify_descriptor(descriptor);
    if (!identity || identity->device != directory->get_device() ||
        decode_inode_number(identity->inode) != file) {
      ::close(std::exchange(descriptor, -1));
    }
  }
  errno = saved_errno;
  return descriptor;
}

}  // namespace

ReadMountLink::ReadMountLink(FileDescriptor root, FileDescriptor id_directory) {
  if (!root || !id_directory) return;
  id_directory_ = PrivateDescriptor::create(std::move(id_directory));
  if (id_directory_ != nullptr) root_ = PrivateDescriptor::create(std::move(root));
  if (root_ != nullptr) device_ = root_->get_device();
}

int ReadMountLink::open_file(FileId file, uint64_t version, int flags) const {
  return open_verified(root_, ipc::format_read_name(file, version), file, flags);
}

int ReadMountLink::open_on_main_mount(FileId file, int flags) const {
  return open_verified(id_directory_, ipc::format_id_name(file), file, flags);
}

}  // namespace mayfly::client
