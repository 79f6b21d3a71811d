#include "fs/names.h"

#include "base/planted_bug.h"
#include "fs/block_cache.h"
#include "metadata/whole_files.h"

namespace mayfly {
namespace {

/// Bounds the memory of a cached directory.
constexpr size_t kMaxCachedEntryShards = 64;

/// Registers the shards of all creates that wait for `directory`.
Task<Status> add_entry_shards(Client& client, FileState& directory, RequestScope scope) {
  const AddEntryShard request{directory.get_id(),
                              std::exchange(directory.get_activity().missing_entry_shards, {})};
  if (request.shards.empty() || directory.entry_shards.is_all) co_return {};
  const PendingGrant pending(client.cache, directory.get_shard(), scope.lease);
  auto reply = co_await client.shards.call(directory.get_shard(), request, scope);
  if (!reply) co_return reply.get_code() == ESTALE ? Error{ENOENT} : reply.get_error();
  if (!pending.is_valid_for(directory.get_id()) || reply->grant.hold == Hold::kNone) {
    co_return Error{kConflict};
  }
  FileCache::install_inode(pending, directory, std::move(reply->grant));
  EntryShards& known = directory.entry_shards;
  if (reply->is_spread || known.shards.size() >= kMaxCachedEntryShards) known = {reply->is_spread};
  for (const ShardId shard : request.shards) known.insert(shard);
  co_return {};
}

/// Permits creating an entry of `directory` in `shard`, and delays `rmdir` until the guard ends.
Task<Result<MutationGuard>> begin_create(Client& client, FileState& directory, ShardId shard,
                                         RequestScope scope) {
  if (!directory.entry_shards.contains(shard)) {
    directory.get_activity().missing_entry_shards.push_back(shard);
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<AddEntryShard>(directory.get_id()), scope.deadline,
        [&] { return add_entry_shards(client, directory, scope); }));
    if (!directory.entry_shards.contains(shard)) co_return Error{kConflict};
  }
  co_return MutationGuard(directory);
}

Task<> guard_until_cancelled(Client& client, [[maybe_unused]] FileRef directory,
                             MutationGuard guard, ShardId shard) {
  const MutationGuard local_guard = std::move(guard);  // It must end before `directory`.
  std::ignore = co_await client.shards.wait_for_cancellations(shard, {});
}

/// Sends a create under the `guard` of its directory. If it times out, the guard lasts until it is
/// cancelled: it could otherwise still add its entry after `rmdir`.
template <typename Request>
Task<Result<typename Request::Reply>> call_with_guard(Client& client, ShardId shard,
                                                      const Request& request, MutationGuard& guard,
                                                      RequestScope scope) {
  auto reply = co_await client.shards.call(shard, request, scope);
  if (reply.get_code() == ETIMEDOUT && !is_bug_planted("timed_out_create_forgotten")) {
    client.node.executor.spawn(guard_until_cancelled(
        client, client.cache.get_file(request.name.directory), std::move(guard), shard));
  }
  co_return reply;
}

/// Records that the request of `pending` has made this node the first writer of `file`.
void record_creation(const PendingGrant& pending, FileState& file) {
  file.get_activity().was_created_here = true;
  if (pending.is_valid_for(file.get_id())) file.get_activity().is_writer = true;
}

struct FoundFile {
  FileRef file;
  bool has_current_inode = false;
};

Task<Status> send_look_up(Client& client, const EntryName& name, bool requests_contents,
                          RequestScope scope, FoundFile& found) {
  found.file = client.cache.find_name(name);
  if (found.file) co_return {};
  const ShardId shard = get_entry_shard(client.node.layout, name);
  const PendingGrant pending(client.cache, shard, scope.lease);
  CO_ASSIGN_OR_RETURN(EntryGrant grant,
                      co_await client.shards.call(shard, LookUp{name, requests_contents}, scope));
  if (grant.inode && grant.contents)
    client.blocks.insert_small_file(grant.inode->state.attributes, *grant.contents);
  found = {client.cache.get_file(grant.file), grant.inode.has_value()};
  if (grant.is_delegated) client.cache.install_name(pending, *found.file, name);
  if (grant.inode) FileCache::install_inode(pending, *found.file, *std::move(grant.inode));
  co_return {};
}

Task<Status> send_create(Client& client, const CreateEntry& request, RequestScope scope,
                         FileRef& file) {
  if (client.cache.find_name(request.name)) co_return Error{EEXIST};
  const ShardId shard = get_entry_shard(client.node.layout, request.name);
  const FileRef directory = client.cache.get_file(request.name.directory);
  CO_ASSIGN_OR_RETURN(MutationGuard guard, co_await begin_create(client, *directory, shard, scope));
  const bool is_regular = request.type == FileType::kRegular;
  const PendingGrant pending(client.cache, shard, scope.lease, is_regular);
  CO_ASSIGN_OR_RETURN(InodeGrant grant,
                      co_await call_with_guard(client, shard, request, guard, scope));

  file = client.cache.get_file(grant.state.attributes.id);
  if (grant.hold == Hold::kDelegated) client.cache.install_name(pending, *file, request.name);
  FileCache::install_inode(pending, *file, std::move(grant));
  if (is_regular) record_creation(pending, *file);
  co_return {};
}

}  // namespace

