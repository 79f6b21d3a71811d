// Shared locks on the last node. `kObserver` is that node, and `kSpare` the other member.

#include "fs/locks/survivor_locks.h"

#include <gtest/gtest-spi.h>

#include "file_system_fixture.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum LockType;

struct LastNodeScenario {
  /// With a third node, that is evicted first.
  explicit LastNodeScenario(LockKind lock_kind, uint32_t node_count = 2)
      : kind(lock_kind), cluster({.node_count = node_count, .shard_count = 6}) {
    if (node_count > 2) cluster.pause_and_evict(kThirdNode);
    cluster.run_for(1s);
  }

  FileLock make_lock(LockType type, uint64_t owner = 1) const { return {{kind, owner}, {type}}; }
  int lock_locally(LockType type, uint64_t owner = 1) const {
    return reader.set_lock(handle, make_lock(type, owner)).get_code();
  }
  Future<Empty> lock_remotely(LockType type) const {
    return peer.set_lock(peer_handle, make_lock(type));
  }

  void write_sqlite_header() const {
    peer.write_file(peer_handle, 0, std::string("SQLite format 3") + '\0').get();
  }

  void lose_peer() {
    cluster.pause_node(kSpare);
    cluster.run_for(10s);
  }

  static constexpr NodeId kThirdNode{2};
  const LockKind kind;
  TestCluster cluster;
  const TestClient reader = cluster.observer.with_process(10);
  const TestClient peer = cluster.get_client(kSpare);
  const TestFile file = cluster.add_file("data", kOtherShard);
  const FileHandle handle = reader.open_file(file.id).get();
  const FileHandle peer_handle = peer.open_file(file.id, kWritable).get();
};

class SurvivorLocksTest : public testing::TestWithParam<LockKind> {};

INSTANTIATE_TEST_SUITE_P(Kinds, SurvivorLocksTest,
                         testing::Values(LockKind::kFlock, LockKind::kPosix));

TEST_P(SurvivorLocksTest, ReaderLocksAtEveryOpen) {
  LastNodeScenario scenario(GetParam());
  scenario.lose_peer();
  const TestClient& reader = scenario.reader;
  const TimePoint start_time = scenario.cluster.get_simulation().get_time();
  for (int round = 0; round < 20; ++round) {
    const FileHandle handle = reader.open_file(scenario.file.id).get();
    EXPECT_EQ(reader.set_lock(handle, scenario.make_lock(kShared)).get_code(), 0);
    EXPECT_EQ(reader.read_file(handle).get(), "data");
    const auto test_lock = [&](LockType type) {
      return reader.call(&FileSystem::test_lock, handle, scenario.make_lock(type, 2)).get();
    };
    EXPECT_FALSE(test_lock(kShared));
    EXPECT_TRUE(test_lock(kExclusive));
    if (round % 2 == 0) reader.set_lock(handle, scenario.make_lock(kUnlocked)).get();
    EXPECT_EQ(reader.close_file(handle).get_code(), 0);
  }
  EXPECT_EQ(scenario.lock_locally(kExclusive), EROFS);
  EXPECT_LT(scenario.cluster.get_simulation().get_time() - start_time, 100ms);
  scenario.cluster.rejoin_node(kSpare);
  EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), 0);
}

TEST_P(SurvivorLocksTest, RequestInFlightAtTheDeathSucceeds) {
  LastNodeScenario scenario(GetParam());
  scenario.cluster.crash_node(kSpare);
  EXPECT_EQ(scenario.lock_locally(kShared), 0);
  EXPECT_EQ(scenario.reader.read_file(scenario.handle).get(), "data");
  EXPECT_EQ(scenario.reader.close_file(scenario.handle).get_code(), 0);
}

TEST_P(SurvivorLocksTest, StoredExclusiveLockStillExcludes) {
  const auto lock_beside_writer = [] {
    LastNodeScenario scenario(GetParam());
    scenario.lock_remotely(kExclusive).get();
    scenario.lose_peer();
    return scenario.lock_locally(kShared);
  };
  EXPECT_EQ(lock_beside_writer(), EROFS);
  EXPECT_EQ(run_with_bug("survivor_ignores_stored_locks", lock_beside_writer), 0);
}

