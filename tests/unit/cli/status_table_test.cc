#include "cli/output/status_table.h"

#include <algorithm>

#include <gmock/gmock.h>

#include "cli/status_fixture.h"

namespace mayfly {
namespace {

using testing::HasSubstr;
using StatusTableTest = StatusFixture;

TEST_F(StatusTableTest, ThousandNodesFitOnOneScreenWithTheFailedAndTheFullest) {
  create_nodes(1000);
  for (const size_t rank : {7, 500, 501, 502}) reports[rank] = Error{ECONNREFUSED};
  reports[998] = Error{ETIMEDOUT};
  reports[900]->used_bytes = kNodeCapacity / 2;
  const std::string text =
      format_status_overview(get_status()) + format_node_table(get_status(), false);
  EXPECT_LE(std::ranges::count(text, '\n'), 21);
  EXPECT_THAT(text,
              HasSubstr("995 of 1000 ready, 1 unreachable (rank 998), 4 dead (rank 7,500-502)"));
  EXPECT_THAT(text, testing::ContainsRegex("\n 900  ready +50% "));
  EXPECT_THAT(text, testing::ContainsRegex("\n 998  unreachable +- "));
  EXPECT_EQ(std::ranges::count(format_node_table(get_status(), true), '\n'), 1 + 1000);
}

TEST_F(StatusTableTest, ListOfFailedRanksIsBounded) {
  create_nodes(1000);
  for (size_t rank = 0; rank < 1000; rank += 2) reports[rank] = Error{ECONNREFUSED};
  EXPECT_THAT(format_status_overview(get_status()),
              HasSubstr("500 dead (rank 0,2,4,6,8,10,...)\n"));
}

TEST_F(StatusTableTest, ShowsTheProgressOfReprotection) {
  reports[0]->syncing_shard_count = 96;
  reports[0]->reprotected_shard_count = 32;
  EXPECT_THAT(format_status_overview(get_status()),
              HasSubstr("[#####...............] 25%, 32 of 128 shards"));
}

TEST_F(StatusTableTest, NamesWhyTheLossOfADomainWouldNotBeSurvived) {
  const auto format_overview = [this] { return format_status_overview(get_status()); };
  for (NodeDescription& node : nodes) node.domain_name = node.host_name;
  reports[0]->voters = {{0}, {1}, {2}};
  EXPECT_THAT(format_overview(), HasSubstr("3 (blocks); the store survives the loss of any one"));
  reports[0]->same_domain_shard_count = 2;
  EXPECT_THAT(format_overview(), HasSubstr("both copies of 2 shards are in one"));
  nodes[2].domain_name = "node1";
  EXPECT_THAT(format_overview(), HasSubstr("node1 has 2 of 3 voters"));
  reports[1] = Error{ETIMEDOUT};
  EXPECT_THAT(format_overview(), HasSubstr("it is not ready"));
}

TEST_F(StatusTableTest, EscapesControlCharacters) {
  nodes[0].mount = "/a\nb\x1b";
  EXPECT_THAT(format_node_table(get_status(), false), HasSubstr(R"(node0:/a\nb\033)"));
}

}  // namespace
}  // namespace mayfly
