#include "fs/imports/import_control.h"

#include "fs/imports/import_waits.h"
#include "fs/namespace/directory_changes.h"
#include "metadata/imports/importer.h"
#include "metadata/imports/partition_source.h"
#include "metadata/namespace/directory_moves.h"

namespace mayfly {
namespace {

RequestScope make_scope(Client& client, Duration timeout) {
  return {client.node.membership.get_lease_id(), client.shards.make_deadline(timeout), true};
}

Task<Result<RestoreEntry::Reply>> send_restoration(Client& client, const RestoreEntry& request,
                                                   RequestScope scope) {
  const ShardId shard =
      client.node.layout.get_entry_shard(request.name.directory, request.name.name);
  DirectoryChange change(client, request.name.directory);
  CO_RETURN_IF_ERROR(co_await change.begin_create(shard, scope));
  Result<RestoreEntry::Reply> reply = co_await client.shards.call(shard, request, scope);
  // For applications the entry has existed before, so the directory keeps its times.
  co_await DirectoryChange::finish_change(std::move(change), shard,
                                          reply ? EEXIST : reply.get_code(), scope);
  co_return reply;
}

}  // namespace

void ImportControl::set_source(ImportSource& source) {
  importer_.source = create_partition_source(source, client_.node.executor);
  client_.import_source = &source;
  client_.importer = &importer_;
}

Task<Result<FileId>> ImportControl::begin_import(BeginImport request, Duration timeout) {
  const RequestScope scope = make_scope(client_, timeout);
  if (!request.name.empty()) {
    const ShardId shard = client_.node.layout.get_entry_shard(request.parent, request.name);
    CO_RETURN_IF_ERROR(
        co_await client_.shards.call(get_inode_shard(request.parent),
                                     AddEntryShard{request.parent, std::vector(1, shard)}, scope));
    co_return co_await client_.shards.call(shard, request, scope);
  }
  // The root's id cannot tell operations to wait, so it is listed before there are any.
  CO_RETURN_IF_ERROR(co_await client_.shards.call(get_inode_shard(kRootDirectory), request, scope));
  CO_ASSIGN_OR_RETURN(const AwaitImport::Reply reply,
                      co_await poll_import(client_, {kRootDirectory}, scope.deadline));
  if (reply.unstored_source) co_return Error{reply.is_read_only ? EROFS : ENOSPC};
  if (!reply.has_arrived) co_return Error{kConflict};
  co_return kRootDirectory;
}

Task<Result<RestoreEntry::Reply>> ImportControl::restore_entry(RestoreEntry request,
                                                               Duration timeout) {
  CO_RETURN_IF_ERROR(
      co_await wait_for_part(client_, {request.name.directory}, ImportAccess::kChange, timeout));
  Result<RestoreEntry::Reply> reply = co_await retry_operation(
      client_.node, {client_.shards.make_deadline(timeout)},
      std::bind_front(send_restoration, std::ref(client_), std::cref(request)));
  if (reply.get_code() < kOutcomeUnknown && reply.get_code() != ETIMEDOUT) co_return reply;
  co_return Error{EIO, reply.get_error().to_string()};
}

Task<Result<std::string>> ImportControl::get_restored_source(FileId file, Duration timeout) {
  const GetRestoredSource request{file};
  Result<std::string> path = co_await client_.shards.call(
      get_inode_shard(file), request, {.deadline = client_.shards.make_deadline(timeout)});
  if (path) co_return path;
  co_return Error{EIO, path.get_error().to_string()};
}

Task<Status> ImportControl::wait_for_data(FileId file, uint64_t size, Duration timeout) {
  return wait_before_write(client_, file, 0, size, timeout);
}

Task<Result<FileId>> ImportControl::get_parent(FileId directory, Duration timeout) {
  const GetParents request{directory};
  CO_ASSIGN_OR_RETURN(const GetParents::Reply reply,
                      co_await client_.shards.call(get_inode_shard(directory), request,
                                                   make_scope(client_, timeout)));
  if (reply.pending_parent) co_return Error{kConflict};
  co_return reply.parent;
}

Task<Result<ImportState>> ImportControl::query_state(Duration timeout) {
  const auto shards = EntryShards{.is_all = true}.to_list(client_.node.layout.shard_count);
  CO_ASSIGN_OR_RETURN(const auto replies, co_await client_.shards.call_many(
                                              shards, [](size_t) { return GetImportState{}; },
                                              make_scope(client_, timeout)));
  ImportState state;
  for (const ShardId shard : shards) {
    const GetImportState::Reply& reply = replies[shard.value];
    state.totals.add_totals(reply.totals);
    state.has_pending_directories |= reply.has_pending_directories;
    state.has_pending_files |= reply.has_pending_files;
    if (reply.has_failures) state.shards_with_failures.push_back(shard);
  }
  co_return state;
}

Task<Result<ListImportFailures::Reply>> ImportControl::list_failures(ShardId shard,
                                                                     ListImportFailures request,
                                                                     Duration timeout) {
  if (shard.value >= client_.node.layout.shard_count) co_return Error{EINVAL};
  co_return co_await client_.shards.call(shard, request, make_scope(client_, timeout));
}

}  // namespace mayfly
