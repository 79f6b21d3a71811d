#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "base/credit_pool.h"
#include "metadata/protocol/import_messages.h"
#include "replication/node_context.h"

namespace mayfly {

/// What the imports of all shards of one node share. It belongs to the server partition.
struct Importer {
  explicit Importer(const NodeContext& context);

  Result<ImportSource*> get_source() const {
    if (source == nullptr) return Error{EIO, "the node has no import source"};
    return source.get();
  }

  std::unique_ptr<ImportSource> source;

  /// Limits the requests that the node, or one demanded listing, has in flight. It grows with the
  /// node count, so that one directory or one file can keep all nodes busy.
  const size_t window_size;
  CreditPool background_directories;
  CreditPool background_entries;
  CreditPool background_chunks;

  /// Counts the demanded entries and chunks that have arrived. While it grows, a waiting
  /// application is queued behind others, and its source is not unreachable.
  uint64_t progress_count = 0;

  /// The shards' queues of background work that are not empty. The client partition reads it too.
  std::atomic<size_t> active_queue_count = 0;

  bool has_refused_last_chunk = false;  ///< For lack of space.

  /// The `ImportChunk` requests that are being served. A stop ends their background priority.
  std::multimap<ImportPart, std::stop_source> served_chunks;
};

}  // namespace mayfly
