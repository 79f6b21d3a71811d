// The round trips of calls that must reach every node or shard.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// Returns how often `operation` waits for the `Request`s of `source`. It is started with the
/// first of them held.
template <Message Request, typename Operation>
size_t count_rounds(TestCluster& cluster, NodeId source, Operation operation) {
  cluster.filter_requests<Request>(source, FrameAction::kHold);
  const auto future = operation();
  size_t round_count = 0;
  for (cluster.run_briefly(); !future.is_ready(); cluster.run_briefly(), ++round_count) {
    cluster.release_frames();
    cluster.filter_requests<Request>(source, FrameAction::kHold);
  }
  cluster.release_frames();
  future.get();
  return round_count;
}

NodeId find_primary(TestCluster& cluster, FileId file) {
  const View& view = cluster.get_node(kObserver).get_membership().get_view();
  return view.get_assignment(get_inode_shard(file)).primary.node;
}

TEST(FanOutTest, TruncateOfAFileInAllShardsTakesFewRoundsEachTime) {
  for (const uint32_t node_count : {8, 32}) {
    ClusterOptions options{.node_count = node_count, .shard_count = node_count * kShardsPerNode};
    TestCluster cluster(options);
    const EntryName name{kRootDirectory, "sparse"};
    for (int pass = 0; pass < 3; ++pass) {
      const uint64_t offset = options.chunk_size * options.shard_count;
      const FileId file = cluster.observer.store_file(name, "x", offset).get();
      cluster.run_briefly();
      const auto truncate_file = [&] { return cluster.client.set_attributes(file, {.size = 0}); };
      EXPECT_LE(count_rounds<TrimData>(cluster, find_primary(cluster, file), truncate_file), 8)
          << node_count;
    }
  }
}

TEST(FanOutTest, RemovalOfADirectoryThatAllNodesHaveChangedTakesOneRoundForEachStep) {
  for (const uint32_t node_count : {20, 80}) {
    TestCluster cluster({.node_count = node_count, .shard_count = 2 * node_count});
    const auto count_removal_rounds = [&]<typename Request>(const EntryName& name, Request) {
      const FileId directory = cluster.observer.make_directory(name).get().id;
      for (const NodeId node : cluster.get_live_nodes()) {
        for (int index = 0; index < 2; ++index) {
          const EntryName entry{directory, fmt::format("{}.{}", node.value, index)};
          cluster.get_client(node).make_directory(entry).get();
          cluster.get_client(node).remove_directory(entry).get();
        }
      }
      return count_rounds<Request>(cluster, find_primary(cluster, directory),
                                   [&] { return cluster.client.remove_directory(name); });
    };
    EXPECT_EQ(count_removal_rounds({kRootDirectory, "checked"}, RequestBatch()), 1) << node_count;
    // One more may recall the name.
    EXPECT_LE(count_removal_rounds({kRootDirectory, "recalled"}, Recall()), 2) << node_count;
  }
}

}  // namespace
}  // namespace mayfly