TEST_P(SurvivorLocksTest, LocalLockExcludesWritersAfterTheirReturn) {
  for (const uint32_t node_count : {2U, 3U}) {
    const auto lock_beside_reader = [&] {
      LastNodeScenario scenario(GetParam(), node_count);
      scenario.lose_peer();
      EXPECT_EQ(scenario.lock_locally(kShared), 0);
      scenario.cluster.resume_node({node_count - 1});
      scenario.cluster.rejoin_node(kSpare);
      const int code = scenario.lock_remotely(kExclusive).get_code();
      EXPECT_EQ(scenario.lock_locally(kExclusive, 2), EAGAIN);
      EXPECT_EQ(scenario.lock_locally(kUnlocked), 0);
      EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), 0);
      return code;
    };
    EXPECT_EQ(lock_beside_reader(), EAGAIN);
    EXPECT_EQ(run_with_bug("local_locks_ignored", lock_beside_reader), 0);
  }
}

TEST_P(SurvivorLocksTest, ExclusiveLockThatCommitsLateWaitsForTheLocalLock) {
  const auto is_granted_beside_reader = [] {
    LastNodeScenario scenario(GetParam());
    scenario.cluster.filter_requests<Replicate>(kSpare, FrameAction::kDrop);
    const auto exclusive = scenario.lock_remotely(kExclusive);
    scenario.cluster.run_briefly();
    scenario.lose_peer();
    EXPECT_EQ(scenario.lock_locally(kShared), 0);
    scenario.cluster.rejoin_node(kSpare);
    scenario.cluster.run_for(3s);
    const bool is_granted = exclusive.is_ready();
    EXPECT_EQ(scenario.lock_locally(kUnlocked), 0);
    EXPECT_EQ(exclusive.get_code(), 0);
    return is_granted;
  };
  EXPECT_FALSE(is_granted_beside_reader());
  EXPECT_TRUE(run_with_bug("late_exclusive_lock_trusted", is_granted_beside_reader));
}

TEST_P(SurvivorLocksTest, EvictionEndsALocalLockAndFencesItsHolder) {
  LastNodeScenario scenario(GetParam(), 3);
  scenario.lose_peer();
  EXPECT_EQ(scenario.lock_locally(kShared), 0);
  scenario.cluster.resume_node(LastNodeScenario::kThirdNode);
  scenario.cluster.rejoin_node(kSpare);
  scenario.cluster.pause_node(kObserver);
  EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), 0);
  scenario.cluster.rejoin_node(kObserver);
  EXPECT_EQ(scenario.reader.read_file(scenario.handle).get_code(), EIO);
}

TEST_P(SurvivorLocksTest, OwnerLocksAgainWhileItsUnlockIsPending) {
  for (const bool reopens : {false, true}) {
    LastNodeScenario scenario(GetParam());
    const TestClient& reader = scenario.reader;
    ASSERT_EQ(scenario.lock_locally(kExclusive), 0);
    scenario.lose_peer();
    FileHandle handle = scenario.handle;
    if (reopens) {
      reader.close_file(handle).get();
      handle = reader.open_file(scenario.file.id).get();
    } else {
      ASSERT_EQ(scenario.lock_locally(kUnlocked), 0);
    }
    ASSERT_EQ(reader.set_lock(handle, scenario.make_lock(kShared)).get_code(), 0);
    scenario.cluster.rejoin_node(kSpare);
    scenario.cluster.run_for(1s);
    EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), EAGAIN);
    reader.close_file(handle).get();
    EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), 0);
  }
}

TEST_P(SurvivorLocksTest, OwnExclusiveLockExcludesUntilItsUnlock) {
  LastNodeScenario scenario(GetParam());
  ASSERT_EQ(scenario.lock_locally(kExclusive), 0);
  scenario.lose_peer();
  EXPECT_EQ(scenario.lock_locally(kShared), EROFS);
  EXPECT_EQ(scenario.lock_locally(kShared, 2), EROFS);
  ASSERT_EQ(scenario.lock_locally(kUnlocked), 0);
  EXPECT_EQ(scenario.lock_locally(kShared, 2), 0);
}

