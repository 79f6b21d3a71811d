#pragma once

// The Mayfly mounts that existed when the process first needed them, and its connections to them.

#include "client/library/connection.h"

namespace mayfly::client {

// These need no `CallScope`, and keep errno. An inode outside the Mayfly mounts has no identity.

bool has_mounts();
bool is_regular_store_file(int descriptor);
std::optional<InodeIdentity> identify_store_file(int descriptor);

/// Has the arguments of `fstatat`, and does not follow a symlink.
std::optional<InodeIdentity> identify_store_path(int directory, const char* path);

/// Returns whether the absolute `path` begins with the name of a mount point.
bool has_mount_point_prefix(const char* path);

/// Returns the socket of the mount at `directory`, which may be null, or else of the first mount.
std::string_view find_socket_name(const char* directory);

/// Returns "" if it is unknown.
const char* get_mount_point(dev_t device);

/// Returns the connection to the daemon of the mount that has `device`, or null. Needs a scope.
Connection* connect_to_device(dev_t device);

}  // namespace mayfly::client
