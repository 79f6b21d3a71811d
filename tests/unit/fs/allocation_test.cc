#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using namespace std::string_literals;

Future<Empty> allocate_range(const TestClient& client, FileHandle handle, Allocation allocation) {
  return client.call(&FileSystem::allocate_range, handle, allocation);
}

Allocation make_hole(uint64_t offset, uint64_t length) {
  return {offset, length, /*keeps_size=*/true, /*erases_data=*/true, /*is_hole=*/true};
}

class AllocationTest : public FileSystemTest {
 protected:
  const uint64_t remote_offset = cluster.find_chunk_offset(file.id, kOtherShard);
  const FileHandle handle = client.open_file(file.id, kWritable).get();
};

TEST_F(AllocationTest, ExtendsDurablyAndNeverShrinks) {
  allocate_range(client, handle, {2, 4}).get();
  allocate_range(client, handle, {0, 1}).get();
  allocate_range(client, handle, {.length = 100, .keeps_size = true}).get();
  cluster.crash_and_evict(kClient);
  EXPECT_EQ(observer.load_file(file.name).get(), "data\0\0"s);
}

TEST_F(AllocationTest, KeepsTheUnflushedWritesOfAnotherNode) {
  const FileHandle other = observer.open_file(file.id, kWritable).get();
  client.write_file(handle, remote_offset, "tail").get();
  allocate_range(observer, other, {0, remote_offset + 2}).get();
  EXPECT_EQ(observer.load_file(file.name, remote_offset).get(), "tail");
}

TEST_F(AllocationTest, RefusesInvalidArgumentsAndWhatCannotFit) {
  EXPECT_EQ(allocate_range(client, handle, {0, 0}).get_code(), EINVAL);
  EXPECT_EQ(allocate_range(client, handle, {kMaxFileSize, 1}).get_code(), EFBIG);
  EXPECT_EQ(allocate_range(client, client.open_file(file.id).get(), {0, 1}).get_code(), EBADF);
  const uint64_t length = client.call(&FileSystem::get_usage).get().capacity_bytes + 5;
  for (const bool keeps_size : {false, true}) {
    EXPECT_EQ(allocate_range(client, handle, {0, length, keeps_size}).get_code(), ENOSPC);
  }
  EXPECT_EQ(observer.look_up(file.name).get().size, 4);
}

TEST(AllocationRuleTest, StaleSampleOfTheFreeSpaceRefusesNothing) {
  const auto scenario = [] {
    ClusterOptions options = make_test_options();
    const uint64_t length = 10 * options.budget.store_bytes;
    for (const NodeId node : {kObserver, kSpare, kPrimary, kBackup}) {
      options.extra_store_bytes[node] = length;
    }
    TestCluster cluster(options);
    const FileHandle handle = cluster.client.create_file(cluster.make_name()).get();
    cluster.get_node(kClient).get_membership().report_disk_health({DiskState::kFailed});
    cluster.run_for(5s);
    cluster.filter_requests<GetApplicationSpace>(kClient, FrameAction::kDrop);
    const auto allocation = allocate_range(cluster.client, handle, {0, length});
    cluster.run_for(1s);
    cluster.clear_filters();
    return allocation.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("stale_sample_refuses_allocation", scenario), ENOSPC);
}

TEST_F(AllocationTest, PunchesAHoleAcrossChunksAndIntoUnflushedWrites) {
  const FileHandle other = observer.open_file(file.id, kWritable).get();
  client.write_file(handle, remote_offset, "tail").get();
  allocate_range(observer, other, make_hole(1, remote_offset + 1)).get();
  EXPECT_EQ(client.load_file(file.name).get(), "d" + std::string(remote_offset + 1, '\0') + "il");
  allocate_range(observer, other, make_hole(0, kMaxFileSize)).get();
  EXPECT_EQ(client.load_file(file.name).get(), std::string(remote_offset + 4, '\0'));
}

TEST_F(AllocationTest, ZeroingExtendsTheFile) {
  allocate_range(client, handle, {.offset = 2, .length = 4, .erases_data = true}).get();
  EXPECT_EQ(observer.load_file(file.name).get(), "da\0\0\0\0"s);
}

TEST(AllocationRulesTest, HoleAtTheEndKeepsTheSizeThroughACrash) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.client.write_file(handle, offset, "tail").get();
    allocate_range(cluster.client, handle, make_hole(offset + 1, 3)).get();
    cluster.crash_and_evict(kClient);
    return cluster.observer.look_up(file.name).get().size - offset;
  };
  EXPECT_EQ(scenario(), 4);
  EXPECT_EQ(run_with_bug("size_not_published_before_erase", scenario), 1);
}

TEST(AllocationRulesTest, AllocationDoesNotTrustASizeThatASoleSurvivorMeasured) {
  TestCluster cluster({.node_count = 2});
  const TestClient& client = cluster.observer;
  const TestFile file = cluster.add_file("", {kObserver, kSpare});
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  cluster.filter_replies<WriteData>(kSpare, FrameAction::kDrop);
  const auto write = client.write_file(handle, offset, "data");
  cluster.run_briefly();
  cluster.pause_node(kSpare);
  ASSERT_EQ(write.get_code(), EIO);
  ASSERT_EQ(client.read_file(handle, offset).get(), "data");
  cluster.rejoin_node(kSpare);
  allocate_range(client, handle, {.offset = 0, .length = offset}).get();
  client.close_file(handle).get();
  EXPECT_GE(cluster.get_client(kSpare).look_up(file.name).get().size, offset);
}

TEST(AllocationRulesTest, ContinuousRemoteTruncatesDoNotStarveAWriter) {
  const auto count_failures = [] {
    ClusterOptions options = make_test_options();
    options.io_timeout = 1s;
    TestCluster cluster(options);
    const TestFile file = cluster.add_file();
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    bool is_stopped = false;
    const auto truncate_repeatedly = [&](FileSystem& file_system) -> Task<Status> {
      while (!is_stopped) std::ignore = co_await file_system.set_attributes(file.id, {.size = 1});
      co_return {};
    };
    std::vector<Future<Empty>> loops;
    for (const NodeId node : {kObserver, kSpare, kBackup}) {
      const TestClient client = cluster.get_client(node);
      loops.push_back(client.start_task(truncate_repeatedly(client.get_file_system())));
    }
    int failure_count = 0;
    for (int round = 0; round < 5; ++round) {
      cluster.run_briefly();
      failure_count += allocate_range(cluster.client, handle, {.length = 100}).get_code() != 0;
    }
    is_stopped = true;
    for (const Future<Empty>& loop : loops) loop.get();
    return failure_count;
  };
  EXPECT_EQ(count_failures(), 0);
  EXPECT_GT(run_with_bug("recall_voids_queued_request", count_failures), 0);
  EXPECT_GT(run_with_bug("recalls_starve_writer", count_failures), 0);
}

}  // namespace
}  // namespace mayfly
