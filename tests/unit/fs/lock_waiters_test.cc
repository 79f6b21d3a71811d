#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using enum LockType;

FileLock make_lock(uint64_t owner, LockType type, uint64_t begin = 0) {
  return {{LockKind::kPosix, owner}, {type, begin, begin + 1}};
}

Task<Status> lock_and_unlock(FileSystem& files, FileHandle handle, uint64_t owner,
                             size_t& holder_count) {
  const std::stop_source interruption;
  CO_RETURN_IF_ERROR(
      co_await files.set_lock(handle, make_lock(owner, kExclusive), interruption.get_token()));
  EXPECT_EQ(++holder_count, 1);
  co_await sleep_for(1ms);
  --holder_count;
  co_return co_await files.set_lock(handle, make_lock(owner, kUnlocked), {});
}

/// Returns the number of lock requests with which `waiter_count` owners on 4 nodes each get a lock.
size_t count_lock_requests(size_t waiter_count) {
  TestCluster cluster;
  const FileId file = cluster.add_file().id;
  constexpr std::array kNodes{kObserver, kSpare, kBackup, kClient};  // Local calls are not counted.
  std::vector<FileHandle> handles;
  handles.reserve(kNodes.size());
  for (const NodeId node : kNodes)
    handles.push_back(cluster.get_client(node).open_file(file).get());
  cluster.take_requests();
  size_t holder_count = 0;
  std::vector<Future<Empty>> waiters;
  for (size_t index = 0; index < waiter_count; ++index) {
    const TestClient client = cluster.get_client(kNodes[index % kNodes.size()]);
    waiters.push_back(client.start_task(lock_and_unlock(
        client.get_file_system(), handles[index % kNodes.size()], index, holder_count)));
  }
  for (const Future<Empty>& waiter : waiters) waiter.get();
  return count_requests<SetLock>(cluster.take_requests());
}

TEST(LockWaitersTest, EachWaiterCostsALockAndAnUnlockRequest) {
  EXPECT_LE(count_lock_requests(16'384), 16'384 * 2.1);
  EXPECT_GT(run_with_bug("lock_waiters_not_queued", [] { return count_lock_requests(400); }),
            400 * 3);
}

/// The observer has byte 0 locked, and owner 1 of the client is the first to wait for it.
class LockQueueTest : public FileSystemTest {
 protected:
  LockQueueTest() { observer.set_lock(remote_handle, make_lock(0, kShared)).get(); }

  Future<Empty> wait_for_lock(FileLock lock) {
    const auto waiter = client.set_lock(handle, lock, interruptions.emplace_back().get_token());
    cluster.run_briefly();
    return waiter;
  }

  void release_remote_lock() { observer.set_lock(remote_handle, make_lock(0, kUnlocked)).get(); }

  const FileHandle handle = client.open_file(file.id).get();
  const FileHandle remote_handle = observer.open_file(file.id).get();
  std::vector<std::stop_source> interruptions;
};

TEST_F(LockQueueTest, RequestsWhileTheLockIsHeldDoNotDependOnTheWaiterCount) {
  for (uint64_t owner = 1; owner <= 100; ++owner) {
    std::ignore = wait_for_lock(make_lock(owner, kExclusive));
  }
  cluster.take_requests();
  cluster.run_for(1s);
  EXPECT_LE(count_requests<SetLock>(cluster.take_requests()), 11);
  EXPECT_EQ(wait_for_lock(make_lock(200, kExclusive, 1)).get_code(), 0);
}

TEST_F(LockQueueTest, InterruptionEndsAWaitAtAnyIndex) {
  const std::array waiters{wait_for_lock(make_lock(1, kExclusive)),
                           wait_for_lock(make_lock(2, kExclusive)),
                           wait_for_lock(make_lock(3, kExclusive))};
  for (const size_t index : {1, 0}) {
    interruptions[index].request_stop();
    EXPECT_EQ(waiters[index].get_code(), EINTR);
  }
  release_remote_lock();
  EXPECT_EQ(waiters[2].get_code(), 0);
}

TEST_F(LockQueueTest, ConversionPassesTheWaitersThatItBlocks) {
  client.set_lock(handle, make_lock(2, kShared)).get();
  const auto blocked = wait_for_lock(make_lock(1, kExclusive));
  const auto conversion = wait_for_lock(make_lock(2, kExclusive));
  release_remote_lock();
  EXPECT_EQ(conversion.get_code(), 0);
  EXPECT_FALSE(blocked.is_ready());
}

TEST_F(LockQueueTest, SecondThreadOfTheNewHolderPassesTheOtherWaiters) {
  const auto first = wait_for_lock(make_lock(1, kExclusive));
  const auto blocked = wait_for_lock(make_lock(2, kExclusive));
  const auto second = wait_for_lock(make_lock(1, kExclusive));
  release_remote_lock();
  EXPECT_EQ(first.get_code(), 0);
  EXPECT_EQ(second.get_code(), 0);
  EXPECT_FALSE(blocked.is_ready());
}

TEST_F(LockQueueTest, OwnerHasAtMost4096Ranges) {
  for (uint64_t index = 1; index <= 4096; ++index) {
    client.set_lock(handle, make_lock(1, kShared, 2 * index)).get();
  }
  EXPECT_EQ(client.set_lock(handle, make_lock(1, kShared, 0)).get_code(), ENOLCK);
  EXPECT_EQ(client.set_lock(handle, make_lock(2, kShared, 0)).get_code(), 0);
}

}  // namespace
}  // namespace mayfly