Task<Result<FileRef>> look_up_name(Client& client, const EntryName& name, LookUpPurpose purpose,
                                   RequestScope scope) {
  const bool requests_contents = purpose == LookUpPurpose::kReading;
  FoundFile found{client.cache.find_name(name)};
  while (!found.file) {
    CO_RETURN_IF_ERROR(check_name(name.name));
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<LookUp>(name.directory, name.name), scope.deadline,
        [&] { return send_look_up(client, name, requests_contents, scope, found); }));
    if (!found.file) found.file = client.cache.find_name(name);
  }
  FileRef file = std::move(found.file);
  if (found.has_current_inode) co_return file;
  const auto get_attributes =
      purpose == LookUpPurpose::kOpening ? get_opening_attributes : get_current_attributes;
  const Result<Attributes> attributes = co_await get_attributes(client, *file, scope);
  // A freed inode means that the entry has changed since it was read.
  if (attributes.get_code() == ESTALE && !is_bug_planted("lookup_not_repeated")) {
    co_return Error{kConflict};
  }
  CO_RETURN_IF_ERROR(attributes);
  co_return file;
}

Task<Result<FileRef>> create_entry(Client& client, const CreateEntry& request, RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.name.name));
  FileRef file;
  CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
      RequestCoalescer::make_key<CreateEntry>(request.name.directory, request.name.name),
      scope.deadline, [&] { return send_create(client, request, scope, file); }));
  if (!file) co_return Error{EEXIST};  // Another caller's request has created it.
  co_return file;
}

Task<Result<FileRef>> create_unnamed_inode(Client& client, const EntryName& name, uint32_t mode,
                                           RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(name.name));
  const ShardId shard = get_entry_shard(client.node.layout, name);
  const PendingGrant pending(client.cache, shard, scope.lease, true);
  CO_ASSIGN_OR_RETURN(InodeGrant grant,
                      co_await client.shards.call(shard, CreateUnnamedFile{mode}, scope));
  FileRef file = client.cache.get_file(grant.state.attributes.id);
  FileCache::install_inode(pending, *file, std::move(grant));
  record_creation(pending, *file);
  co_return file;
}

Task<Status> link_inode(Client& client, LinkFile request, RequestScope scope) {
  const FileRef file = client.cache.get_file(request.file);
  const FileRef directory = client.cache.get_file(request.name.directory);
  const ShardId shard = file->get_shard();
  if (shard != get_entry_shard(client.node.layout, request.name)) co_return Error{EXDEV};
  CO_ASSIGN_OR_RETURN(const MutationGuard guard,
                      co_await begin_create(client, *directory, shard, scope));
  FileActivity& activity = file->get_activity();
  activity.suspend_writing();
  request.progress = activity.unpublished;
  client.cache.take_back(request.file, shard, false);
  request.released = client.cache.release_file(client.cache.find_name(request.name).get(), shard);
  CO_RETURN_IF_ERROR(co_await client.shards.call(shard, request, scope));
  if (activity.unpublished == request.progress) activity.unpublished.reset();
  co_return {};
}

Task<Status> create_closed_file(Client& client, const EntryName& name, WholeFile file,
                                RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(name.name));
  if (file.contents.size() > kMaxIoSize) co_return Error{EINVAL};
  const auto credit = co_await client.memory.acquire_for_write(file.contents.size());
  CreateWholeFile request{name, file.mode, file.mtime_ns, file.contents.size()};
  co_await RunUnlocked([&] { request.blocks = make_blocks(0, file.contents); },
                       request.size >= kMinBulkBytes);
  const ShardId shard = get_entry_shard(client.node.layout, name);
  const FileRef directory = client.cache.get_file(name.directory);
  CO_ASSIGN_OR_RETURN(MutationGuard guard, co_await begin_create(client, *directory, shard, scope));
  co_return co_await call_with_guard(client, shard, request, guard, scope);
}

Task<Status> remove_entry(Client& client, RemoveEntry request, RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.name.name));
  const ShardId shard = get_entry_shard(client.node.layout, request.name);
  request.released = client.cache.release_file(client.cache.find_name(request.name).get(), shard);
  co_return co_await client.shards.call(shard, request, scope);
}

Task<Status> move_entry(Client& client, RenameEntry request, RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.source.name));
  CO_RETURN_IF_ERROR(check_name(request.target.name));
  const FileRef directory = client.cache.get_file(request.target.directory);
  const ShardId target_shard = get_entry_shard(client.node.layout, request.target);
  // The source would be inaccessible until the target's shard returns, which may never happen.
  if (client.node.get_view().get_assignment(target_shard).state == ShardState::kWaiting) {
    co_return make_error(kConflict, "shard {} of the new name is unavailable", target_shard);
  }
  CO_ASSIGN_OR_RETURN(const MutationGuard guard,
                      co_await begin_create(client, *directory, target_shard, scope));
  const ShardId shard = get_entry_shard(client.node.layout, request.source);
  request.released = client.cache.release_file(client.cache.find_name(request.source).get(), shard);
  co_return co_await client.shards.call(shard, request, scope);
}

}  // namespace mayfly
