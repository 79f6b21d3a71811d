#include "metadata/namespace/links.h"

#include "base/planted_bug.h"
#include "metadata/namespace/entries.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/orphans.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

bool has_link(const MetadataShard& shard, Link link) {
  if (link.id != kOriginalLink)
    return load_record(shard.get_store(), make_link_key(link)).has_value();
  const Result<Inode> inode = shard.load_inode(link.file);
  return inode && inode->has_original_link;
}

}  // namespace

Task<Status> serve_request(MetadataOperation operation, const CreateLink& request) {
  MetadataShard& shard = operation.shard;
  if (get_inode_shard(request.file).value >= shard.get_context().layout.shard_count) {
    co_return Error{ESTALE};
  }
  CO_ASSIGN_OR_RETURN(const LatchedEntry existing,
                      co_await latch_entry(shard, request.name, kNoTransaction));
  if (existing.entry) co_return Error{EEXIST};
  Mutation mutation;
  const TransactionId transaction =
      add_intent(shard, mutation, CreateLinkIntent{operation.get_request_id(), request.name});
  const Entry entry{request.file, request.type, transaction, {{transaction, true}}};
  co_return co_await run_prepared_transaction(operation, request.name, entry, std::move(mutation),
                                              transaction, {});
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const CreateLinkIntent& intent) {
  const Entry entry = *shard.load_entry(intent.name);
  const Status outcome =
      co_await shard.call_shard(get_inode_shard(entry.file), AddLink{entry.get_link()});
  Mutation mutation;
  resolve_entry(mutation, intent.name, outcome ? std::optional(entry) : std::nullopt);
  store_outcome(shard, mutation, intent.request, outcome);
  erase_record(mutation, make_intent_key(id));
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

Task<Status> serve_request(MetadataOperation operation, const AddLink& request) {
  MetadataShard& shard = operation.shard;
  const FileId file = request.link.file;
  const FileLatch latch = co_await shard.latch_file(file);
  // The space is reserved afterwards, because a repeated request must not fail with ENOSPC.
  if (has_link(shard, request.link) && !is_bug_planted("link_added_again")) co_return {};
  CO_ASSIGN_OR_RETURN(Inode inode, co_await collect_flushes(shard, file));
  if (inode.type == FileType::kDirectory) co_return Error{EPERM};
  if (inode.count_links() == 0 && !is_bug_planted("unlinked_file_linked")) co_return Error{ESTALE};
  if (inode.count_links() >= kMaxLinkCount) co_return Error{EMLINK};
  if (!is_bug_planted("link_skips_recall")) {
    CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(file, RecallScope::kAttributes));
  }
  CO_RETURN_IF_ERROR(co_await operation.attempt.reserve_space(estimate_metadata_space()));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  ++inode.added_link_count;
  inode.ctime_ns = shard.get_context().executor.get_wall_time_ns();
  Mutation mutation;
  put_inode(mutation, file, inode);
  put_record(mutation, make_link_key(request.link), {});
  co_return operation.attempt.submit_mutation(std::move(mutation));
}

Task<Result<std::optional<TransactionId>>> drop_link(MetadataShard& shard, Mutation& mutation,
                                                     Link link) {
  const Result<Inode> on_arrival = shard.load_inode(link.file);
  // A deferred flush would otherwise replace the ctime that is set below.
  if (on_arrival && on_arrival->count_links() > 1) {
    CO_RETURN_IF_ERROR(co_await collect_flushes(shard, link.file));
  }
  CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(link.file, RecallScope::kAll));
  if (!shard.has_inode_of(link.file)) co_return add_intent(shard, mutation, DropLinkIntent{link});
  Result<Inode> inode = shard.load_inode(link.file);
  if (!inode) co_return std::nullopt;
  if (link.id == kOriginalLink) {
    if (!std::exchange(inode->has_original_link, false)) co_return std::nullopt;
  } else {
    if (!has_link(shard, link) && !is_bug_planted("link_dropped_again")) co_return std::nullopt;
    --inode->added_link_count;
    erase_record(mutation, make_link_key(link));
  }
  if (inode->count_links() == 0) co_return free_or_orphan_inode(shard, mutation, link.file, *inode);
  inode->ctime_ns = shard.get_context().executor.get_wall_time_ns();
  put_inode(mutation, link.file, *inode);
  co_return std::nullopt;
}

Task<Status> serve_request(MetadataOperation operation, const DropLink& request) {
  const FileLatch latch = co_await operation.shard.latch_file(request.link.file);
  Mutation mutation;
  CO_ASSIGN_OR_RETURN(const auto intent,
                      co_await drop_link(operation.shard, mutation, request.link));
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  start_intent(operation.shard, intent);
  co_return {};
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const DropLinkIntent& intent) {
  CO_RETURN_IF_ERROR(
      co_await shard.update_shard(get_inode_shard(intent.link.file), DropLink{intent.link}));
  co_return erase_intent(shard, id);
}

Task<Result<bool>> serve_request(MetadataOperation operation, const HasLink& request) {
  co_return has_link(operation.shard, request.link);
}

}  // namespace mayfly
