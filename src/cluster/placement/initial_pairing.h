#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace mayfly {

/// Chooses the backups of the first view. In each round every node is the primary of one shard.
///
/// Invariant: a round's mapping from primaries to backups is a permutation without a fixed point,
/// so backup counts are equal. The nodes form a ring, grouped by failure domain. A round shifts the
/// ring by at least the size of the largest domain, which changes the domain, and then rotates
/// within each domain, which varies the peer. If one domain has more than half of the nodes, equal
/// counts force some pairs onto it; their number is the minimum.
class InitialPairing {
 public:
  explicit InitialPairing(std::span<const uint32_t> domain_ids);

  NodeId get_backup(NodeId primary, uint32_t round) const;

 private:
  struct RingEntry {
    NodeId node;
    uint32_t domain_start = 0;  ///< The ring index of the domain's first node.
    uint32_t domain_size = 0;
  };

  std::vector<RingEntry> ring_;
  std::vector<uint32_t> ring_indexes_;  ///< By rank.
  uint32_t largest_domain_size_ = 0;
};

}  // namespace mayfly
