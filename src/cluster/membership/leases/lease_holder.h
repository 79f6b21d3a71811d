#pragma once

#include <absl/container/btree_map.h>

#include "cluster/membership/context.h"
#include "cluster/membership/health/processor_monitor.h"
#include "cluster/membership/messages.h"

namespace mayfly {

/// The role of every node: it finds the leader, renews its lease or asks to join, and sends its
/// shard reports and unreachable peers with each request.
///
/// Invariants: a lease is counted from the time of the request, which precedes the leader's record
/// of it. It is used only after the log has reached the epoch in which it was granted.
class LeaseHolder {
 public:
  LeaseHolder(MembershipContext& context, const ProcessorMonitor& processor);

  /// See `Membership`.
  bool has_lease() const { return context_.executor.get_time() < get_lease_expiry(); }
  TimePoint get_lease_expiry() const;
  void report_synced(ShardReport report) { add_report(synced_, report); }
  void report_merged(ShardReport report) { add_report(merged_, report); }
  void replace_backup(BackupReplacement replacement);
  void propose_migration_step(MigrationStep step);
  void report_disk_health(DiskHealth health);

 private:
  using PendingReports = absl::btree_map<ShardId, Epoch>;

  void add_report(PendingReports& reports, ShardReport report);
  std::vector<ShardReport> prune_reports(PendingReports& reports) const;
  void receive_update(NodeId sender, const LeaderUpdate& update);
  void schedule_request(Duration delay);
  TimePoint get_request_time() const;
  Duration get_retry_interval() const;
  Task<> run_requests();
  void send_requests();
  NodeId select_alternative_target();
  std::vector<NodeId> probe_unreachable_members();
  Task<> probe_link(NodeId peer, uint32_t flow);
  Task<> request_lease(NodeId target, uint32_t flow, RenewalRequest request);
  void probe_predecessor(const JoinedNode& predecessor);
  std::optional<Incarnation> get_exited_predecessor() const;
  void begin_abstention(const AbstentionToken& token);
  void extend_lease(LeaseId lease_id, TimePoint request_time);

  MembershipContext& context_;
  const ProcessorMonitor& processor_;
  LeaseId granted_lease_id_;
  TimePoint expiry_;
  TimePoint periodic_request_time_;
  TimePoint min_early_request_time_;
  TimePoint early_request_time_ = kNoDeadline;
  uint32_t attempt_count_ = 0;  ///< Periodic requests since the last grant.
  uint32_t search_rank_;
  PendingReports synced_;
  PendingReports merged_;
  std::vector<BackupReplacement> replaced_;     ///< At most one for each shard.
  std::vector<MigrationStep> migration_steps_;  ///< At most one for each shard.
  DiskHealth disk_health_;
  std::optional<Incarnation> exited_member_;  ///< Set by `probe_predecessor`.
  std::optional<AbstentionToken> abstention_;
  Condition schedule_changed_;
};

}  // namespace mayfly
