#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "frontend/fuse/inspection/system_call.h"
#include "storage/store.h"

namespace mayfly {

/// A part of a READ request whose buffer is a shared mapping.
struct MappedBuffer {
  uint64_t source_offset = 0;
  FileRange target;
};

struct ReadDestination {
  bool is_unknown = false;  ///< The process may have a mapping, and /proc does not show the buffer.
  bool may_be_asynchronous = false;  ///< It may have one, and may be using AIO or io_uring.
  std::vector<MappedBuffer> mapped_buffers;
  std::vector<FileId> mapped_files;  ///< With `is_unknown`. Empty if they are unknown too.
};

/// Returns the parts of `source` that the `read` in which `thread` is blocked stores into shared
/// mappings of files on `device`. It waits for the process's page faults: call it on
/// `PrivateThreads`.
ReadDestination find_read_destination(pid_t thread, FileRange source, dev_t device);

/// Returns whether the text of /proc/PID/maps has a shared writable mapping of `file` on `device`
/// that overlaps `addresses`.
bool has_writable_mapping(const std::string& maps, dev_t device, FileId file,
                          AddressRange addresses = {0, SIZE_MAX});

/// Returns whether /proc shows that the process of `thread` has no shared writable mapping of
/// `range`, whose file is on `device`. Call it on `PrivateThreads`.
bool is_range_unmapped(pid_t thread, FileRange range, dev_t device);

/// Returns whether /proc shows `thread` blocked in `F_OFD_SETLKW`, which FUSE does not distinguish
/// from `F_SETLKW`.
bool is_waiting_for_ofd_lock(pid_t thread);

}  // namespace mayfly
