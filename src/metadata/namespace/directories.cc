#include "metadata/namespace/directories.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/inodes.h"
#include "metadata/locks/locks.h"
#include "metadata/namespace/directory_times.h"

namespace mayfly {
namespace {

/// Returns how many entry shards a directory lists before it counts as spread over all. Listing
/// all costs a message to each node, so a listing never costs more messages than there were
/// entries.
size_t get_entry_shard_limit(const Layout& layout) {
  return std::min(std::max(layout.shard_count / kShardsPerNode, 16U), layout.shard_count / 2);
}

void add_entry_shards(const Layout& layout, EntryShards& entry_shards,
                      std::span<const ShardId> shards) {
  for (const ShardId shard : shards) entry_shards.insert(shard);
  if (entry_shards.shards.size() > get_entry_shard_limit(layout)) entry_shards = {.is_all = true};
}

/// Returns the error of removing `directory`, whose import may still add entries.
Error refuse_removal_during_import(MetadataShard& shard, FileId directory) {
  const std::optional<Import> import = load_import(shard.get_store(), directory);
  if (import && import->has_failed) return {EIO, "the stage-in of the directory has failed"};
  shard.get_imports().request_part({directory});
  return {kConflict};
}

}  // namespace

Task<Status> register_entry_shard(MetadataShard& shard, FileId directory, ShardId entry_shard) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(directory));
  if (!inode.entry_shards.contains(entry_shard)) {
    add_entry_shards(shard.get_context().layout, inode.entry_shards, {&entry_shard, 1});
    Mutation mutation;
    put_inode(mutation, directory, inode);
    CO_RETURN_IF_ERROR(shard.get_primary().submit_mutation(std::move(mutation)));
  }
  co_return co_await shard.get_primary().wait_for_commit();
}

Task<Result<GetDirectory::Reply>> serve_request(MetadataOperation operation,
                                                const GetDirectory& request) {
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(request.directory));
  if (inode.type != FileType::kDirectory) co_return Error{ENOTDIR};
  co_return GetDirectory::Reply{std::move(inode.entry_shards)};
}

Task<Result<AddEntryShard::Reply>> serve_request(MetadataOperation operation,
                                                 const AddEntryShard& request) {
  const FileId directory = request.directory;
  const FileLatch latch = co_await operation.shard.latch_file(directory);
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(directory));
  if (inode.type != FileType::kDirectory) co_return Error{ENOTDIR};
  CO_RETURN_IF_ERROR(remove_evicted_entry_writers(operation.shard, directory, inode));
  add_entry_shards(operation.shard.get_context().layout, inode.entry_shards, request.shards);
  add_entry_writer(inode, operation.get_request_id());
  Mutation mutation;
  put_inode(mutation, directory, inode);
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  co_return AddEntryShard::Reply{
      {make_inode_state(directory, inode), grant_hold(operation, directory, inode)},
      inode.entry_shards.is_all};
}

Task<Status> serve_request(MetadataOperation operation, const CheckEmpty& request) {
  Status status;
  const auto check_entry = [&](std::string_view, std::string_view value) {
    const auto entry = Decoder(value).read_value<Entry>();
    const bool may_be_removed = entry.preparation && !entry.is_prepared_by(request.transaction) &&
                                !is_bug_planted("rmdir_counts_prepared_entries");
    status = Error{may_be_removed ? kConflict : ENOTEMPTY};
    return may_be_removed;
  };
  scan_prefix(operation.shard.get_store(), make_entry_key({request.directory}).bytes, {},
              check_entry);
  co_return status;
}

Task<Status> serve_request(MetadataOperation operation, const FreeDirectory& request) {
  MetadataShard& shard = operation.shard;
  const FileLatch latch = co_await shard.latch_file(request.directory);
  const Result<Inode> inode = shard.load_inode(request.directory);
  if (!inode) co_return {};
  if (request.refuses_annotated && !inode->annotation.empty()) co_return Error{ENOTEMPTY};
  if (!is_bug_planted("rmdir_skips_drain")) {
    CO_RETURN_IF_ERROR(co_await shard.get_holders().drain_file(request.directory, {}));
  }
  const auto entry_shards = inode->entry_shards.to_list(shard.get_context().layout.shard_count);
  CO_RETURN_IF_ERROR(
      co_await shard.call_shards(entry_shards, CheckEmpty{request.directory, request.transaction}));
  if (inode->is_importing) co_return refuse_removal_during_import(shard, request.directory);
  Mutation mutation;
  erase_record(mutation, make_inode_key(request.directory));
  erase_locks(shard, mutation, request.directory);
  co_return operation.attempt.submit_mutation(std::move(mutation));
}

}  // namespace mayfly
