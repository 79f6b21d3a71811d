#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace mayfly {

class MountWatchdog;

/// Checks that this user can open /dev/fuse and run fusermount3. The error explains the fix.
Status check_fuse_access();

/// A mount of type fuse.mayfly that only the current user can enter. It belongs to a node's
/// supervisor, which must have no threads. The supervisor forks the daemon; the child then calls
/// `take_device` and the parent `close_device`.
///
/// Calls on the mount wait until the daemon serves them, and fail with ENOTCONN once it has died.
/// If the supervisor is killed, the mount is abandoned, and surviving programs get errors: a child
/// process unmounts, and the directory keeps mode 0. Root ignores modes, so its dead mount stays.
class Mount {
 public:
  /// Calls `check_fuse_access`, creates `directory` if it is missing, and mounts over it.
  static Result<std::unique_ptr<Mount>> create(const std::filesystem::path& directory);

  /// Mounts on top of the dead mount at `directory`, which stays beneath. Needs root, because
  /// fusermount3 refuses a directory whose `stat` fails.
  static Result<std::unique_ptr<Mount>> cover_dead_mount(const std::filesystem::path& directory);

  /// Unmounts without waiting for the daemon or for open files. Then removes the directory if
  /// `create` made it, and otherwise restores its mode.
  ~Mount();

  /// Makes the destructor leave the directory as a killed supervisor does.
  void abandon();

  /// Returns the device for `FuseServer`. This process's destructor does nothing afterwards.
  FileDescriptor take_device();

  /// Closes the supervisor's copy of the device, which would make a dead daemon's mount hang.
  void close_device();

  /// Returns the mount's source in /proc/self/mountinfo. It is unique, and clients take it as the
  /// name of the daemon's socket.
  const std::string& get_source_name() const { return source_name_; }

  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  explicit Mount(std::filesystem::path directory);

  Result<FileDescriptor> create_and_lock_directory();
  Status prepare_directory();
  Status attach_device();

  std::filesystem::path directory_;
  std::string source_name_;
  bool has_created_directory_ = false;
  bool should_unmount_ = false;
  FileDescriptor covered_directory_;
  mode_t covered_mode_ = 0;
  FileDescriptor device_;
  std::unique_ptr<MountWatchdog> watchdog_;
};

}  // namespace mayfly
