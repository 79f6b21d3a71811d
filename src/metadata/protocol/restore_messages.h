#pragma once

#include "metadata/protocol/import_messages.h"

namespace mayfly {

/// Binds `token` to the file that `name` has, after importing that from `source_path` if the name
/// is free. A directory is imported without its entries. Only the first request with `token` has an
/// effect, so a name that was removed after it stays free. The sender must hold the directory as
/// for `CreateEntry`.
struct RestoreEntry {
  MAYFLY_SHARD_REQUEST("metadata.restore_entry", kMetadata, kMutate);
  /// The file of `token`, or 0 if the source was missing or did not have `type`.
  using Reply = FileId;

  uint64_t token = 0;
  EntryName name;
  FileType type = FileType::kRegular;
  std::string source_path;  ///< May be empty for a directory.
  std::string filter;       ///< See `SourceFile`.
  FileOrigin origin = FileOrigin::kTruncated;
  bool has_dead_writer = false;  ///< See `WriteInterruption::kAfterSync`.

  bool is_valid() const { return check_name(name.name).is_ok(); }
  Space estimate_space() const {
    return estimate_metadata_space(name.name.size() + source_path.size() + filter.size());
  }
};

}  // namespace mayfly
