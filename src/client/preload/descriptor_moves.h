#pragma once

// A descriptor of the read mount gives the main mount's results only in the calls that the library
// serves. So it is *movable*: only its opener has its open file description, the library knows all
// of its numbers, and every use of its offset holds an entry's mutex. Before any other use, the
// library *moves* it: it opens the file on the main mount, and gives that description the offset,
// the flags and the numbers. Both descriptions are real, and `dup3` is atomic. See
// journal/read-mount-opens.md.
//
// Unless they say otherwise, these functions keep errno. They need no `CallScope`, and do nothing
// where none is available.

#include <string_view>

#include <absl/functional/function_ref.h>

#include "client/library/file.h"

namespace mayfly::preload {

/// A movable descriptor keeps its path, so that its link in /proc names the path after the move.
inline constexpr size_t kMaxMovablePathLength = 495;

/// Takes no lock.
bool is_movable(int descriptor);

/// Tracks `descriptor`, which `is_trackable`, and which has just been opened on the read mount for
/// `path` in `directory`.
void track_movable_file(int descriptor, const client::MountedFile& file, int directory,
                        std::string_view path);

enum class MoveResult : uint8_t {
  kDone,          ///< The descriptor is not movable any more, if it ever was.
  kRefused,       ///< As without a free descriptor number.
  kUnreachable,   ///< The mount has given EIO, after the I/O timeout.
  kDisconnected,  ///< The daemon has exited.
};

/// Returns whether the mount would fail the call that the move was for, and then sets errno.
bool report_mount_error(MoveResult result);

/// Moves `descriptor` if it is movable.
MoveResult move_descriptor(int descriptor);

/// As above, but a descriptor that cannot be moved stays on the read mount for good, and the
/// kernel serves its offset.
void move_or_pin_descriptor(int descriptor);

/// Moves every descriptor, within one I/O timeout. Returns `kUnreachable` if that has passed.
MoveResult move_all_descriptors(bool pins_on_failure);

/// Moves the descriptor, if any, whose link in /proc or /dev/fd the argument `path` may name.
void move_linked_descriptor(const char* path);

/// Moves the descriptors whose paths are relative to the working directory, before that changes.
void move_relative_descriptors();

/// Returns the result of `duplicate()`, which duplicates `source`, and tracks it. Fails with
/// `kUseMount`, without an effect, unless both descriptors can be movable. If `duplicate` names the
/// new number, that must be trackable. Needs a `CallScope`.
int duplicate_movable_descriptor(int source, absl::FunctionRef<int()> duplicate);

}  // namespace mayfly::preload
