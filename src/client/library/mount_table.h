#pragma once

// The Mayfly mounts that existed when the process first needed them, and its connections to them.

#include "client/library/connection.h"
#include "client/library/mount_list.h"

namespace mayfly::client {

// These need no `CallScope`, and keep errno. An inode outside the Mayfly mounts has no identity.

bool has_mounts();
bool is_regular_store_file(int descriptor);
std::optional<InodeIdentity> identify_store_file(int descriptor);

/// Has the arguments of `fstatat`, and does not follow a symlink.
std::optional<InodeIdentity> identify_store_path(int directory, const char* path);

/// These return null for other file systems. `path` must begin with the name of the mount point.
const MountEntry* find_mount_of_device(dev_t device);
const MountEntry* find_mount_of_path(std::string_view path);

/// A read mount counts as a part of its store once this process or an ancestor has connected.
bool has_read_mounts();
bool is_read_mount_device(dev_t device);

/// Returns the socket of the mount at `directory`, which may be null, or else of the first mount.
std::string_view find_socket_name(const char* directory);

/// Returns "" if it is unknown.
const char* get_mount_point(dev_t device);

/// Reads the mount table `descriptor` from its file offset. Not thread-safe.
MountUsage read_mount_usage(int descriptor, const MountEntry& mount);

/// Needs no `CallScope`.
bool is_connected(const MountEntry& mount);

/// These return the connection to a mount's daemon, or null. `CallScope::is_available()` must hold,
/// or the caller must have a scope.
Connection* connect_to_mount(const MountEntry& mount);
Connection* connect_to_device(dev_t device);

}  // namespace mayfly::client
