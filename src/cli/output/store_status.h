#pragma once

#include <string_view>

#include "cli/output/domain_status.h"
#include "daemon/store_access.h"

namespace mayfly {

/// See docs/operation.md for the meaning of the states.
enum class StoreState : uint8_t { kReady, kDegraded, kReadOnly, kUnavailable };
enum class NodeState : uint8_t {
  kReady,
  kRetired,
  kJoining,
  kNoLease,
  kUnreachable,
  kDead,
  kExcluded
};

std::string_view get_state_name(StoreState state);
std::string_view get_state_name(NodeState state);

struct NodeStatus {
  NodeDescription description;
  NodeState state = NodeState::kDead;
  bool is_member = true;  ///< In the latest view that any node has.
  NodeReport report;      ///< All zero unless `has_replied()`.

  bool has_lease() const { return state <= NodeState::kRetired; }
  bool has_replied() const { return state < NodeState::kUnreachable; }
};

/// The files of the job's stage-outs that have no current copy in the archive.
struct Backlog {
  uint64_t closed_file_count = 0;
  uint64_t closed_bytes = 0;
  uint64_t open_file_count = 0;
  uint64_t failure_count = 0;
};

struct StoreStatus {
  StoreState state = StoreState::kUnavailable;
  Epoch epoch;
  uint64_t eviction_count = 0;
  uint32_t under_replicated_shard_count = 0;  ///< Includes the unavailable shards.
  uint32_t unavailable_shard_count = 0;
  uint32_t reprotected_shard_count = 0;  ///< By the re-protection that is in progress.
  uint32_t same_domain_shard_count = 0;  ///< With two copies, both in one failure domain.
  std::vector<NodeStatus> nodes;
  DomainSource domain_source = DomainSource::kBlocks;
  std::vector<DomainStatus> domains;
  size_t voter_count = 0;
  std::optional<Backlog> backlog;  ///< Only with --backlog.

  /// Returns a domain whose loss would leave no majority of the voters, or null.
  const DomainStatus* find_quorum_domain() const;

  /// Returns whether the store would stay writable, with all data, if any one domain died now.
  bool survives_domain_loss() const;

  uint64_t sum_over_members(uint64_t NodeReport::* field) const;
};

/// Asks all nodes at once, and waits about a second for those that are silent.
StoreStatus query_store_status(const StoreAccess& store);

/// Combines each node's answer, or the error of the call to it.
StoreStatus summarize_reports(const NodeTable& nodes,
                              const std::vector<Result<NodeReport>>& reports);

/// Prints a warning for each rank that bring-up excluded, and returns their number.
size_t report_excluded_ranks(const NodeTable& nodes);

}  // namespace mayfly
