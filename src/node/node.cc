#include "node/node.h"

#include "fs/api/client_startup.h"
#include "fs/api/cluster_file_system.h"
#include "fs/cache/block_cache.h"
#include "fs/cache/cache_lending.h"
#include "fs/cache/relay_reads.h"
#include "fs/imports/import_control.h"
#include "fs/io/transfer_monitor.h"
#include "fs/prefetch/prefetcher.h"
#include "metadata/files/damaged_files.h"
#include "metadata/metadata_service.h"
#include "metadata/protocol/records.h"
#include "replication/rebalancing/rebalancer.h"
#include "replication/recovery/disk_reporting.h"
#include "replication/recovery/fallback_pruner.h"
#include "replication/recovery/scrubber.h"
#include "replication/stream/backup_reads.h"

namespace mayfly {
namespace {

NodeContext make_node_context(PartitionServices services, Store& store,
                              const NodeOptions& options) {
  return {services.executor, services.endpoint, services.membership, store,
          options.layout,    options.budget};
}

/// Runs on the client partition.
Task<Result<Credit>> acquire_server_reply_memory(Executor& server, ReplicaSet& replicas,
                                                 NodeId reader, uint64_t bytes) {
  co_return co_await run_on(server, [&] { return replicas.acquire_reply_memory(reader, bytes); });
}

}  // namespace

struct Node::Components {
  NodeContext client_context;
  alignas(64) NodeContext server_context;
  Duration io_timeout;
  std::span<std::byte> block_cache_region;
  ShardClient shard_client{client_context};
  FileCache cache{client_context};
  alignas(64) SpaceLedger ledger{server_context};
  ReplicaSet replicas{server_context, ledger};
  Rebalancer rebalancer{server_context, ledger, replicas};
  Scrubber scrubber{server_context, ledger, replicas};
  FallbackPruner fallback_pruner{server_context, ledger, replicas};
  ShardServer shard_server{server_context, replicas, ledger};
  MetadataService metadata{server_context, replicas, shard_server, shard_client};
  alignas(64) LocalSpace space{client_context.executor, server_context, ledger};
  BlockCache blocks{block_cache_region, client_context.budget.readahead_bytes};
  Client client{client_context, shard_client, cache, blocks, space};
  RelayReads relay_reads{
      client, std::bind_front(acquire_server_reply_memory, std::ref(server_context.executor),
                              std::ref(replicas))};
  Prefetcher prefetcher{client};
  TransferMonitor transfers{client_context};
  ImportControl import_control{client, metadata.get_importer()};
  std::unique_ptr<FileSystem> file_system = create_cluster_file_system(client, io_timeout);
};

Node::Node(ClusterAccess& cluster, Store& store, const NodeOptions& options)
    : components_(new Components{make_node_context(cluster.get_client(), store, options),
                                 make_node_context(cluster.get_server(), store, options),
                                 options.io_timeout, options.block_cache_region}) {
  const NodeContext& server = components_->server_context;
  components_->client.locality = options.locality;
  components_->client.prefetcher = &components_->prefetcher;
  components_->client.transfers = &components_->transfers;
  serve_backup_reads(server, components_->replicas);
  start_client(components_->client);
  components_->client_context.executor.spawn(lend_cache_memory(components_->client));
  server.executor.spawn(components_->fallback_pruner.run_passes());
  if (!options.rebalances) return;
  server.executor.spawn(components_->rebalancer.run_rounds());
  server.executor.spawn(components_->scrubber.run_passes());
  server.executor.spawn(report_disk_health(server));
}

Node::~Node() = default;

FileSystem& Node::get_file_system() { return *components_->file_system; }

Client& Node::get_client() { return components_->client; }

Prefetcher& Node::get_prefetcher() { return components_->prefetcher; }

FileCache& Node::get_file_cache() { return components_->cache; }

FileSystemUsage Node::get_own_usage() const {
  const SpaceLedger& ledger = components_->ledger;
  return call_locked(components_->server_context.executor, [&] {
    return FileSystemUsage{ledger.get_application_limit().total_bytes / 2,
                           ledger.get_unused_space().total_bytes / 2};
  });
}

ClientMemory& Node::get_client_memory() { return components_->client.client_memory; }

ImportControl& Node::get_import_control() { return components_->import_control; }

TrafficCounters Node::get_counters() const {
  const NodeContext& server = components_->server_context;
  return call_locked(server.executor, [&] {
    return add_counters(components_->client_context.counters, server.counters);
  });
}

uint64_t Node::get_application_io_count() const {
  return components_->client_context.counters.application_io_count;
}

std::vector<FileId> Node::list_damaged_files(size_t max_count) {
  std::vector<FileId> files = components_->client.unreported_damage;
  const NodeContext& context = components_->server_context;
  context.executor.run_locked([&] {
    for (ShardId shard; shard.value < context.layout.shard_count; ++shard.value) {
      const ShardAssignment& assignment = context.get_view().get_assignment(shard);
      for (const CopyId copy : {assignment.primary, assignment.backup}) {
        if (const ShardStore* store = find_copy(shard, copy))
          mayfly::list_damaged_files(*store, max_count, files);
      }
    }
  });
  files.resize(std::min(files.size(), max_count));
  return files;
}

InodeHint Node::peek_inode(FileId file) {
  const ShardId shard = get_inode_shard(file);
  const NodeContext& context = components_->server_context;
  if (shard.value >= context.layout.shard_count) return {};
  const CopyId primary = context.get_view().get_assignment(shard).primary;
  if (primary.node != context.get_self()) return {};
  return call_locked(context.executor, [&]() -> InodeHint {
    const ShardStore* store = find_copy(shard, primary);
    if (store == nullptr) return {};
    const std::optional<Inode> inode = load_record(*store, make_inode_key(file));
    if (!inode || inode->count_links() == 0) return {.is_deleted = true};
    return {.version = inode->writers.empty() ? std::optional(inode->version) : std::nullopt,
            .size = inode->size,
            .local_range = inode->local_range};
  });
}

bool Node::charge_memory(int64_t delta_bytes) {
  const auto increase = static_cast<uint64_t>(std::max<int64_t>(delta_bytes, 0));
  return call_locked(components_->server_context.executor, [&] {
    if (increase != 0 && !components_->ledger.has_repair_space({increase, increase})) return false;
    components_->server_context.store.charge_metadata(delta_bytes);
    return true;
  });
}

std::unique_ptr<FileSystem> Node::create_fenced_file_system(LeaseId lease) {
  return create_cluster_file_system(components_->client, components_->io_timeout, lease);
}

std::unique_ptr<ShardStore> Node::open_committed_copy(ShardId shard) {
  const std::shared_ptr<PrimaryShard> primary = components_->replicas.find_primary(shard);
  return primary ? create_committed_store(*primary) : nullptr;
}

ShardStore* Node::find_copy(ShardId shard, CopyId copy) {
  if (copy.node != components_->server_context.get_self()) return nullptr;
  const std::shared_ptr<Replica> replica = components_->replicas.find_replica(shard, copy.created);
  return replica ? &replica->get_store() : nullptr;
}

}  // namespace mayfly
