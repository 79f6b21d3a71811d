#pragma once

// While a store runs, the path that its applications are given must lead to it or to an error.

#include "daemon/state_directory.h"

namespace mayfly {

/// On a host without a node, makes the nearest node's mount path fail as a dead node's does, until
/// the result is closed and `cleanup_list` is removed. The caller must have no threads.
Result<FileDescriptor> block_unmounted_path(const StoreAccess& store,
                                            const CleanupList& cleanup_list);

/// Fails if this process cannot see the mount of the nearest node on this host.
Status check_mount_visibility(const StoreAccess& store);

/// Daemons that share a host mount at DIR/RANK. Fails if the nearest node's path is therefore no
/// mount on some host of the store.
Status check_common_mount_path(const StoreAccess& store);

}  // namespace mayfly
