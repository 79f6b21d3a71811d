
#include "file_system_fixture.h"
#include "metadata/protocol/lock_messages.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly {
namespace {

using enum LockType;

constexpr FileLock kExclusiveFlock{{LockKind::kFlock}, {kExclusive}};
constexpr FileLock kSharedFlock{{LockKind::kFlock}, {kShared}};
constexpr FileLock kFlockUnlock{{LockKind::kFlock}};

/// A process on `kClient` is about to lock `lock_file`, which protects `data_file`.
struct LockFileScenario {
  explicit LockFileScenario(Holders lock_shard = kMainShard)
      : lock_file(cluster.add_file("", lock_shard)) {}

  int try_remote_lock(FileLock lock = kExclusiveFlock) const {
    return cluster.observer.set_lock(remote_handle, lock).get_code();
  }

  /// Leaves `kClient` paused, and the lock released again.
  void revoke_lock() {
    cluster.pause_and_evict(kClient);
    cluster.run_for(kGracePeriod + 1s);
    cluster.observer.set_lock(remote_handle, kExclusiveFlock).get();
    cluster.observer.set_lock(remote_handle, kFlockUnlock).get();
  }

  int write_data() const { return sibling.write_file(data_handle, 0, "STALE").get_code(); }

  TestCluster cluster;
  const TestClient holder = cluster.client.with_process(10);
  const TestClient sibling = cluster.client.with_process(11);
  const TestFile lock_file;
  const TestFile data_file = cluster.add_file("fresh", kOtherShard);
  const FileHandle handle = holder.open_file(lock_file.id).get();
  const FileHandle data_handle = sibling.open_file(data_file.id, kWritable).get();
  const FileHandle remote_handle = cluster.observer.open_file(lock_file.id).get();
};

TEST(RejoinTest, RepeatedShortPausesRevokeNoLock) {
  LockFileScenario scenario;
  TestCluster& cluster = scenario.cluster;
  scenario.holder.set_lock(scenario.handle, kExclusiveFlock).get();
  for (int count = 0; count < 5; ++count) {
    cluster.pause_and_evict(kClient);
    cluster.rejoin_node(kClient);
    ASSERT_EQ(scenario.try_remote_lock(), EAGAIN);
  }
  cluster.pause_and_evict(kClient);
  cluster.resume_node(kClient);
  cluster.run_for(kGracePeriod + 1s);
  EXPECT_EQ(scenario.try_remote_lock(), EAGAIN);
}

/// A shared lock is delegated, and an exclusive one is stored.
class LockRevocationTest : public testing::TestWithParam<LockType>, protected LockFileScenario {
 protected:
  LockRevocationTest() { holder.set_lock(handle, {{LockKind::kFlock}, {GetParam()}}).get(); }
};

INSTANTIATE_TEST_SUITE_P(Types, LockRevocationTest, testing::Values(kShared, kExclusive));

TEST_P(LockRevocationTest, LongPauseWithoutAConflictFailsNothing) {
  for (int count = 0; count < 2; ++count) {
    cluster.pause_and_evict(kClient);
    cluster.observer.set_attributes(lock_file.id, {.mode = 0600}).get();
    cluster.run_for(10 * kGracePeriod);
    cluster.rejoin_node(kClient);
    EXPECT_EQ(write_data(), 0);
    EXPECT_EQ(holder.read_file(handle).get_code(), 0);
    EXPECT_EQ(try_remote_lock(), EAGAIN);
  }
}

TEST_P(LockRevocationTest, LockOutlastsAConflictWithinTheGracePeriod) {
  const std::stop_source interruption;
  cluster.pause_and_evict(kClient);
  const auto waiter =
      cluster.observer.set_lock(remote_handle, kExclusiveFlock, interruption.get_token());
  cluster.run_for(kGracePeriod - 2s);
  cluster.rejoin_node(kClient);
  cluster.run_for(2 * kGracePeriod);
  EXPECT_FALSE(waiter.is_ready());
  EXPECT_EQ(write_data(), 0);
  holder.close_file(handle).get();
  EXPECT_EQ(waiter.get_code(), 0);
}

TEST_P(LockRevocationTest, SilentCrashEndsTheLockAfterTheGracePeriod) {
  const std::stop_source interruption;
  cluster.crash_node(kClient);
  const auto waiter =
      cluster.observer.set_lock(remote_handle, kExclusiveFlock, interruption.get_token());
  cluster.run_for(kGracePeriod);
  EXPECT_FALSE(waiter.is_ready());
  cluster.run_for(cluster.get_options().lease_duration + 1s);
  ASSERT_TRUE(waiter.is_ready());
  EXPECT_EQ(waiter.get_code(), 0);
}

TEST_P(LockRevocationTest, ReportedExitEndsTheLockAtOnce) {
  cluster.crash_and_evict(kClient);
  const TimePoint start_time = cluster.get_simulation().get_time();
  EXPECT_EQ(try_remote_lock(), 0);
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1s);
}

