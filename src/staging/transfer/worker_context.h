#pragma once

#include "base/data_map.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/range_reader.h"
#include "staging/checkpoint/checkpoint_watch.h"
#include "staging/job/job_lock.h"
#include "staging/precopy/precopy_table.h"
#include "staging/precopy/publication_journal.h"
#include "staging/transfer/checksum_cache.h"
#include "staging/transfer/scheduler.h"

namespace mayfly::staging {

/// A copy buffer that counts against the node's budget.
struct BudgetedBuffer {
  Credit credit;
  CopyBuffer buffer;
};

/// The limits on a node's work. A holder of one pool's credit waits only for pools that are
/// declared later, on any node, so the pools cannot deadlock.
struct WorkPools {
  WorkPools(size_t window_size, size_t concurrency, uint64_t buffer_capacity);

  CreditPool sent_batches;
  CreditPool running_files;
  CreditPool sent_chunk_work;
  CreditPool running_chunk_work;
  CreditPool buffer_bytes;
};

/// The files of one batch share a call and, in stage-out, an fsync of their directory.
inline constexpr size_t kMaxBatchSize = 32;

/// What all attempts on a node share. Half of the memory budget is for copy buffers and a quarter
/// for the tables of copies; the other limits keep the state of waiting work within the rest.
struct WorkerContext {
  WorkerContext(const StagingEnvironment& environment, Scheduler::WorkHandler work_handler,
                Scheduler::MovePredicate is_movable);

  WorkPools& get_pools(const Attempt& attempt) {
    return attempt.get_job().transfer.is_fallback ? fallback_pools : archive_pools;
  }

  /// Returns a buffer for copying `length` bytes in one or more pieces. A small budget runs fewer
  /// copies at once, rather than pieces below `min_piece_size`, each of which costs round trips.
  Task<BudgetedBuffer> acquire_buffer(const Attempt& attempt, uint64_t length,
                                      uint64_t min_piece_size = 512 * kKiB);

  /// Returns whether this node knows a published copy of `file`, or a precopy for `job`.
  bool has_known_copy(const Job& job, FileId file) {
    return published_copies.has_file(file) ||
           (!job.transfer.precopy_directory.empty() && precopies.get_table(job).has_file(file));
  }

  /// Returns the first chunk of a file, which is empty if the file is.
  ByteRange get_first_chunk(uint64_t file_size) const {
    return {0, std::min(file_size, environment.layout.chunk_size)};
  }

  /// Searches a non-empty range of a file from its start, and covers at least one byte.
  using DataFinder = std::function<Task<Result<DataMap>>(ByteRange)>;

  /// Runs `work` for every chunk of its file but the first in which `find_data` finds data, each on
  /// a node that holds it. Returns their checksum, or the first error once no attempt is running.
  Task<Result<FileChecksum>> distribute_chunks(Attempt& attempt, ChunkWork work,
                                               DataFinder find_data, Scheduler::LossHandler on_loss,
                                               std::optional<LocalRange> local_range = {});

  /// Starts no further operation of `step` after an error, or once the lease may have ended.
  Task<Status> run_archive_step(const Attempt& attempt, ArchiveStep step);

  const StagingEnvironment& environment;
  Publisher publisher;
  PublishedCopies published_copies;
  ChecksumCache checksums{get_copy_table_capacity(environment.memory_bytes)};
  PrecopyTables precopies;
  PublicationJournals publication_journals{environment.executor};
  JobLocks locks;
  CheckpointWatches watches{environment};
  const size_t concurrency;
  const size_t window_size;  ///< The limit on this node's outstanding calls of each kind of work.
  const size_t page_size;    ///< The number of archive entries, or of chunks, read together.
  size_t pending_file_count = 0;   ///< Those that the walks have listed and not sent yet.
  size_t location_miss_count = 0;  ///< The batches since one had a file with a local range.
  size_t sent_directory_count = 0;
  uint64_t cloned_result_bytes = 0;
  WorkPools archive_pools;
  WorkPools fallback_pools;  ///< Calls that hang in the archive never return their credit.
  TakeoverPlanner takeover{environment, archive_pools.running_files,
                           archive_pools.running_chunk_work};
  Scheduler scheduler;
};

/// Items whose shards have the same primary.
template <typename Item>
struct PrimaryGroup {
  ShardId shard;  ///< The shard of the first item.
  std::vector<Item> items;
};

/// Divides `items` into groups of at most `max_group_size`, by the primary of `get_shard(item)`.
template <typename Item, typename GetShard>
std::vector<PrimaryGroup<Item>> group_by_primary(const View& view, std::vector<Item> items,
                                                 size_t max_group_size, GetShard get_shard) {
  std::vector<PrimaryGroup<Item>> groups;
  std::map<NodeId, size_t> open_group_indexes;
  for (Item& item : items) {
    const ShardId shard = get_shard(item);
    const auto [position, is_new] =
        open_group_indexes.try_emplace(view.get_assignment(shard).primary.node, groups.size());
    if (is_new) groups.push_back({shard});
    std::vector<Item>& group_items = groups[position->second].items;
    group_items.push_back(std::move(item));
    if (group_items.size() == max_group_size) open_group_indexes.erase(position);
  }
  return groups;
}

}  // namespace mayfly::staging
