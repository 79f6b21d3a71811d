#include "simulator/simulated_cluster.h"

#include <gmock/gmock.h>

namespace mayfly {
namespace {

using testing::HasSubstr;

struct Echo {
  static constexpr std::string_view kName = "test.echo";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;
};

class SimulatedClusterTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_until_protected()); }

  ShardStore& get_copy(CopyId ShardAssignment::* role) {
    const CopyId copy = cluster.get_latest_view().get_assignment({0}).*role;
    return *cluster.get_node(copy.node).get_stack().find_copy({0}, copy);
  }

  void write_to_copy(CopyId ShardAssignment::* role, uint64_t offset, std::string_view text) {
    get_copy(role).write_blocks({7}, make_blocks(offset, std::as_bytes(std::span(text))));
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
};

TEST_F(SimulatedClusterTest, ComparisonFindsADifferentRecord) {
  EXPECT_TRUE(cluster.compare_copies());
  get_copy(&ShardAssignment::backup).put_record("extra", "value");
  EXPECT_THAT(cluster.compare_copies().get_error().message, HasSubstr("\"extra\" differs"));
}

TEST_F(SimulatedClusterTest, ComparisonIgnoresBlockBoundariesButNoByte) {
  write_to_copy(&ShardAssignment::primary, 0, "abcd");
  write_to_copy(&ShardAssignment::backup, 0, "ab");
  write_to_copy(&ShardAssignment::backup, 2, "cd");
  EXPECT_TRUE(cluster.compare_copies());
  write_to_copy(&ShardAssignment::backup, 3, "x");
  EXPECT_THAT(cluster.compare_copies().get_error().message, HasSubstr("file 7 differs"));
}

TEST_F(SimulatedClusterTest, ExitNoticeEvictsBeforeTheLeaseExpires) {
  cluster.crash_node({2}, true);
  EXPECT_TRUE(cluster.wait_until_protected(1s));
  cluster.restart_node({2});
  ASSERT_TRUE(cluster.wait_until_protected());
  cluster.crash_node({2}, false);
  EXPECT_FALSE(cluster.wait_until_protected(1s));
}

TEST_F(SimulatedClusterTest, FilterHoldsTheReplyOfOneRequestType) {
  cluster.get_node({1}).get_endpoint().handle_calls<Echo>(
      [](CallContext&, Echo) -> Task<Status> { co_return {}; });
  SimulatedNetwork& network = cluster.get_network();
  network.set_frame_filter([](const FrameSummary& frame) {
    const bool is_selected = frame.is_reply && frame.message_type == get_message_type<Echo>();
    return is_selected ? FrameAction::kHold : FrameAction::kDeliver;
  });
  size_t held_count = 0;
  simulation.schedule_event(100ms, [&] {
    held_count = network.get_held_frame_count();
    network.release_held_frames();
  });
  SimulatedNode& caller = cluster.get_node({0});
  EXPECT_TRUE(caller.run_task(caller.get_endpoint().call({1}, Echo{})));
  EXPECT_EQ(held_count, 1U);
}

}  // namespace
}  // namespace mayfly
