#pragma once

// Looking up, creating and removing directory entries.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<EntryGrant>> serve_request(MetadataOperation operation, const LookUp& request);
Task<Result<CreateEntry::Reply>> serve_request(MetadataOperation operation,
                                               const CreateEntry& request);
Task<Status> serve_request(MetadataOperation operation, const RemoveEntry& request);

struct LatchedEntry {
  std::optional<Entry> entry;  ///< If it is absent, it stays so only until the task suspends.
  FileLatch latch;
};

/// For `latch_entry`: wait for no transaction. A request whose sender holds a directory must not,
/// because the transaction may be waiting to drain that directory.
inline constexpr TransactionId kNoTransaction{};

/// Waits until the entry is not prepared, and latches its file. If `transaction` is given, fails
/// with kConflict instead of waiting for another one, so that transactions cannot deadlock,
/// unless that one is awaitable.
Task<Result<LatchedEntry>> latch_entry(MetadataShard& shard, const EntryName& name,
                                       std::optional<TransactionId> transaction = {});

/// Returns the entry as no transaction can change it retroactively.
Task<Result<LatchedEntry>> read_entry(MetadataOperation operation, const EntryName& name);

/// Prepares the entry, and waits until `intent` has resolved it. `on_behalf_of` names the rename
/// that the intent is a part of, if any.
Task<Status> run_transaction(MetadataOperation operation, const EntryName& name,
                             LatchedEntry latched, const Intent& intent,
                             std::optional<TransactionId> on_behalf_of = {});

/// Submits `mutation`, which stores the intent `transaction`, with the prepared `entry`. Then
/// releases `latch`, and waits until the intent has resolved the entry.
Task<Status> run_prepared_transaction(MetadataOperation operation, const EntryName& name,
                                      const Entry& entry, Mutation mutation,
                                      TransactionId transaction, FileLatch latch);

/// Makes `mutation` replace the prepared entry `name` with `result`, or erase it.
void resolve_entry(Mutation& mutation, const EntryName& name, std::optional<Entry> result);

/// Makes `mutation` store `outcome` as the reply to the request that began a transaction.
void store_outcome(const MetadataShard& shard, Mutation& mutation, const RequestId& request,
                   const Status& outcome);

}  // namespace mayfly
