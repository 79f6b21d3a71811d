#include "frontend/fuse/operations/directory_nodes.h"

#include <xxhash.h>

#include "cluster/placement/layout.h"

namespace mayfly {
namespace {

/// Aliases are file ids in the last possible shard, which no store has.
constexpr uint64_t kFirstAlias = ~uint64_t{0} << kFileSerialBits;

/// A slot in each of two half-empty hash tables.
constexpr uint64_t kBytesPerNode = 128;

bool is_alias(uint64_t node) { return node >= kFirstAlias; }

}  // namespace

KernelEntry::KernelEntry(uint64_t parent, std::string_view name)
    : parent_node(parent), name_hash(::XXH3_64bits(name.data(), name.size())) {}

DirectoryNodes::DirectoryNodes(uint64_t memory_bytes)
    : max_node_count_(memory_bytes / kBytesPerNode) {}

FileId DirectoryNodes::get_file_id(uint64_t node) const {
  if (!is_alias(node)) return {node};
  const std::lock_guard lock(mutex_);
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? FileId{node} : found->second.file;
}

std::vector<uint64_t> DirectoryNodes::list_nodes(FileId directory) const {
  std::vector<uint64_t> nodes = {directory.value};
  const std::lock_guard lock(mutex_);
  if (alias_count_ == 0) return nodes;
  for (const auto& [id, node] : nodes_) {
    if (is_alias(id) && node.file == directory) nodes.push_back(id);
  }
  return nodes;
}

bool DirectoryNodes::may_have_entry(FileId directory, std::string_view name) const {
  const std::lock_guard lock(mutex_);
  return entry_filter_[get_filter_index({directory.value, name})];
}

/// All nodes of a directory share their indexes.
size_t DirectoryNodes::get_filter_index(KernelEntry entry) const {
  if (const auto alias =
          is_alias(entry.parent_node) ? nodes_.find(entry.parent_node) : nodes_.end();
      alias != nodes_.end()) {
    entry.parent_node = alias->second.file.value;
  }
  return absl::HashOf(entry) % entry_filter_.size();
}

bool DirectoryNodes::is_placeholder(FileId file) { return is_alias(file.value); }

FileId DirectoryNodes::get_parent_id(uint64_t node) const {
  std::unique_lock lock(mutex_);
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return kRootDirectory;
  const uint64_t parent_node = found->second.entry.parent_node;
  lock.unlock();
  return get_file_id(parent_node);
}

uint64_t DirectoryNodes::add_reference(KernelEntry entry, const Attributes& file,
                                       bool needs_alias) {
  const std::lock_guard lock(mutex_);
  entry_filter_[get_filter_index(entry)] = true;
  if (file.type != FileType::kDirectory) {
    nodes_by_entry_.erase(entry);
    return needs_alias ? kFirstAlias + alias_serial_++ : file.id.value;
  }
  const uint64_t node = select_node(entry, file.id, needs_alias);
  if (nodes_.size() >= max_node_count_ && !nodes_.contains(node)) {
    absl::erase_if(nodes_,
                   [](const auto& row) { return !is_alias(row.first) && !row.second.is_dead; });
    absl::erase_if(nodes_by_entry_, [](const auto& row) { return !is_alias(row.second); });
  }
  const auto [row, is_new] = nodes_.try_emplace(node, Node{file.id});
  if (is_new && is_alias(node)) ++alias_count_;
  ++row->second.reference_count;
  link_node(node, entry);
  return node;
}

void DirectoryNodes::remove_references(uint64_t node, uint64_t count) {
  const std::lock_guard lock(mutex_);
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  // `count` includes the references from before the table last forgot the node.
  found->second.reference_count -= std::min(count, found->second.reference_count);
  if (found->second.reference_count > 0) return;
  unlink_node(node);
  nodes_.erase(found);
  if (is_alias(node)) --alias_count_;
}

std::optional<FileId> DirectoryNodes::find_directory(KernelEntry entry) const {
  const std::lock_guard lock(mutex_);
  const auto named = nodes_by_entry_.find(entry);
  if (named == nodes_by_entry_.end()) return std::nullopt;
  return nodes_.at(named->second).file;
}

void DirectoryNodes::remove_entry(KernelEntry entry) {
  const std::lock_guard lock(mutex_);
  mark_dead(entry);
}

void DirectoryNodes::mark_dead(KernelEntry entry) {
  if (const auto named = nodes_by_entry_.extract(entry)) nodes_.at(named.mapped()).is_dead = true;
}

void DirectoryNodes::move_entry(KernelEntry source, KernelEntry target) {
  const std::lock_guard lock(mutex_);
  entry_filter_[get_filter_index(target)] = true;
  const auto moved = nodes_by_entry_.extract(source);
  mark_dead(target);
  if (moved) link_node(moved.mapped(), target);
}

uint64_t DirectoryNodes::select_node(KernelEntry entry, FileId directory, bool needs_alias) {
  if (needs_alias) return kFirstAlias + alias_serial_++;
  const auto named = nodes_by_entry_.find(entry);
  if (named != nodes_by_entry_.end() && nodes_.at(named->second).file == directory) {
    return named->second;
  }
  const auto known = nodes_.find(directory.value);
  if (known != nodes_.end() && known->second.is_dead) return kFirstAlias + alias_serial_++;
  const bool has_moved =
      known != nodes_.end() && known->second.entry.parent_node != entry.parent_node;
  return has_moved && alias_count_ < max_node_count_ / 2 ? kFirstAlias + alias_serial_++
                                                         : directory.value;
}

void DirectoryNodes::link_node(uint64_t node, KernelEntry entry) {
  unlink_node(node);
  nodes_.at(node).entry = entry;
  nodes_by_entry_[entry] = node;
}

void DirectoryNodes::unlink_node(uint64_t node) {
  const auto named = nodes_by_entry_.find(nodes_.at(node).entry);
  if (named != nodes_by_entry_.end() && named->second == node) nodes_by_entry_.erase(named);
}

}  // namespace mayfly
