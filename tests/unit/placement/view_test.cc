#include "cluster/placement/view.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ShardState;

/// Follows the only shard of six nodes.
class ViewTest : public testing::Test {
 protected:
  static constexpr ShardId kShard{0};

  const ShardAssignment& get_assignment() const { return view.get_assignment(kShard); }
  std::vector<CopyId> get_fallback_copies() const { return view.get_fallback_copies(kShard); }
  ShardReport make_report() const { return {kShard, view.get_epoch()}; }

  std::vector<ShardId> evict_holder(CopyId copy) {
    return view.apply_change({.evicted = {copy.node}});
  }
  std::vector<ShardId> join_holder(CopyId copy, Incarnation incarnation = {}) {
    return view.apply_change({.joined = {{copy.node, incarnation}}});
  }

  /// Evicts the backup and then the primary. Returns the syncing backup.
  CopyId enter_waiting_state() {
    evict_holder(backup);
    evict_holder(primary);
    return get_assignment().backup;
  }

  View view{std::vector<uint32_t>(6), 1};
  const CopyId primary = get_assignment().primary;
  const CopyId backup = get_assignment().backup;
};

TEST(ExcludedRanksTest, HoldNoCopyAndCanJoinLater) {
  View view({0, kExcludedDomainId, kExcludedDomainId, 1, 2}, 30);
  EXPECT_EQ(view.get_members(), (std::vector<NodeId>{{0}, {3}, {4}}));
  EXPECT_EQ(view.count_shards(ShardState::kProtected), 30);
  for (const NodeId member : view.get_members()) EXPECT_EQ(view.count_copies(member), 20);
  view.apply_change({.joined = {{.node = {1}, .incarnation = {7}}}});
  EXPECT_EQ(view.get_member_count(), 4);
}

TEST_F(ViewTest, EvictedBackupIsReplaced) {
  EXPECT_THAT(evict_holder(backup), ElementsAre(kShard));
  const CopyId replacement{get_assignment().backup.node, {2}};
  EXPECT_EQ(get_assignment(), (ShardAssignment{primary, replacement, {1}, kSyncing}));
  EXPECT_THAT(get_fallback_copies(), ElementsAre(backup, replacement));
  EXPECT_THAT(view.apply_change({.synced = {make_report()}}), ElementsAre(kShard));
  EXPECT_EQ(get_assignment().state, kProtected);
  EXPECT_THAT(get_fallback_copies(), IsEmpty());
}

TEST_F(ViewTest, InSyncBackupIsPromoted) {
  evict_holder(primary);
  const CopyId replacement{get_assignment().backup.node, {2}};
  EXPECT_EQ(get_assignment(), (ShardAssignment{backup, replacement, {2}, kSyncing}));
  EXPECT_THAT(get_fallback_copies(), ElementsAre(primary, replacement));
}

TEST_F(ViewTest, EvictedSyncingBackupStaysAFallbackCopyAndItsReportIsIgnored) {
  evict_holder(backup);
  join_holder(backup);
  const CopyId syncing = get_assignment().backup;
  const ShardReport report = make_report();
  evict_holder(syncing);
  EXPECT_NE(get_assignment().backup.node, backup.node);
  EXPECT_THAT(get_fallback_copies(), ElementsAre(backup, syncing, get_assignment().backup));
  EXPECT_THAT(view.apply_change({.synced = {report}}), IsEmpty());
}

TEST_F(ViewTest, ShardWaitsForItsLastInSyncCopy) {
  const CopyId syncing = enter_waiting_state();
  EXPECT_EQ(get_assignment(), (ShardAssignment{primary, syncing, {1}, kWaiting}));
  EXPECT_TRUE(view.is_awaited(primary.node));
  EXPECT_FALSE(view.is_awaited({5}));
  join_holder(primary);
  EXPECT_EQ(get_assignment(), (ShardAssignment{primary, syncing, {1}, kSyncing}));
  EXPECT_EQ(view.get_lease_id(primary.node), LeaseId{4});
}

