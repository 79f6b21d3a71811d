#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace mayfly {

/// Chooses the backups of the first view. In each round every node is the primary of one shard.
///
/// Invariant: a round's mapping from primaries to backups is a permutation without a fixed point,
/// so backup counts are equal. The nodes form a ring, grouped by host. A round shifts the ring by
/// at least the size of the largest host, which changes the host, and then rotates within each
/// host, which varies the peer. If one host has more than half of the nodes, equal counts force
/// some pairs onto it; their number is the minimum.
class InitialPairing {
 public:
  explicit InitialPairing(std::span<const uint32_t> host_indexes);

  NodeId get_backup(NodeId primary, uint32_t round) const;

 private:
  struct RingEntry {
    NodeId node;
    uint32_t host_start = 0;  ///< The ring index of the host's first node.
    uint32_t host_size = 0;
  };

  std::vector<RingEntry> ring_;
  std::vector<uint32_t> ring_indexes_;  ///< By rank.
  uint32_t largest_host_size_ = 0;
};

}  // namespace mayfly
