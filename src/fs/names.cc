#include "fs/names.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr size_t kShardsPerListingRound = 4 * RequestBatch::kMaxSize;

/// Permits creating an entry of `directory` in `shard`, and delays `rmdir` until the guard ends.
Task<Result<MutationGuard>> begin_create(Client& client, FileState& directory, ShardId shard,
                                         RequestScope scope) {
  if (!directory.entry_shards.contains(shard)) {
    const PendingGrant pending(client.cache, directory.get_shard(), scope.lease);
    auto reply = co_await client.shards.call(directory.get_shard(),
                                             AddEntryShard{directory.get_id(), shard}, scope);
    if (!reply) co_return reply.get_code() == ESTALE ? Error{ENOENT} : reply.get_error();
    if (!pending.is_valid_for(directory.get_id()) || reply->grant.hold == Hold::kNone) {
      co_return Error{kConflict};
    }
    FileCache::install_inode(pending, directory, std::move(reply->grant));
    if (!directory.entry_shards.is_all) directory.entry_shards = std::move(reply->entry_shards);
  }
  co_return MutationGuard(directory);
}

/// Records that the request of `pending` has made this node the first writer of `file`.
void note_creation(const PendingGrant& pending, FileState& file) {
  file.get_activity().was_created_here = true;
  if (pending.is_valid_for(file.get_id())) file.get_activity().is_writer = true;
}

Task<Status> begin_listing(Client& client, DirectoryCursor& cursor, RequestScope scope) {
  CO_ASSIGN_OR_RETURN(const GetDirectory::Reply directory,
                      co_await client.shards.call(get_inode_shard(cursor.directory),
                                                  GetDirectory{cursor.directory}, scope));
  std::vector<ShardId> shards = directory.entry_shards.to_list(client.node.layout.shard_count);
  std::ranges::sort(shards, {}, [&](ShardId shard) {
    return client.node.get_view().get_assignment(shard).primary.node;
  });
  for (const ShardId shard : shards) cursor.remaining.push_back({shard});
  cursor.has_started = true;
  co_return {};
}

/// Moves the shards for the next round to the end of `cursor.remaining`, and returns their count.
size_t select_round(const View& view, DirectoryCursor& cursor) {
  const auto served = std::ranges::partition(cursor.remaining, [&](const auto& position) {
    return !view.get_assignment(position.shard).is_served();
  });
  return std::clamp<size_t>(served.size(), 1, kShardsPerListingRound);
}

}  // namespace

Task<Result<FileRef>> look_up_name(Client& client, const EntryName& name, RequestScope scope) {
  FileRef file = client.cache.find_name(name);
  if (!file) {
    CO_RETURN_IF_ERROR(check_name(name.name));
    const ShardId shard = get_entry_shard(client.node.layout, name);
    const PendingGrant pending(client.cache, shard, scope.lease);
    CO_ASSIGN_OR_RETURN(EntryGrant grant, co_await client.shards.call(shard, LookUp{name}, scope));
    file = client.cache.get_file(grant.file);
    if (grant.is_delegated) client.cache.install_name(pending, *file, name);
    if (grant.inode) {
      FileCache::install_inode(pending, *file, *std::move(grant.inode));
      co_return file;
    }
  }
  const Result<Attributes> attributes = co_await get_current_attributes(client, *file, scope);
  // A freed inode means that the entry has changed since it was read.
  if (attributes.get_code() == ESTALE && !is_bug_planted("lookup_not_repeated")) {
    co_return Error{kConflict};
  }
  CO_RETURN_IF_ERROR(attributes);
  co_return file;
}

Task<Result<FileRef>> create_entry(Client& client, const CreateEntry& request, RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.name.name));
  const ShardId shard = get_entry_shard(client.node.layout, request.name);
  const FileRef directory = client.cache.get_file(request.name.directory);
  CO_ASSIGN_OR_RETURN(const MutationGuard guard,
                      co_await begin_create(client, *directory, shard, scope));
  const bool is_regular = request.type == FileType::kRegular;
  const PendingGrant pending(client.cache, shard, scope.lease, is_regular);
  CO_ASSIGN_OR_RETURN(InodeGrant grant, co_await client.shards.call(shard, request, scope));

  FileRef file = client.cache.get_file(grant.state.attributes.id);
  if (grant.hold == Hold::kDelegated) client.cache.install_name(pending, *file, request.name);
  FileCache::install_inode(pending, *file, std::move(grant));
  if (is_regular) note_creation(pending, *file);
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
  note_creation(pending, *file);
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
  activity.is_writer = false;
  request.progress = activity.unpublished;
  client.cache.take_back(request.file, shard, false);
  request.released = client.cache.release_file(client.cache.find_name(request.name).get(), shard);
  CO_RETURN_IF_ERROR(co_await client.shards.call(shard, request, scope));
  if (activity.unpublished == request.progress) activity.unpublished.reset();
  co_return {};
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

Task<Result<std::vector<DirectoryEntry>>> list_entries(Client& client, DirectoryCursor& cursor,
                                                       RequestScope scope) {
  if (!cursor.has_started) CO_RETURN_IF_ERROR(co_await begin_listing(client, cursor, scope));
  std::vector<DirectoryEntry> entries;
  while (entries.empty() && !cursor.remaining.empty()) {
    const auto round =
        std::span(cursor.remaining).last(select_round(client.node.get_view(), cursor));
    std::vector<ShardId> shards(round.size());
    std::ranges::transform(round, shards.begin(), &DirectoryCursor::ShardPosition::shard);
    const auto make_request = [&](size_t index) {
      return ListEntries{cursor.directory, round[index].last_name};
    };
    // A shard that fails during the round must not hide the entries of the others, so time remains
    // for selecting the round again.
    const bool is_divisible = shards.size() > 1;
    RequestScope round_scope = scope;
    if (is_divisible)
      round_scope.deadline = client.shards.make_deadline(scope.deadline.get_remaining_time() / 2);
    auto result = co_await client.shards.call_many(shards, make_request, round_scope);
    if (is_divisible && (result.get_code() == ETIMEDOUT || result.get_code() == ENODATA)) {
      co_return Error{kConflict, result.get_error().message};
    }
    CO_ASSIGN_OR_RETURN(auto pages, std::move(result));
    cursor.remaining.resize(cursor.remaining.size() - shards.size());
    for (size_t index = 0; index < shards.size(); ++index) {
      auto& [page_entries, resume_after] = pages[index];
      std::ranges::move(page_entries, std::back_inserter(entries));
      if (resume_after) cursor.remaining.push_back({shards[index], *std::move(resume_after)});
    }
  }
  co_return entries;
}

}  // namespace mayfly
