#include "metadata/files/users.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// Returns whether `node` was in `users`.
bool erase_user(Users& users, NodeId node) {
  return std::erase_if(users, [&](LeasedNode user) { return user.node == node; }) > 0;
}

/// No lookup or listing reads a list of users, so they need not wait for the commit.
Status submit_user_change(MetadataOperation operation, Mutation mutation) {
  if (mutation.is_empty()) return {};
  RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  if (!is_bug_planted("lookup_awaits_user_change")) operation.shard.get_primary().mark_data_only();
  return {};
}

}  // namespace

bool are_readers_listed(const View& view) { return view.get_node_count() > kMinMemberCount; }

RecordKey<Users> make_users_key(FileId file) { return {make_key('U', file.value)}; }

Users load_users(const MetadataShard& shard, FileId file) {
  return load_record(shard.get_store(), make_users_key(file)).value_or(Users());
}

void add_users(const MetadataShard& shard, Mutation& mutation, FileId file, const Inode& inode,
               std::span<const LeasedNode> nodes) {
  const std::optional<Users> stored = load_record(shard.get_store(), make_users_key(file));
  if (nodes.empty() || (!stored && inode.count_links() == 0)) return;
  Users users = stored.value_or(Users());
  for (const LeasedNode node : nodes) {
    const auto position = std::ranges::lower_bound(users, node.node, {}, &LeasedNode::node);
    if (position != users.end() && position->node == node.node) {
      position->lease = std::max(position->lease, node.lease);  // The earlier daemon may be dead.
    } else {
      users.insert(position, node);
    }
  }
  if (users != stored) put_record(mutation, make_users_key(file), users);
}

Users list_evicted_users(const MetadataShard& shard, FileId file) {
  Users users = load_users(shard, file);
  std::erase_if(users, [&](LeasedNode user) {
    return shard.get_context().is_lease_current(user.node, user.lease) ||
           shard.get_evictions().is_dead(user);
  });
  std::ranges::copy(shard.get_reader_grants().list_unknown_users(file), std::back_inserter(users));
  return users;
}

Task<Status> serve_request(MetadataOperation operation, const AddUser& request) {
  const FileLatch latch = co_await operation.shard.latch_file(request.file);
  CO_ASSIGN_OR_RETURN(const Inode inode, operation.shard.load_inode(request.file));
  const LeasedNode sender = operation.get_sender();
  // An unlink skips a user with a current lease id unless it is a holder, which a rejoined node may
  // not be yet.
  if (!is_bug_planted("rejoined_user_is_no_holder")) {
    operation.shard.get_holders().add_holder(request.file, operation.get_request_id(), false,
                                             Hold::kHeld);
  }
  Mutation mutation;
  add_users(operation.shard, mutation, request.file, inode, {&sender, 1});
  co_return submit_user_change(operation, std::move(mutation));
}

Task<Status> serve_request(MetadataOperation operation, const RemoveUser& request) {
  Mutation mutation;
  for (const FileId file : request.files) {
    const Result<Inode> inode = operation.shard.load_inode(file);
    if (!inode || inode->count_links() == 0) continue;  // The polls of an orphan update its list.
    Users users = load_users(operation.shard, file);
    if (!erase_user(users, operation.get_sender().node)) continue;
    if (users.empty()) {
      erase_record(mutation, make_users_key(file));
    } else {
      put_record(mutation, make_users_key(file), users);
    }
  }
  co_return submit_user_change(operation, std::move(mutation));
}

}  // namespace mayfly
