#include "metadata/namespace/entries.h"

#include "base/planted_bug.h"
#include "metadata/files/chunks.h"
#include "metadata/files/inodes.h"
#include "metadata/namespace/entry_removal.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/links.h"
#include "metadata/protocol/entry_condition.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

/// Unless the operation is read-only, the caller holds the latch of the entry's file.
Task<Result<EntryGrant>> grant_entry(MetadataOperation operation, const Entry& entry,
                                     const LookUp& request) {
  EntryGrant grant{entry.file, entry.type};
  if (operation.shard.has_inode_of(grant.file)) {
    CO_ASSIGN_OR_RETURN(const InodeGrant inode,
                        co_await grant_inode(operation, grant.file, request.requests_reader_grant));
    if (!request.ranges.empty())
      grant.contents = co_await read_settled_ranges(operation, inode, request.ranges);
    grant.inode = inode;
  }
  grant.is_delegated = !operation.attempt.is_read_only() &&
                       operation.shard.get_holders().add_holder(
                           grant.file, operation.get_request_id(), true, Hold::kHeld);
  co_return grant;
}

}  // namespace

Task<Result<LatchedEntry>> read_entry(MetadataOperation operation, const EntryName& name) {
  if (!operation.attempt.is_read_only()) co_return co_await latch_entry(operation.shard, name);
  std::optional<Entry> entry = operation.shard.load_entry(name);
  if (entry && entry->preparation) {
    CO_ASSIGN_OR_RETURN(entry,
                        co_await derive_prepared_entry(operation.shard, name, Entry(*entry)));
  }
  co_return LatchedEntry{entry};
}

Task<Result<LatchedEntry>> latch_entry(MetadataShard& shard, const EntryName& name,
                                       std::optional<TransactionId> transaction) {
  while (!shard.get_primary().is_deposed()) {
    const std::optional<Entry> entry = shard.load_entry(name);
    if (!entry) co_return LatchedEntry{};
    if (!entry->preparation) {
      if (auto latch = shard.try_latch_file(entry->file)) {
        co_return LatchedEntry{entry, *std::move(latch)};
      }
      // An obsolete `FreeDirectory` drains under this latch although the entry is not prepared.
      if (transaction && entry->type == FileType::kDirectory) co_return Error{kConflict};
    } else if (transaction && !entry->is_prepared_by(*transaction) &&
               !entry->preparation->is_awaitable) {
      co_return Error{kConflict};
    }
    co_await shard.get_release_condition().wait();
  }
  co_return Error{kNotServing};
}

Task<Status> run_transaction(MetadataOperation operation, const EntryName& name,
                             LatchedEntry latched, const Intent& intent,
                             std::optional<TransactionId> on_behalf_of) {
  MetadataShard& shard = operation.shard;
  Entry& entry = *latched.entry;
  CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(entry.file, RecallScope::kName));
  Mutation mutation;
  const TransactionId transaction = add_intent(shard, mutation, intent);
  const bool is_awaitable =
      std::holds_alternative<RemoveEntryIntent>(intent) && entry.type != FileType::kDirectory;
  entry.preparation = {on_behalf_of.value_or(transaction), is_awaitable};
  co_return co_await run_prepared_transaction(operation, name, entry, std::move(mutation),
                                              transaction, std::move(latched.latch));
}

Task<Status> run_prepared_transaction(MetadataOperation operation, const EntryName& name,
                                      const Entry& entry, Mutation mutation,
                                      TransactionId transaction, FileLatch latch) {
  MetadataShard& shard = operation.shard;
  put_record(mutation, make_entry_key(name), entry);
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  latch = {};
  // Another shard has committed a success, which a new primary would find by repeating the intent.
  // The decision of a rename, however, is what the intent stores here.
  if (entry.preparation->transaction == transaction) operation.attempt.skip_commit_of_success();
  start_intent(shard, transaction);
  while (shard.load_entry(name).value_or(Entry{}).is_prepared_by(entry.preparation->transaction) &&
         !shard.get_primary().is_deposed()) {
    co_await shard.get_release_condition().wait();
  }
  co_return co_await shard.get_primary().wait_until_open();
}

