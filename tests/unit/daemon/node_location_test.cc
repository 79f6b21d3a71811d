#include "daemon/node_location.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(NodeLocationTest, RuleIsANameOrHasAKnownKind) {
  for (const char* rule : {"rack 1", "7", "ranks:4", "env:RACK", "file:/etc/rack"}) {
    EXPECT_TRUE(parse_domain_rule(rule)) << rule;
  }
  for (const char* rule : {"", "ranks:0", "ranks:-4", "ranks:x", "env:", "file:rack", "rank:4"}) {
    EXPECT_EQ(parse_domain_rule(rule).get_code(), EINVAL) << rule;
  }
}

TEST(NodeLocationTest, LeafSwitchPrecedesTheNodeInSlurmsAddress) {
  EXPECT_EQ(parse_leaf_switch("core.leaf3.node7", "switch.switch.node"), "leaf3");
  EXPECT_EQ(parse_leaf_switch("leaf3.node7.site.org", "switch.node"), "leaf3");
  EXPECT_EQ(parse_leaf_switch("node7.site.org", "node"), "");
  EXPECT_EQ(parse_leaf_switch("", "switch.node"), "");
}

TEST(NodeLocationTest, JoiningDaemonTakesTheDomainOfItsNewLocation) {
  NodeTable nodes = {{.host_name = "a", .domain_name = "x"},
                     {.host_name = "b", .domain_name = "y"}};
  EXPECT_EQ(select_domain_for_join(nodes, {1}, {.host_name = "c", .switch_name = "z"}), "y");
  EXPECT_EQ(select_domain_for_join(nodes, {1}, {.host_name = "a"}), "x");
  nodes[1].domain_source = DomainSource::kSlurm;
  EXPECT_EQ(select_domain_for_join(nodes, {1}, {.host_name = "c", .switch_name = "z"}), "z");
  nodes[1].host_name = "a";
  EXPECT_EQ(select_domain_for_join(nodes, {1}, {.host_name = "a"}), "y");
}

}  // namespace
}  // namespace mayfly
