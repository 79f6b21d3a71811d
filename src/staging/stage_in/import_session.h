#pragma once

// The requests with which `mayfly run` controls an overlapped stage-in through a `StagingSession`.
// A session keeps no state for them, and each can be repeated on any daemon.

#include "fs/imports/import_control.h"
#include "staging/transfer/staging_activity.h"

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

/// Serves a node's `ImportRequest`s, and remembers the last state that it has returned.
class ImportServer {
 public:
  explicit ImportServer(const StagingEnvironment& environment);

  /// Returns the encoded `Result` of `request`.
  Task<std::string> serve_import_request(ImportRequest request);

  /// Returns nothing unless a recent `QueryImportState` has found pending work.
  std::optional<ImportActivity> get_activity() const;

 private:
  Task<Status> serve_request(const CheckImportSource& request);
  Task<Result<FileId>> serve_request(const BeginImport& request);
  Task<Result<QueryImportState::Reply>> serve_request(const QueryImportState& request);
  Task<Result<ListImportFailures::Reply>> serve_request(const QueryImportFailures& request);

  const StagingEnvironment& environment_;
  const TimePoint start_time_;
  ImportState last_state_;
  TimePoint last_query_time_;
};

}  // namespace staging
}  // namespace mayfly
