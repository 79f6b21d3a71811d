#include "metadata/namespace/unnamed_files.h"

#include "metadata/files/inodes.h"
#include "metadata/namespace/entries.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/links.h"
#include "metadata/protocol/entry_condition.h"
#include "metadata/writers/writer_syncs.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

/// Most files are linked sooner, and then cost no poll of their writer.
constexpr Duration kFirstPollDelay = 200ms;

TransactionId get_orphan_transaction(FileId file) { return {file.value}; }

Task<> start_intent_later(std::shared_ptr<MetadataShard> shard, TransactionId transaction) {
  co_await sleep_for(kFirstPollDelay);
  if (!shard->get_primary().is_deposed() &&
      load_record(shard->get_store(), make_intent_key(transaction))) {
    start_intent(*shard, transaction);
  }
}

/// Returns the link of the replaced file, if an intent has yet to drop it in another shard.
Task<Result<std::optional<Link>>> link_unnamed_file(MetadataOperation operation,
                                                    const LinkFile& request) {
  MetadataShard& shard = operation.shard;
  if (request.annotation.size() > kMaxAnnotationLength) co_return Error{E2BIG};
  shard.get_holders().remove_holder(request.released, operation.get_request_id());
  const FileLatch latch = co_await shard.latch_file(request.file);
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(shard, request.file));
  const RecordKey<Intent> intent_key = make_intent_key(get_orphan_transaction(request.file));
  if (!load_record(shard.get_store(), intent_key)) co_return Error{EMLINK};

  CO_ASSIGN_OR_RETURN(const LatchedEntry replaced,
                      co_await latch_entry(shard, request.name, kNoTransaction));
  if (replaced.entry) CO_RETURN_IF_ERROR(check_removable(replaced.entry->type, false));
  CO_RETURN_IF_ERROR(co_await check_condition(shard, replaced.entry, request.condition));
  Mutation mutation;
  std::optional<TransactionId> unlink_intent;
  if (replaced.entry) {
    CO_RETURN_IF_ERROR(
        co_await confirm_change(shard, operation.get_sender(), request.change_id, replaced.entry));
    CO_ASSIGN_OR_RETURN(unlink_intent,
                        co_await drop_link(shard, mutation, replaced.entry->get_link()));
    CO_ASSIGN_OR_RETURN(inode, shard.load_inode(request.file));
  }

  if (request.progress) apply_write_progress(operation, inode, *request.progress);
  inode.writers.clear();
  inode.writer_syncs.clear();
  clear_dead_writers(inode);
  ++inode.sync_count;
  inode.has_original_link = true;
  inode.annotation = request.annotation;
  put_inode(mutation, request.file, inode);
  put_record(mutation, make_entry_key(request.name), {request.file, FileType::kRegular});
  erase_record(mutation, intent_key);
  CO_RETURN_IF_ERROR(operation.attempt.submit_with_reply(std::move(mutation)));
  start_intent(shard, unlink_intent);
  if (!replaced.entry || shard.has_inode_of(replaced.entry->file)) co_return std::nullopt;
  co_return replaced.entry->get_link();
}

}  // namespace

Task<Result<InodeGrant>> serve_request(MetadataOperation operation,
                                       const CreateUnnamedFile& request) {
  MetadataShard& shard = operation.shard;
  Executor& executor = shard.get_context().executor;
  const int64_t now_ns = executor.get_wall_time_ns();
  Inode inode{.mode = request.mode & kModeMask,
              .mtime_ns = now_ns,
              .ctime_ns = now_ns,
              .has_original_link = false,
              .writers = {operation.get_sender()},
              .sync_count = 0};
  Mutation mutation;
  const FileId file{shard.allocate_id(mutation)};
  put_inode(mutation, file, inode);
  put_record(mutation, make_intent_key(get_orphan_transaction(file)), OrphanIntent{file});
  CO_ASSIGN_OR_RETURN(InodeGrant grant,
                      operation.attempt.submit_with_reply(
                          std::move(mutation), InodeGrant{make_inode_state(file, inode)}));
  grant.hold = grant_hold(operation, file, inode);
  executor.spawn(start_intent_later(shard.shared_from_this(), get_orphan_transaction(file)));
  co_return grant;
}

Task<Status> serve_request(MetadataOperation operation, const LinkFile& request) {
  CO_ASSIGN_OR_RETURN(const std::optional<Link> replaced,
                      co_await link_unnamed_file(operation, request));
  if (!replaced) co_return {};
  // The reply implies the new link count of the replaced file.
  CO_RETURN_IF_ERROR(co_await operation.shard.get_primary().wait_for_commit());
  co_return co_await operation.shard.update_shard(get_inode_shard(replaced->file),
                                                  DropLink{*replaced});
}

}  // namespace mayfly
