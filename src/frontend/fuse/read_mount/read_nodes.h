#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/read_mount/read_node.h"

namespace mayfly {

class ClientMemory;
class FileCache;

/// The inodes of the read mount. Each has an open handle, since no request tells whether it has a
/// descriptor. Only dropping its name does: the kernel then forgets it as soon as it is unused.
/// Methods run on the executor.
class ReadNodes {
 public:
  using NodeList = absl::InlinedVector<NodePointer, 1>;

  ReadNodes(Executor& executor, FileSystem& file_system, FileCache& file_cache,
            ClientMemory& client_memory, Notifier& notifier)
      : executor_(executor),
        file_system_(file_system),
        file_cache_(file_cache),
        client_memory_(client_memory),
        notifier_(notifier) {}

  /// Fails with ENOENT unless `file` is delegated, has `version` and has no writer.
  Task<Result<NodePointer>> create_node(FileId file, uint64_t version);

  /// Serves a FORGET.
  Task<> forget_node(uint64_t id);

  bool is_empty() const { return nodes_by_file_.empty(); }

  /// Returns whether the kernel has a name for `version` of `file`, or a reply is about to bring
  /// one.
  bool has_name(FileId file, uint64_t version) const;

  NodePointer find_node(uint64_t id) const;
  NodeList list_nodes(FileId file) const;
  std::vector<NodePointer> list_nodes_with_pages() const;

  /// Starts dropping the name of `node`.
  void retire_node(const NodePointer& node);

  /// Retires the nodes of `file`, and waits briefly until the unused ones have closed their
  /// handles.
  Task<> close_idle_nodes(FileId file);

 private:
  Task<> open_node(FileId file, uint64_t version, std::shared_ptr<NodePointer> result);
  Task<> drop_names(std::vector<NodePointer> nodes);
  Task<> drop_names_and_wait(NodeList nodes);
  void mark_retired(ReadNode& node);
  void retire_oldest_nodes(size_t count, TimePoint max_lookup_time);
  Task<> expire_names();

  Executor& executor_;
  FileSystem& file_system_;
  FileCache& file_cache_;
  ClientMemory& client_memory_;
  Notifier& notifier_;
  absl::btree_map<uint64_t, NodePointer> named_nodes_;  ///< By id, and so by age.
  absl::flat_hash_map<uint64_t, NodePointer> retired_nodes_;
  absl::flat_hash_map<FileId, NodeList> nodes_by_file_;
  absl::btree_multiset<FileId> opening_files_;  ///< Of the calls of `create_node`.
  uint64_t last_node_id_ = kRootDirectory.value;
  bool is_expiring_names_ = false;
  Condition node_closed_;
};

}  // namespace mayfly
