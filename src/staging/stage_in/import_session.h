#pragma once

// The requests with which `mayfly run` controls an overlapped stage-in through a `StagingSession`.
// A session keeps no state for them, and each can be repeated on any daemon.

#include "fs/imports/import_control.h"

namespace mayfly {

struct StagingEnvironment;

namespace staging {

/// A daemon answers within this time, unless the archive hangs.
inline constexpr Duration kImportRequestTimeout = 3s;

/// Fails with the archive's error unless `path` can be listed.
struct CheckImportSource {
  using Reply = Empty;

  std::string path;
};

struct QueryImportState {
  struct Reply {
    ImportState state;
    uint64_t capacity_bytes = 0;   ///< See `FileSystemUsage`.
    bool may_refuse_data = false;  ///< The store is read-only or nearly full.
  };
};

struct QueryImportFailures {
  using Reply = ListImportFailures::Reply;

  ShardId shard;
  ListImportFailures page;
};

using ImportRequest =
    std::variant<CheckImportSource, BeginImport, QueryImportState, QueryImportFailures>;

/// Returns the encoded `Result` of `request`.
Task<std::string> serve_import_request(const StagingEnvironment& environment,
                                       ImportRequest request);

}  // namespace staging
}  // namespace mayfly
