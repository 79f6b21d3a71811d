#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/protocol/messages.h"
#include "metadata/writers/eviction_log.h"
#include "replication/stream/primary_shard.h"

namespace mayfly {

/// How many nodes a primary calls at once about one file.
inline constexpr size_t kCallConcurrency = 256;

/// Selects the nodes that a recall reaches.
enum class RecallScope : uint8_t {
  kName,        ///< Those that cache the file's entry.
  kAttributes,  ///< Those that cache its attributes.
  kSharedHold,  ///< Those that have `Hold::kShared`.
  kReader,      ///< Those that have a reader grant.
  kAll,
};

/// The nodes that cache, or may have open, the files of one shard.
///
/// The table is not replicated, so that a lookup costs no mutation. A new primary rebuilds it by
/// asking every member, and recalls wait for that. Nodes forget files silently; when the tables of
/// a node grow too large, it recalls files to learn which are still in use.
class HolderTable : public std::enable_shared_from_this<HolderTable> {
 public:
  /// `node_total` counts the rows of all tables of this node.
  HolderTable(const NodeContext& context, std::shared_ptr<PrimaryShard> shard, size_t& node_total,
              const EvictionLog& evictions);
  ~HolderTable() { node_total_ -= rows_.size(); }

  /// The files that a node may have open under reader grants.
  struct ReaderReport {
    LeasedNode reader;
    std::vector<FileId> files;
  };

  /// Rebuilds the table, and returns the reports of the members that have answered. The files that
  /// are created in this term have ids from `first_new_file` on.
  Task<std::vector<ReaderReport>> ask_members(FileId first_new_file);

  /// Adds the holds of `member`. Returns nothing if its lease id or this term ends first.
  Task<std::optional<ReaderReport>> ask_member(LeasedNode member);

  void finish_recovery();
  bool is_recovered() const { return is_recovered_; }
  Task<Status> wait_for_recovery();

  /// See reader_grants.h. `add_reader` needs a holder. `remove_reader` keeps a grant that a later
  /// request than `request` may have got.
  void add_reader(FileId file, NodeId node) { rows_.at({file, node}).is_reader = true; }
  void remove_reader(FileId file, const RequestId& request);
  ReaderReport take_readers(NodeId node);

  /// Records the sender of `request`. Returns false if its lease id has ended.
  bool add_holder(FileId file, const RequestId& request, bool has_name, Hold hold);

  /// Records that the sender of `request` has a lock that it granted itself. Its lease id must be
  /// current.
  void add_lock_holder(FileId file, const RequestId& request);

  /// Removes the sender of `request`, unless a later request may have added it.
  void remove_holder(FileId file, const RequestId& request);

  bool has_holders(FileId file, size_t min_count = 1) const;
  std::vector<LeasedNode> select_holders(FileId file, RecallScope scope) const;

  /// Waits until the selected holders, apart from `exempt`, have dropped `file` from their caches
  /// or are evicted. The caller must keep new holders out meanwhile.
  Task<Status> recall_file(FileId file, RecallScope scope, std::optional<NodeId> exempt = {});

  /// As above for all holders. Returns those that have answered that they use `file`.
  Task<Result<std::vector<LeasedNode>>> poll_holders(FileId file);

  /// As above for all holders and `writers`, and also drains their mutations. Returns the replies.
  using RecallReplies = absl::btree_map<LeasedNode, Recall::Reply>;
  Task<Result<RecallReplies>> drain_file(FileId file, std::vector<LeasedNode> writers);

  /// Sends `request` to each of `writers` with that writer's lease id, and returns the replies.
  template <typename Request>
  Task<Result<std::vector<typename Request::Reply>>> call_writers(Request request,
                                                                  std::vector<LeasedNode> writers);

  /// Ends the delegations of `request.file`, apart from that of `sender`, and returns a lock that a
  /// node has granted under one. The caller must keep new holders out meanwhile. A silent node
  /// cannot be asked: during its grace period a waiting request gets a conflict, and any other
  /// kConflict.
  Task<Result<std::optional<SetLock::Conflict>>> find_delegated_lock(NodeId sender,
                                                                     const SetLock& request);

 private:
  struct Row {
    RequestId::Order added_by;
    bool has_name = false;
    bool has_attributes = false;
    bool is_recovered = false;    ///< The request that added it in an earlier term is unknown.
    bool may_have_locks = false;  ///< The node has had a delegation since it last reported none.
    bool has_shared_hold = false;
    bool is_reader = false;
  };
  using Rows = absl::btree_map<std::pair<FileId, NodeId>, Row>;

  void remember_evicted_holder(FileId file, NodeId node);
  /// Returns the nodes in a grace period that may have granted themselves a lock on `file`.
  std::vector<NodeId> list_possible_lockers(FileId file);
  Task<Result<Recall::Reply>> send_recall(LeasedNode holder, Recall recall);
  Task<> shrink_table();

  /// Repeats the call until it succeeds. An evicted holder yields an empty reply.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_holder(LeasedNode holder, const Request& request);

  const NodeContext& context_;
  const std::shared_ptr<PrimaryShard> shard_;
  size_t& node_total_;
  const EvictionLog& evictions_;
  Rows rows_;
  /// The rows with `may_have_locks` that a recall has erased during their node's grace period.
  absl::btree_set<Rows::key_type> evicted_lockers_;
  TimePoint evicted_lockers_expiry_;
  /// Nodes that were evicted up to this epoch may hold any file before `first_new_file_`
  /// unreported.
  Epoch recovery_epoch_;
  FileId first_new_file_;
  bool is_recovered_ = false;
  Condition recovered_;
  bool is_shrinking_ = false;
  Rows::key_type shrink_cursor_;
};

}  // namespace mayfly