TEST_P(LockRevocationTest, FenceCoversTheSessionInEveryFileUntilTheUnlock) {
  const EntryName new_name = cluster.make_name();
  revoke_lock();
  cluster.crash_and_evict(kPrimary);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(write_data(), EIO);
  EXPECT_EQ(cluster.client.write_file(data_handle, 0, "STALE").get_code(), EIO) << "a writeback";
  EXPECT_EQ(sibling.read_file(data_handle).get_code(), EIO);
  EXPECT_EQ(sibling.open_file(data_file.id, {.is_writable = true, .truncates = true}).get_code(),
            EIO);
  EXPECT_EQ(sibling.set_attributes(data_file.id, {.size = 0}).get_code(), EIO);
  EXPECT_EQ(sibling.rename_entry(data_file.name, new_name).get_code(), EIO);
  EXPECT_EQ(sibling.unlink_file(data_file.name).get_code(), EIO);
  EXPECT_EQ(sibling.create_file(new_name).get_code(), EIO);
  EXPECT_EQ(cluster.observer.load_file(data_file.name).get(), "fresh");
  EXPECT_EQ(cluster.client.with_process(20).store_file(new_name, "x").get_code(), 0);
  holder.set_lock(handle, kFlockUnlock).get();
  EXPECT_EQ(write_data(), 0);
}

TEST(LockFenceTest, CloseEndsTheFenceWhileItsUnlockIsStalled) {
  LockFileScenario scenario;
  TestCluster& cluster = scenario.cluster;
  scenario.holder.set_lock(scenario.handle, kExclusiveFlock).get();
  scenario.revoke_lock();
  cluster.rejoin_node(kClient);
  ASSERT_EQ(scenario.write_data(), EIO);
  cluster.filter_requests<SetLock>(kClient, FrameAction::kDrop);
  const auto close = scenario.holder.close_file(scenario.handle);
  cluster.run_for(2500ms);
  ASSERT_FALSE(close.is_ready());
  EXPECT_EQ(scenario.write_data(), 0);
  cluster.clear_filters();
  EXPECT_EQ(close.get_code(), 0);
}

TEST(LockFenceTest, WriteInFlightAtThePauseIsNotRepeatedAfterARevocation) {
  const auto load_result = [](LockType type) {
    LockFileScenario scenario;
    TestCluster& cluster = scenario.cluster;
    scenario.holder.set_lock(scenario.handle, {{LockKind::kFlock}, {type}}).get();
    scenario.sibling.write_file(scenario.data_handle, 0, "fresh").get();
    cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
    const auto write = scenario.sibling.write_file(scenario.data_handle, 0, "STALE");
    cluster.run_briefly();
    scenario.revoke_lock();
    cluster.clear_filters();
    cluster.filter_replies<ConfirmLocks>(kPrimary, FrameAction::kDrop);
    cluster.resume_node(kClient);
    cluster.run_for(5s);
    cluster.restore_protection();
    std::ignore = write.get_code();
    return cluster.observer.load_file(scenario.data_file.name).get();
  };
  const auto load_exclusive_result = std::bind_front(load_result, kExclusive);
  const auto load_shared_result = std::bind_front(load_result, kShared);
  EXPECT_EQ(load_exclusive_result(), "fresh");
  EXPECT_EQ(load_shared_result(), "fresh");
  for (const char* bug :
       {"session_not_fenced", "unconfirmed_lock_trusted", "revocation_not_stored"}) {
    EXPECT_EQ(run_with_bug(bug, load_exclusive_result), "STALE") << bug;
  }
  EXPECT_EQ(run_with_bug("delegated_revocation_not_stored", load_shared_result), "STALE");
}

TEST(LockFenceTest, DelegatedLockHasAGracePeriodWhenItsNodeWasThePrimary) {
  const auto try_lock = [] {
    LockFileScenario scenario({kClient, kBackup});
    TestCluster& cluster = scenario.cluster;
    scenario.holder.set_lock(scenario.handle, kSharedFlock).get();
    cluster.pause_and_evict(kClient);
    const auto request = cluster.observer.set_lock(scenario.remote_handle, kExclusiveFlock);
    cluster.run_for(2s);
    cluster.rejoin_node(kClient);
    return request.get_code();
  };
  EXPECT_EQ(try_lock(), EAGAIN);
  EXPECT_EQ(run_with_bug("delegated_lock_has_no_grace", try_lock), 0);
}

