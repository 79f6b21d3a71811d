#include "cli/output/store_status.h"

#include <gmock/gmock.h>

#include "cli/output/status_formats.h"
#include "cli/status_fixture.h"

namespace mayfly {
namespace {

using StoreStatusTest = StatusFixture;

TEST_F(StoreStatusTest, IsDegradedFromACrashUntilTheEndOfReprotection) {
  EXPECT_EQ(get_status().state, StoreState::kReady);
  reports[0] = Error{ECONNREFUSED};
  EXPECT_EQ(get_status().state, StoreState::kDegraded);
  reports[2] =
      NodeReport{.has_lease = true, .epoch = {2}, .evicted_nodes = {{0}}, .syncing_shard_count = 9};
  EXPECT_EQ(get_status().state, StoreState::kDegraded);
  EXPECT_EQ(get_status().under_replicated_shard_count, 9);
  reports[2]->syncing_shard_count = 0;
  EXPECT_EQ(get_status().state, StoreState::kReady);
  EXPECT_EQ(get_status().nodes[0].state, NodeState::kDead);
}

TEST_F(StoreStatusTest, IsDegradedWhileAFailedDiskHoldsCopies) {
  reports[1]->failed_copy_count = 7;
  EXPECT_EQ(get_status().state, StoreState::kDegraded);
  EXPECT_EQ(get_status().under_replicated_shard_count, 7);
  reports[1]->failed_copy_count = 0;
  reports[1]->is_retired = true;
  EXPECT_EQ(get_status().state, StoreState::kReady);
  EXPECT_EQ(get_status().nodes[1].state, NodeState::kRetired);
}

TEST_F(StoreStatusTest, IsUnavailableWithAnUnservedShard) {
  reports[0]->unavailable_shard_count = 1;
  EXPECT_EQ(get_status().state, StoreState::kUnavailable);
}

TEST_F(StoreStatusTest, NeedsALeaseOrASoleSurvivor) {
  reports = {Error{ETIMEDOUT}, Error{ETIMEDOUT}, NodeReport{.epoch = {1}}};
  EXPECT_EQ(get_status().state, StoreState::kUnavailable);
  reports[2]->is_sole_survivor = true;
  EXPECT_EQ(get_status().state, StoreState::kReadOnly);
}

TEST_F(StoreStatusTest, JsonKeepsAMountPathAsText) {
  nodes[0].mount = "/a\"b\n\xff";
  EXPECT_THAT(format_status_json(get_status()), testing::HasSubstr(R"("mount":"/a\"b\n)"));
}

TEST_F(StoreStatusTest, MetricsKeepAHostNameInsideItsLabel) {
  nodes[0].host_name = "a\"\n";
  EXPECT_THAT(format_metrics(get_status()), testing::HasSubstr(R"({rank="0",host="a\\\"\\n"} 1)"));
}

}  // namespace
}  // namespace mayfly
