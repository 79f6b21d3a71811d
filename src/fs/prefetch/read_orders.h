#pragma once

// The orders in which programs read files, and how each is recognized.

#include <absl/functional/any_invocable.h>

#include "base/units.h"
#include "fs/prefetch/file_visit.h"

namespace mayfly {

/// Larger predictions are *streamed*: they wait in their receive buffers. Their reader is usually
/// at the fetch in flight, so a copy into the block table would only add to that for its request.
inline constexpr uint64_t kMaxTableStepBytes = 512 * kKiB;

/// A read that is expected. It names its file either by id or by `name`.
struct Prediction {
  uint64_t key = 0;  ///< See `make_read_key`.
  FileId file;
  EntryName name;
  RangeList ranges;          ///< Ascending whole blocks, which may exceed the file.
  bool is_streamed = false;  ///< See `kMaxTableStepBytes`.
};

/// Each call returns the next read, or nothing at the end. Only strides set `ranges`.
using ReadOrder = absl::AnyInvocable<std::optional<Prediction>()>;

/// The first names of a directory's regular files, in byte order.
struct DirectoryIndex {
  FileId directory;
  std::vector<std::string> names;
  bool is_complete = true;

  std::optional<int64_t> find_position(std::string_view name) const;
};

/// Remembers which file has followed two others, in a direct-mapped table.
class SuccessorTable {
 public:
  explicit SuccessorTable(size_t capacity) : entries_(capacity) {}

  void set_successor(FileId first, FileId second, FileId successor);
  std::optional<FileId> find_successor(FileId first, FileId second) const;

 private:
  struct Entry {
    uint64_t key = 0;
    FileId successor;
  };

  std::vector<Entry> entries_;
};

// These return an order that continues after the last of `visits`, or null. The visits are of
// different files, and except for `find_recorded_order` of one directory.

/// The numbers in three names have equal steps, or those in six nearly fill an interval, as when
/// several threads take their files from one queue.
ReadOrder find_numbered_order(const VisitList& visits);

/// Three names have equal distances in `index`.
ReadOrder find_indexed_order(const VisitList& visits, std::shared_ptr<const DirectoryIndex> index);

/// Three files have followed each other before. `successors` must outlive the result.
ReadOrder find_recorded_order(const VisitList& visits, const SuccessorTable& successors);

/// Three runs within one file have equal distances.
ReadOrder find_strided_order(const FileVisit& visit);

/// Returns all names of `index`.
ReadOrder make_directory_order(std::shared_ptr<const DirectoryIndex> index);

/// Returns whether `find_indexed_order` is likely to succeed: one number of three names has equal
/// steps, or six names are sorted.
bool may_follow_sorted_order(const VisitList& visits);

}  // namespace mayfly
