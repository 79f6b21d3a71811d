#pragma once

// How front ends present `Attributes`. Header-only, because the client library uses it too.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/buffer.h"
#include "cluster/placement/layout.h"
#include "metadata/protocol/attributes.h"

namespace mayfly {

/// The user and group to which every file of a store belongs.
struct FileOwner {
  uid_t user = 0;
  gid_t group = 0;
};

inline mode_t get_type_bits(FileType type) {
  if (type == FileType::kDirectory) return S_IFDIR;
  if (type == FileType::kFifo) return S_IFIFO;
  if (type == FileType::kSocket) return S_IFSOCK;
  return type == FileType::kSymlink ? S_IFLNK : S_IFREG;
}

inline timespec make_timespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = ((time % 1s + 1s) % 1s).count()};
}

/// Returns the `st_ino` of `file`. cpio keeps only the low 32 bits, in which the ids of different
/// shards are equal. So the import bit and the shard are added to those in reverse order, from bit
/// 31 downwards, which keeps them distinct for about a billion files.
constexpr uint64_t get_inode_number(FileId file) {
  uint64_t number = file.value;
  for (int source = kFileSerialBits - 1, target = 31; source < 64; ++source, --target) {
    number ^= (file.value >> source & 1) << target;
  }
  return number;
}

/// The inverse of `get_inode_number`.
constexpr FileId decode_inode_number(uint64_t number) { return {get_inode_number({number})}; }

inline struct stat make_stat(const Attributes& attributes, FileOwner owner) {
  struct stat status = {};
  status.st_ino = get_inode_number(attributes.id);
  status.st_mode = get_type_bits(attributes.type) | attributes.mode;
  // For a directory, 1 tells find that the number of subdirectories is unknown.
  status.st_nlink = attributes.link_count;
  status.st_uid = owner.user;
  status.st_gid = owner.group;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = kBlockSize;
  // Holes count as allocated: tar --sparse stores a file with no blocks as zeros, unread.
  status.st_blocks = static_cast<blkcnt_t>(divide_rounding_up(attributes.size, S_BLKSIZE));
  status.st_mtim = make_timespec(Duration(attributes.mtime_ns));
  status.st_ctim = make_timespec(Duration(attributes.ctime_ns));
  status.st_atim =
      attributes.has_atime ? make_timespec(Duration(attributes.atime_ns)) : status.st_mtim;
  return status;
}

/// Returns whether the mode grants `access`, a mask of R_OK, W_OK and X_OK. Only the store's user
/// gets in, who owns every file, so only the owner's bits count.
inline bool is_access_granted(uid_t user, const Attributes& attributes, int access) {
  const bool is_executable = attributes.type == FileType::kDirectory ||
                             (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  const int granted = user == 0 ? R_OK | W_OK | (is_executable ? X_OK : 0)
                                : static_cast<int>((attributes.mode & S_IRWXU) >> 6);
  return (access & ~granted) == 0;
}

}  // namespace mayfly
