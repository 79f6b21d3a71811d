#pragma once

// The descriptors whose reads and writes may use shared memory. Each is the kernel's own descriptor
// of the mount, so a call that the library misses is still right. Functions are thread-safe.

#include "client/library/path_resolver.h"

namespace mayfly::preload {

// These need no `CallScope`, and do nothing where none is available.

/// Takes no lock, so that calls on other descriptors stay cheap.
bool is_tracked(int descriptor);

/// Returns a number above every tracked descriptor.
int get_descriptor_limit();

bool is_trackable(int descriptor);

/// Tracks `descriptor`, which the kernel has just opened, if it refers to a file of a store.
void track_descriptor(int descriptor);

/// The library cannot transfer at the file offset and advance it in one step, as the kernel does.
/// So it leaves that to the kernel while the offset has another user: a duplicate, another process,
/// or a system call in progress. The result identifies the open file for `remove_offset_user`.
/// A movable descriptor is moved first.
uint64_t add_offset_user(int descriptor);
void remove_offset_user(int descriptor, uint64_t open_serial);

/// Returns `system_call()`, which may use the file offset of `descriptor`.
auto use_kernel_offset(int descriptor, auto system_call) {
  const uint64_t open_serial = add_offset_user(descriptor);
  const auto result = system_call();
  remove_offset_user(descriptor, open_serial);
  return result;
}

/// As `lseek`, for SEEK_SET and SEEK_CUR. Fails with `kUseMount` if the offset has another user.
/// Needs a `CallScope`.
int64_t move_offset(int descriptor, int64_t offset, int whence);

/// Call it before another process may get the descriptors.
void prepare_inheritance();

// These need a `CallScope`.

/// Without `offset`, uses and advances the file offset. Fails with `kUseMount` if the caller must
/// make the system call.
int64_t read_segments(int descriptor, std::span<const iovec> segments,
                      std::optional<int64_t> offset);

/// As `read_segments`.
int64_t write_segments(int descriptor, std::span<const iovec> segments,
                       std::optional<int64_t> offset);

/// Stops tracking `descriptor`, which the caller then closes or replaces.
void release_descriptor(int descriptor);

}  // namespace mayfly::preload
