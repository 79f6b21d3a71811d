#include "fs/transfer_memory.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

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
  TransferMemory memory(2 * kMiB);
  SimulatedNode& node = cluster.get_node({0});
  EXPECT_LT(node.run_task(measure_read_behind_writes(memory, 128 * kKiB)), 1s);
  EXPECT_GT(node.run_task(measure_read_behind_writes(memory, kMiB)), 1s);
}

}  // namespace
}  // namespace mayfly
