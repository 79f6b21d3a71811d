#pragma once

#include <deque>

#include "fs/file_system.h"
#include "fuse/reply.h"

namespace mayfly {

/// An open directory. An entry's offset is its index in the listing, which starts with "." and
/// "..". The stream holds one page of the listing and the previous reply, of which the kernel asks
/// again for whatever did not fit the caller's buffer. Seeking further back lists anew.
class DirectoryStream {
 public:
  DirectoryStream(FileSystem& file_system, FileId directory, FileId parent)
      : file_system_(file_system), directory_(directory), parent_(parent) {}

  /// Returns the entries from `offset` that fit into `max_size` bytes; none at the end. The kernel
  /// serializes the calls for one stream.
  Task<Result<ListingReply>> read_entries(uint64_t offset, size_t max_size);

  FileId get_directory() const { return directory_; }

 private:
  void restart_listing();

  FileSystem& file_system_;
  const FileId directory_;
  const FileId parent_;
  std::optional<DirectoryCursor> cursor_;  ///< Empty before the first read.
  bool is_at_end_ = false;
  uint64_t first_offset_ = 0;  ///< The offset of the first of `entries_`.
  std::deque<DirectoryEntry> entries_;
};

}  // namespace mayfly