TEST_P(SurvivorLocksTest, LockOfAnExitedPeerDoesNotExclude) {
  LastNodeScenario scenario(GetParam());
  scenario.lock_remotely(kExclusive).get();
  scenario.cluster.crash_node(kSpare, /*announces_exit=*/true);
  scenario.cluster.run_for(10s);
  EXPECT_EQ(scenario.lock_locally(kShared), 0);
}

TEST_P(SurvivorLocksTest, UpgradedLocalLockSurvivesAnEviction) {
  LastNodeScenario scenario(GetParam(), 3);
  scenario.lose_peer();
  ASSERT_EQ(scenario.lock_locally(kShared), 0);
  scenario.cluster.resume_node(LastNodeScenario::kThirdNode);
  scenario.cluster.rejoin_node(kSpare);
  ASSERT_EQ(scenario.lock_locally(kExclusive), 0);
  scenario.cluster.pause_and_evict(kObserver);
  scenario.cluster.rejoin_node(kObserver);
  EXPECT_EQ(scenario.reader.read_file(scenario.handle).get_code(), 0);
}

TEST(SurvivorPosixLocksTest, LocalLocksNameTheirProcessAndTakePartInDeadlocks) {
  LastNodeScenario scenario(LockKind::kPosix);
  const TestClient& reader = scenario.reader;
  scenario.lose_peer();
  for (const uint64_t owner : {1, 2}) {
    reader.set_lock(scenario.handle, {{LockKind::kPosix, owner}, {kShared}, 42}).get();
  }
  scenario.cluster.rejoin_node(kSpare);
  const FileLock lock = scenario.make_lock(kExclusive);
  EXPECT_EQ(reader.call(&FileSystem::test_lock, scenario.handle, lock).get()->process_id, 42);
  const std::stop_source interruption;
  const auto first = reader.set_lock(scenario.handle, lock, interruption.get_token());
  scenario.cluster.run_briefly();
  const auto second =
      reader.set_lock(scenario.handle, scenario.make_lock(kExclusive, 2), interruption.get_token());
  EXPECT_EQ(second.get_code(), EDEADLK);
}

TEST(SurvivorPosixLocksTest, PendingClosesSpareALaterLocalLock) {
  for (const bool is_writable : {false, true}) {
    for (const bool closes_again : {false, true}) {
      LastNodeScenario scenario(LockKind::kPosix);
      const TestClient& reader = scenario.reader;
      const FileHandle handle =
          reader.open_file(scenario.file.id, {.is_writable = is_writable}).get();
      reader.set_lock(handle, scenario.make_lock(kShared)).get();
      scenario.lose_peer();
      const auto close_descriptor = [&](FileHandle closed) {
        // For a writable handle, both calls time out and continue in the background.
        std::ignore = reader.set_lock(closed, scenario.make_lock(kUnlocked)).get_code();
        std::ignore = reader.close_file(closed).get_code();
      };
      close_descriptor(handle);
      if (closes_again) close_descriptor(reader.open_file(scenario.file.id).get());
      ASSERT_EQ(scenario.lock_locally(kShared), 0);
      scenario.cluster.rejoin_node(kSpare);
      scenario.cluster.run_for(2s);
      EXPECT_EQ(scenario.lock_remotely(kExclusive).get_code(), EAGAIN)
          << "is_writable=" << is_writable << " closes_again=" << closes_again;
    }
  }
}

TEST(SurvivorPosixLocksTest, TestIsRefusedIfItDependsOnTheSharedLocksOfASeparatedPeer) {
  for (const bool is_released : {false, true}) {
    const auto test_exclusive_lock = [&] {
      LastNodeScenario scenario(LockKind::kPosix);
      const FileHandle handle = scenario.peer.open_file(scenario.file.id).get();
      if (is_released) scenario.peer.set_lock(handle, scenario.make_lock(kShared)).get();
      scenario.cluster.partition_nodes({kSpare});
      scenario.cluster.run_for(10s);
      scenario.peer.set_lock(handle, scenario.make_lock(is_released ? kUnlocked : kShared)).get();
      const auto test_lock = [&](LockType type) {
        return scenario.reader.call(&FileSystem::test_lock, scenario.handle,
                                    scenario.make_lock(type));
      };
      EXPECT_FALSE(test_lock(kShared).get());
      return test_lock(kExclusive).get_code();
    };
    EXPECT_EQ(test_exclusive_lock(), EROFS);
    EXPECT_EQ(run_with_bug("survivor_guesses_shared_locks", test_exclusive_lock), 0);
  }
}

