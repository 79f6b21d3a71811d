#include "cluster/membership/factory.h"

#include "base/planted_bug.h"
#include "cluster/membership/consensus/leader.h"
#include "cluster/membership/health/path_monitor.h"
#include "cluster/membership/leases/lease_holder.h"

namespace mayfly {
namespace {

/// Connects the membership components of one node.
class MembershipService final : public Membership {
 public:
  MembershipService(Executor& executor, Endpoint& endpoint, MembershipOptions options)
      : context_{executor, endpoint, std::move(options)} {
    endpoint.handle_calls<ExitNotice>([this](CallContext& call, ExitNotice notice) {
      return forward_exit_notice({call.sender, notice.incarnation});
    });
    endpoint.handle_messages<ForwardedExitNotice>([this](NodeId, ForwardedExitNotice notice) {
      context_.processes.record_exit(notice.node, notice.incarnation);
      leader_.request_round();
    });
  }

  const View& get_view() const override { return context_.view; }

  std::vector<NodeId> get_voters() const override {
    std::vector<NodeId> voters = context_.log.get_voters();
    std::erase_if(voters, [this](NodeId voter) { return !context_.view.is_member(voter); });
    return voters;
  }

  LeaseId get_lease_id() const override { return context_.log.get_lease_id(); }
  bool has_lease() const override { return holder_.has_lease(); }
  TimePoint get_lease_expiry() const override { return holder_.get_lease_expiry(); }

  // The members of a view of two are both voters, so a change of the members needs both votes.
  // While the peer may have a lease, it goes on changing the files that this node would read.
  bool is_sole_survivor() const override {
    return context_.view.get_member_count() == 2 && get_lease_id() != LeaseId{} && !has_lease() &&
           !consensus_.can_be_outvoted() &&
           (context_.executor.get_time() >= context_.supported_lease_expiry ||
            is_bug_planted("survivor_beside_leased_peer"));
  }

  bool has_exited(NodeId node) const override { return context_.processes.has_exited(node); }

  void add_observer(ViewObserver observer) override {
    context_.log.add_observer(std::move(observer));
  }

  Condition& get_change_condition() override { return context_.log.get_change_condition(); }

  Task<bool> wait_for_epoch(Epoch epoch, NodeId source, TimePoint deadline) override {
    return context_.log.wait_for_epoch(epoch, source, deadline);
  }

  void report_synced(ShardReport report) override { holder_.report_synced(report); }
  void report_merged(ShardReport report) override { holder_.report_merged(report); }
  void replace_backup(BackupReplacement replacement) override {
    holder_.replace_backup(replacement);
  }
  void propose_migration_step(MigrationStep step) override { holder_.propose_migration_step(step); }
  void report_disk_health(DiskHealth health) override { holder_.report_disk_health(health); }

 private:
  Task<Result<ExitNotice::Reply>> forward_exit_notice(ForwardedExitNotice notice) {
    for (const NodeId voter : context_.log.get_voters()) {
      if (voter != notice.node) context_.endpoint.send(voter, notice);
    }
    const View& view = context_.view;
    const bool is_evicted =
        !view.is_member(notice.node) || view.get_incarnation(notice.node) != notice.incarnation;
    co_return ExitNotice::Reply{.is_final = (has_lease() && is_evicted) || is_sole_survivor()};
  }

  MembershipContext context_;
  Consensus consensus_{context_};
  Leader leader_{context_, consensus_};
  ProcessorMonitor processor_monitor_{context_};
  LeaseHolder holder_{context_, processor_monitor_};
  PathMonitor path_monitor_{context_};
};

}  // namespace

std::unique_ptr<Membership> create_membership(Executor& executor, Endpoint& endpoint,
                                              MembershipOptions options) {
  return std::make_unique<MembershipService>(executor, endpoint, std::move(options));
}

}  // namespace mayfly
