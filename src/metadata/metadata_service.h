#pragma once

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

  std::shared_ptr<MetadataShard> create_shard(std::shared_ptr<PrimaryShard> primary);
  std::shared_ptr<MetadataShard> get_shard(const ShardOperation& attempt);
  void begin_term(const std::shared_ptr<PrimaryShard>& primary);
  void remove_ended_terms(std::span<const ShardId> changed);

  const NodeContext& context_;
  ShardClient& client_;
  EvictionLog evictions_{context_};
  PossibleSurvivors survivors_{context_};
  size_t holder_total_ = 0;
  Importer importer_{context_};
  absl::flat_hash_map<ShardId, std::shared_ptr<MetadataShard>> shards_;
};

}  // namespace mayfly
