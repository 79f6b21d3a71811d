#include "fs/locks/lock_deadlocks.h"

#include "file_system_fixture.h"

namespace mayfly {
namespace {

using enum LockType;

constexpr std::array kNodes{kClient, kObserver, kSpare};

/// An owner of `fcntl` locks on one file.
class LockingProcess {
 public:
  LockingProcess(TestCluster& cluster, NodeId node, uint64_t owner_id, FileId file)
      : client_(cluster.get_client(node)),
        owner_{LockKind::kPosix, owner_id},
        handle_(client_.open_file(file).get()) {}

  void lock_byte(uint64_t offset, LockType type = kExclusive) const {
    client_.set_lock(handle_, {owner_, {type, offset, offset + 1}}).get();
  }
  Future<Empty> wait_for_byte(uint64_t offset) const {
    return client_.set_lock(handle_, {owner_, {kExclusive, offset, offset + 1}},
                            interruption_.get_token());
  }
  void interrupt_waits() { std::exchange(interruption_, {}).request_stop(); }
  void unlock_file() const { client_.set_lock(handle_, {owner_}).get(); }

 private:
  TestClient client_;
  LockOwner owner_;
  FileHandle handle_;
  std::stop_source interruption_;
};

/// Process i has byte i locked, and all but the last wait for the next one's.
struct WaitChain {
  explicit WaitChain(size_t length) {
    for (size_t index = 0; index < length; ++index) {
      // Processes on different nodes have equal owner ids.
      processes.emplace_back(cluster, kNodes[index % kNodes.size()], index / kNodes.size(), file)
          .lock_byte(index);
    }
    for (size_t index = 0; index + 1 < length; ++index) {
      waits.push_back(processes[index].wait_for_byte(index + 1));
    }
    cluster.run_briefly();
  }

  size_t count_ended_waits() const {
    return std::ranges::count_if(waits, &Future<Empty>::is_ready);
  }

  /// Expects that each unlock, from the last process on, ends the wait before it.
  void expect_completion() const {
    for (size_t index = waits.size(); index > 0; --index) {
      processes[index].unlock_file();
      EXPECT_EQ(waits[index - 1].get_code(), 0) << "wait " << index - 1;
    }
  }

  TestCluster cluster;
  const FileId file = cluster.add_file().id;
  std::vector<LockingProcess> processes;
  std::vector<Future<Empty>> waits;
};

TEST(LockDeadlockTest, OnlyTheWaitThatClosesACycleFails) {
  for (const size_t length : {2, 3, 7, 100}) {
    WaitChain chain(length);
    const auto closing_wait = chain.processes.back().wait_for_byte(0);
    chain.cluster.run_for(length == 100 ? 20s : 2s);
    ASSERT_TRUE(closing_wait.is_ready()) << "length " << length;
    EXPECT_EQ(closing_wait.get_code(), EDEADLK);
    chain.cluster.run_for(3s);
    EXPECT_EQ(chain.count_ended_waits(), 0);
    chain.expect_completion();
  }
}

TEST(LockDeadlockTest, ChainWithoutACycleWaitsAtABoundedCost) {
  constexpr size_t kLength = 200;
  WaitChain chain(kLength);
  chain.cluster.take_requests();
  chain.cluster.run_for(900ms);
  EXPECT_EQ(count_requests<FindLockWait>(chain.cluster.take_requests()), 0);
  chain.cluster.run_for(4s);
  EXPECT_THAT(count_requests<FindLockWait>(chain.cluster.take_requests()),
              testing::AllOf(testing::Gt(0), testing::Le(kLength * (16 + 32 + 16 + 64))));
  EXPECT_EQ(chain.count_ended_waits(), 0);
  chain.expect_completion();
}

TEST(LockDeadlockTest, CycleThroughAQueuedWaitIsFound) {
  WaitChain chain(2);
  const LockingProcess bystander(chain.cluster, kNodes[1], 99, chain.file);
  const auto first_wait = bystander.wait_for_byte(0);
  chain.cluster.run_for(5s);
  EXPECT_EQ(chain.processes[1].wait_for_byte(0).get_code(), EDEADLK);
  EXPECT_FALSE(first_wait.is_ready());
  chain.expect_completion();
}

TEST(LockDeadlockTest, SecondConversionOfASharedLockFailsAndKeepsIt) {
  TestCluster cluster;
  const FileId file = cluster.add_file().id;
  const LockingProcess first(cluster, kClient, 1, file);
  const LockingProcess second(cluster, kClient, 2, file);
  first.lock_byte(0, kShared);
  second.lock_byte(0, kShared);
  const auto first_wait = first.wait_for_byte(0);
  cluster.run_briefly();
  EXPECT_EQ(second.wait_for_byte(0).get_code(), EDEADLK);
  cluster.run_for(1s);
  EXPECT_FALSE(first_wait.is_ready());
  second.unlock_file();
  EXPECT_EQ(first_wait.get_code(), 0);
}

TEST(LockDeadlockTest, CycleIsFoundAfterAFailoverAndLostAborts) {
  WaitChain chain(3);
  for (const NodeId node : kNodes) {
    chain.cluster.filter_requests<AbortLockWait>(node, FrameAction::kDrop);
  }
  const auto closing_wait = chain.processes.back().wait_for_byte(0);
  chain.cluster.run_for(950ms);
  chain.cluster.crash_and_evict(kPrimary);
  chain.cluster.restore_protection();
  EXPECT_EQ(closing_wait.get_code(), EDEADLK);
  chain.expect_completion();
}

/// A probe sees that process 0 waits for 1. Before it reaches 1, that wait is interrupted and 1
/// begins to wait for 0. Returns the result of the second wait.
int reverse_wait_during_probe() {
  WaitChain chain(2);
  chain.cluster.filter_requests<FindLockWait>(kNodes[0], FrameAction::kHold);
  chain.cluster.run_for(1050ms);
  EXPECT_EQ(count_requests<FindLockWait>(chain.cluster.take_requests()), 1);
  chain.processes[0].interrupt_waits();
  EXPECT_EQ(chain.waits[0].get_code(), EINTR);
  const auto reversed_wait = chain.processes[1].wait_for_byte(0);
  chain.cluster.run_briefly();
  chain.cluster.release_frames();
  chain.cluster.run_for(3s);
  chain.processes[0].unlock_file();
  return reversed_wait.get_code();
}

TEST(LockDeadlockTest, WaitsThatNeverOverlappedAreNoCycle) {
  EXPECT_EQ(reverse_wait_during_probe(), 0);
  EXPECT_EQ(run_with_bug("lock_cycle_not_confirmed", reverse_wait_during_probe), EDEADLK);
}

}  // namespace
}  // namespace mayfly
