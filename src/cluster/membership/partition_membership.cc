#include "cluster/membership/partition_membership.h"

#include "base/partitions.h"

namespace mayfly {
namespace {

class PartitionMembership final : public Membership {
 public:
  PartitionMembership(Membership& source, Executor& control) : source_(source), control_(control) {
    control.spawn(forward_notifications());
  }

  // `source_` changes only while all partitions are locked.
  const View& get_view() const override { return view_; }
  std::vector<NodeId> get_voters() const override { return source_.get_voters(); }
  LeaseId get_lease_id() const override { return source_.get_lease_id(); }
  bool has_lease() const override { return source_.has_lease(); }
  TimePoint get_lease_expiry() const override { return source_.get_lease_expiry(); }
  bool is_sole_survivor() const override { return source_.is_sole_survivor(); }
  bool has_exited(NodeId node) const override { return source_.has_exited(node); }

  void add_observer(ViewObserver observer) override {
    MAYFLY_CHECK(control_.is_accessible());
    source_.add_observer(std::move(observer));
  }

  Condition& get_change_condition() override { return changed_; }

  Task<bool> wait_for_epoch(Epoch epoch, NodeId source, TimePoint deadline) override {
    if (view_.get_epoch() >= epoch) co_return true;
    co_return co_await run_on(control_,
                              [&] { return source_.wait_for_epoch(epoch, source, deadline); });
  }

  // A report names the epoch or the copy for which it holds, so a delay cannot make it wrong.
  void report_synced(ShardReport report) override { post_call(&Membership::report_synced, report); }
  void report_merged(ShardReport report) override { post_call(&Membership::report_merged, report); }
  void replace_backup(BackupReplacement replacement) override {
    post_call(&Membership::replace_backup, replacement);
  }
  void propose_migration_step(MigrationStep step) override {
    post_call(&Membership::propose_migration_step, step);
  }
  void report_disk_health(DiskHealth health) override {
    post_call(&Membership::report_disk_health, health);
  }

 private:
  template <typename Argument>
  void post_call(void (Membership::*method)(Argument), Argument argument) {
    control_.post([this, method, argument] { (source_.*method)(argument); });
  }

  /// The partitions cannot wait on one condition, since they run at the same time.
  Task<> forward_notifications() {
    while (true) {
      co_await source_.get_change_condition().wait();
      changed_.notify_all();
    }
  }

  Membership& source_;
  Executor& control_;
  const View& view_ = source_.get_view();
  alignas(64) Condition changed_;
};

}  // namespace

std::unique_ptr<Membership> create_partition_membership(Membership& source, Executor& control) {
  return std::make_unique<PartitionMembership>(source, control);
}

}  // namespace mayfly
