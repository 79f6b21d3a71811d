#pragma once

// Opens files for reading on the read mount. See descriptor_moves.h. These functions need no
// `CallScope`, and keep errno unless they fail.

#include <optional>

#include "client/library/file.h"

namespace mayfly::preload {

/// Has the arguments of `openat`. Returns its result, with errno, or nothing if the caller must
/// open `path` itself.
std::optional<int> try_open_on_read_mount(int directory, const char* path, int flags);

/// Returns a descriptor of the same file on the main mount, whose close releases no lock, or -1 if
/// `descriptor` is not on a read mount.
int open_main_descriptor(int descriptor);

/// Precedes a call that needs the main mount. A program such as HDF5 makes it for each file, and a
/// move costs more than an open there. So after a read-only `descriptor`, the next open uses it.
void expect_move(int descriptor);

/// The read mount does not learn of a close, so these move `descriptor` before a lock call. They
/// return false, with errno ENOLCK, if that has failed.
bool prepare_flock(int descriptor);
bool prepare_record_lock(int descriptor);

}  // namespace mayfly::preload
