#include "staging/archive/archive_throttle.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace mayfly {
namespace {

constexpr uint32_t kThreadCount = 8;
constexpr Duration kOperationDuration = 10ms;
constexpr uint64_t kOperationBytes = kMiB;

/// Nodes whose archive operations take `kOperationDuration` each.
class ThrottledCluster final : public BlockingRunner {
 public:
  ThrottledCluster(uint32_t node_count, ArchiveLimits limits)
      : nodes_(simulation_, {.node_count = node_count,
                             .shard_count = node_count,
                             .attach_services = [this, limits](SimulatedNode& node) {
                               const auto get_io_count = [this] {
                                 return io_count_ += is_application_active_ ? 1 : 0;
                               };
                               return std::make_shared<ArchiveThrottle>(
                                   node.get_executor(), node.get_endpoint(), node.get_membership(),
                                   *this,
                                   ArchiveThrottleOptions{limits, kThreadCount, get_io_count});
                             }}) {
    MAYFLY_CHECK(nodes_.wait_until_protected());
  }

  struct Measurement {
    double operation_count = 0;
    uint32_t max_concurrency = 0;
    double drain_operation_count = 0;  ///< They are included in `operation_count`.
  };

  Task<> run_callback(Callback function) override {
    measurement_.max_concurrency = std::max(measurement_.max_concurrency, ++running_count_);
    co_await sleep_for(kOperationDuration);
    function();
    --running_count_;
    ++measurement_.operation_count;
  }

  Simulation& get_simulation() { return simulation_; }
  SimulatedCluster& get_nodes() { return nodes_; }
  void set_application_active(bool is_active) { is_application_active_ = is_active; }

  /// Makes `node` submit twice as many operations as it has threads, without end.
  void start_load(NodeId node, ArchivePriority priority = ArchivePriority::kForeground) {
    Executor& executor = nodes_.get_node(node).get_executor();
    for (uint32_t index = 0; index < 2 * kThreadCount; ++index) {
      executor.post([=, this, &executor] { executor.spawn(repeat_operation(node, priority)); });
    }
  }

  /// As `start_load`, with `task_count` operations of the drain at a time.
  void start_drain(NodeId node, uint32_t task_count, uint64_t byte_count) {
    Executor& executor = nodes_.get_node(node).get_executor();
    for (uint32_t index = 0; index < task_count; ++index) {
      executor.post([=, this, &executor] { executor.spawn(repeat_drain(node, byte_count)); });
    }
  }

  /// Lets the load settle, and observes it for one second.
  Measurement measure_load() {
    simulation_.run_for(500ms);
    measurement_ = {};
    simulation_.run_for(1s);
    return measurement_;
  }

  /// Returns how long one operation on rank 1 takes.
  Duration time_operation(ArchivePriority priority, Duration promotion_delay = 1h,
                          uint64_t byte_count = kOperationBytes) {
    SimulatedNode& node = nodes_.get_node({1});
    const std::stop_source promotion;
    simulation_.schedule_event(promotion_delay, [&node, promotion] {
      node.get_executor().post([promotion] { promotion.request_stop(); });
    });
    const TimePoint start_time = simulation_.get_time();
    node.run_task(node.get_services<ArchiveThrottle>().run_function(
        {priority, byte_count}, [] { return true; }, promotion.get_token()));
    return simulation_.get_time() - start_time;
  }

 private:
  Task<> repeat_operation(NodeId node, ArchivePriority priority) {
    auto& throttle = nodes_.get_node(node).get_services<ArchiveThrottle>();
    while (true) co_await throttle.run_callback({priority, kOperationBytes}, [] {});
  }

  Task<> repeat_drain(NodeId node, uint64_t byte_count) {
    auto& throttle = nodes_.get_node(node).get_services<ArchiveThrottle>();
    while (true) {
      co_await throttle.run_drain_function(byte_count,
                                           [this] { return ++measurement_.drain_operation_count; });
    }
  }

