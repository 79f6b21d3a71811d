#pragma once

// The requests that one shard's primary sends to another. All are idempotent.

#include "metadata/protocol/messages.h"

namespace mayfly {

/// Returns the end of the data that a shard holds of `file`.
struct GetDataEnd {
  MAYFLY_SHARD_REQUEST("metadata.get_data_end", kMetadata, kReadRecords);
  using Reply = uint64_t;

  FileId file;
};

/// Erases a shard's data of `file` from `offset` on.
struct TrimData {
  MAYFLY_SHARD_REQUEST("metadata.trim_data", kMetadata, kMutate);
  using Reply = Empty;

  FileId file;
  uint64_t offset = 0;

  bool is_valid() const { return offset <= kMaxFileSize; }
};

/// Fails with ENOTEMPTY if the shard holds an entry of `directory`. If other transactions have
/// prepared all of them, it fails with kConflict: their removal may be visible elsewhere already.
struct CheckEmpty {
  MAYFLY_SHARD_REQUEST("metadata.check_empty", kMetadata, kReadRecords);
  using Reply = Empty;

  FileId directory;
  TransactionId transaction;  ///< The one that removes or replaces `directory`.
};

/// Frees the inode of `directory`, or fails like `CheckEmpty`.
struct FreeDirectory {
  MAYFLY_SHARD_REQUEST("metadata.free_directory", kMetadata, kMutate);
  using Reply = Empty;

  FileId directory;
  TransactionId transaction;
  bool refuses_annotated = false;  ///< See `RemoveEntry`.
};

/// Decides a rename: creates or replaces its target entry, or returns the earlier decision.
struct LinkEntry {
  MAYFLY_SHARD_REQUEST("metadata.link_entry", kMetadata, kMutate);
  using Reply = Empty;

  TransactionId transaction;
  LeasedNode requester;  ///< Keeps the target directory alive, but only while its lease id lasts.
  EntryName target;
  Entry entry;
  bool may_replace = true;
  EntryCondition condition;
  bool is_name_longer = false;  ///< Than the source name, so that a new entry needs space.
  Status vote;  ///< The source's verdict. An error is the result unless a decision exists.
  uint64_t change_id = 0;  ///< See `IsChangeAwaited`.
};

struct IsRenameCommitted {
  MAYFLY_SHARD_REQUEST("metadata.is_rename_committed", kMetadata, kReadRecords);
  using Reply = bool;

  TransactionId transaction;
  EntryName target;
};

/// Erases the decision of `transaction`, and its pending move of `moved_directory`.
struct ForgetRename {
  MAYFLY_SHARD_REQUEST("metadata.forget_rename", kMetadata, kMutate);
  using Reply = Empty;

  TransactionId transaction;
  std::optional<FileId> moved_directory;
};

}  // namespace mayfly