TEST(SurvivorPosixLocksTest, SeparatedMembersAgreeOnTheReservedByteOfAnSqliteDatabase) {
  for (const auto& [is_database, is_lock_stored] :
       {std::pair(false, false), {true, false}, {true, true}}) {
    LastNodeScenario scenario(LockKind::kPosix);
    if (is_database) scenario.write_sqlite_header();
    if (is_lock_stored) scenario.lock_remotely(kShared).get();
    scenario.cluster.partition_nodes({kSpare});
    scenario.cluster.run_for(10s);
    const auto lock_from = [&](uint64_t offset) {
      const FileLock lock{{LockKind::kPosix, 2}, {kShared, offset}};
      return scenario.peer.set_lock(scenario.peer_handle, lock).get_code();
    };
    EXPECT_EQ(lock_from(kGiB + 2), 0);
    EXPECT_EQ(lock_from(kGiB + 1), is_database ? EROFS : 0);
    const FileLock reserved_lock{{LockKind::kPosix, 1}, {kExclusive, kGiB + 1, kGiB + 2}};
    const auto test = scenario.reader.call(&FileSystem::test_lock, scenario.handle, reserved_lock);
    if (is_database && !is_lock_stored) {
      EXPECT_FALSE(test.get());
    } else {
      EXPECT_EQ(test.get_code(), EROFS);
    }
  }
}

TEST(SurvivorPosixLocksTest, WholeSqliteDatabaseIsLockedOnceThePeerHasExited) {
  LastNodeScenario scenario(LockKind::kPosix);
  scenario.write_sqlite_header();
  scenario.cluster.crash_node(kSpare, /*announces_exit=*/true);
  ASSERT_EQ(scenario.lock_locally(kShared), 0);
  scenario.cluster.restart_node(kSpare);
  scenario.cluster.restore_protection();
  const TestClient successor = scenario.cluster.get_client(kSpare);
  const FileHandle handle = successor.open_file(scenario.file.id).get();
  scenario.cluster.partition_nodes({kSpare});
  scenario.cluster.run_for(10s);
  const FileLock reserved_lock{{LockKind::kPosix, 1}, {kExclusive, kGiB + 1, kGiB + 2}};
  EXPECT_EQ(successor.call(&FileSystem::test_lock, handle, reserved_lock).get_code(), EROFS);
}

TEST(ExpectedFailureTest, WholeSqliteDatabaseIsLockedBesideASilentPeer) {
  LastNodeScenario scenario(LockKind::kPosix);
  scenario.write_sqlite_header();
  scenario.lose_peer();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(scenario.lock_locally(kShared), EROFS), "lock_locally");
}

TEST(SurvivorPosixLocksTest, TestIsAnsweredOnceThePeerHasExited) {
  LastNodeScenario scenario(LockKind::kPosix);
  scenario.lock_remotely(kShared).get();
  scenario.cluster.crash_node(kSpare, /*announces_exit=*/true);
  scenario.cluster.run_for(10s);
  const FileLock lock = scenario.make_lock(kExclusive);
  EXPECT_FALSE(scenario.reader.call(&FileSystem::test_lock, scenario.handle, lock).get());
}

TEST_P(SurvivorLocksTest, QueriesEndAfterAThirdMemberHasJoined) {
  LastNodeScenario scenario(GetParam(), 3);
  scenario.cluster.rejoin_node(LastNodeScenario::kThirdNode);
  for (const size_t expected_count : {1U, 0U}) {
    scenario.cluster.take_requests();
    scenario.lock_remotely(kExclusive).get();
    EXPECT_EQ(count_requests<FindLocalLock>(scenario.cluster.take_requests()), expected_count);
  }
}

}  // namespace
}  // namespace mayfly
