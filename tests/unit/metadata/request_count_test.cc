// The rules that bound the requests and round trips of writers.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

TEST(RequestCountTest, NodeRegistersOnceForAllItsWritableHandles) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.take_requests();
  for (uint64_t offset = 0; offset < 10; ++offset) {
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.client.write_file(handle, offset, "x").get();
  }
  EXPECT_EQ(count_requests<AddWriter>(cluster.take_requests()), 1);
}

TEST(RequestCountTest, PrimaryKeepsManyMutationsOfAShardInFlight) {
  constexpr size_t kFileCount = 10;
  TestCluster cluster;
  std::vector<FileHandle> handles(kFileCount);
  for (FileHandle& handle : handles) handle = cluster.client.create_file(cluster.make_name()).get();
  cluster.filter_replies<Replicate>(kBackup, FrameAction::kHold);
  cluster.take_requests();
  for (const FileHandle handle : handles) {
    std::ignore = cluster.client.write_file(handle, 0, "x");
    cluster.run_for(2ms);
  }
  EXPECT_EQ(count_requests<Replicate>(cluster.take_requests()), kFileCount);
}

TEST(RequestCountTest, SizeIsRebuiltWithOneBatchForEachNode) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const uint64_t offset = cluster.get_options().shard_count * cluster.get_options().chunk_size;
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  cluster.client.write_file(handle, offset, "x").get();
  cluster.take_requests();
  cluster.crash_and_evict(kClient);
  EXPECT_EQ(cluster.observer.look_up(file.name).get().size, offset + 1);
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_EQ(count_requests<RequestBatch>(requests), cluster.get_live_nodes().size() - 1);
  EXPECT_EQ(count_requests<GetDataEnd>(requests), 0);
}

}  // namespace
}  // namespace mayfly
