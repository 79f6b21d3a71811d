#pragma once

// Opens files for reading on the read mount, and serves on the main mount what such a descriptor
// cannot. See journal/read-mount-opens.md. These functions keep errno, and need no `CallScope`.

#include <optional>

#include "client/library/file.h"

namespace mayfly::preload {

/// Has the arguments of `openat`. Returns its result, with errno, or nothing if the caller must
/// open `path` itself.
std::optional<int> try_open_on_read_mount(int directory, const char* path, int flags);

/// Returns a descriptor of the same file on the main mount, whose close releases no lock, or -1 if
/// `descriptor` is not on a read mount.
int open_main_descriptor(int descriptor);

/// Reads into a writable mapping of the store, whose pages only the main mount prepares for that.
/// Fails with `kUseMount` unless `file` is on a read mount. Needs a `CallScope`.
int64_t read_on_main_mount(const client::MountedFile& file, std::span<const iovec> segments,
                           int64_t offset);

/// The read mount does not learn of a close, so its locks end late. Before a lock call, these move
/// the descriptors that the process has not shared to the main mount.
void prepare_flock(int descriptor);
void prepare_record_lock(int descriptor);

}  // namespace mayfly::preload
