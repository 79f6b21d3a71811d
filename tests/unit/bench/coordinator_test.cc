#include "bench/coordinator.h"

#include <deque>
#include <map>

#include <gmock/gmock.h>

namespace mayfly::bench {
namespace {

using testing::HasSubstr;

constexpr uint64_t kNodeCount = 4;
constexpr uint64_t kRanksPerNode = 2;

/// Stands in for all workers. Connection `i` is rank `i`, and each node is a group.
class FakeWorkers : public MessageServer {
 public:
  struct Delivery {
    ConnectionId connection;
    Assignment assignment;
  };

  void register_worker(ConnectionId connection, const std::string& workload) {
    events.push_back({connection, Registration{.workload = workload,
                                               .group_index = connection / kRanksPerNode,
                                               .process_index = connection % kRanksPerNode,
                                               .process_count = kRanksPerNode}});
  }

  uint16_t get_port() const override { return 0; }

  void send_message(ConnectionId connection, const Message& message) override {
    const auto* assignment = std::get_if<Assignment>(&message);
    if (!assignment) return;
    last_deliveries[assignment->phase_index][assignment->rank.index] = {connection, *assignment};
    Result<Completion> reply = replies[connection];
    if (reply) {
      reply->rank_index = assignment->rank.index;
      reply->statistics.record_operation(1ms, 1);
      events.push_back({connection, *reply});
    } else if (reply.get_code() != ETIMEDOUT) {
      events.push_back({connection, reply.get_error()});
    }
  }

  Result<ServerEvent> wait_for_event(TimePoint) override {
    if (events.empty()) return Error{ETIMEDOUT};
    ServerEvent event = events.front();
    events.pop_front();
    return event;
  }

  std::deque<ServerEvent> events;
  /// Success by default. ETIMEDOUT means no reply, and any other error a disconnection.
  std::map<ConnectionId, Result<Completion>> replies;
  std::map<uint64_t, std::map<uint64_t, Delivery>> last_deliveries;  ///< By phase and rank.
};

class CoordinatorTest : public testing::Test {
 protected:
  CoordinatorTest() {
    for (uint64_t rank = kNodeCount * kRanksPerNode; rank-- > 0;) {
      workers.register_worker(rank, workload.description);
    }
  }

  Result<RunReport> run_coordinator() { return coordinate_run(workers, workload, options); }

  std::string run_and_get_error() {
    const auto report = run_coordinator();
    return report ? "" : report.get_error().message;
  }

  static uint64_t get_step_count(const Rank&) { return 1; }
  const Workload workload = {.description = "test",
                             .phases = {{"first", get_step_count}, {"second", get_step_count}}};
  const Completion mount_failure = {.error = "dead", .failed_step = 5, .is_mount_failure = true};
  CoordinatorOptions options = {
      .group_count = kNodeCount, .local_process_count = kRanksPerNode, .max_lost_node_count = 1};
  FakeWorkers workers;
};

TEST_F(CoordinatorTest, RunsEachPhaseOnEachRankWithItsPeerOnAnotherNode) {
  const RunReport report = *run_coordinator();
  EXPECT_EQ(report.node_count, kNodeCount);
  EXPECT_FALSE(report.node_loss);
  ASSERT_EQ(report.phases.size(), 2);
  EXPECT_EQ(report.phases[1].statistics.operation_count, kNodeCount * kRanksPerNode);
  for (const auto& [rank, delivery] : workers.last_deliveries[0]) {
    EXPECT_EQ(delivery.connection, rank);
    EXPECT_NE(delivery.assignment.rank.get_peer(1).index / kRanksPerNode, rank / kRanksPerNode);
  }
}

TEST_F(CoordinatorTest, MountFailureContinuesFromTheFailedStepOnOtherNodes) {
  workers.replies[2] = mount_failure;
  const RunReport report = *run_coordinator();
  EXPECT_EQ(report.node_loss.value().node_index, 1);

  const auto& retry = workers.last_deliveries[0][2];
  EXPECT_NE(retry.connection / kRanksPerNode, 1);
  EXPECT_EQ(retry.assignment.first_step, 5);
  EXPECT_EQ(retry.assignment.retry_step_limit, 6);
  // Rank 3 had finished the first phase, so it moves for the second.
  const auto& moved = workers.last_deliveries[1][3];
  EXPECT_NE(moved.connection / kRanksPerNode, 1);
  EXPECT_NE(moved.connection / kRanksPerNode, retry.connection / kRanksPerNode);
  EXPECT_EQ(moved.assignment.retry_step_limit, 0);
}

TEST_F(CoordinatorTest, DisconnectionRepeatsThePhaseOnAnotherNode) {
  workers.replies[0] = Error{ECONNABORTED};
  EXPECT_EQ(run_coordinator()->node_loss.value().node_index, 0);
  const auto& retry = workers.last_deliveries[0][0];
  EXPECT_NE(retry.connection / kRanksPerNode, 0);
  EXPECT_EQ(retry.assignment.first_step, 0);
  EXPECT_EQ(retry.assignment.retry_step_limit, UINT64_MAX);
}

TEST_F(CoordinatorTest, NodeLossFailsWithoutTheOption) {
  options.max_lost_node_count = 0;
  workers.replies[2] = mount_failure;
  EXPECT_THAT(run_and_get_error(), HasSubstr("--tolerate-node-loss"));
}

TEST_F(CoordinatorTest, SecondNodeLossFails) {
  workers.replies = {{2, mount_failure}, {4, mount_failure}};
  EXPECT_THAT(run_and_get_error(), HasSubstr("is lost already"));
}

TEST_F(CoordinatorTest, RanksOfTwoLostNodesMoveToTheSurvivors) {
  options.max_lost_node_count = 2;
  workers.replies = {{2, mount_failure}, {4, mount_failure}};
  const RunReport report = *run_coordinator();
  EXPECT_THAT(report.lost_nodes, testing::ElementsAre(1, 2));
  for (const auto& [rank, delivery] : workers.last_deliveries[1]) {
    EXPECT_FALSE(report.lost_nodes.contains(delivery.connection / kRanksPerNode)) << rank;
  }
}

TEST_F(CoordinatorTest, WrongByteFailsEvenOnTheLostNode) {
  workers.replies = {{2, mount_failure}, {3, Completion{.error = "wrong byte"}}};
  EXPECT_EQ(run_and_get_error(), "phase first: rank 3: wrong byte");
}

TEST_F(CoordinatorTest, PhaseTimeoutNamesTheUnfinishedRanks) {
  workers.replies = {{1, Error{ETIMEDOUT}}, {6, Error{ETIMEDOUT}}};
  EXPECT_THAT(run_and_get_error(), HasSubstr("--phase-timeout 3600: 1, 6"));
}

TEST_F(CoordinatorTest, StartupTimeoutNamesTheIncompleteGroup) {
  workers.events.pop_front();
  EXPECT_THAT(run_and_get_error(), HasSubstr("--startup-timeout 60: 3"));
}

TEST_F(CoordinatorTest, RejectsDuplicateGroup) {
  workers.events.push_front(workers.events.front());
  EXPECT_EQ(run_and_get_error(), "group 3 was started twice");
}

TEST_F(CoordinatorTest, RejectsGroupWithAnotherWorkload) {
  workers.events.pop_back();
  workers.register_worker(0, "other");
  EXPECT_THAT(run_and_get_error(), HasSubstr("has the workload 'other'"));
}

}  // namespace
}  // namespace mayfly::bench
