#pragma once

// A primary's record of the nodes that have recently read blocks of a hot file. It only gives
// hints: see fs/cache/relay_reads.h for the conditions under which a relay sends data.

#include <list>

#include "metadata/protocol/relay_messages.h"

namespace mayfly {

/// Assigns each reader of a block to an earlier reader, first in, first out. The readers thus form
/// a tree, in which each sends once or twice what it has received.
class RelayTable {
 public:
  /// Returns the sources of `request.range`, and records `reader` as a relay if the range is
  /// shared. Only members of `view` become sources.
  RelayPlan assign_relays(const View& view, NodeId reader, const ReadHotData& request);

  /// Returns whether the primary should send `range` of `version` itself, and then counts the read.
  /// Otherwise the reader must ask with `ReadHotData`.
  bool admit_direct_read(FileRange range, uint64_t version);

 private:
  using BlockMask = uint64_t;  ///< One bit for each block of a region.

  struct Relay {
    NodeId node;
    BlockMask blocks = 0;
    int32_t offered_block_count = 0;  ///< How many more blocks it has offered than it was assigned.
  };

  struct Region {
    FileId file;
    uint64_t version = 0;
    uint64_t index = 0;
    BlockMask requested = 0;
    uint64_t repeated_bytes = 0;  ///< What the holders have sent again, until the limit is reached.
    std::vector<Relay> relays;    ///< Oldest first.

    bool admit_direct_read(BlockMask blocks);
    /// Assigns the longest prefix of `range` that has one source.
    RelaySource assign_source(NodeId reader, FileRange range, bool is_relay);
    void add_relay(NodeId node, BlockMask blocks, uint32_t child_count);
  };

  /// Returns the region that contains `range`. A new one replaces the least recently used.
  Region& get_region(FileRange range, uint64_t version);

  std::list<Region> regions_;  ///< Most recently used first.
  uint64_t last_sequence_ = 0;
};

}  // namespace mayfly
