// Injects each fault into each of a migration's three nodes, after each of the migration's frames.

#include <gtest/gtest.h>

#include "cluster/membership/messages.h"
#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr size_t kRecordSize = kBlockSize;  ///< A full store refuses smaller overwrites.
constexpr size_t kRecordCount = 64;
constexpr Duration kWriteInterval = 2ms;

enum class Fault : uint8_t {
  kExit,
  kSilentCrash,
  kRestart,
  kShortPause,
  kLongPause,
  kPartition,
  kOneWayPartition,
  kFullStore,
  kOtherNodeExit,
};

/// The whole file is in the main shard.
ClusterOptions make_options() {
  ClusterOptions options = make_test_options();
  options.chunk_size = kRecordCount * kRecordSize;
  return options;
}

bool is_migration_frame(const FrameSummary& frame) {
  const uint32_t type = frame.message_type;
  return type == get_message_type<Backfill>() || type == get_message_type<SealMigration>() ||
         type == get_message_type<LeaderUpdate>() || type == get_message_type<Vote>() ||
         (type == get_message_type<RenewalRequest>() && frame.source == kBackup);
}

/// Migrates the main shard's backup to `kSpare`, while the observer overwrites one record of a file
/// in each `kWriteInterval`.
class FaultScenario {
 public:
  FaultScenario() {
    SimulatedNode& node = cluster_.get_node(kBackup);
    node.get_executor().post([this, &node] {
      node.get_membership().propose_migration_step({MigrationAction::kBegin, shard_, {kSpare}});
    });
    cluster_.get_network().set_frame_filter([this](const FrameSummary& frame) {
      if (is_migration_frame(frame)) ++frame_count_;
      return FrameAction::kDeliver;
    });
  }

  /// Returns false if all three nodes know of the commit before `step_count` steps have run. A step
  /// ends when a node sends migration frames.
  bool run_steps(size_t step_count) {
    for (size_t step = 0; step < step_count; ++step) {
      frame_count_ = 0;
      const auto has_ended = [this] { return frame_count_ > 0 || is_commit_known(); };
      while (!cluster_.get_simulation().run_until(has_ended, kWriteInterval)) start_write();
      if (is_commit_known()) return false;
    }
    return true;
  }

  void inject_and_heal_fault(Fault fault, NodeId victim) {
    start_write();
    const std::function<void()> heal_fault = inject_fault(fault, victim);
    for (int index = 0; index < 8; ++index) {
      start_write();
      cluster_.run_for(4 * kWriteInterval);
    }
    cluster_.run_for(fault == Fault::kShortPause ? 1100ms : 5s);
    heal_fault();
    for (const Future<Empty>& write : writes_) write.get();
    cluster_.restore_protection();
  }

  bool has_all_writes_in_both_copies() {
    return cluster_.observer.load_file(file_.name).get() == expected_ &&
           cluster_.compare_copies().is_ok();
  }

 private:
  /// Returns the function that heals the fault.
  std::function<void()> inject_fault(Fault fault, NodeId victim) {
    switch (fault) {
      case Fault::kExit:
      case Fault::kSilentCrash:
      case Fault::kRestart:
        cluster_.crash_node(victim, fault == Fault::kExit);
        if (fault == Fault::kRestart) cluster_.restart_node(victim);
        break;
      case Fault::kShortPause:
      case Fault::kLongPause:
        cluster_.pause_node(victim);
        return [this, victim] { cluster_.resume_node(victim); };
      case Fault::kPartition:
      case Fault::kOneWayPartition:
        cluster_.partition_nodes({victim}, fault == Fault::kOneWayPartition);
        return [this] { cluster_.heal_partitions(); };
      case Fault::kFullStore: {
        Store& store = cluster_.get_node(victim).get_store();
        // This exceeds the application limit, and leaves space for overwrites.
        const auto bytes = static_cast<int64_t>(store.get_usage().capacity.total_bytes / 10 * 9);
        store.charge_metadata(bytes);
        return [&store, bytes] { store.charge_metadata(-bytes); };
      }
      case Fault::kOtherNodeExit:
        // `victim` learns of the view change late.
        cluster_.crash_node(kClient, /*announces_exit=*/true);
        cluster_.pause_node(victim);
        cluster_.run_briefly();
        cluster_.resume_node(victim);
        break;
    }
    return [] {};
  }

  bool is_commit_known() const {
    return std::ranges::all_of(std::array{kPrimary, kBackup, kSpare}, [this](NodeId node) {
      return cluster_.get_node(node).get_view().get_assignment(shard_).backup.node == kSpare;
    });
  }

  void start_write() {
    if (writes_.size() == kRecordCount) abort_test("the scenario needs over kRecordCount writes");
    const size_t offset = writes_.size() * kRecordSize;
    const std::string record(kRecordSize, static_cast<char>('0' + writes_.size()));
    expected_.replace(offset, kRecordSize, record);
    writes_.push_back(cluster_.observer.write_file(handle_, offset, record));
  }

  TestCluster cluster_{make_options()};
  std::string expected_ = std::string(kRecordCount * kRecordSize, '-');
  const TestFile file_ = cluster_.add_file(expected_);
  const ShardId shard_ = get_inode_shard(file_.id);
  const FileHandle handle_ = cluster_.observer.open_file(file_.id, kWritable).get();
  std::vector<Future<Empty>> writes_;
  size_t frame_count_ = 0;
};

/// Describes each victim and step for which `fault` loses a write.
std::vector<std::string> find_losses(Fault fault) {
  std::vector<std::string> losses;
  for (const NodeId victim : {kPrimary, kBackup, kSpare}) {
    bool is_migrating = true;
    for (size_t step_count = 0; is_migrating; ++step_count) {
      const std::string description = fmt::format("victim {}, step_count {}", victim, step_count);
      FaultScenario scenario;
      is_migrating = scenario.run_steps(step_count);
      scenario.inject_and_heal_fault(fault, victim);
      if (!scenario.has_all_writes_in_both_copies()) losses.push_back(description);
    }
  }
  return losses;
}

TEST(MigrationFaultSweepTest, DetectsPlantedBugs) {
  for (const std::string_view bug : {"migration_skips_forwarding", "abort_is_assumed"}) {
    EXPECT_FALSE(run_with_bug(bug, [] { return find_losses(Fault::kFullStore); }).empty()) << bug;
  }
}

class MigrationFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(MigrationFaultTest, LosesNoWriteAtAnyStep) {
  EXPECT_EQ(find_losses(GetParam()), std::vector<std::string>());
}

INSTANTIATE_TEST_SUITE_P(Faults, MigrationFaultTest,
                         testing::Values(Fault::kExit, Fault::kSilentCrash, Fault::kRestart,
                                         Fault::kShortPause, Fault::kLongPause, Fault::kPartition,
                                         Fault::kOneWayPartition, Fault::kFullStore,
                                         Fault::kOtherNodeExit));

}  // namespace
}  // namespace mayfly
