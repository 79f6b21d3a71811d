#include "file_system_fixture.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly {
namespace {

using enum LockType;

constexpr FileLock kWriteLock{.range = {kExclusive}};
constexpr FileLock kReadLock{.range = {kShared}};
constexpr FileLock kUnlock{.range = {kUnlocked}};

class LocksTest : public FileSystemTest {
 protected:
  int try_remote_lock(FileLock lock) const {
    return observer.set_lock(remote_handle, lock).get_code();
  }

  const FileHandle handle = client.open_file(file.id, kWritable).get();
  const FileHandle remote_handle = observer.open_file(file.id).get();
  std::stop_source interruption;
};

TEST_F(LocksTest, OnlySharedLocksAreCompatible) {
  client.set_lock(handle, kWriteLock).get();
  EXPECT_EQ(try_remote_lock(kReadLock), EAGAIN);
  client.set_lock(handle, kReadLock).get();
  EXPECT_EQ(try_remote_lock(kReadLock), 0);
  EXPECT_EQ(try_remote_lock(kWriteLock), EAGAIN);
  EXPECT_EQ(client.set_lock(handle, kWriteLock).get_code(), EAGAIN);
  client.close_file(handle).get();
  EXPECT_EQ(try_remote_lock(kWriteLock), 0);
}

TEST_F(LocksTest, OwnersOfOneNodeConflictWithinOneKind) {
  client.set_lock(handle, kWriteLock).get();
  EXPECT_EQ(client.set_lock(handle, {{LockKind::kPosix, 1}, kWriteLock.range}).get_code(), EAGAIN);
  EXPECT_EQ(try_remote_lock({{LockKind::kFlock}, kWriteLock.range}), 0);
}

TEST_F(LocksTest, PartialUnlockSplitsRange) {
  client.set_lock(handle, kWriteLock).get();
  client.set_lock(handle, {.range = {kUnlocked, 10, 20}}).get();
  EXPECT_EQ(try_remote_lock({.range = {kShared, 9, 20}}), EAGAIN);
  EXPECT_EQ(try_remote_lock({.range = {kShared, 10, 21}}), EAGAIN);
  EXPECT_EQ(try_remote_lock({.range = {kShared, 10, 20}}), 0);
  EXPECT_EQ(try_remote_lock({.range = {kShared, 10, 10}}), EINVAL);
}

TEST_F(LocksTest, TestReportsConflictAndTakesNoLock) {
  EXPECT_FALSE(observer.call(&FileSystem::test_lock, remote_handle, kWriteLock).get());
  client.set_lock(handle, {.range = {kShared, 3, 7}, .process_id = 42}).get();
  const FileLock conflict =
      observer.call(&FileSystem::test_lock, remote_handle, kWriteLock).get().value();
  EXPECT_THAT(conflict.range, testing::FieldsAre(kShared, 3, 7));
  EXPECT_EQ(conflict.process_id, 42);
}

TEST_F(LocksTest, WaitOutlastsIoTimeoutAndFailover) {
  client.set_lock(handle, kWriteLock).get();
  const auto waiter = observer.set_lock(remote_handle, kWriteLock, interruption.get_token());
  cluster.crash_and_evict(kPrimary);
  cluster.run_for(cluster.get_options().io_timeout + 5s);
  EXPECT_FALSE(waiter.is_ready());
  client.set_lock(handle, kUnlock).get();
  EXPECT_EQ(waiter.get_code(), 0);
}

TEST_F(LocksTest, InterruptedWaitTakesNoLock) {
  client.set_lock(handle, kWriteLock).get();
  const auto waiter = observer.set_lock(remote_handle, kWriteLock, interruption.get_token());
  cluster.run_briefly();
  interruption.request_stop();
  EXPECT_EQ(waiter.get_code(), EINTR);
  client.set_lock(handle, kUnlock).get();
  cluster.run_briefly();
  EXPECT_EQ(client.set_lock(handle, kWriteLock).get_code(), 0);
}

TEST_F(LocksTest, FlockWaitsForReleaseOfFlushedHandle) {
  const FileLock lock{{LockKind::kFlock}, kWriteLock.range};
  client.set_lock(handle, lock).get();
  client.call(&FileSystem::flush_file, handle).get();
  EXPECT_EQ(try_remote_lock(lock), EAGAIN);
  client.call(&FileSystem::flush_file, handle).get();
  const auto request = observer.set_lock(remote_handle, lock);
  cluster.run_briefly();
  client.close_file(handle).get();
  EXPECT_EQ(request.get_code(), 0);
}

/// `kWriteLock` stands for an F_OFD_SETLK lock, whose owner is not the process that closes.
class DescriptionLocksTest : public LocksTest {
 protected:
  DescriptionLocksTest() { client.set_lock(handle, kWriteLock).get(); }

