#pragma once

// The messages that extend a file, and that let a reader follow it while it grows.

#include "metadata/protocol/messages.h"

namespace mayfly {

/// Raises the size to `progress.end` without writing data. The sender must be a writer.
struct ExtendFile {
  MAYFLY_SHARD_REQUEST("metadata.extend_file", kMetadata, kMutate);
  using Reply = InodeState;

  FileId file;
  WriteProgress progress;

  bool is_valid() const { return progress.end <= kMaxFileSize; }
};

/// Names one `ReserveAppend` request. Those of a node are ordered by time.
struct AppendId {
  LeasedNode sender;
  uint64_t serial = 0;

  friend auto operator<=>(const AppendId&, const AppendId&) = default;
};

struct AppendRange {
  AppendId id;  ///< Of the request to which the range was first assigned.
  uint64_t offset = 0;
};

/// Returns the range of an append. Fails with EIO if only a part of `interrupted` was stored, and
/// the rest has been cancelled.
struct ReserveAppend {
  MAYFLY_SHARD_REQUEST("metadata.reserve_append", kMetadata, kMutate);
  using Reply = AppendRange;

  FileId file;
  uint64_t length = 0;
  uint64_t minimum_offset = 0;  ///< The end of the sender's unpublished writes.
  /// The range of an earlier attempt in this generation. It is the reply, unless it was cancelled.
  std::optional<AppendRange> interrupted;
  bool keeps_turn = false;  ///< The next append of another node must first recall the turn.
  std::optional<uint64_t> first_serial;    ///< See `AppendCall`.
  std::optional<SyncReport> announcement;  ///< See `WriteData`. Not with `interrupted`.
};

/// Stores a copy of the tail of the append `id`, or erases it if there are no `blocks`. See
/// metadata/files/append_tails.h.
struct SetAppendTail {
  MAYFLY_SHARD_REQUEST("metadata.set_append_tail", kData, kMutate);
  using Reply = Empty;

  FileId file;
  AppendId id;
  uint32_t head_checksum = 0;
  BlockList blocks;

  bool is_valid() const { return are_blocks_within(blocks, 0, kMaxFileSize); }
  Space estimate_space() const {
    return blocks.empty() ? Space() : estimate_block_space(blocks) + estimate_metadata_space();
  }
  uint64_t count_data_bytes() const { return count_visible_bytes(blocks); }
};

/// Waits briefly for the end of the `AppendCall` that has sent the `ReserveAppend` with `serial`.
/// Returns whether the call keeps the turn.
struct RecallAppendTurn {
  static constexpr std::string_view kName = "metadata.recall_append_turn";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  FileId file;
  LeaseId lease;  ///< See `EndDeferral`.
  uint64_t serial = 0;
};

/// Returns once the writes and appends that the writers of `file` had begun have ended.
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
  /// It first waits for the attempt of an append whose `ReserveAppend` had this serial number.
  std::optional<uint64_t> awaited_append_serial;
};

}  // namespace mayfly
