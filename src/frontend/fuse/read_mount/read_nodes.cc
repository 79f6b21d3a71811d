#include "frontend/fuse/read_mount/read_nodes.h"

#include <algorithm>

#include "base/check.h"
#include "frontend/fuse/mount/read_names.h"
#include "frontend/fuse/mount/task_timeout.h"
#include "fs/api/client_memory.h"
#include "fs/cache/file_cache.h"

namespace mayfly {
namespace {

/// A LOOKUP holds the root's lock, for which the drop of a name and then all other lookups wait.
constexpr Duration kOpenTimeout = 50ms;

/// Afterwards a recall reports the file as open, which costs its unlink an orphan.
constexpr Duration kIdleCloseTimeout = 20ms;

/// An eviction or failover costs time for each open file.
constexpr size_t kMaxNamedNodeCount = 16384;
constexpr Duration kNameTimeout = 60s;
constexpr Duration kExpiryInterval = 1s;
constexpr size_t kRetirementBatchSize = 64;

/// An upper bound of a node and its handle. Nodes use only spare memory.
constexpr uint64_t kNodeBytes = 3 * kKiB;

}  // namespace

Task<Result<NodePointer>> ReadNodes::create_node(FileId file, uint64_t version) {
  if (!file_cache_.export_file(file)) co_return Error{ENOENT};
  // At least as much spare memory as the nodes use stays free, for listings.
  if (named_nodes_.size() >= kMaxNamedNodeCount ||
      !client_memory_.has_spare_space(named_nodes_.size() * kNodeBytes)) {
    retire_oldest_nodes(kRetirementBatchSize, TimePoint::max());
  }
  if (!client_memory_.has_spare_space(kNodeBytes)) co_return Error{ENOENT};
  const auto result = std::make_shared<NodePointer>();
  const CallingProcess process = co_await CurrentProcess();
  // A handle without a caller would not keep its file through an eviction.
  MAYFLY_CHECK(process.get_session_id != nullptr);
  opening_files_.insert(file);
  co_await wait_with_timeout(executor_, open_node(file, version, result).bind_process(process),
                             kOpenTimeout);
  opening_files_.erase(opening_files_.find(file));
  if (!*result) co_return Error{ENOENT};
  co_return *result;
}

/// Creates no node once the caller has released `result`.
Task<> ReadNodes::open_node(FileId file, uint64_t version, std::shared_ptr<NodePointer> result) {
  const Result<OpenedFile> opened = co_await file_system_.open_file(file, {});
  if (!opened) co_return;
  if (result.use_count() == 1 || opened->attributes.version != version ||
      !file_cache_.export_file(file)) {
    std::ignore = co_await file_system_.close_file(opened->handle);  // It has no writes to lose.
    co_return;
  }
  *result = std::make_shared<ReadNode>(++last_node_id_, *opened, executor_.get_time());
  named_nodes_.emplace_hint(named_nodes_.end(), last_node_id_, *result);
  nodes_by_file_[file].push_back(*result);
  if (!std::exchange(is_expiring_names_, true)) executor_.spawn(expire_names());
}

Task<> ReadNodes::forget_node(uint64_t id) {
  const NodePointer node = find_node(id);
  if (!node) co_return;
  node->is_forgotten = true;
  named_nodes_.erase(id);
  retired_nodes_.erase(id);
  NodeList& siblings = nodes_by_file_.at(node->file);
  siblings.erase(std::ranges::find(siblings, node));
  if (siblings.empty()) nodes_by_file_.erase(node->file);
  // They have no writes to lose, and a failed unlock goes on in the background.
  std::ignore = co_await file_system_.close_file(node->handle);
  node_closed_.notify_all();
  if (node->lock_handle) std::ignore = co_await file_system_.close_file(*node->lock_handle);
}

bool ReadNodes::has_name(FileId file, uint64_t version) const {
  const auto found = nodes_by_file_.find(file);
  return opening_files_.contains(file) ||
         (found != nodes_by_file_.end() &&
          std::ranges::any_of(found->second, [version](const NodePointer& node) {
            return !node->is_retired && node->name_version == version;
          }));
}

NodePointer ReadNodes::find_node(uint64_t id) const {
  if (const auto named = named_nodes_.find(id); named != named_nodes_.end()) return named->second;
  const auto retired = retired_nodes_.find(id);
  return retired == retired_nodes_.end() ? nullptr : retired->second;
}

ReadNodes::NodeList ReadNodes::list_nodes(FileId file) const {
  const auto found = nodes_by_file_.find(file);
  return found == nodes_by_file_.end() ? NodeList() : found->second;
}

std::vector<NodePointer> ReadNodes::list_nodes_with_pages() const {
  std::vector<NodePointer> nodes;
  for (const auto& [file, siblings] : nodes_by_file_)
    std::ranges::copy_if(siblings, std::back_inserter(nodes), &ReadNode::has_pages);
  return nodes;
}

void ReadNodes::retire_node(const NodePointer& node) {
  if (node->is_retired) return;
  mark_retired(*node);
  executor_.spawn(drop_names({node}));
}

Task<> ReadNodes::close_idle_nodes(FileId file) {
  NodeList nodes = list_nodes(file);
  if (std::ranges::all_of(nodes, &ReadNode::is_retired)) co_return;
  for (const NodePointer& node : nodes) mark_retired(*node);
  co_await wait_with_timeout(executor_, drop_names_and_wait(std::move(nodes)), kIdleCloseTimeout);
}

Task<> ReadNodes::drop_names_and_wait(NodeList nodes) {
  co_await drop_names({nodes.begin(), nodes.end()});
  const TimePoint deadline = executor_.get_time() + kIdleCloseTimeout;
  for (const NodePointer& node : nodes) {
    // Without the inode, its FORGET is in the kernel's queue.
    if (node->is_forgotten) continue;
    if (co_await notifier_.has_inode(node->id)) continue;
    while (!node->is_forgotten && co_await node_closed_.wait(deadline)) {
    }
  }
}

Task<> ReadNodes::drop_names(std::vector<NodePointer> nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodePointer& node : nodes)
    names.emplace_back(ipc::format_read_name(node->file, node->name_version).data());
  const std::vector<bool> was_found =
      co_await notifier_.drop_entries(kRootDirectory.value, std::move(names));
  for (size_t index = 0; index < nodes.size(); ++index)
    nodes[index]->is_name_dropped |= was_found[index];
}

