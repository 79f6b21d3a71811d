#pragma once

#include <memory>

#include <boost/container/deque.hpp>

#include "replication/recovery/streamed_ranges.h"
#include "replication/requests/retry_slots.h"
#include "replication/space/space_ledger.h"
#include "replication/stream/replica.h"

namespace mayfly {

/// One term of this node as a shard's primary: it orders mutations and streams them to the backup.
///
/// A submitted mutation never aborts while the term lasts; if the backup is replaced, it goes to
/// the new one. It is *committed* once the backup has applied it. Records change at submission, so
/// that later requests build on them without waiting, and a reply that depends on records must
/// therefore await `wait_for_records`. File data changes only at commit, so reads need not wait.
class PrimaryShard : public std::enable_shared_from_this<PrimaryShard> {
 public:
  using MutationVerifier = Status (*)(const ShardStore&, const Mutation&);
  /// By key. An empty value means that the record does not exist.
  using RecordValues = std::map<std::string_view, std::optional<std::string_view>>;

  PrimaryShard(const NodeContext& context, SpaceLedger& ledger, ShardId id,
               std::shared_ptr<Replica> replica);

  /// Replicates the copy's uncertain changes, with memory from `memory`, and then opens the shard.
  /// A shard that is never activated can only be read, by a sole survivor.
  Task<> activate(CreditPool& memory);

  /// Makes the open shard refuse each mutation for which `verifier` returns an error.
  void set_verifier(MutationVerifier verifier) { verifier_ = verifier; }

  /// Ends the term, and reverts the mutations that are not committed.
  void depose();

  /// Streams all uncommitted and later mutations to `backup`, unless it is the backup already.
  void set_backup(CopyId backup);

  const SpaceLedger& get_ledger() const { return ledger_; }
  ShardId get_id() const { return id_; }
  CopyId get_backup() const { return backup_; }
  /// Returns the last epoch of this term that replaced a backup that still had a lease, or 0.
  Epoch get_migration_epoch() const { return migration_epoch_; }
  CopyAddress get_backup_address() const { return {id_, backup_.created, context_.get_epoch()}; }
  ShardStore& get_store() { return replica_->get_store(); }
  bool is_open() const { return is_open_; }
  bool is_deposed() const { return is_deposed_; }
  uint64_t get_last_sequence() const { return committed_ + pending_.size(); }
  bool has_pending_mutations() const { return !pending_.empty(); }
  /// Returns whether an uncommitted mutation writes or erases a part of `range`.
  bool has_pending_update(FileRange range) const;

  /// These return kNotServing if the term ends first.
  Task<Status> wait_until_open();
  Status submit_mutation(Mutation mutation, Reservation reservation = {});
  Task<Status> wait_for_commit();   ///< Of all mutations submitted so far.
  Task<Status> wait_for_records();  ///< As above, apart from those that are marked as data only.

  /// Declares that no read of records can observe the mutation that was submitted last.
  void mark_data_only() { pending_.back().is_data_only = true; }

  /// Returns the committed values of the records that uncommitted mutations have changed. They are
  /// valid until the next submission or commit.
  RecordValues collect_previous_records() const;

  /// Returns whether a write to `range` from before this term may be in no readable copy.
  bool has_skipped(FileRange range) const;

  /// Returns whether the merge that preceded this term may have lost a write to `range`.
  bool was_invalidated(FileRange range) const { return replica_->was_invalidated(range); }

  /// Replaces corrupt data in this copy alone, if the store has room for it.
  void repair_data(const DataUpdate& update);

  /// Collects the ranges that later mutations write, until the result is destroyed or the next
  /// call.
  std::shared_ptr<const StreamedRanges> track_streamed_ranges();

  RetrySlots& get_retry_slots() { return retry_slots_; }

 private:
  struct PendingMutation {
    Replicate message;
    std::vector<RecordUpdate> previous_records;
    Reservation reservation;
    bool is_data_applied = false;
    bool is_data_only = false;
  };

  /// Waits until the previous primary has adopted this term's view or lost its lease.
  Task<> fence_predecessor();
  /// Leaves out the ranges that the disk keeps failing to read, and adds them to `skipped_ranges`.
  Task<std::vector<Mutation>> export_uncertain_changes(std::vector<FileRange>& skipped_ranges);
  Status verify_mutation(const Mutation& mutation);
  Task<Status> wait_for_sequence(uint64_t sequence);
  /// Applies the file data of uncommitted mutations. Only a planted bug does so.
  void expose_pending_data();
  void send_pending_mutations();
  /// Keeps small mutations from queueing behind the data of other shards.
  CallOptions select_route(const Mutation& first) const;
  Task<> send_mutation(uint64_t sequence);
  void commit_through(uint64_t sequence);

  const NodeContext& context_;
  SpaceLedger& ledger_;
  const ShardId id_;
  const std::shared_ptr<Replica> replica_;
  MutationVerifier verifier_ = nullptr;
  bool is_open_ = false;
  bool is_deposed_ = false;
  Condition progressed_;

  uint64_t committed_ = 0;
  boost::container::deque<PendingMutation> pending_;  ///< Unlike std::deque, free while empty.

  CopyId backup_;
  Epoch migration_epoch_;
  uint64_t prefix_end_ = 0;
  uint64_t sent_ = 0;
  CallOptions route_;   ///< Of all mutations in flight, so that they arrive in order.
  uint64_t round_ = 0;  ///< Increases whenever sending starts again after `committed_`.
  bool has_prefix_ = false;
  bool is_backing_off_ = false;
  Backoff backoff_;
  std::weak_ptr<StreamedRanges> streamed_ranges_;

  RetrySlots retry_slots_;
};

}  // namespace mayfly
