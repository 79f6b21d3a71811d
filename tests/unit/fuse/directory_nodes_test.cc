#include "frontend/fuse/operations/directory_nodes.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr Attributes kDirectory = {.id = {100}, .type = FileType::kDirectory};

TEST(DirectoryNodesTest, NodeStaysUnlessTheParentChangesWithoutTheKernel) {
  DirectoryNodes nodes(kMiB);
  EXPECT_EQ(nodes.add_reference({1, "a"}, kDirectory), 100);
  EXPECT_EQ(nodes.add_reference({1, "b"}, kDirectory), 100);
  nodes.move_entry({1, "b"}, {2, "c"});
  EXPECT_EQ(nodes.add_reference({2, "c"}, kDirectory), 100);
  EXPECT_NE(nodes.add_reference({3, "c"}, kDirectory), 100);
}

TEST(DirectoryNodesTest, RequestedAliasIsNewAfterAnotherLookupOfTheEntry) {
  DirectoryNodes nodes(kMiB);
  EXPECT_EQ(nodes.add_reference({1, "old"}, kDirectory), 100);
  EXPECT_EQ(nodes.add_reference({1, "new"}, kDirectory), 100);
  EXPECT_NE(nodes.add_reference({1, "new"}, kDirectory, /*needs_alias=*/true), 100);
}

TEST(DirectoryNodesTest, AliasLastsUntilItsLastReference) {
  DirectoryNodes nodes(kMiB);
  nodes.add_reference({1, "a"}, kDirectory);
  const uint64_t alias = nodes.add_reference({2, "a"}, kDirectory);
  nodes.move_entry({2, "a"}, {3, "b"});
  EXPECT_EQ(nodes.add_reference({3, "b"}, kDirectory), alias);
  nodes.remove_references(alias, 1);
  EXPECT_EQ(nodes.get_file_id(alias), kDirectory.id);
  nodes.remove_references(alias, 1);
  EXPECT_NE(nodes.get_file_id(alias), kDirectory.id);
}

TEST(DirectoryNodesTest, DirectoryThatTheKernelHasRemovedOrReplacedGetsAnAlias) {
  for (const bool is_rename : {false, true}) {
    DirectoryNodes nodes(kMiB);
    nodes.add_reference({1, "a"}, kDirectory);
    EXPECT_EQ(nodes.find_directory({1, "a"}), kDirectory.id);
    is_rename ? nodes.move_entry({1, "new"}, {1, "a"}) : nodes.remove_entry({1, "a"});
    const uint64_t alias = nodes.add_reference({1, "b"}, kDirectory);
    EXPECT_NE(alias, 100);
    EXPECT_EQ(nodes.add_reference({1, "b"}, kDirectory), alias);
  }
}

TEST(DirectoryNodesTest, FullTableForgetsParentsButKeepsAliases) {
  DirectoryNodes nodes(kKiB);
  nodes.add_reference({1, "a"}, kDirectory);
  const uint64_t alias = nodes.add_reference({2, "a"}, kDirectory);
  for (uint64_t id = 200; id < 300; ++id) {
    nodes.add_reference({1, std::to_string(id)}, {.id = {id}, .type = FileType::kDirectory});
  }
  EXPECT_EQ(nodes.add_reference({2, "a"}, kDirectory), alias);
  EXPECT_EQ(nodes.add_reference({3, "a"}, kDirectory), 100);
}

}  // namespace
}  // namespace mayfly
