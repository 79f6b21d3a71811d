#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "daemon/cleanup_list.h"
#include "daemon/options.h"
#include "daemon/store_access.h"

namespace mayfly {

/// A byte of the state directory's lock file. The kernel unlocks it when its holder dies, and names
/// the holder while it lives, so no stale pid is ever signalled.
struct LockSlot {
  off_t offset = 0;
};

inline constexpr LockSlot kLaunchMonitorSlot{1};
/// Is held while `mayfly up` or `mayfly run` itself is running.
inline constexpr LockSlot kOwnerSlot{2};
constexpr LockSlot get_supervisor_slot(NodeId rank) { return {3 + off_t{rank.value}}; }
constexpr LockSlot get_mount_block_slot(pid_t pid) {
  return {get_supervisor_slot({kMaxNodeCount}).offset + pid};
}

/// One host's record of a store: the secret, the node table, logs and the `CleanupList`.
///
/// The directory is in use while a process holds a slot. The last one to leave removes everything.
/// If that one is killed, a cleanup process, of which each directory has one, does so.
///
/// A process may have only one object for a directory, because closing any descriptor of the lock
/// file releases all its slots. Not thread-safe.
class StateDirectory {
 public:
  /// Creates the directory if necessary, and takes `slot`. Fails with EBUSY if another process has
  /// it. Forks the cleanup process, so the caller must have no threads.
  static Result<std::unique_ptr<StateDirectory>> acquire(const std::filesystem::path& path,
                                                         LockSlot slot);

  /// Opens the directory without taking a slot. Fails with ENOENT if it holds no store's files.
  static Result<std::unique_ptr<StateDirectory>> open(const std::filesystem::path& path);

  /// Starts a cleanup process for the directory if all its processes have been killed. The caller
  /// must have no threads, and no object for that directory.
  static void resume_cleanup(const std::filesystem::path& path);

  /// Releases the slots, and removes everything if no other process holds one.
  ~StateDirectory();

  /// Makes the destructor leave the removal to the cleanup process if a mount remains, as a killed
  /// process does.
  void abandon() { is_abandoned_ = true; }

  const CleanupList& get_cleanup_list() const { return cleanup_list_; }

  bool try_lock_slot(LockSlot slot) const;
  void unlock_slot(LockSlot slot) const;

  /// Returns whether another process holds `slot`.
  bool is_slot_locked(LockSlot slot) const;

  /// Returns the other processes on this host that hold a slot.
  std::vector<pid_t> find_slot_holders() const;

  /// Replaces the files that `load_store` reads, each atomically.
  Status save_store(const StoreAccess& store) const;

  /// Calls `find_running_store`, and saves the restarts that it learns of. Also fails as
  /// `load_store` does.
  Result<NodeTable> refresh_store() const;

  /// Makes `load_store` fail with ENOENT.
  void forget_store() const;

  /// Opens the log `name` for appending: in `log_directory`, where it is kept, or, if that is
  /// empty, in this directory.
  Result<FileDescriptor> open_log(const std::filesystem::path& log_directory,
                                  const std::string& name) const;

 private:
  StateDirectory(std::filesystem::path path, FileDescriptor lock_file);

  void start_cleanup_process() const;
  void run_cleanup_process() const;
  void remove_files() const;

  const std::filesystem::path path_;
  const FileDescriptor lock_file_;
  const CleanupList cleanup_list_;
  bool is_abandoned_ = false;
};

/// Reads a state directory. Fails with ENOENT if it describes no store, and with EACCES if it
/// belongs to another user or others can write to it.
Result<StoreAccess> load_store(const std::filesystem::path& state_directory);

}  // namespace mayfly