  Measurement measurement_;
  uint32_t running_count_ = 0;
  uint64_t io_count_ = 0;
  bool is_application_active_ = false;
  Simulation simulation_;
  SimulatedCluster nodes_;
};

// 4 nodes have one grantor, and 20 have two.
using ArchiveLimitsTest = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(NodeCounts, ArchiveLimitsTest, testing::Values(4, 20));

TEST_P(ArchiveLimitsTest, OneNodeOrAllTogetherGetTheBandwidth) {
  ThrottledCluster cluster(GetParam(), {.bytes_per_second = 100 * kOperationBytes});
  cluster.start_load({3});
  EXPECT_NEAR(cluster.measure_load().operation_count, 100, 3);
  for (const NodeId node : cluster.get_nodes().get_live_nodes()) cluster.start_load(node);
  EXPECT_NEAR(cluster.measure_load().operation_count, 100, 3);
}

TEST_P(ArchiveLimitsTest, ConcurrencyMayBeBelowTheNodeCount) {
  for (const uint32_t concurrency : {1, 2}) {
    ThrottledCluster cluster(GetParam(), {.concurrency = concurrency});
    for (const NodeId node : cluster.get_nodes().get_live_nodes()) cluster.start_load(node);
    EXPECT_EQ(cluster.measure_load().max_concurrency, concurrency);
  }
}

TEST(ArchiveThrottleTest, CrashOfAHolderOrTheGrantorLeaksNoPermit) {
  ThrottledCluster cluster(4, {100 * kOperationBytes, 2});
  for (const NodeId node : cluster.get_nodes().get_live_nodes()) cluster.start_load(node);
  for (const NodeId victim : {NodeId{3}, NodeId{0}}) {
    cluster.measure_load();
    cluster.get_nodes().crash_node(victim);
    ASSERT_TRUE(cluster.get_nodes().wait_until_protected());
    EXPECT_NEAR(cluster.measure_load().operation_count, 100, 3);
  }
}

TEST(ArchiveThrottleTest, DemandPassesBackgroundOperationsOfAllNodes) {
  ThrottledCluster cluster(4, {.bytes_per_second = 50 * kOperationBytes});
  for (const NodeId node : cluster.get_nodes().get_live_nodes()) {
    cluster.start_load(node, ArchivePriority::kBackground);
  }
  cluster.measure_load();
  // 16 operations of its node precede it, and the node gets 6 permits in each 480 ms.
  EXPECT_GT(cluster.time_operation(ArchivePriority::kBackground), 960ms);
  EXPECT_LT(cluster.time_operation(ArchivePriority::kDemand), 40ms);
  // The operation waits on its own node first, and at the grantor for its last 480 ms.
  for (Duration delay = 100ms; delay < 1500ms; delay += 200ms) {
    cluster.get_simulation().run_for(10s);
    EXPECT_LT(cluster.time_operation(ArchivePriority::kBackground, delay), delay + 40ms);
  }
}

TEST(ArchiveThrottleTest, DrainGetsAQuarterOfALimitThatOthersSaturate) {
  for (const ArchiveLimits limits : {ArchiveLimits{100 * kOperationBytes}, ArchiveLimits{0, 1}}) {
    for (const auto priority : {ArchivePriority::kDemand, ArchivePriority::kForeground}) {
      ThrottledCluster cluster(4, limits);
      for (const NodeId node : cluster.get_nodes().get_live_nodes()) {
        cluster.start_load(node, priority);
        cluster.start_load(node, ArchivePriority::kBackground);
        cluster.start_drain(node, kThreadCount, kOperationBytes);
      }
      const auto measurement = cluster.measure_load();
      EXPECT_NEAR(measurement.operation_count, 98, 4);
      EXPECT_NEAR(measurement.drain_operation_count, 22, 4);
      if (limits.concurrency != 0) EXPECT_EQ(measurement.max_concurrency, limits.concurrency);
    }
  }
}

TEST(ArchiveThrottleTest, DrainWithoutBytesDoesNotWaitForThreadsOrBandwidth) {
  for (const ArchiveLimits limits : {ArchiveLimits{kOperationBytes}, ArchiveLimits{}}) {
    ThrottledCluster cluster(4, limits);
    cluster.start_load({1}, ArchivePriority::kDemand);
    cluster.start_load({1}, ArchivePriority::kBackground);
    cluster.start_drain({1}, /*task_count=*/1, /*byte_count=*/0);
    EXPECT_GT(cluster.measure_load().drain_operation_count, 90);
  }
}

TEST(ArchiveThrottleTest, BackgroundOperationsYieldWhileTheApplicationIsActive) {
  ThrottledCluster cluster(3, {});
  cluster.start_load({1}, ArchivePriority::kBackground);
  for (const bool is_active : {false, true, false}) {
    cluster.set_application_active(is_active);
    EXPECT_EQ(cluster.measure_load().max_concurrency, is_active ? 2U : 6U);
  }
}

TEST(ArchiveThrottleTest, BackgroundOperationsRunOneAtATimeAfterADemandedRead) {
  ThrottledCluster cluster(3, {});
  cluster.start_load({1}, ArchivePriority::kBackground);
  cluster.time_operation(ArchivePriority::kDemand);
  EXPECT_EQ(cluster.measure_load().max_concurrency, 1U);
  cluster.get_simulation().run_for(3s);
  EXPECT_EQ(cluster.measure_load().max_concurrency, 6U);
}

TEST(ArchiveThrottleTest, PromotionOfTheDrainReachesItsWaitingOperations) {
  ThrottledCluster cluster(3, {});
  cluster.time_operation(ArchivePriority::kDemand);
  SimulatedNode& node = cluster.get_nodes().get_node({1});
  auto& throttle = node.get_services<ArchiveThrottle>();
  uint32_t finished_count = 0;
  const auto run_operation = [&]() -> Task<> {
    co_await throttle.run_drain_function(kOperationBytes, [&] { return ++finished_count; });
  };
  node.get_executor().post([&] {
    for (uint32_t index = 0; index < kThreadCount; ++index)
      node.get_executor().spawn(run_operation());
  });
  cluster.get_simulation().run_for(kOperationDuration * 5 / 2);
  EXPECT_EQ(finished_count, 2U);
  node.get_executor().post([&] { throttle.promote_drain(1s); });
  cluster.get_simulation().run_for(kOperationDuration * 3 / 2);
  EXPECT_EQ(finished_count, kThreadCount);
}

TEST(ArchiveThrottleTest, OnlyTheFirstDemandWithoutBytesLimitsBackgroundOperations) {
  ThrottledCluster cluster(3, {});
  cluster.start_load({1}, ArchivePriority::kBackground);
  for (const uint32_t expected_concurrency : {1, 6}) {
    cluster.time_operation(ArchivePriority::kDemand, 1h, /*byte_count=*/0);
    EXPECT_EQ(cluster.measure_load().max_concurrency, expected_concurrency);
    cluster.get_simulation().run_for(3s);
  }
}

}  // namespace
}  // namespace mayfly
