#pragma once

#include <list>

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Collects the files of one directory into a batch for each node.
class PendingBatches {
 public:
  using Batch = PrimaryGroup<ListedEntry>;

  /// `context` must outlive the object, which must be empty at its end.
  PendingBatches(WorkerContext& context, size_t max_batch_size)
      : context_(context), max_batch_size_(max_batch_size) {}

  /// Adds `entry` to the batch for the primary of `shard`. Returns a batch to send: a full one, or
  /// the largest if the node lacks memory for the others, whose number grows with the nodes.
  std::optional<Batch> add_entry(ShardId shard, ListedEntry entry);

  /// In the order of ranks, all walks would begin at rank 0.
  std::optional<Batch> take_oldest_batch();

 private:
  using BatchList = std::list<std::pair<NodeId, Batch>>;

  Batch take_batch(BatchList::iterator position);

  WorkerContext& context_;
  const size_t max_batch_size_;
  BatchList batches_;  ///< Oldest first.
  std::map<NodeId, BatchList::iterator> positions_;
  size_t file_count_ = 0;
};

}  // namespace mayfly::staging