  void close_descriptor() { client.set_lock(handle, {{LockKind::kPosix, 1}}).get(); }

  void expect_only_new_range_to_be_locked() {
    EXPECT_EQ(try_remote_lock({.range = {kShared, 0, 10}}), 0);
    EXPECT_EQ(try_remote_lock({.range = {kShared, 10, 20}}), EAGAIN);
  }

  static constexpr FileLock kNewLock{.range = {kExclusive, 10, 20}};
  const FileHandle new_handle = client.open_file(file.id, kWritable).get();
};

TEST_F(DescriptionLocksTest, ConflictWaitsForReleaseOfClosedDescriptor) {
  close_descriptor();
  const auto query = observer.call(&FileSystem::test_lock, remote_handle, kReadLock);
  const auto request = observer.set_lock(remote_handle, kReadLock);
  cluster.run_briefly();
  client.close_file(handle).get();
  EXPECT_FALSE(query.get());
  EXPECT_EQ(request.get_code(), 0);
}

TEST_F(DescriptionLocksTest, ReusedOwnerIdInheritsNoLock) {
  close_descriptor();
  const auto request = client.set_lock(new_handle, kNewLock);
  cluster.run_briefly();
  client.close_file(handle).get();
  request.get();
  expect_only_new_range_to_be_locked();
}

TEST_F(DescriptionLocksTest, ReleaseInProgressSparesLockOfReusedOwnerId) {
  client.write_file(handle, 2 * kMiB, "unpublished").get();  // Delays the unlock.
  const auto release = client.close_file(handle);
  client.set_lock(new_handle, kNewLock).get();
  release.get();
  expect_only_new_range_to_be_locked();
}

TEST_F(DescriptionLocksTest, ProcessKeepsItsLockWhenAChildClosesTheDescriptor) {
  close_descriptor();
  client.set_lock(new_handle, kNewLock).get();
  EXPECT_EQ(try_remote_lock({.range = {kShared, 0, 10}}), EAGAIN);
}

TEST_F(LocksTest, UnlockWithoutLockSendsNoMessage) {
  cluster.take_requests();
  client.set_lock(handle, kUnlock).get();
  EXPECT_EQ(cluster.take_requests().size(), 0);
}

TEST(LockRuleTest, HandleThatLostItsLockFailsUntilUnlock) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId file = cluster.add_file().id;
    const FileHandle handle = cluster.client.open_file(file, kWritable).get();
    cluster.client.set_lock(handle, kWriteLock).get();
    cluster.pause_and_evict(kClient);
    cluster.run_for(kGracePeriod + 1s);
    cluster.observer.set_lock(cluster.observer.open_file(file).get(), kWriteLock).get();
    cluster.rejoin_node(kClient);
    const std::pair codes{cluster.client.read_file(handle).get_code(),
                          cluster.client.write_file(handle, 0, "unprotected").get_code()};
    cluster.client.set_lock(handle, kUnlock).get();
    EXPECT_EQ(cluster.client.read_file(handle).get_code(), 0);
    return codes;
  };
  EXPECT_EQ(scenario(), std::pair(EIO, EIO));
  EXPECT_EQ(run_with_bug("lost_lock_ignored", scenario), std::pair(0, 0));
}

}  // namespace
}  // namespace mayfly
