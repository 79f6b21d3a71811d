#include "frontend/fuse/read_mount/read_operations.h"

#include <algorithm>

#include <absl/hash/hash.h>

#include "frontend/fuse/mount/read_names.h"

namespace mayfly {
namespace {

NodeReply make_private_reply(const NodePointer& node, bool is_ignored) {
  Attributes attributes = node->validated;
  attributes.size = node->size;
  return {node->id, attributes, is_ignored};
}

}  // namespace

uint64_t get_flock_owner(uint64_t node_id, uint64_t kernel_owner) {
  return absl::HashOf(node_id, kernel_owner);
}

Task<Result<NodeReply>> ReadOperations::look_up(std::string name) {
  const std::string_view text = name;
  const size_t dot = text.find('.');
  const std::optional<uint64_t> id = ipc::parse_name_number(text.substr(0, dot));
  if (id && co_await is_private_call()) {
    const NodePointer node = nodes_.find_node(*id);
    if (!node) co_return Error{ENOENT};
    co_return make_private_reply(node, /*is_ignored=*/true);
  }
  const std::optional<uint64_t> version =
      dot == std::string_view::npos ? std::nullopt : ipc::parse_name_number(text.substr(dot + 1));
  // Before it is detached, the mount covers that of a dead daemon, which applications may be using.
  if (!id || !version || text != ipc::format_read_name({*id}, *version).data())
    co_return Error{ENOTCONN};
  CO_ASSIGN_OR_RETURN(const NodePointer node, co_await nodes_.create_node({*id}, *version));
  co_return NodeReply{node->id, node->validated};
}

Task<Result<NodeReply>> ReadOperations::get_attributes(uint64_t node_id, bool is_for_descriptor) {
  CO_ASSIGN_OR_RETURN(const NodePointer node, get_node(node_id));
  // `NodePages` lowers the size with a `stat`.
  if (co_await is_private_call()) co_return make_private_reply(node, is_for_descriptor);
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await pages_.revalidate_node(node));
  co_await page_cache_.catch_up();
  // The library's mappings of this descriptor are on the main mount.
  CO_RETURN_IF_ERROR(
      co_await page_cache_.revalidate_file(attributes, /*may_have_inode_lock=*/false));
  // Cached pages need no READ. An empty one applies the caller's fence, and fails for damage.
  if (is_for_descriptor) CO_RETURN_IF_ERROR(co_await file_system_.read_file(node->handle, 0, 0));
  co_return NodeReply{node->id, attributes, node->changes != nullptr};
}

Task<Result<ReadReply>> ReadOperations::read_pages(uint64_t node_id, uint64_t offset,
                                                   uint64_t length) {
  if (co_await is_private_call()) co_return Error{EIO};
  CO_ASSIGN_OR_RETURN(const NodePointer node, get_node(node_id));
  Result<ReadResult> data = co_await pages_.read_pages(node, offset, length);
  node->has_failed_read |= !data;
  CO_RETURN_IF_ERROR(data);
  co_return ReadReply{offset, *std::move(data)};
}

Task<Result<IoctlReply>> ReadOperations::get_read_error(uint64_t node_id) {
  CO_ASSIGN_OR_RETURN(const NodePointer node, get_node(node_id));
  if (node->has_failed_read) co_return Error{EIO};
  co_return IoctlReply();
}

Task<Result<std::optional<FileLock>>> ReadOperations::test_lock(uint64_t node_id, FileLock lock) {
  CO_ASSIGN_OR_RETURN(const NodePointer node, get_node(node_id));
  if (lock.range.begin == ipc::kLockProbeOffset) {
    const bool may_hold_lock = std::ranges::any_of(node->lock_owners, [&](LockOwner owner) {
      return owner.kind != LockKind::kFlock || owner.id == get_flock_owner(node_id, lock.owner.id);
    });
    co_return may_hold_lock ? std::optional(lock) : std::nullopt;
  }
  co_return co_await file_system_.test_lock(node->lock_handle.value_or(node->handle), lock);
}

// The pending request keeps the kernel from forgetting the node.
Task<Status> ReadOperations::set_lock(uint64_t node_id, FileLock lock, std::stop_token wait) {
  CO_ASSIGN_OR_RETURN(const NodePointer node, get_node(node_id));
  const bool is_unlock = lock.range.type == LockType::kUnlocked;
  if (!is_unlock) nodes_.retire_node(node);
  if (!is_unlock || lock.owner.kind == LockKind::kFlock) std::erase(node->lock_owners, lock.owner);
  if (!is_unlock) node->lock_owners.push_back(lock.owner);
  if (!is_unlock && !node->lock_handle) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await file_system_.open_file(node->file, {}));
    if (node->lock_handle) {
      CO_RETURN_IF_ERROR(co_await file_system_.close_file(opened.handle));
    } else {
      node->lock_handle = opened.handle;
    }
  }
  CO_RETURN_IF_ERROR(co_await file_system_.set_lock(node->lock_handle.value_or(node->handle), lock,
                                                    std::move(wait)));
  if (is_unlock) co_return {};
  co_await page_cache_.catch_up();
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await pages_.revalidate_node(node));
  co_return co_await page_cache_.revalidate_file(attributes, /*may_have_inode_lock=*/false);
}

/// The root is no node.
Result<NodePointer> ReadOperations::get_node(uint64_t id) const {
  NodePointer node = nodes_.find_node(id);
  if (!node) return Error{ENOTCONN};
  return node;
}

Task<bool> ReadOperations::is_private_call() const {
  const CallingProcess process = co_await CurrentProcess();
  co_return pages_.has_thread(process.id);
}

}  // namespace mayfly