TEST(LockFenceTest, GracePeriodDelaysNoLockOnANewOrUncachedFile) {
  TestCluster cluster;
  const TestFile uncached = cluster.add_file();
  const EntryName new_name = cluster.make_name({kClient, kBackup});
  cluster.pause_and_evict(kClient);
  const TimePoint start_time = cluster.get_simulation().get_time();
  for (const EntryName& name : {uncached.name, new_name}) {
    cluster.observer.set_lock(cluster.observer.create_file(name).get(), kExclusiveFlock).get();
  }
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1s);
}

TEST(LockFenceTest, StoredLockOutlastsAnUnlinkDuringTheEviction) {
  LockFileScenario scenario;
  scenario.holder.set_lock(scenario.handle, kExclusiveFlock).get();
  scenario.cluster.observer.close_file(scenario.remote_handle).get();
  scenario.cluster.pause_and_evict(kClient);
  scenario.cluster.observer.unlink_file(scenario.lock_file.name).get();
  scenario.cluster.run_for(2 * kGracePeriod);
  scenario.cluster.rejoin_node(kClient);
  EXPECT_EQ(scenario.write_data(), 0);
}

TEST(LockFenceTest, CloseEndsTheFenceOfAFreedFile) {
  LockFileScenario scenario;
  scenario.holder.set_lock(scenario.handle, kExclusiveFlock).get();
  scenario.revoke_lock();
  scenario.cluster.observer.close_file(scenario.remote_handle).get();
  scenario.cluster.observer.unlink_file(scenario.lock_file.name).get();
  scenario.cluster.rejoin_node(kClient);
  EXPECT_EQ(scenario.write_data(), EIO);
  scenario.holder.close_file(scenario.handle).get();
  EXPECT_EQ(scenario.write_data(), 0);
}

TEST(LockFenceTest, FenceLastsUntilTheLastRangeIsUnlocked) {
  LockFileScenario scenario;
  const auto set_range = [&](LockType type, uint64_t begin) {
    scenario.holder.set_lock(scenario.handle, {.range = {type, begin, begin + 1}}).get();
  };
  set_range(kExclusive, 0);
  set_range(kExclusive, 5);
  scenario.cluster.pause_and_evict(kClient);
  EXPECT_EQ(scenario.try_remote_lock({.range = {kShared, 0, 1}}), EAGAIN);
  scenario.cluster.run_for(kGracePeriod + 1s);
  EXPECT_EQ(scenario.try_remote_lock({.range = {kShared, 0, 1}}), 0);
  scenario.cluster.rejoin_node(kClient);
  set_range(kUnlocked, 5);
  EXPECT_EQ(scenario.write_data(), EIO);
  set_range(kUnlocked, 0);
  EXPECT_EQ(scenario.write_data(), 0);
}

TEST(OwnUnlockTest, FencesNothingIfOnlyItsReplyWasLostBeforeAnEviction) {
  const auto read_after_rejoin = [] {
    TestCluster cluster;
    const FileHandle handle = cluster.client.open_file(cluster.add_file().id).get();
    cluster.client.set_lock(handle, {.range = {LockType::kExclusive}}).get();
    cluster.filter_replies<SetLock>(kPrimary, FrameAction::kDrop);
    const auto unlock = cluster.client.set_lock(handle, {});
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    cluster.resume_node(kClient);
    cluster.run_for(3s);
    const auto read = cluster.client.read_file(handle);
    cluster.run_briefly();
    cluster.clear_filters();
    unlock.get();
    return read.get_code();
  };
  EXPECT_EQ(read_after_rejoin(), 0);
  EXPECT_EQ(run_with_bug("own_unlock_fences", read_after_rejoin), EIO);
}

TEST(LockFenceTest, OpenIsFencedBeforeItsNodeLearnsOfTheEviction) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const TestClient holder = cluster.client.with_process(10);
  const FileLock lock{{LockKind::kFlock, 1}, {LockType::kExclusive}};
  holder.set_lock(holder.open_file(file.id, kWritable).get(), lock).get();
  cluster.evict_without_notice(kClient);
  cluster.run_for(10s);
  cluster.observer.set_lock(cluster.observer.open_file(file.id).get(), lock).get();
  const auto writable_open = holder.open_file(file.id, kWritable);
  const auto read_only_open = holder.open_file(file.id);
  const auto other_session_open = cluster.client.with_process(20).open_file(file.id, kWritable);
  cluster.run_for(1s);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(writable_open.get_code(), EIO);
  EXPECT_EQ(read_only_open.get_code(), EIO);
  EXPECT_EQ(other_session_open.get_code(), 0);
}

}  // namespace
}  // namespace mayfly
