#pragma once

// A *reader grant* lets a node open a file for reading without becoming one of its replicated users
// (users.h). It is a flag in the primary's `HolderTable`, and comes with a lookup.
//
// The flags matter only once their node is silently evicted, so the primary replicates them as
// users then. A new primary replicates the files that the members report as open. If a primary
// fails before it has done that for an evicted node, the node counts as a user of all older files
// of the shard until it returns or is dead. No single fault causes such a *gap*, because a node in
// the primary's failure domain gets no grant.

#include "metadata/files/holder_table.h"

namespace mayfly {

/// Ends the sender's grants of `files` that precede the request `id`. It goes to their primary.
struct ReleaseReaderGrants {
  static constexpr std::string_view kName = "metadata.release_reader_grants";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<FileId>;  ///< Those that list the sender among their users.

  LeaseId lease;
  uint64_t serial = 0;  ///< Exceeds that of the sender's earlier requests, and of no later one.
  std::vector<FileId> files;
};

class MetadataShard;

/// The reader grants of one shard during one term.
class ReaderGrants {
 public:
  explicit ReaderGrants(MetadataShard& shard) : shard_(shard) {}

  /// Recovers the holders and the grants of earlier terms. `first_domain_id` is the failure domain
  /// of the shard's primary in epoch 1.
  Task<> begin_term(uint32_t first_domain_id);

  /// Call it after each view change.
  void apply_view_change(const ViewChange& change);

  /// Returns whether it has given a grant to `node`, which has just got a hold of `file`.
  bool try_grant(FileId file, const Inode& inode, NodeId node);

  /// Returns whether the sender of `request` is also a replicated user of `file`.
  bool release_grant(FileId file, const RequestId& request);

  /// Returns the nodes whose gap covers `file`, unless they are dead.
  std::vector<LeasedNode> list_unknown_users(FileId file) const;

  /// Returns the nodes of the gaps that `store` has, for inspection.
  static std::vector<LeasedNode> load_gap_users(const ShardStore& store);

 private:
  struct Gap {
    LeasedNode user;
    FileId first_later_file;  ///< It and the higher ids were created after the eviction.
  };

  /// The shard's replicated state.
  struct Coverage {
    uint32_t domain_id = 0;  ///< Of the last primary that may have given grants.
    Epoch epoch;             ///< The users or the gaps cover the evictions up to this epoch.
    std::vector<Gap> gaps;
  };

  static RecordKey<Coverage> make_coverage_key() { return {make_key('G', 0)}; }

  Status record_recovery(std::span<const HolderTable::ReaderReport> reports, FileId first_new_file);
  Status submit_users(std::span<const HolderTable::ReaderReport> reports);
  void close_gaps();
  Task<> close_gap(LeasedNode member);

  MetadataShard& shard_;
  Coverage coverage_;
  bool is_recovered_ = false;
  bool may_grant_ = false;  ///< `coverage_.domain_id` is committed.
  absl::btree_set<LeasedNode> asked_members_;
};

}  // namespace mayfly
