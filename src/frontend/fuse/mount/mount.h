#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "frontend/fuse/mount/mount_descriptors.h"

namespace mayfly {

class MountWatchdog;

/// Checks that this user can open /dev/fuse and run fusermount3. The error explains the fix.
Status check_fuse_access();

/// A mount of type fuse.mayfly that only the current user can enter. It belongs to a node's
/// supervisor, which must have no threads. The supervisor forks the daemon; the child then calls
/// `take_descriptors` and the parent `close_descriptors`.
///
/// Calls on the mount wait until the daemon serves them, and fail with ENOTCONN once it has died.
/// If the supervisor is killed, the mount is abandoned, and surviving programs get errors: a child
/// process unmounts, and the directory keeps mode 0. Root ignores modes, so its dead mount stays.
class Mount {
 public:
  /// Calls `check_fuse_access`, creates `directory` if it is missing, and mounts over it. With
  /// `has_read_mount`, it first creates the connection of a `ReadMount` there.
  static Result<std::unique_ptr<Mount>> create(const std::filesystem::path& directory,
                                               bool has_read_mount = false);

  /// Mounts on top of the dead mount at `directory`, which stays beneath, and creates a read mount.
  /// Needs root, because fusermount3 refuses a directory whose `stat` fails.
  static Result<std::unique_ptr<Mount>> cover_dead_mount(const std::filesystem::path& directory);

  /// Unmounts without waiting for the daemon or for open files. Then removes the directory if
  /// `create` made it, and otherwise restores its mode.
  ~Mount();

  /// Makes the destructor leave the directory as a killed supervisor does.
  void abandon();

  /// Returns the argument of `FuseServer`. This process's destructor does nothing afterwards.
  MountDescriptors take_descriptors();

  /// Closes the supervisor's copies, which would make a dead daemon's mount hang.
  void close_descriptors();

  /// Returns the mount's source in /proc/self/mountinfo. It is unique, and clients take it as the
  /// name of the daemon's socket.
  const std::string& get_source_name() const { return source_name_; }

  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  explicit Mount(std::filesystem::path directory);

  Result<FileDescriptor> create_and_lock_directory();
  Status prepare_directory();
  using MountFunction = Result<FileDescriptor> (Mount::*)(bool is_read_only) const;
  Result<FileDescriptor> mount_with_libfuse(bool is_read_only) const;
  Result<FileDescriptor> mount_directly(bool is_read_only) const;
  Status create_connections(MountFunction mount_device, bool has_read_mount);

  std::filesystem::path directory_;
  std::string source_name_;
  bool has_created_directory_ = false;
  bool should_unmount_ = false;
  FileDescriptor covered_directory_;
  mode_t covered_mode_ = 0;
  MountDescriptors descriptors_;
  std::unique_ptr<MountWatchdog> watchdog_;
};

}  // namespace mayfly