void resolve_entry(Mutation& mutation, const EntryName& name, std::optional<Entry> result) {
  if (!result) return erase_record(mutation, make_entry_key(name));
  result->preparation.reset();
  put_record(mutation, make_entry_key(name), *result);
}

void store_outcome(const MetadataShard& shard, Mutation& mutation, const RequestId& request,
                   const Status& outcome) {
  store_result(shard.get_store(), mutation, request,
               outcome ? Result<std::string>() : outcome.get_error());
}

Task<Result<EntryGrant>> serve_request(MetadataOperation operation, const LookUp& request) {
  if (is_bug_planted("lookup_ignores_prepared_entry")) {
    const std::optional<Entry> entry = operation.shard.load_entry(request.name);
    if (entry && entry->preparation) co_return EntryGrant{entry->file, entry->type};
  }
  CO_ASSIGN_OR_RETURN(const LatchedEntry latched, co_await read_entry(operation, request.name));
  if (!latched.entry) co_return Error{ENOENT};
  co_return co_await grant_entry(operation, *latched.entry, request);
}

Task<Result<CreateEntry::Reply>> serve_request(MetadataOperation operation,
                                               const CreateEntry& request) {
  MetadataShard& shard = operation.shard;
  CO_ASSIGN_OR_RETURN(const LatchedEntry existing,
                      co_await latch_entry(shard, request.name, kNoTransaction));
  if (existing.entry) {
    if (request.type != FileType::kRegular || request.origin == FileOrigin::kExclusive)
      co_return Error{EEXIST};
    Result<EntryGrant> grant = co_await grant_entry(operation, *existing.entry, {});
    if (!grant) co_return Error{EEXIST};  // The sender's `LookUp` gets the error.
    co_return CreateEntry::Reply{.existing = *std::move(grant)};
  }

  const int64_t now_ns = shard.get_context().executor.get_wall_time_ns();
  Inode inode{.type = request.type,
              .mode = request.mode & kModeMask,
              .size = request.symlink_target.size(),
              .mtime_ns = now_ns,
              .ctime_ns = now_ns,
              .symlink_target = request.symlink_target};
  if (request.type == FileType::kRegular) {
    add_creator(operation, inode, request);
    inode.origin = request.origin;
  }
  if (request.type == FileType::kDirectory) {
    inode.parent = request.name.directory;
    inode.birth_time_ns = now_ns;
  }

  Mutation mutation;
  const FileId file{shard.allocate_id(mutation)};
  put_inode(mutation, file, inode);
  put_record(mutation, make_entry_key(request.name), {file, request.type});
  CO_ASSIGN_OR_RETURN(
      CreateEntry::Reply reply,
      operation.attempt.submit_with_reply(std::move(mutation),
                                          CreateEntry::Reply{{make_inode_state(file, inode)}}));
  if (shard.get_holders().add_holder(file, operation.get_request_id(), true, Hold::kDelegated)) {
    reply.created.hold = Hold::kDelegated;
  }
  co_return reply;
}

Task<Status> serve_request(MetadataOperation operation, const RemoveEntry& request) {
  MetadataShard& shard = operation.shard;
  shard.get_holders().remove_holder(request.released, operation.get_request_id());
  CO_ASSIGN_OR_RETURN(LatchedEntry latched, co_await latch_entry(shard, request.name));
  if (!latched.entry) co_return Error{ENOENT};
  CO_RETURN_IF_ERROR(check_removable(latched.entry->type, request.is_directory));
  CO_RETURN_IF_ERROR(co_await check_condition(shard, latched.entry, request.condition));
  if (needs_removal_transaction(shard, *latched.entry)) {
    co_return co_await run_transaction(
        operation, request.name, std::move(latched),
        RemoveEntryIntent{request.name, operation.get_request_id(), request.refuses_annotated});
  }
  Mutation mutation;
  CO_ASSIGN_OR_RETURN(const auto intent,
                      co_await drop_link(shard, mutation, latched.entry->get_link()));
  erase_record(mutation, make_entry_key(request.name));
  CO_RETURN_IF_ERROR(operation.attempt.submit_with_reply(std::move(mutation)));
  start_intent(shard, intent);
  co_return {};
}

}  // namespace mayfly
