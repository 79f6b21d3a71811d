#pragma once

#include <absl/container/btree_set.h>

#include "cluster/placement/view.h"

namespace mayfly {

/// Returns whether the ranks differ by less than an eighth of the nodes, the length of a default
/// failure domain. Such nodes may share a chassis or a switch even if their domains differ.
bool are_neighbors(const View& view, NodeId left, NodeId right);

/// Chooses the nodes of the new backup copies of one view change.
///
/// In order of priority, a backup goes to a member that is not retired, is in another failure
/// domain than the primary, is no neighbor of it, holds no fallback copy of the shard, is within
/// its quota, and has the fewest copies. The quota is twice the even share: without it, an empty
/// node would receive the whole backfill.
class BackupSelector {
 public:
  /// `backup_count` is the number of calls to `select_node` that will follow, at least 1.
  BackupSelector(const View& view, uint32_t backup_count);

  /// Returns a member other than `primary`, and counts the new copy toward its load.
  NodeId select_node(NodeId primary, std::span<const CopyId> fallback_copies);

  /// Returns the members other than `primary`, in the order in which `select_node` prefers them.
  std::vector<NodeId> rank_nodes(NodeId primary, std::span<const CopyId> fallback_copies) const;

 private:
  /// Ordered by preference.
  struct Candidate {
    uint32_t used_quota_count = 0;
    uint32_t copy_count = 0;
    uint32_t new_copy_count = 0;
    NodeId node;

    friend auto operator<=>(const Candidate&, const Candidate&) = default;
  };

  enum class Conflict : uint8_t {
    kNone,
    kFallbackCopy,
    kNeighbor,
    kSameDomain,
    kSameDomainAndFallbackCopy,
    kRetired,
    kSameNode
  };

  Conflict find_conflict(NodeId node, NodeId primary,
                         std::span<const CopyId> fallback_copies) const;

  const View& view_;
  const uint32_t quota_;
  bool has_several_domains_ = false;
  absl::btree_set<Candidate> candidates_;
};

}  // namespace mayfly
