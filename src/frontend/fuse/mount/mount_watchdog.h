#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace mayfly {

/// Resolves the symbolic links in `directory`, if it exists. Sends no FUSE request.
std::filesystem::path resolve_mount_path(const std::filesystem::path& directory);

/// Returns whether `directory` is on another device than its parent. Sends no FUSE request.
bool is_mount_point(const std::filesystem::path& directory);

/// A process that cleans up after the two owners of a mount, even if they get SIGKILL. It learns of
/// each one's exit from the end of a pipe.
///
/// - When the daemon exits, it aborts the FUSE connection (see `PageInvalidator` for the reason).
/// - When the supervisor exits or destroys this object, it also unmounts. As root it does so only
///   after `request_unmount`, because no mode keeps root out of the directory beneath.
///
/// It replaces fusermount3's auto_unmount, which leaves the mount in place if the daemon outlives
/// the supervisor. See journal/fuse-caching.md.
class MountWatchdog {
 public:
  /// Forks the process. Call it before mounting over `directory`.
  static Result<std::unique_ptr<MountWatchdog>> start(const std::filesystem::path& directory);

  /// Waits until the process has exited.
  ~MountWatchdog();

  /// Makes the destructor unmount, also as root.
  void request_unmount() const;

  /// Returns a descriptor that survives exec, and delays the unmount while any process holds it.
  FileDescriptor postpone_unmount() const;

  /// After the daemon is forked, each process calls the method for its role.
  void become_daemon();
  void become_supervisor() { daemon_pipe_.reset(); }

 private:
  MountWatchdog() = default;

  pid_t process_ = -1;
  FileDescriptor supervisor_pipe_;
  FileDescriptor supervisor_pipe_reader_;  ///< Prevents SIGPIPE if the process was killed.
  FileDescriptor daemon_pipe_;
};

}  // namespace mayfly
