#pragma once

#include <map>
#include <mutex>

#include "staging/archive/archive.h"

namespace mayfly::staging {

/// What a recovery has published, so that it replaces none of that under another spelling.
/// Thread-safe.
class PublishedPaths {
 public:
  /// `attributes` are those of `path` after its last rename.
  void add_path(std::string path, const ArchiveAttributes& attributes);

  /// Returns another published path that the archive takes for `path`, which has `attributes`. It
  /// blocks.
  Result<std::optional<std::string>> find_other_spelling(Archive& archive,
                                                         const std::string& scratch_directory,
                                                         const std::string& path,
                                                         const ArchiveAttributes& attributes) const;

 private:
  /// The size, mtime and ctime of a file. An SMB client may give each spelling its own inode
  /// number.
  using Key = std::tuple<uint64_t, int64_t, int64_t>;
  static Key make_key(const ArchiveAttributes& attributes);

  mutable std::mutex mutex_;
  std::multimap<Key, std::string> paths_;
};

}  // namespace mayfly::staging
