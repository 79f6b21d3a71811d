#pragma once

#include <absl/container/btree_map.h>

#include "fs/api/file_system.h"
#include "storage/store.h"

namespace mayfly {

/// Tracks where the kernel may have pages of each file, so that other nodes' syncs of other ranges
/// need not call this mount. See `MountState::page_extent`.
///
/// A file that no other node syncs while it is open here costs no request. Methods run on the
/// executor.
class PageExtents {
 public:
  /// A report outlasts the close of its file, so their number needs a limit.
  static constexpr size_t kMaxReportCount = 4096;

  PageExtents(Executor& executor, FileSystem& file_system)
      : executor_(executor), file_system_(file_system) {}

  /// Precedes the request to the store that reads or writes cached pages in `range`.
  Task<Status> add_pages(FileRange range);

  /// As `add_pages`, for the pages of another mount, with which the node reports no extent.
  Task<Status> announce_range(FileRange range);

  /// The kernel has no page of `file` any more.
  void remove_file(FileId file) { extents_.erase(file); }

  /// Returns a range beyond which `add_pages` will first tell the primary, if it can promise one.
  std::optional<ByteRange> report_extent(FileId file);

  /// Makes the primary forget the extent of `file`, and the size that it has delivered.
  Task<Status> revoke_report(FileId file);

 private:
  struct Report {
    ByteRange extent;
    size_t announcement_count = 0;  ///< Of those in flight.
    bool is_void = false;           ///< One of them has succeeded.
  };

  Task<Status> announce_pages(FileId file);

  Executor& executor_;
  FileSystem& file_system_;
  absl::btree_map<FileId, ByteRange> extents_;
  absl::btree_map<FileId, Report> reports_;
};

}  // namespace mayfly
