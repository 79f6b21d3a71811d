#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace mayfly {

/// Resolves the symbolic links in `directory`, if it exists. Sends no FUSE request.
std::filesystem::path resolve_mount_path(const std::filesystem::path& directory);

/// Returns whether `directory` is on another device than its parent. Sends no FUSE request.
bool is_mount_point(const std::filesystem::path& directory);

/// Unmounts `directory` without waiting for its open files, and returns whether it has.
bool detach_mount(const std::filesystem::path& directory);

/// A process that cleans up after the two owners of a mount, even if they get SIGKILL. It learns of
/// each one's exit from the end of a pipe.
///
/// - When the daemon exits, it fails the requests of each `FuseConnection` until the daemon's last
/// thread has ended.
/// - When the supervisor exits or destroys this object, it also unmounts. As root it does so only
///   after `request_unmount`, because no mode keeps root out of the directory beneath.
///
/// It replaces fusermount3's auto_unmount, which leaves the mount in place if the daemon outlives
/// the supervisor. See journal/fuse-caching.md.
class MountWatchdog {
 public:
  /// Forks the process. Call it before mounting over `directory`. It shares the open files of
  /// `clones`, which are `FuseConnection::clone` descriptors or -1.
  static Result<std::unique_ptr<MountWatchdog>> start(const std::filesystem::path& directory,
                                                      std::array<int, 2> clones);

  /// Waits until the process has exited.
  ~MountWatchdog();

  /// Makes the destructor unmount, also as root.
  void request_unmount() const;

  /// Returns a descriptor that survives exec, and delays the unmount while any process holds it.
  FileDescriptor postpone_unmount() const;

  /// After the daemon is forked, each process calls the method for its role. The first returns
  /// `MountDescriptors::notifier_pipe`.
  int become_daemon();
  void become_supervisor();

 private:
  MountWatchdog() = default;

  pid_t process_ = -1;
  FileDescriptor supervisor_pipe_;
  FileDescriptor supervisor_pipe_reader_;  ///< Prevents SIGPIPE if the process was killed.
  FileDescriptor daemon_pipe_;
  FileDescriptor notifier_pipe_;
};

}  // namespace mayfly
