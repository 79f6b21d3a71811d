#pragma once

#include <absl/container/btree_map.h>

#include "fs/api/client.h"
#include "metadata/protocol/relay_messages.h"

namespace mayfly {

/// Makes the readers of a hot file supply each other. The primary of each chunk names an earlier
/// reader of the same blocks, the **relay**, which sends them from its block cache, or as soon as
/// its own fetch has ended.
///
/// A relay sends only what it has read under a delegation of the requested version. Those bytes are
/// immutable (see `BlockKey`), so it needs no lease and no recall. If it fails, refuses or is late,
/// the reader uses another source, and finally the shard's copies.
class RelayReads {
 public:
  /// Waits for the memory of a reply with the given length to the given node.
  using AcquireReplyMemory = std::function<Task<Result<Credit>>(NodeId, uint64_t)>;

  /// Serves `ReadRelayedData`, and registers itself with the block cache of `client`.
  RelayReads(Client& client, AcquireReplyMemory acquire_reply_memory);

  static bool is_hot(const Client& client, const FileState& file);

  /// As `read_chunks`, for whole blocks of `version` of a hot file. Fails with kConflict if the
  /// file changes meanwhile.
  Task<Result<BlockList>> read_range(const FileState& file, uint64_t version, FileRange range,
                                     RequestScope scope);

 private:
  /// This node's fetch of a range within one region and chunk, until the table has its blocks.
  struct Transfer {
    FileRange range;
    uint64_t version = 0;
    uint64_t sequence = 0;  ///< See `RelayPlan`. It is 0 if the fetch waits for no relay.
    std::optional<Result<BlockList>> blocks;
    Condition changed;
  };

  using RegionKey = std::tuple<FileId, uint64_t, uint64_t>;  ///< With the version and the index.

  static RegionKey make_region_key(FileRange range, uint64_t version) {
    return {range.file, version, range.begin / kRelayRegionSize};
  }

  Task<Status> read_piece(const FileState& file, uint64_t version, ChunkPiece piece,
                          RequestScope scope, BlockList& blocks);
  Task<ReadHotData::Reply> request_plan(ShardId shard, FileRange range, uint64_t version,
                                        RequestScope scope);
  std::shared_ptr<Transfer> add_transfer(FileRange range, uint64_t version, uint64_t sequence);
  void remove_transfer(Transfer& transfer);
  /// Stores the result of `transfer` and removes it. With `is_relay` the table gets the blocks.
  Task<> finish_transfer(const FileState& file, Transfer& transfer, Result<BlockList> blocks,
                         bool is_relay);

  Task<Result<BlockList>> serve_read(CallContext& call, ReadRelayedData request);
  Task<Status> wait_for_blocks(const ReadRelayedData& request);
  /// Returns a transfer with the block at `offset` that has succeeded, or else one for which
  /// `request` may wait, or else null.
  std::shared_ptr<Transfer> find_transfer(const ReadRelayedData& request, uint64_t offset) const;

  uint8_t choose_child_count();

  Client& client_;
  const AcquireReplyMemory acquire_reply_memory_;
  absl::btree_multimap<RegionKey, std::shared_ptr<Transfer>> transfers_;
  /// Grows with all bytes that this node receives, and falls with those that it sends.
  int64_t send_allowance_bytes_ = 0;
  int64_t last_balance_bytes_ = 0;  ///< The unbounded allowance at the last update.
  TimePoint allowance_time_ = TimePoint::min();
};

}  // namespace mayfly
