#pragma once

#include "metadata/protocol/import_messages.h"

namespace mayfly {

/// Binds `token` to the file that `name` has, after importing that from `source_path` if the name
/// is free. A directory is imported without its entries, and a file's data only on demand. Only the
/// first request with `token` has an effect, so a name that was removed after it stays free. The
/// sender must hold the directory as for `CreateEntry`.
struct RestoreEntry {
  MAYFLY_SHARD_REQUEST("metadata.restore_entry", kMetadata, kMutate);
  struct Reply {
    FileId file;  ///< The file of `token`, or 0 if the source was missing or did not have `type`.
    bool is_restored = false;  ///< `file` was imported from `source_path`.
  };

  uint64_t token = 0;
  EntryName name;
  FileType type = FileType::kRegular;
  std::string source_path;  ///< May be empty for a directory.
  std::string filter;       ///< See `SourceFile`.
  FileOrigin origin = FileOrigin::kTruncated;
  /// See `WriteInterruption::kAfterSync`. Such a file's data is imported in the background.
  bool has_dead_writer = false;

  bool is_valid() const { return check_name(name.name).is_ok(); }
  Space estimate_space() const {
    return estimate_metadata_space(name.name.size() + source_path.size() + filter.size());
  }
};

/// Goes to the inode's shard. Returns the source path of a file of `RestoreEntry` whose inode is
/// unchanged and whose data has not all been demanded, and otherwise an empty string.
struct GetRestoredSource {
  MAYFLY_SHARD_REQUEST("metadata.get_restored_source", kMetadata, kReadRecords);
  using Reply = std::string;

  FileId file;
};

/// The `Attributes::version` of an imported inode before its first change.
inline constexpr uint64_t kImportedVersion = 1;

}  // namespace mayfly
