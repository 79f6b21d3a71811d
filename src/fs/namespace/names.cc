#include "fs/namespace/names.h"

#include "base/planted_bug.h"
#include "fs/cache/block_cache.h"
#include "fs/cache/path_lease.h"
#include "fs/io/following.h"
#include "fs/io/local_placement.h"
#include "fs/namespace/directory_changes.h"
#include "metadata/files/whole_files.h"
#include "metadata/namespace/links.h"

namespace mayfly {
namespace {

constexpr int kMaxPathLeaseAttempts = 8;

/// Sends `request`, which adds its entry `name` in `shard`, and finishes the change.
template <typename Request>
Task<Status> send_entry_creation(Client& client, ShardId shard, const Request& request,
                                 RequestScope scope) {
  DirectoryChange change(client, request.name.directory);
  CO_RETURN_IF_ERROR(co_await change.begin_create(shard, scope));
  const Status status = co_await client.shards.call(shard, request, scope);
  co_await DirectoryChange::finish_change(std::move(change), shard, status.get_code(), scope);
  co_return status;
}

/// A transaction's entry is inaccessible until the deciding `shard` returns, which may never
/// happen.
Status check_deciding_shard(const Client& client, ShardId shard) {
  if (client.node.get_view().get_assignment(shard).state != ShardState::kWaiting) return {};
  return make_error(kConflict, "shard {}, which must decide the change, is unavailable", shard);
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

FoundFile install_entry(Client& client, const PendingGrant& pending, const EntryName& name,
                        EntryGrant grant) {
  FoundFile found{client.cache.get_file(grant.file), grant.inode.has_value()};
  if (grant.is_delegated) client.cache.install_name(pending, *found.file, name);
  if (grant.inode) FileCache::install_inode(pending, *found.file, *std::move(grant.inode));
  return found;
}

Task<Status> send_look_up(Client& client, const EntryName& name, LookUpContents* contents,
                          RequestScope scope, FoundFile& found) {
  found.file = client.cache.find_name(name);
  if (found.file) co_return {};
  const ShardId shard = get_entry_shard(client.node.layout, name);
  const PendingGrant pending(client.cache, shard, scope.lease);
  LookUp request{name};
  if (contents != nullptr) request = {name, contents->ranges, contents->is_for_reader};
  ReaderGrantTable& reader_grants = client.users.get_grants();
  const uint64_t release_count = reader_grants.get_release_count();
  CO_ASSIGN_OR_RETURN(EntryGrant grant, co_await client.shards.call(shard, request, scope));
  if (grant.inode && contents != nullptr) {
    *contents = {std::move(request.ranges), request.requests_reader_grant, grant.file,
                 grant.inode->state.attributes.version, std::move(grant.contents)};
  }
  const bool is_reader_grant = grant.inode && grant.inode->is_reader_grant;
  found = install_entry(client, pending, name, std::move(grant));
  if (is_reader_grant) reader_grants.install_grant(pending, release_count, *found.file);
  co_return {};
}

/// Looks up a name that is not cached, and brings what a following open and read would need.
Task<Result<FileRef>> look_up_before_open(Client& client, const EntryName& name,
                                          LookUpPurpose purpose, RequestScope scope) {
  const bool is_application = (co_await CurrentProcess()).get_session_id != nullptr;
  // Many readers call `lstat` before each `open`.
  const bool expects_read =
      purpose == LookUpPurpose::kReading || (is_application && client.first_reads.take_lookup());
  LookUpContents contents{.is_for_reader = is_application &&
                                           (expects_read || purpose == LookUpPurpose::kOpening)};
  if (expects_read) contents.ranges = {{0, client.first_reads.get_byte_count()}};
  CO_ASSIGN_OR_RETURN(FileRef file,
                      co_await look_up_with_contents(client, name, purpose, &contents, scope));
  if (!contents.blocks.empty() && contents.blocks.front() &&
      contents.version == file->inode.attributes.version) {
    client.blocks.insert_first_blocks(file->inode.attributes, contents.ranges.front().end,
                                      *contents.blocks.front());
  }
  co_return file;
}

Task<Status> send_create(Client& client, CreateEntry request, RequestScope scope, FileRef& file) {
  if (client.cache.find_name(request.name)) co_return Error{EEXIST};
  const ShardId shard = get_entry_shard(client.node.layout, request.name);
  DirectoryChange change(client, request.name.directory);
  CO_RETURN_IF_ERROR(co_await change.begin_create(shard, scope));
  const bool is_regular = request.type == FileType::kRegular;
  if (is_regular) request.local_range = predict_local_range(client, request.name.directory, shard);
  const PendingGrant pending(client.cache, shard, scope.lease, is_regular);
  Result<CreateEntry::Reply> reply = co_await client.shards.call(shard, request, scope);
  Status status = reply ? Status() : reply.get_error();
  if (reply && reply->existing) {
    install_entry(client, pending, request.name, *std::move(reply->existing));
    status = Error{EEXIST};
  } else if (reply) {
    InodeGrant& grant = reply->created;
    file = client.cache.get_file(grant.state.attributes.id);
    if (grant.hold == Hold::kDelegated) client.cache.install_name(pending, *file, request.name);
    FileCache::install_inode(pending, *file, std::move(grant));
    if (is_regular) {
      record_creation(pending, *file);
      file->activity->is_registered_write_only = request.is_write_only;
      file->activity->creation_directory = request.name.directory;
      file->activity->is_polled |= request.local_range && file->activity->is_writer;
    }
    if (scope.lease != client.node.membership.get_lease_id())
      client.users.restore_registration(*file);
  }
  co_await DirectoryChange::finish_change(std::move(change), shard, status.get_code(), scope);
  co_return status;
}

/// Begins `change`, which creates `name`, and moves the path of `condition` to `path_lease`.
Task<Status> begin_creation(Client& client, const EntryName& name, EntryCondition& condition,
                            std::optional<PathLease>& path_lease,
                            std::optional<DirectoryChange>& change, RequestScope scope) {
  const ShardId shard = get_entry_shard(client.node.layout, name);
  const std::vector<std::string> names = std::exchange(condition.directory_path, {});
  // A primary whose table of holders is full delegates nothing.
  for (int attempt = 0; attempt < kMaxPathLeaseAttempts; ++attempt) {
    change.reset();
    CO_RETURN_IF_ERROR(
        co_await path_lease.emplace(client).resolve_path(names, name.directory, scope));
    CO_RETURN_IF_ERROR(co_await change.emplace(client, name.directory).begin_create(shard, scope));
    if (path_lease->try_begin_lease()) break;
  }
  co_return {};
}

}  // namespace

Task<Result<FileRef>> look_up_name(Client& client, const EntryName& name, LookUpPurpose purpose,
                                   RequestScope scope) {
  client.attribute_readahead.record_lookup(name);
  if (!client.cache.find_name(name)) return look_up_before_open(client, name, purpose, scope);
  return look_up_with_contents(client, name, purpose, nullptr, scope);
}

Task<Result<FileRef>> look_up_with_contents(Client& client, const EntryName& name,
                                            LookUpPurpose purpose, LookUpContents* contents,
                                            RequestScope scope) {
  FoundFile found{client.cache.find_name(name)};
  while (!found.file) {
    CO_RETURN_IF_ERROR(check_name(name.name));
    CO_RETURN_IF_ERROR(co_await client.coalescer.share_request(
        RequestCoalescer::make_key<LookUp>(name.directory, name.name), scope.deadline,
        [&] { return send_look_up(client, name, contents, scope, found); }));
    if (!found.file) found.file = client.cache.find_name(name);
  }
  FileRef file = std::move(found.file);
  const bool may_lack_writes = purpose != LookUpPurpose::kOpening &&
                               file->inode.attributes.has_writer && is_following(*file);
  if (found.has_current_inode && !may_lack_writes) co_return file;
  const auto get_attributes =
      purpose == LookUpPurpose::kOpening ? get_opening_attributes : get_current_attributes;
  const bool is_for_reader = contents != nullptr && contents->is_for_reader;
  if (is_for_reader) client.users.add_reader(file->get_id());  // A `GetInode` then brings a grant.
  const Result<Attributes> attributes = co_await get_attributes(client, *file, scope);
  if (is_for_reader) client.users.remove_reader(file->get_id());
  // A freed inode means that the entry has changed since it was read.
  if (attributes.get_code() == ESTALE && !is_bug_planted("lookup_not_repeated")) {
    co_return Error{kConflict};
  }
  CO_RETURN_IF_ERROR(attributes);
  co_return file;
}

Task<Result<bool>> check_hard_links(Client& client, const EntryName& name,
                                    const EntryName& other_name, RequestScope scope) {
  const PendingGrant recalls(client.cache, get_entry_shard(client.node.layout, name), scope.lease);
  const Result<FileRef> file = co_await look_up_name(client, name, LookUpPurpose::kOpening, scope);
  if (file.get_code() == ENOENT) co_return false;
  CO_RETURN_IF_ERROR(file);
  const bool was_delegated = client.cache.find_name(name) == *file;
  const Result<FileRef> other =
      co_await look_up_name(client, other_name, LookUpPurpose::kOpening, scope);
  if (other.get_code() == ENOENT) co_return false;
  CO_RETURN_IF_ERROR(other);
  const Membership& membership = client.node.membership;
  const bool is_name_unchanged =
      membership.is_sole_survivor() ||
      (was_delegated && recalls.is_valid_for((*file)->get_id()) && membership.has_lease());
  co_return is_name_unchanged && *file == *other;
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

Task<Status> link_inode(Client& client, LinkFile request, PathLeaseFlag was_path_leased,
                        RequestScope scope) {
  const FileRef file = client.cache.get_file(request.file);
  const ShardId shard = file->get_shard();
  if (shard != get_entry_shard(client.node.layout, request.name)) co_return Error{EXDEV};
  std::optional<PathLease> path_lease;
  std::optional<DirectoryChange> change;
  CO_RETURN_IF_ERROR(
      co_await begin_creation(client, request.name, request.condition, path_lease, change, scope));
  FileActivity& activity = file->get_activity();
  activity.suspend_writing();
  request.progress = activity.unpublished;
  client.cache.take_back(request.file, shard, false);
  request.released = client.cache.release_file(client.cache.find_name(request.name).get(), shard);
  CO_RETURN_IF_ERROR(co_await client.shards.call(shard, request, scope));
  if (was_path_leased) *was_path_leased = path_lease->is_held();
  path_lease.reset();
  if (activity.unpublished == request.progress) activity.unpublished.reset();
  co_await DirectoryChange::finish_change(*std::move(change), shard, 0, scope);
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
  co_return co_await send_entry_creation(client, get_entry_shard(client.node.layout, name), request,
                                         scope);
}

Task<Result<Attributes>> create_link(Client& client, const EntryName& name, FileState& file,
                                     RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(name.name));
  if (client.cache.find_name(name)) co_return Error{EEXIST};
  CO_ASSIGN_OR_RETURN(Attributes earlier, co_await get_opening_attributes(client, file, scope));
  if (earlier.type == FileType::kDirectory) co_return Error{EPERM};
  CO_RETURN_IF_ERROR(check_deciding_shard(client, file.get_shard()));
  CO_RETURN_IF_ERROR(co_await send_entry_creation(client, get_entry_shard(client.node.layout, name),
                                                  CreateLink{name, file.get_id(), earlier.type},
                                                  scope));
  // The link exists, so a failure from here on must not fail or repeat the operation.
  ++earlier.link_count;
  const Result<Attributes> current = co_await get_current_attributes(client, file, scope);
  co_return current ? *current : earlier;
}

Task<Status> remove_entry(Client& client, RemoveEntry request, RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.name.name));
  const ShardId shard = get_entry_shard(client.node.layout, request.name);
  DirectoryChange change(client, request.name.directory);
  CO_RETURN_IF_ERROR(co_await change.begin_removal(scope));
  request.released = client.cache.release_file(client.cache.find_name(request.name).get(), shard);
  const Status status = co_await client.shards.call(shard, request, scope);
  co_await DirectoryChange::finish_change(std::move(change), shard, status.get_code(), scope);
  co_return status;
}

