#include "fs/io/transfer_memory.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

constexpr Duration kStallDuration = 10s;

Task<> stall_write(TransferMemory& memory) {
  const auto credit = co_await memory.acquire_for_write(kMiB);
  co_await sleep_for(kStallDuration);
}

Task<Duration> measure_read_behind_writes(TransferMemory& memory, uint64_t length) {
  Executor& executor = co_await CurrentExecutor();
  for (int index = 0; index < 2; ++index) executor.spawn(stall_write(memory));
  co_await sleep_for(1s);
  const TimePoint start_time = executor.get_time();
  std::ignore = co_await memory.acquire_for_read(length);
  const Duration duration = executor.get_time() - start_time;
  co_await sleep_for(kStallDuration);
  co_return duration;
}

TEST(TransferMemoryTest, OnlyLargeReadsWaitForStalledWrites) {
  Simulation simulation;
  const SimulatedCluster cluster(simulation);
  SimulatedNode& node = cluster.get_node({0});
  TransferMemory memory(node.get_membership(), 2 * kMiB);
  EXPECT_LT(node.run_task(measure_read_behind_writes(memory, 128 * kKiB)), 1s);
  EXPECT_GT(node.run_task(measure_read_behind_writes(memory, kMiB)), 1s);
}

TEST(TransferMemoryTest, WritesToAnUnavailableShardDelayNoOtherWrite) {
  const auto scenario = [] {
    ClusterOptions options = make_test_options();
    options.budget.client_bytes = kBlockSize;
    TestCluster cluster(options);
    const TestClient& client = cluster.client;
    const FileHandle unavailable = client.create_file(cluster.make_name()).get();
    const FileHandle intact = client.create_file(cluster.make_name(kOtherShard)).get();
    const std::string contents = make_contents(kBlockSize);
    cluster.pause_node(kPrimary);
    const auto sent_write = client.write_file(unavailable, 0, contents);
    cluster.pause_and_evict(kBackup);
    const auto later_write = client.write_file(unavailable, kBlockSize, contents);
    const auto write = client.write_file(intact, 0, "data");
    cluster.run_for(20s);
    const bool is_complete = write.is_ready();
    cluster.resume_node(kPrimary);
    cluster.rejoin_node(kBackup);
    EXPECT_EQ(sent_write.get_code(), 0);
    EXPECT_EQ(later_write.get_code(), 0);
    EXPECT_EQ(client.read_file(unavailable).get(), contents + contents);
    return is_complete;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("stalled_writes_keep_memory", scenario));
}

}  // namespace
}  // namespace mayfly
