#include "metadata/namespace/rename.h"

#include "base/planted_bug.h"
#include "metadata/namespace/directory_moves.h"
#include "metadata/namespace/entries.h"
#include "metadata/namespace/entry_removal.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/links.h"
#include "metadata/protocol/entry_condition.h"

namespace mayfly {
namespace {

/// Returns the transaction that an earlier attempt of the request has begun, or `kNoTransaction`.
TransactionId find_own_transaction(MetadataOperation operation, const EntryName& source) {
  const auto preparation = operation.shard.load_entry(source).value_or(Entry{}).preparation;
  if (!preparation) return kNoTransaction;
  const TransactionId id = preparation->transaction;
  const auto intent = load_record(operation.shard.get_store(), make_intent_key(id));
  const auto* rename = intent ? std::get_if<RenameIntent>(&*intent) : nullptr;
  return rename != nullptr && rename->request == operation.get_request_id() ? id : kNoTransaction;
}

std::optional<Status> load_decision(const MetadataShard& shard, TransactionId transaction) {
  return load_record(shard.get_store(), make_decision_key(transaction));
}

}  // namespace

Task<Status> serve_request(MetadataOperation operation, const RenameEntry& request) {
  operation.shard.get_holders().remove_holder(request.released, operation.get_request_id());
  const TransactionId own_transaction = find_own_transaction(operation, request.source);
  CO_ASSIGN_OR_RETURN(LatchedEntry source,
                      co_await latch_entry(operation.shard, request.source, own_transaction));
  if (!source.entry) co_return Error{ENOENT};
  if (request.refuses_directory && source.entry->type == FileType::kDirectory)
    co_return Error{EISDIR};
  if (request.source == request.target) co_return Error{request.may_replace ? EALREADY : EEXIST};
  co_return co_await run_transaction(
      operation, request.source, std::move(source),
      RenameIntent{operation.get_request_id(), request.source, request.target, request.may_replace,
                   request.condition, request.change_id});
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const RenameIntent& intent) {
  const Entry entry = *shard.load_entry(intent.source);
  const FileId new_parent = intent.target.directory;
  const bool moves_directory =
      entry.type == FileType::kDirectory && intent.source.directory != new_parent;
  const ShardId target_shard = get_entry_shard(shard.get_context().layout, intent.target);
  ForgetRenameIntent next_stage{target_shard};
  LinkEntry link{.transaction = id,
                 .requester = {intent.request.node, intent.request.lease},
                 .target = intent.target,
                 .entry = {entry.file, entry.type, entry.link_id},
                 .may_replace = intent.may_replace,
                 .condition = intent.condition,
                 .change_id = intent.change_id};
  link.is_name_longer = intent.target.name.size() > intent.source.name.size();
  if (moves_directory) {
    next_stage.moved_directory = entry.file;
    link.vote = co_await begin_directory_move(shard, entry.file, {id, new_parent});
  }

  // The target is asked even after a negative vote: an earlier primary may have had it decide.
  const Status outcome = co_await shard.call_shard(target_shard, std::move(link));
  if (outcome && moves_directory) {
    CO_RETURN_IF_ERROR(co_await shard.update_shard(get_inode_shard(entry.file),
                                                   SetParent{entry.file, new_parent}));
  }

  Mutation mutation;
  resolve_entry(mutation, intent.source, outcome ? std::nullopt : std::optional(entry));
  store_outcome(shard, mutation, intent.request, outcome);
  put_record(mutation, make_intent_key(id), next_stage);
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

Task<Status> serve_request(MetadataOperation operation, const LinkEntry& request) {
  MetadataShard& shard = operation.shard;
  Result<LatchedEntry> target = co_await latch_entry(shard, request.target, request.transaction);
  if (const auto decision = load_decision(shard, request.transaction)) co_return *decision;
  CO_RETURN_IF_ERROR(target);
  CO_RETURN_IF_ERROR(request.vote);
  CO_RETURN_IF_ERROR(co_await check_condition(shard, target->entry, request.condition));
  if (request.is_name_longer && !target->entry) {
    CO_RETURN_IF_ERROR(co_await operation.attempt.reserve_space(
        estimate_metadata_space(request.target.name.size())));
  }

  const std::optional<Entry> replaced = target->entry;
  if (replaced) {
    if (!request.may_replace) co_return Error{EEXIST};
    if (replaced->file == request.entry.file && !is_bug_planted("rename_merges_links")) {
      co_return Error{EALREADY};
    }
    CO_RETURN_IF_ERROR(check_removable(replaced->type, request.entry.type == FileType::kDirectory));
  }
  CO_RETURN_IF_ERROR(
      co_await confirm_change(shard, request.requester, request.change_id, replaced));

  Mutation mutation;
  std::optional<TransactionId> unlink_intent;
  if (replaced) {
    if (needs_removal_transaction(shard, *replaced)) {
      CO_RETURN_IF_ERROR(co_await run_transaction(operation, request.target, *std::move(target),
                                                  RemoveEntryIntent{request.target, request.entry},
                                                  request.transaction));
      co_return load_decision(shard, request.transaction).value_or(Error{kNotServing});
    }
    CO_ASSIGN_OR_RETURN(unlink_intent, co_await drop_link(shard, mutation, replaced->get_link()));
  } else if (shard.load_entry(request.target) && !is_bug_planted("rename_misses_new_entry")) {
    co_return Error{kNotServing};  // No latch has kept the name free. The source repeats its call.
  }
  put_record(mutation, make_entry_key(request.target), request.entry);
  put_record(mutation, make_decision_key(request.transaction), {});
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  start_intent(shard, unlink_intent);
  co_return {};
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const ForgetRenameIntent& intent) {
  const ForgetRename request{id, intent.moved_directory};
  const ShardId inode_shard =
      intent.moved_directory ? get_inode_shard(*intent.moved_directory) : intent.target_shard;
  CO_RETURN_IF_ERROR(co_await shard.update_shard(inode_shard, request));
  if (intent.target_shard != inode_shard) {
    CO_RETURN_IF_ERROR(co_await shard.update_shard(intent.target_shard, request));
  }
  co_return erase_intent(shard, id);
}

Task<Status> serve_request(MetadataOperation operation, const ForgetRename& request) {
  Mutation mutation;
  erase_record(mutation, make_decision_key(request.transaction));
  if (request.moved_directory) {
    erase_pending_move(operation.shard, mutation, *request.moved_directory, request.transaction);
  }
  co_return operation.attempt.submit_mutation(std::move(mutation));
}

Task<Result<bool>> serve_request(MetadataOperation operation, const IsRenameCommitted& request) {
  if (const auto decision = load_decision(operation.shard, request.transaction)) {
    co_return decision->is_ok();
  }
  const std::optional<Entry> replaced = operation.shard.load_entry(request.target);
  if (!replaced || !replaced->is_prepared_by(request.transaction)) co_return false;
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await is_entry_linked(operation.shard, *replaced));
  co_return !is_linked;
}

}  // namespace mayfly
