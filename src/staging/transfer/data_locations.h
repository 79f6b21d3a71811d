#pragma once

// Finds the nodes that hold a file's data, so that a stage-out reads it without the network. Most
// data of a file that one node has written is on that node, and not beside the inode. Any node can
// copy any file, so a missing or outdated answer costs only traffic.

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

struct FileLocation {
  uint64_t size = 0;
  std::optional<LocalRange> local_range;
  bool has_known_copy = false;  ///< The node knows a precopy or a published copy.
};

/// Asks the primary of the inodes `files`. The reply has one element for each.
struct LocateFiles {
  static constexpr std::string_view kName = "staging.LocateFiles";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<FileLocation>;

  Job job;
  std::vector<FileId> files;
};

/// Makes the node of `context` answer `LocateFiles`.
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
  /// The arguments must outlive the router.
  FileRouter(WorkerContext& context, const Attempt& attempt)
      : miss_count_(context.location_miss_count), attempt_(attempt) {}

  /// Counts `batch`, and returns whether to call `choose_shards` for it. In a tree of small files,
  /// only a sample of the small batches is worth a message.
  bool should_route(const PrimaryGroup<ListedEntry>& batch);

  /// Returns for each entry of `batch` the shard whose primary should copy it. That is
  /// `batch.shard` if the inode's primary holds the data or knows a copy of the file in the
  /// archive, and if the holder already has more than its share of the directory.
  Task<std::vector<ShardId>> choose_shards(const PrimaryGroup<ListedEntry>& batch);

 private:
  bool try_assign_file(ShardId shard);

  size_t& miss_count_;
  const Attempt& attempt_;
  size_t file_count_ = 0;
  std::map<NodeId, size_t> assigned_counts_;
};

}  // namespace mayfly::staging
