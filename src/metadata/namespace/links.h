#pragma once

// Hard links. An entry and its inode may be in different shards, so a change of the link count is
// a transaction:
//
// 1. The entry's shard prepares the entry and stores an intent.
// 2. The inode's shard decides: it adds or drops the link.
// 3. The entry's shard resolves the entry and stores the reply.
//
// Requests for the entry wait from 1 to 3, so the name and the count change atomically at step 2.
// The inode's shard records each link by its id, which makes step 2 idempotent.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Makes `name` a further name of `file`. Fails with EEXIST if `name` exists, and with ESTALE if
/// `file` has no name. The sender must hold the directory as for `CreateEntry`.
struct CreateLink {
  MAYFLY_SHARD_REQUEST("metadata.create_link", kMetadata, kMutate);
  using Reply = Empty;

  EntryName name;
  FileId file;
  FileType type = FileType::kRegular;

  bool is_valid() const { return type != FileType::kDirectory; }
  Space estimate_space() const { return estimate_metadata_space(2 * name.name.size()); }
};

struct AddLink {
  MAYFLY_SHARD_REQUEST("metadata.add_link", kMetadata, kMutate);
  using Reply = Empty;

  Link link;
};

struct DropLink {
  MAYFLY_SHARD_REQUEST("metadata.drop_link", kMetadata, kMutate);
  using Reply = Empty;

  Link link;
};

struct HasLink {
  MAYFLY_SHARD_REQUEST("metadata.has_link", kMetadata, kReadRecords);
  using Reply = bool;

  Link link;
};

Task<Status> serve_request(MetadataOperation operation, const CreateLink& request);
Task<Status> serve_request(MetadataOperation operation, const AddLink& request);
Task<Status> serve_request(MetadataOperation operation, const DropLink& request);
Task<Result<bool>> serve_request(MetadataOperation operation, const HasLink& request);

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const CreateLinkIntent& intent);
Task<Status> run_intent(MetadataShard& shard, TransactionId id, const DropLinkIntent& intent);

/// Recalls the file, and makes `mutation` drop `link`, or store an intent to do so if the inode is
/// in another shard. The caller holds the latch, submits `mutation` without suspending, and starts
/// the returned intent.
Task<Result<std::optional<TransactionId>>> drop_link(MetadataShard& shard, Mutation& mutation,
                                                     Link link);

}  // namespace mayfly