Task<Status> move_entry(Client& client, RenameEntry request, PathLeaseFlag was_path_leased,
                        RequestScope scope) {
  CO_RETURN_IF_ERROR(check_name(request.source.name));
  CO_RETURN_IF_ERROR(check_name(request.target.name));
  const ShardId target_shard = get_entry_shard(client.node.layout, request.target);
  CO_RETURN_IF_ERROR(check_deciding_shard(client, target_shard));
  std::optional<DirectoryChange> removal;
  if (request.source.directory != request.target.directory) {
    CO_RETURN_IF_ERROR(
        co_await removal.emplace(client, request.source.directory).begin_removal(scope));
  }
  std::optional<PathLease> path_lease;
  std::optional<DirectoryChange> creation;
  CO_RETURN_IF_ERROR(co_await begin_creation(client, request.target, request.condition, path_lease,
                                             creation, scope));
  const ShardId shard = get_entry_shard(client.node.layout, request.source);
  request.released = client.cache.release_file(client.cache.find_name(request.source).get(), shard);
  const Status status = co_await client.shards.call(shard, request, scope);
  if (was_path_leased) *was_path_leased = path_lease->is_held();
  path_lease.reset();
  co_await DirectoryChange::finish_change(*std::move(creation), shard, status.get_code(), scope);
  if (removal) {
    co_await DirectoryChange::finish_change(*std::move(removal), shard, status.get_code(), scope);
  }
  co_return status.get_code() == EALREADY ? Status() : status;
}

}  // namespace mayfly
