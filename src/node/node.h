#pragma once

#include <memory>

#include "cluster/placement/layout.h"
#include "fs/api/file_system.h"
#include "fs/api/locality_options.h"
#include "metadata/protocol/inode_hint.h"
#include "node/cluster_access.h"
#include "replication/traffic_counters.h"
#include "storage/memory_budget.h"
#include "storage/store.h"

namespace mayfly {

class ClientMemory;
class FileCache;
class Prefetcher;
class ImportControl;
struct Client;

struct NodeOptions {
  Layout layout;
  MemoryBudget budget;
  Duration io_timeout = 60s;
  /// Zeroed memory for cached file data (see fs/cache/block_table.h). It must outlive the node.
  std::span<std::byte> block_cache_region;
  /// Enables migrations, scrubbing and retirement. Directed tests clear it to keep each copy as it
  /// is.
  bool rebalances = true;
  LocalityOptions locality;
};

/// The protocol stack of one node above membership and storage: shard replicas, the metadata and
/// data services, and the file system client. The daemon and the simulator both run it.
///
/// Construct it on the control partition while the view is still at epoch 1. `store` runs on the
/// server partition, and the methods on the client or control partition. Stop the executors before
/// destroying it.
class Node {
 public:
  Node(ClusterAccess& cluster, Store& store, const NodeOptions& options);
  ~Node();

  FileSystem& get_file_system();
  Client& get_client();
  FileCache& get_file_cache();
  Prefetcher& get_prefetcher();
  ClientMemory& get_client_memory();
  ImportControl& get_import_control();
  TrafficCounters get_counters() const;
  uint64_t get_application_io_count() const;
  /// Returns this node's part of the space, as applications count it: one copy.
  FileSystemUsage get_own_usage() const;

  /// Returns up to `max_count` damaged files: of the shard copies on this node, and those that it
  /// has yet to report to their inode.
  std::vector<FileId> list_damaged_files(size_t max_count);

  InodeHint peek_inode(FileId file);

  /// Counts `delta_bytes` of another component's memory as metadata. Returns false, and changes
  /// nothing, if not even the space that applications must leave free has that much.
  bool charge_memory(int64_t delta_bytes);

  /// Returns a file system whose operations fail with EIO, and whose mutations have no effect, once
  /// `lease` has ended. Close its handles before destroying it.
  std::unique_ptr<FileSystem> create_fenced_file_system(LeaseId lease);

  /// Returns the contents of `copy` of `shard` for inspection on the server partition, or null if
  /// it is not on this node.
  ShardStore* find_copy(ShardId shard, CopyId copy);

  /// As above, for the primary copy without its uncommitted mutations. Destroy the result before
  /// the executor runs again.
  std::unique_ptr<ShardStore> open_committed_copy(ShardId shard);

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace mayfly
