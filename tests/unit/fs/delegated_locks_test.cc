#include "file_system_fixture.h"

namespace mayfly {
namespace {

using enum LockType;

FileLock make_flock(FileHandle handle, LockType type) {
  return {{LockKind::kFlock, handle.value}, {type}};
}

int try_flock(const TestClient& client, FileHandle handle, LockType type) {
  return client.set_lock(handle, make_flock(handle, type)).get_code();
}

class DelegatedLocksTest : public FileSystemTest {
 protected:
  const FileHandle handle = client.open_file(file.id).get();
  const FileHandle local_handle = client.open_file(file.id).get();
  const FileHandle remote_handle = observer.open_file(file.id).get();
};

TEST_F(DelegatedLocksTest, LockUnlockAndCloseSendNoMessage) {
  cluster.take_requests();
  for (const LockType type : {kShared, kUnlocked, kShared}) {
    EXPECT_EQ(try_flock(client, handle, type), 0);
  }
  client.close_file(handle).get();
  EXPECT_EQ(cluster.take_requests().size(), 0);
}

TEST_F(DelegatedLocksTest, ConflictsWithExclusiveLocksOfItsOwnNode) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  EXPECT_EQ(try_flock(client, local_handle, kExclusive), EAGAIN);
  EXPECT_EQ(try_flock(client, handle, kExclusive), 0);
  EXPECT_EQ(try_flock(client, local_handle, kShared), EAGAIN);
}

TEST_F(DelegatedLocksTest, RefusedConversionKeepsTheSharedLock) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  EXPECT_EQ(try_flock(observer, remote_handle, kShared), 0);
  EXPECT_EQ(try_flock(client, handle, kExclusive), EAGAIN);
  EXPECT_EQ(try_flock(observer, remote_handle, kExclusive), EAGAIN);
  EXPECT_EQ(try_flock(client, handle, kUnlocked), 0);
  EXPECT_EQ(try_flock(observer, remote_handle, kExclusive), 0);
  client.look_up(file.name).get();
  EXPECT_EQ(try_flock(client, handle, kShared), EAGAIN);
}

TEST_F(DelegatedLocksTest, TwoWaitingConversionsDoNotDeadlock) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  EXPECT_EQ(try_flock(observer, remote_handle, kShared), 0);
  const std::stop_source interruption;
  const auto local =
      client.set_lock(handle, make_flock(handle, kExclusive), interruption.get_token());
  const auto remote = observer.set_lock(remote_handle, make_flock(remote_handle, kExclusive),
                                        interruption.get_token());
  cluster.run_for(1s);
  ASSERT_NE(local.is_ready(), remote.is_ready());
  (local.is_ready() ? client.close_file(handle) : observer.close_file(remote_handle)).get();
  EXPECT_EQ(local.get_code(), 0);
  EXPECT_EQ(remote.get_code(), 0);
}

TEST_F(DelegatedLocksTest, OutlastsItsDelegationAndThePrimary) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  observer.set_attributes(file.id, {.size = 1}).get();
  EXPECT_EQ(try_flock(observer, remote_handle, kExclusive), EAGAIN);
  cluster.crash_and_evict(kPrimary);
  const std::stop_source interruption;
  const auto waiter = observer.set_lock(remote_handle, make_flock(remote_handle, kExclusive),
                                        interruption.get_token());
  cluster.run_for(1s);
  EXPECT_FALSE(waiter.is_ready());
  client.close_file(handle).get();
  EXPECT_EQ(waiter.get_code(), 0);
}

// The earlier daemon may only be cut off, and then relies on its delegations until its lease ends.
TEST_F(DelegatedLocksTest, RestartedDaemonDoesNotAnswerForTheEarlierOne) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  const TestFile cached_file = cluster.add_file();
  client.look_up(cached_file.name).get();
  observer.set_attributes(file.id, {.mode = 0600}).get();  // Only the lock remains of `file`.
  cluster.drop_membership_frames(kClient);
  cluster.crash_node(kClient);
  cluster.restart_node(kClient);

  const auto lock = observer.set_lock(remote_handle, make_flock(remote_handle, kExclusive));
  const auto chmod = observer.set_attributes(cached_file.id, {.mode = 0600});
  cluster.run_for(500ms);
  EXPECT_FALSE(lock.is_ready());
  EXPECT_FALSE(chmod.is_ready());
  EXPECT_EQ(lock.get_code(), 0);
  EXPECT_EQ(chmod.get_code(), 0);
}

TEST_F(DelegatedLocksTest, RevocationEndsTheLockAndFailsReads) {
  EXPECT_EQ(try_flock(client, handle, kShared), 0);
  cluster.pause_and_evict(kClient);
  EXPECT_EQ(try_flock(observer, remote_handle, kExclusive), 0);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(client.read_file(handle).get_code(), EIO);
  EXPECT_EQ(try_flock(client, local_handle, kShared), EAGAIN);
}

}  // namespace
}  // namespace mayfly
