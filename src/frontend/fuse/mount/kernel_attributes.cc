#include "frontend/fuse/mount/kernel_attributes.h"

#include <unistd.h>

#include "fs/api/posix_attributes.h"

namespace mayfly {

fuse_attr make_placeholder_attributes(uint64_t node, uint32_t type) {
  return {.ino = get_inode_number({node}),
          .mode = type | S_IRWXU,
          .nlink = 1,
          .uid = ::geteuid(),
          .gid = ::getegid()};
}

fuse_attr convert_attributes(const Attributes& attributes) {
  const struct stat status = make_stat(attributes, {::geteuid(), ::getegid()});
  return {.ino = status.st_ino,
          .size = attributes.size,
          .blocks = static_cast<uint64_t>(status.st_blocks),
          .atime = static_cast<uint64_t>(status.st_atim.tv_sec),
          .mtime = static_cast<uint64_t>(status.st_mtim.tv_sec),
          .ctime = static_cast<uint64_t>(status.st_ctim.tv_sec),
          .atimensec = static_cast<uint32_t>(status.st_atim.tv_nsec),
          .mtimensec = static_cast<uint32_t>(status.st_mtim.tv_nsec),
          .ctimensec = static_cast<uint32_t>(status.st_ctim.tv_nsec),
          .mode = status.st_mode,
          .nlink = attributes.link_count,
          .uid = status.st_uid,
          .gid = status.st_gid,
          .blksize = static_cast<uint32_t>(status.st_blksize)};
}

}  // namespace mayfly
