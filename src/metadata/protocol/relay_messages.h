#pragma once

// The messages by which the readers of a hot file supply each other.

#include "base/planted_bug.h"
#include "metadata/protocol/messages.h"

namespace mayfly {

/// The aligned part of a file whose readers a primary records together.
inline constexpr uint64_t kRelayRegionSize = 64 * kBlockSize;

/// Returns whether the holder of `grant` asks for relays. In a smaller store each of the two copies
/// has at most three remote readers, and the first ones would use no relay anyway.
inline bool needs_relays(const View& view, const std::optional<BackupReadGrant>& grant) {
  constexpr uint32_t kMinRelayMemberCount = 9;
  return grant && grant->is_hot && view.get_member_count() >= kMinRelayMemberCount &&
         !is_bug_planted("hot_files_not_relayed");
}

/// Returns whether `range` is not empty, begins at a block and lies within one region.
inline bool is_relay_range(FileRange range) {
  return range.begin < range.end && range.end <= kMaxFileSize && range.begin % kBlockSize == 0 &&
         range.begin / kRelayRegionSize == (range.end - 1) / kRelayRegionSize;
}

/// Returns one bit for each block of the region that the non-empty `range` touches.
inline uint64_t make_block_mask(FileRange range) {
  const auto get_bit = [](uint64_t offset) {
    return uint64_t{1} << (offset % kRelayRegionSize / kBlockSize);
  };
  return 2 * get_bit(range.end - 1) - get_bit(range.begin);
}

struct RelaySource {
  ByteRange range;
  std::vector<NodeId> relays;  ///< To be tried in this order, before the shard's copies.
};

struct RelayPlan {
  std::vector<RelaySource> sources;  ///< Consecutive parts of the requested range.
  /// Is higher than that of each earlier request for these blocks, within a primary's term.
  uint64_t sequence = 0;
  bool is_relay = false;  ///< Later readers may be sent to this one, which should cache the range.

  bool has_relays() const {
    return std::ranges::any_of(sources,
                               [](const RelaySource& source) { return !source.relays.empty(); });
  }
};

/// Asks the primary of a chunk where to read `range`, which is part of `version` of a hot file.
struct ReadHotData {
  MAYFLY_SHARD_REQUEST("metadata.read_hot_data", kData, kReadData);
  struct Reply {
    RelayPlan plan;
    std::optional<BlockList> blocks;  ///< As of `ReadData`, if no part of the range has a relay.
  };

  FileRange range;
  uint64_t version = 0;
  uint8_t max_child_count = 0;  ///< To how many later readers the sender offers each block.
  bool accepts_data = false;    ///< Otherwise the sender chooses between the shard's copies.

  bool is_valid() const { return is_relay_range(range) && max_child_count <= 2; }
  uint64_t count_data_bytes() const { return accepts_data ? range.end - range.begin : 0; }
};

/// Asks an earlier reader for `range` of `version`. Fails with EAGAIN while that node is still
/// fetching it. Any other error means that the sender must use another source.
struct ReadRelayedData {
  static constexpr std::string_view kName = "fs.read_relayed_data";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = BlockList;

  FileRange range;
  uint64_t version = 0;
  /// The sender's `RelayPlan::sequence`. It waits only for fetches with a lower one, so that waits
  /// form no cycle.
  uint64_t sequence = 0;

  bool is_valid() const { return is_relay_range(range); }
};

}  // namespace mayfly
