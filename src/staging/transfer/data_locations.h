#pragma once

// Finds the nodes that hold a file's data, so that a stage-out reads it without the network. Most
// data of a file that one node has written is on that node, and not beside the inode. Any node can
// copy any file, so a missing or outdated answer costs only traffic.

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Makes the node of `context` answer the queries below.
void handle_location_queries(WorkerContext& context);

/// Returns the local range of `file`, unless it has none or its primary does not answer in time.
Task<std::optional<LocalRange>> find_local_range(const Attempt& attempt, FileId file);

/// Returns a shard whose primary holds chunk `chunk_index` of `map`, which it should copy for this
/// node. With `has_many_files`, the files keep the nodes busy, and one need not be spread.
ShardId choose_chunk_shard(const StagingEnvironment& environment, const ChunkMap& map,
                           uint64_t chunk_index, bool has_many_files);

/// Assigns the files of one directory to the nodes that hold their first chunks.
class FileRouter {
 public:
  /// `attempt` must outlive the router.
  explicit FileRouter(const Attempt& attempt) : attempt_(attempt) {}

  /// Returns for each entry of `batch` the shard whose primary should copy it. That is
  /// `batch.shard` if the inode's primary holds the data or knows a copy of the file in the
  /// archive, and if the holder already has more than its share of the directory.
  Task<std::vector<ShardId>> choose_shards(const PrimaryGroup<ListedEntry>& batch);

 private:
  bool try_assign_file(ShardId shard);

  const Attempt& attempt_;
  size_t file_count_ = 0;
  std::map<NodeId, size_t> assigned_counts_;
};

}  // namespace mayfly::staging
