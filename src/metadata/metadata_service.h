#pragma once

#include "metadata/files/inode_pins.h"
#include "metadata/metadata_shard.h"

namespace mayfly {

/// Serves the file system's requests on the shards whose primary is this node.
class MetadataService {
 public:
  MetadataService(const NodeContext& context, ReplicaSet& replicas, ShardServer& server,
                  ShardClient& client);

  Importer& get_importer() { return importer_; }

 private:
  template <ShardRequest... Requests>
  void handle_requests(ShardServer& server);

  void handle_snapshot_calls(ShardServer& server);
  std::shared_ptr<MetadataShard> create_shard(std::shared_ptr<PrimaryShard> primary);
  std::shared_ptr<MetadataShard> get_shard(const ShardOperation& attempt);
  void begin_term(const std::shared_ptr<PrimaryShard>& primary);
  void apply_view_change(const ViewChange& change, std::span<const ShardId> changed);
  std::vector<FileId> release_reader_grants(NodeId sender, const ReleaseReaderGrants& request);

  const NodeContext& context_;
  ShardClient& client_;
  EvictionLog evictions_{context_};
  PossibleSurvivors survivors_{context_};
  ReleasedHandles released_handles_{context_, evictions_};
  InodePins pins_{context_};
  size_t trim_call_total_ = 0;
  size_t holder_total_ = 0;
  Importer importer_{context_};
  std::vector<uint32_t> first_domain_ids_;  ///< Of each shard's primary in epoch 1.
  absl::btree_map<ShardId, std::shared_ptr<MetadataShard>> shards_;
};

}  // namespace mayfly