TEST_F(ViewTest, BackupOfAWaitingShardIsReplacedOnlyWhenItIsServed) {
  const CopyId syncing = enter_waiting_state();
  EXPECT_THAT(evict_holder(syncing), IsEmpty());
  join_holder(primary);
  EXPECT_EQ(get_assignment().backup.created, view.get_epoch());
  EXPECT_THAT(get_fallback_copies(), ElementsAre(backup, syncing, get_assignment().backup));
}

TEST_F(ViewTest, PrimaryAloneRestoresAShardWhoseHoldersLeftTogether) {
  view.apply_change({.evicted = {primary.node, backup.node}});
  join_holder(primary);
  EXPECT_EQ(get_assignment().state, kSyncing);
  EXPECT_THAT(get_fallback_copies(), ElementsAre(backup, get_assignment().backup));
}

TEST_F(ViewTest, BackupAloneRestoresAShardWhoseHoldersLeftTogether) {
  view.apply_change({.evicted = {primary.node, backup.node}});
  EXPECT_THAT(get_fallback_copies(), ElementsAre(backup));
  EXPECT_THAT(view.apply_change({.merged = {make_report()}}), IsEmpty());
  join_holder(backup);
  view.apply_change({.merged = {make_report()}});
  const CopyId replacement{get_assignment().backup.node, {5}};
  EXPECT_EQ(get_assignment(), (ShardAssignment{backup, replacement, {5}, kSyncing}));
  EXPECT_THAT(get_fallback_copies(), ElementsAre(primary, replacement));
}

TEST_F(ViewTest, MergeIsIgnoredIfThePrimaryServedSinceTheReport) {
  enter_waiting_state();
  join_holder(backup);
  const ShardReport report = make_report();
  join_holder(primary);
  evict_holder(primary);
  EXPECT_THAT(view.apply_change({.merged = {report}}), IsEmpty());
}

TEST_F(ViewTest, RestartOfAMemberEvictsItAndEmptiesTheFallbackList) {
  join_holder(primary, {1});
  EXPECT_EQ(get_assignment().primary, backup);
  EXPECT_THAT(get_fallback_copies(), IsEmpty());
  evict_holder(get_assignment().backup);
  EXPECT_THAT(get_fallback_copies(), IsEmpty());
}

TEST_F(ViewTest, MergeSavesAShardWhosePrimaryIsDestroyed) {
  enter_waiting_state();
  join_holder(primary, {1});
  join_holder(backup);
  EXPECT_EQ(get_assignment().state, kWaiting);
  view.apply_change({.merged = {make_report()}});
  EXPECT_EQ(get_assignment().primary, backup);
  EXPECT_THAT(get_fallback_copies(), IsEmpty());
}

TEST_F(ViewTest, ShardIsLostOnceThePrimaryAndAFallbackCopyAreDestroyed) {
  const CopyId syncing = enter_waiting_state();
  join_holder(syncing, {1});
  EXPECT_EQ(get_assignment().state, kWaiting);
  join_holder(primary, {1});
  EXPECT_EQ(get_assignment().state, kLost);
}

TEST_F(ViewTest, RejectsInvalidChanges) {
  view.apply_change({.joined = {{{5}, {2}}}});
  view.apply_change({.evicted = {{5}}});
  const std::vector<ViewChange> changes = {
      {.evicted = {{6}}},       {.evicted = {{5}}},
      {.evicted = {{1}, {1}}},  {.evicted = {{0}, {1}, {2}, {3}}},
      {.joined = {{{6}, {0}}}}, {.joined = {{{0}, {0}}}},
      {.joined = {{{5}, {1}}}}, {.joined = {{{5}, {2}}, {{5}, {3}}}},
      {.synced = {{{1}, {1}}}}, {.merged = {{{1}, {1}}}},
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    EXPECT_EQ(view.validate_change(changes[index]).get_code(), EINVAL) << index;
  }
}

}  // namespace
}  // namespace mayfly
