#pragma once

// The Mayfly mounts that existed when the process first used a path, and its connections to them.

#include "client/connection.h"

namespace mayfly::client {

/// A mount whose daemon serves this process.
struct ConnectedMount {
  Connection* connection = nullptr;
  dev_t device = 0;
  std::string_view directory;  ///< Lasts as long as the process.

  /// Returns what the kernel would report for a file with `attributes`.
  struct stat make_status(const Attributes& attributes) const;

  /// Opens `file` through the mount by its reopen name. Returns the descriptor.
  int open_by_id(FileId file, int flags) const;
};

struct Location {
  ConnectedMount mount;
  StorePath path;
};

/// Returns false if `locate_path` would certainly find nothing. Needs no `CallScope`, and makes no
/// system call.
bool may_be_in_mount(const char* path);

/// Leaves every later path to the kernel, also in the children of `fork`. Needs no `CallScope`.
void forget_mounts();

/// Returns whether `descriptor` is a directory of a Mayfly mount.
bool is_store_directory(int descriptor);

/// Finds the store of the path `path`, which is relative to the descriptor `directory` as for
/// `openat`, and connects to its daemon. Returns nothing if the call must be left to the kernel.
std::optional<Location> locate_path(int directory, const char* path);

/// Returns the connection to the daemon of the mount that has `device`, or null.
Connection* connect_to_device(dev_t device);

/// Returns whether a connected daemon has inotify watches. Needs no `CallScope`.
bool is_any_mount_watched();

/// Calls `Connection::announce_exit` unless this is a child of `vfork`. It runs at `exit`, and
/// needs no `CallScope`.
void announce_exit();

/// Sends `request` through each connection that the process has made, and waits for the replies.
void send_to_connected_daemons(const ipc::Request& request);

}  // namespace mayfly::client
