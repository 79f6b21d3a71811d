#pragma once

// The messages that extend a file, and that let a reader follow it while it grows.

#include "metadata/messages.h"

namespace mayfly {

/// Raises the size to `progress.end` without writing data. The sender must be a writer.
struct ExtendFile {
  MAYFLY_SHARD_REQUEST("metadata.extend_file", kMetadata, kMutate);
  using Reply = InodeState;

  FileId file;
  WriteProgress progress;

  bool is_valid() const { return progress.end <= kMaxFileSize; }
};

/// Returns once the writes and appends that the writers of `file` had begun have ended. Fails with
/// kConflict during the grace period of an evicted node that may resume an append.
struct AwaitWrites {
  MAYFLY_SHARD_REQUEST("metadata.await_writes", kMetadata, kReadRecords);
  using Reply = Empty;

  FileId file;
};

/// Returns a node's unpublished writes of `file`. The node goes on writing.
struct ReportProgress {
  static constexpr std::string_view kName = "metadata.report_progress";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::optional<WriteProgress>;

  FileId file;
  LeaseId lease;               ///< See `EndDeferral`.
  bool awaits_writes = false;  ///< The node first waits for its writes in flight.
};

}  // namespace mayfly