void ReadNodes::mark_retired(ReadNode& node) {
  if (std::exchange(node.is_retired, true) || node.is_forgotten) return;
  retired_nodes_.emplace(node.id.value, named_nodes_.extract(node.id.value).mapped());
}

void ReadNodes::retire_oldest_nodes(size_t count, TimePoint max_lookup_time) {
  std::vector<NodePointer> nodes;
  while (nodes.size() < count && !named_nodes_.empty() &&
         named_nodes_.begin()->second->lookup_time <= max_lookup_time) {
    nodes.push_back(named_nodes_.begin()->second);
    mark_retired(*nodes.back());
  }
  if (!nodes.empty()) executor_.spawn(drop_names(std::move(nodes)));
}

Task<> ReadNodes::expire_names() {
  while (!nodes_by_file_.empty()) {
    co_await sleep_for(kExpiryInterval);
    // Recent kernels do not find a name until the caller of its LOOKUP has run again.
    std::vector<NodePointer> unconfirmed;
    for (const auto& [id, node] : retired_nodes_) {
      if (!node->is_name_dropped) unconfirmed.push_back(node);
    }
    if (!unconfirmed.empty()) co_await drop_names(std::move(unconfirmed));
    retire_oldest_nodes(kMaxNamedNodeCount, executor_.get_time() - kNameTimeout);
  }
  is_expiring_names_ = false;
}

}  // namespace mayfly
