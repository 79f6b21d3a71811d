#include <gtest/gtest.h>

#include "cluster/placement/view.h"

namespace mayfly {
namespace {

using enum MigrationAction;

/// Four nodes on four hosts.
class ViewMigrationTest : public testing::Test {
 protected:
  /// Returns the step that begins a migration from `source` to `target`, whether it applies or not.
  MigrationStep make_begin_step(NodeId source, NodeId target) const {
    for (ShardId shard;; ++shard.value) {
      const ShardAssignment& assignment = view.get_assignment(shard);
      if (assignment.backup.node == source && assignment.primary.node != target &&
          !view.find_migration_target(shard)) {
        return {kBegin, shard, {target}};
      }
    }
  }

  /// Begins a migration, and returns the step that commits it.
  MigrationStep begin_migration(NodeId source, NodeId target) {
    const MigrationStep step = make_begin_step(source, target);
    view.apply_change({.migration_steps = {step}});
    return {kCommit, step.shard, {target, view.get_epoch()}};
  }

  View view{{0, 1, 2, 3}, 48};
};

TEST_F(ViewMigrationTest, OnlyTheCommitReplacesTheBackup) {
  const MigrationStep commit = begin_migration({0}, {1});
  EXPECT_EQ(view.get_assignment(commit.shard).backup.node, NodeId{0});
  EXPECT_EQ(view.apply_change({.migration_steps = {commit}}), std::vector{commit.shard});
  EXPECT_EQ(view.get_assignment(commit.shard).backup, commit.target);
  EXPECT_EQ(view.count_copies({1}), view.count_copies({0}) + 2);
  EXPECT_EQ(view.get_migration_balance({1}), 0);
  EXPECT_EQ(view.count_shards(ShardState::kProtected), view.get_shard_count());
}

TEST_F(ViewMigrationTest, CommitOfAnAbortedMigrationDoesNotApplyToItsSuccessor) {
  const MigrationStep commit = begin_migration({0}, {1});
  view.apply_change({.migration_steps = {{kAbort, commit.shard, commit.target}}});
  EXPECT_EQ(begin_migration({0}, {1}).shard, commit.shard);
  EXPECT_FALSE(view.can_apply_step(commit));
}

TEST_F(ViewMigrationTest, EvictionAbortsMigrationsAndAllowsNewOnes) {
  const MigrationStep commit = begin_migration({0}, {1});
  view.apply_change({.evicted = {NodeId{1}}, .migration_steps = {commit}});
  EXPECT_EQ(view.get_assignment(commit.shard).backup.node, NodeId{0});
  EXPECT_EQ(view.find_migration_target(commit.shard), std::nullopt);
  EXPECT_TRUE(view.can_apply_step(make_begin_step({0}, {2})));
}

TEST_F(ViewMigrationTest, WaitingShardBlocksMigrations) {
  View large_view({0, 1, 2, 3, 4}, 60);
  const ShardAssignment assignment = large_view.get_assignment({0});
  large_view.apply_change({.evicted = {assignment.primary.node, assignment.backup.node}});
  ASSERT_GT(large_view.count_shards(ShardState::kWaiting), 0);
  ASSERT_GT(large_view.count_shards(ShardState::kProtected), 0);
  for (ShardId shard; shard.value < large_view.get_shard_count(); ++shard.value) {
    for (const NodeId node : large_view.get_members()) {
      EXPECT_FALSE(large_view.can_apply_step({kBegin, shard, {node}}));
    }
  }
}

TEST_F(ViewMigrationTest, NodeIsNeverSourceAndTargetAtOnce) {
  begin_migration({0}, {1});
  EXPECT_FALSE(view.can_apply_step(make_begin_step({1}, {2})));
  EXPECT_FALSE(view.can_apply_step(make_begin_step({2}, {0})));
  EXPECT_TRUE(view.can_apply_step(make_begin_step({2}, {1})));
}

TEST_F(ViewMigrationTest, MigrationsOfANodeAreBounded) {
  for (int index = 0; index < kMaxMigrationsPerNode; ++index) begin_migration({0}, {1});
  EXPECT_FALSE(view.can_apply_step(make_begin_step({0}, {2})));
  EXPECT_FALSE(view.can_apply_step(make_begin_step({2}, {1})));
}

TEST_F(ViewMigrationTest, BackupDoesNotMoveToThePrimarysHost) {
  view = View({0, 0, 1, 1}, 1);
  const NodeId backup = view.get_assignment({0}).backup.node;
  EXPECT_FALSE(view.can_apply_step({kBegin, {0}, {NodeId{1}}}));
  EXPECT_TRUE(view.can_apply_step({kBegin, {0}, {NodeId{backup.value == 2 ? 3U : 2U}}}));
}

}  // namespace
}  // namespace mayfly
