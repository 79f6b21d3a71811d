#pragma once

// The operations on tracked descriptors. They need a `CallScope`, and fail with `kUseMount` if the
// caller must make the system call; the descriptor is then a real one.

#include "preload/descriptor_table.h"

namespace mayfly::preload {

enum class Direction : uint8_t { kRead, kWrite };

/// Without `offset`, uses and advances the file offset.
int64_t transfer_segments(int descriptor, Direction direction, std::span<const iovec> segments,
                          std::optional<int64_t> offset);

int64_t seek_descriptor(int descriptor, int64_t offset, int whence);
int get_descriptor_status(int descriptor, struct stat& status);
int truncate_descriptor(int descriptor, int64_t size);
int sync_descriptor(int descriptor);

/// `operation` is that of flock(2).
int lock_descriptor(int descriptor, int operation);

/// Returns the result of F_GETFL.
int get_status_flags(int descriptor);

/// Returns `result` for a placeholder. For calls whose result on the mount is always the same.
int answer_for_placeholder(int descriptor, int result);

/// Stops tracking `descriptor`, which the caller then closes or replaces. Publishes the writes,
/// and closes the file with its last descriptor. Never fails with `kUseMount`.
int release_descriptor(int descriptor);

/// The kernel publishes a process's writes before its parent sees it exit, but the daemon would do
/// so only afterwards. So this publishes the writes through placeholders, and all that follow.
void publish_writes_for_exit();

}  // namespace mayfly::preload
