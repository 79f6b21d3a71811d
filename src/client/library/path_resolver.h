#pragma once

// Resolves paths in the mirror, with at most one request to the daemon. Whatever the kernel might
// resolve differently is left to it. See journal/mirrored-paths.md.
//
// These functions keep errno. Call them outside a `CallScope`: they fail inside one.

#include <sys/stat.h>

#include "client/library/file.h"
#include "client/protocol/path_walk.h"

namespace mayfly::client {

struct ResolvedFile {
  int error = 0;  ///< ENOENT or EIO. If it is set, `attributes` are not.
  ipc::AttributeEntry attributes;
  FileOwner owner;  ///< As the caller's user namespace maps it.
  const MountEntry* mount = nullptr;
  Connection* connection = nullptr;

  bool is_access_granted(int access) const {
    return mayfly::is_access_granted(connection->get_mirror().get_owner(),
                                     attributes.to_attributes(), access);
  }

  struct stat get_status() const;
};

/// Returns the argument `path` of a system call, or an empty string if it is invalid, or if the
/// process has no store.
std::string_view read_path_argument(const char* path);

/// Has the arguments of `fstatat`. It follows no symlink, not even the last name. Returns nothing
/// if the caller must use the kernel.
std::optional<ResolvedFile> resolve_path(int directory, std::string_view path,
                                         ipc::ResolvePurpose purpose);

/// Returns the mirror's attributes of the file that a descriptor of the read mount has open.
std::optional<ResolvedFile> resolve_open_file(int descriptor);

/// Returns whether an open with `flags` may use the read mount. Any other flag changes what the
/// open does, or needs the main mount.
constexpr bool is_plain_read(int flags) {
  return (flags & ~(O_CLOEXEC | O_LARGEFILE | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK)) == O_RDONLY;
}

/// Opens `file`, which was resolved for reading, and sets `descriptor`. Returns nothing if the
/// caller must use the main mount.
std::optional<MountedFile> open_on_read_mount(const ResolvedFile& file, int flags, int& descriptor);

/// Leaves the next paths to the kernel again. Call it when the process starts another, which shares
/// its descriptors: those of a shell should be on the main mount.
void restart_path_count();

}  // namespace mayfly::client
