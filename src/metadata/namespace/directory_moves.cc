#include "metadata/namespace/directory_moves.h"

#include <absl/container/btree_map.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

using Ancestors = absl::btree_map<FileId, GetParents::Reply>;

RecordKey<PendingMove> make_move_key(FileId directory) { return {make_key('R', directory.value)}; }

/// Searches the possible ancestors of `first` for `directory`. Returns the directories that it has
/// visited before, or nothing if `directory` is not found.
Task<Result<std::optional<Ancestors>>> find_ancestor(MetadataShard& shard, FileId first,
                                                     FileId directory) {
  Ancestors visited;
  for (std::vector<FileId> unvisited{first}; !unvisited.empty();) {
    const FileId ancestor = unvisited.back();
    unvisited.pop_back();
    if (ancestor == directory) co_return std::optional(std::move(visited));
    if (ancestor == kRootDirectory || visited.contains(ancestor)) continue;
    const auto reply = co_await shard.call_shard(get_inode_shard(ancestor), GetParents{ancestor});
    // A directory that was removed after its child had moved out belongs to no cycle.
    if (reply.get_code() == ESTALE && ancestor != first) continue;
    CO_RETURN_IF_ERROR(reply);
    visited.emplace(ancestor, *reply);
    unvisited.push_back(reply->parent);
    if (reply->pending_parent) unvisited.push_back(*reply->pending_parent);
  }
  co_return std::optional<Ancestors>();
}

}  // namespace

Task<Status> serve_request(MetadataOperation operation, const BeginMove& request) {
  const auto pending = load_record(operation.shard.get_store(), make_move_key(request.directory));
  if (pending && pending->transaction == request.move.transaction) co_return {};
  if (pending && !is_bug_planted("pending_move_replaced")) co_return Error{kConflict};
  Mutation mutation;
  put_record(mutation, make_move_key(request.directory), request.move);
  co_return operation.attempt.submit_mutation(std::move(mutation));
}

Task<Result<GetParents::Reply>> serve_request(MetadataOperation operation,
                                              const GetParents& request) {
  CO_ASSIGN_OR_RETURN(const Inode inode, operation.shard.load_inode(request.directory));
  if (inode.type != FileType::kDirectory) co_return Error{ENOTDIR};
  GetParents::Reply reply{.parent = inode.parent, .move_count = inode.move_count};
  const auto pending = load_record(operation.shard.get_store(), make_move_key(request.directory));
  if (pending && pending->new_parent != inode.parent && !is_bug_planted("pending_moves_ignored")) {
    reply.pending_parent = pending->new_parent;
  }
  co_return reply;
}

Task<Status> serve_request(MetadataOperation operation, const SetParent& request) {
  Result<Inode> inode = operation.shard.load_inode(request.directory);
  if (!inode) co_return {};  // It has already been removed under its new name.
  inode->parent = request.parent;
  ++inode->move_count;
  Mutation mutation;
  put_inode(mutation, request.directory, *inode);
  co_return operation.attempt.submit_mutation(std::move(mutation));
}

Task<Status> begin_directory_move(MetadataShard& shard, FileId directory, PendingMove move) {
  CO_RETURN_IF_ERROR(
      co_await shard.call_shard(get_inode_shard(directory), BeginMove{directory, move}));
  CO_ASSIGN_OR_RETURN(const auto path, co_await find_ancestor(shard, move.new_parent, directory));
  if (!path) co_return {};
  const auto is_moving = [](const auto& row) { return row.second.pending_parent.has_value(); };
  if (std::ranges::any_of(*path, is_moving)) co_return Error{kConflict};
  // The edges were read one after another. They existed together if none has changed since.
  CO_ASSIGN_OR_RETURN(const auto later_path,
                      co_await find_ancestor(shard, move.new_parent, directory));
  co_return Error{later_path == path || is_bug_planted("ancestors_not_confirmed") ? EINVAL
                                                                                  : kConflict};
}

void erase_pending_move(const MetadataShard& shard, Mutation& mutation, FileId directory,
                        TransactionId transaction) {
  const auto pending = load_record(shard.get_store(), make_move_key(directory));
  if (pending && pending->transaction == transaction) {
    erase_record(mutation, make_move_key(directory));
  }
}

}  // namespace mayfly
