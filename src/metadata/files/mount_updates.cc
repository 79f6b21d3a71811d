#include "metadata/files/mount_updates.h"

#include <algorithm>

#include "metadata/files/users.h"

namespace mayfly {
namespace {

/// Returns the members that `action` concerns, under their current lease ids.
std::vector<LeasedNode> select_nodes(const MetadataShard& shard, FileId file, const Inode& inode,
                                     MountAction action) {
  const NodeContext& context = shard.get_context();
  Users nodes = inode.writers;
  if (action != MountAction::kWriteBack) {
    std::ranges::copy(load_users(shard, file), std::back_inserter(nodes));
    // A store of two nodes does not list its readers.
    if (context.get_view().get_node_count() <= kMinMemberCount) {
      for (const NodeId member : context.get_view().get_members()) nodes.push_back({member});
    }
  }
  for (LeasedNode& node : nodes) node.lease = context.get_view().get_lease_id(node.node);
  std::erase_if(nodes,
                [&](LeasedNode node) { return !context.is_lease_current(node.node, node.lease); });
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

bool has_other_node(std::span<const LeasedNode> nodes, NodeId sender) {
  return std::ranges::any_of(nodes, [&](LeasedNode node) { return node.node != sender; });
}

Task<Status> call_mounts(MetadataShard& shard, FileId file, MountAction action) {
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
  const UpdateMount request{.file = file, .action = action};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await shard.get_holders().call_writers(
                                              request, select_nodes(shard, file, inode, action)));
  if (action == MountAction::kFindReaders &&
      std::ranges::any_of(replies, &UpdateMount::Reply::has_readers)) {
    co_return Error{EBUSY};
  }
  co_return {};
}

}  // namespace

bool is_open_elsewhere(MetadataOperation operation, FileId file, const Inode& inode) {
  return has_other_node(select_nodes(operation.shard, file, inode, MountAction::kRevalidate),
                        operation.get_sender().node);
}

Task<Status> serve_request(MetadataOperation operation, const UpdateMounts& request) {
  if (operation.attempt.is_read_only()) co_return {};  // A sole survivor reaches no other node.
  MetadataShard& shard = operation.shard;
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(request.file));
  if (!has_other_node(select_nodes(shard, request.file, inode, request.action),
                      operation.get_sender().node)) {
    co_return {};
  }
  co_return co_await shard.get_coalescer().share_request(
      RequestCoalescer::make_key<UpdateMounts>(request.file, encode(request.action).bytes), {},
      [&] { return call_mounts(shard, request.file, request.action); });
}

}  // namespace mayfly
