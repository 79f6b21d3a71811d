// Concurrent moves of directories to other parents. A rule test also runs without its rule.

#include "metadata/namespace/directory_moves.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

using enum FrameAction;

TEST(DirectoryMoveRuleTest, OppositeMovesFormNoCycle) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile first = cluster.add_directory();
    const TestFile second = cluster.add_directory();
    cluster.filter_requests<LinkEntry>(kPrimary, kHold);
    const auto first_move =
        cluster.client.rename_entry(first.name, cluster.make_name(kOtherShard, second.id));
    cluster.run_briefly();
    const auto second_move =
        cluster.observer.rename_entry(second.name, cluster.make_name(kOtherShard, first.id));
    cluster.run_briefly();
    cluster.release_frames();
    first_move.get();
    return second_move.get_code();
  };
  EXPECT_EQ(scenario(), EINVAL);
  EXPECT_EQ(run_with_bug("pending_moves_ignored", scenario), 0);
}

TEST(DirectoryMoveRuleTest, SecondMoveOfADirectoryWaitsUntilTheFirstHasSetItsParent) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile moved = cluster.add_directory();
    const EntryName first_target = cluster.make_name(kOtherShard, cluster.add_directory().id);
    const TestFile last_parent = cluster.add_directory(kOtherShard);
    cluster.filter_replies<LinkEntry>(kSpare, kHold);
    const auto first_move = cluster.client.rename_entry(moved.name, first_target);
    cluster.run_briefly();
    const auto second_move =
        cluster.observer.rename_entry(first_target, cluster.make_name(kMainShard, last_parent.id));
    cluster.run_briefly();
    cluster.release_frames();
    first_move.get();
    second_move.get();
    const EntryName cyclic_target = cluster.make_name(kMainShard, moved.id);
    return cluster.client.rename_entry(last_parent.name, cyclic_target).get_code();
  };
  EXPECT_EQ(scenario(), EINVAL);
  EXPECT_EQ(run_with_bug("pending_move_replaced", scenario), 0);
}

TEST(DirectoryMoveRuleTest, MoveIsNotRefusedForAPathThatNeverExisted) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile moved = cluster.add_directory();
    const TestFile middle = cluster.add_directory({kBackup, kSpare});
    const TestFile target = cluster.add_directory(kOtherShard, middle.id);
    cluster.filter_replies<GetParents>(kSpare, kHold);
    const auto move =
        cluster.client.rename_entry(moved.name, cluster.make_name(kMainShard, target.id));
    cluster.run_briefly();
    cluster.clear_filters();
    cluster.observer.rename_entry(target.name, cluster.make_name(kOtherShard)).get();
    cluster.observer.rename_entry(middle.name, cluster.make_name(kOtherShard, moved.id)).get();
    cluster.release_frames();
    return move.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("ancestors_not_confirmed", scenario), EINVAL);
}

TEST(DirectoryMoveTest, StalledMoveDelaysNoMoveIntoItsDirectory) {
  TestCluster cluster;
  const TestFile stalled = cluster.add_directory();
  const TestFile parent = cluster.add_directory();
  const TestFile other = cluster.add_directory(kOtherShard);
  cluster.filter_requests<LinkEntry>(kPrimary, kDrop);
  const auto stalled_move =
      cluster.client.rename_entry(stalled.name, cluster.make_name(kOtherShard, parent.id));
  cluster.run_briefly();
  cluster.observer.rename_entry(other.name, cluster.make_name(kOtherShard, stalled.id)).get();
  EXPECT_FALSE(stalled_move.is_ready());
  cluster.clear_filters();
  stalled_move.get();
}

class ConcurrentMovesTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 8;

  TestClient get_client(size_t index) {
    return cluster.get_client({static_cast<uint32_t>(index % kNodeCount)});
  }

  std::vector<TestFile> add_directories(size_t count) {
    std::vector<TestFile> directories;
    for (size_t index = 0; index < count; ++index) {
      const EntryName name{kRootDirectory, fmt::format("directory{}", directory_count++)};
      directories.push_back({name, get_client(index).make_directory(name).get().id});
    }
    return directories;
  }

  struct Cost {
    Duration duration;
    size_t request_count = 0;
  };

  /// Moves `count` directories into one parent at once.
  Cost move_directories(size_t count) {
    const FileId parent = add_directories(1).front().id;
    const std::vector<TestFile> directories = add_directories(count);
    cluster.take_requests();
    const TimePoint start_time = cluster.get_simulation().get_time();
    std::vector<Future<Empty>> moves;
    moves.reserve(count);
    for (const TestFile& directory : directories) {
      moves.push_back(
          get_client(moves.size()).rename_entry(directory.name, {parent, directory.name.name}));
    }
    for (const auto& move : moves) move.get();
    const Cost cost{cluster.get_simulation().get_time() - start_time,
                    cluster.take_requests().size()};
    EXPECT_EQ(cluster.client.list_directory(parent).get().size(), count);
    return cost;
  }

  TestCluster cluster{{.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode}};
  size_t directory_count = 0;
};

TEST_F(ConcurrentMovesTest, CostIsLinearInTheNumberOfMoves) {
  constexpr size_t kMoveCount = kIsSanitized ? 2048 : 16'384;
  const Cost small = move_directories(kMoveCount / 16);
  const Cost large = move_directories(kMoveCount);
  EXPECT_LE(large.request_count, 20 * small.request_count);
  EXPECT_LE(large.duration, 16 * small.duration);
}

TEST_F(ConcurrentMovesTest, OneMoveOfARingIsRefused) {
  constexpr size_t kRingSize = 100;
  const std::vector<TestFile> directories = add_directories(kRingSize);
  std::vector<Future<Empty>> moves;
  for (size_t index = 0; index < kRingSize; ++index) {
    const FileId parent = directories[(index + 1) % kRingSize].id;
    moves.push_back(get_client(index).rename_entry(directories[index].name, {parent, "child"}));
  }
  std::map<int, size_t> counts_by_code;
  for (const auto& move : moves) ++counts_by_code[move.get_code()];
  EXPECT_EQ(counts_by_code, (std::map<int, size_t>{{0, kRingSize - 1}, {EINVAL, 1}}));
}

}  // namespace
}  // namespace mayfly
