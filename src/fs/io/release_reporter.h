#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "replication/node_context.h"

namespace mayfly {

/// This node's side of metadata/writers/released_handles.h. It sends at most two reports a second
/// to each node. Methods run on the executor.
class ReleaseReporter {
 public:
  explicit ReleaseReporter(const NodeContext& context) : context_(context) {}

  /// Precedes the request that ends the registration for `file`. Returns the closer's serial
  /// number.
  uint64_t begin_last_flush(FileId file);

  /// Call it when the node has no writable handle of `file` any more, or has registered again.
  void finish_last_flush(FileId file) { pending_serials_.erase(file); }

 private:
  Task<> send_reports();

  const NodeContext& context_;
  uint64_t next_serial_ = 1;
  absl::flat_hash_map<FileId, uint64_t> pending_serials_;
  /// The nodes that need a report, each with the last serial number that concerns it.
  absl::btree_map<NodeId, uint64_t> receivers_;
  bool has_task_ = false;
};

}  // namespace mayfly
