#include "staging/transfer/data_locations.h"

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kQueryTimeout = 1s;
/// The node that has written a file copies at most this many chunks. Their backups share the
/// others.
constexpr uint64_t kMaxWriterChunkCount = 16;
/// A holder gets this many files of a directory beyond 5/4 of the mean.
constexpr size_t kMaxExcessFileCount = 8;
/// After so many batches without a local range, a node samples its small batches.
constexpr size_t kMaxMissCount = 32;

Task<Result<LocateFiles::Reply>> locate_files(WorkerContext& context, LocateFiles request) {
  LocateFiles::Reply locations;
  for (const FileId file : request.files) {
    const InodeHint inode = context.environment.peek_inode(file);
    locations.push_back({inode.size, inode.local_range,
                         inode.local_range && request.job.mode == JobMode::kCopy &&
                             context.has_known_copy(request.job, file) &&
                             !is_bug_planted("routing_ignores_known_copies")});
  }
  co_return locations;
}

/// The result has a default element for each file if the primary of `shard` does not answer.
Task<std::vector<FileLocation>> query_primary(const Attempt& attempt, ShardId shard,
                                              std::vector<FileId> files) {
  const StagingEnvironment& environment = attempt.get_environment();
  const NodeId primary = environment.membership.get_view().get_assignment(shard).primary.node;
  const LocateFiles request{attempt.get_job(), std::move(files)};
  std::vector<FileLocation> locations;
  if (is_participant(environment, primary) && attempt.check_active()) {
    const CallOptions options{.deadline = environment.executor.get_time() + kQueryTimeout};
    Result<LocateFiles::Reply> reply =
        co_await environment.endpoint.call(primary, request, options);
    if (reply) locations = *std::move(reply);
  }
  locations.resize(request.files.size());
  co_return locations;
}

}  // namespace

void handle_location_queries(WorkerContext& context) {
  context.environment.endpoint.handle_calls<LocateFiles>(
      [&context](CallContext&, LocateFiles request) {
        return locate_files(context, std::move(request));
      });
}

Task<std::optional<LocalRange>> find_local_range(const Attempt& attempt, FileId file) {
  const std::vector<FileLocation> locations =
      co_await query_primary(attempt, get_inode_shard(file), std::vector(1, file));
  co_return locations.front().local_range;
}

ShardId choose_chunk_shard(const StagingEnvironment& environment, const ChunkMap& map,
                           uint64_t chunk_index, bool has_many_files) {
  const ChunkPiece piece = map.find_piece(chunk_index * map.layout.chunk_size);
  const ShardAssignment& assignment = environment.membership.get_view().get_assignment(piece.shard);
  const bool is_copied_by_writer = has_many_files &&
                                   assignment.primary.node == environment.endpoint.get_self() &&
                                   chunk_index < kMaxWriterChunkCount;
  if (!piece.is_in_local_range || is_copied_by_writer ||
      assignment.state != ShardState::kProtected) {
    return piece.shard;
  }
  // Shard `s` starts on node `s % node_count`.
  return {assignment.backup.node.value % map.layout.shard_count};
}

bool FileRouter::should_route(const PrimaryGroup<ListedEntry>& batch) {
  constexpr size_t kMaxSampledBatchSize = 7;
  constexpr size_t kSampleInterval = 16;
  const bool is_sampled =
      miss_count_ >= kMaxMissCount && batch.items.size() <= kMaxSampledBatchSize;
  return !is_sampled || ++miss_count_ % kSampleInterval == 0;
}

Task<std::vector<ShardId>> FileRouter::choose_shards(const PrimaryGroup<ListedEntry>& batch) {
  std::vector<FileId> files;
  files.reserve(batch.items.size());
  for (const ListedEntry& entry : batch.items) files.push_back({entry.inode});
  const std::vector<FileLocation> locations = co_await query_primary(attempt_, batch.shard, files);
  const Layout& layout = attempt_.get_environment().layout;
  const bool has_local_range = std::ranges::any_of(
      locations, [](const FileLocation& location) { return location.local_range.has_value(); });
  miss_count_ = has_local_range ? 0 : miss_count_ + 1;
  file_count_ += files.size();
  std::vector<ShardId> shards(files.size(), batch.shard);
  for (size_t index = 0; index < files.size(); ++index) {
    const FileLocation& location = locations[index];
    // A header may precede the local range.
    const ChunkPiece piece = ChunkMap{layout, files[index], location.local_range}.find_piece(
        std::min(location.size, layout.chunk_size) / 2);
    if (piece.is_in_local_range && !location.has_known_copy && try_assign_file(piece.shard))
      shards[index] = piece.shard;
  }
  co_return shards;
}

/// A node makes its creates and renames in one directory one at a time, so a single writer of the
/// directory must not get all files.
bool FileRouter::try_assign_file(ShardId shard) {
  const View& view = attempt_.get_environment().membership.get_view();
  size_t& count = assigned_counts_[view.get_assignment(shard).primary.node];
  if (count >= kMaxExcessFileCount + 5 * file_count_ / (size_t{4} * view.get_member_count()))
    return false;
  ++count;
  return true;
}

}  // namespace mayfly::staging
