#pragma once

// Tells whether the kernel would still resolve the paths below a mount point as the daemon does.
// These functions need no `CallScope`, and may change errno.

#include <sys/stat.h>

#include "client/library/mount_list.h"

namespace mayfly::client {

/// Returns whether `start`, the kernel's status of an inode on the device of `mount`, belongs to
/// that mount, and nothing is mounted below it. It may return false for other reasons.
bool is_plain_mount(const MountEntry& mount, const struct statx& start);

/// Before Linux 5.8 a status does not name its mount, so `is_plain_mount` fails unless the caller
/// has promised with the first function to report every `unshare` and `setns` with the second.
void expect_namespace_reports();
void report_namespace_change();

}  // namespace mayfly::client
