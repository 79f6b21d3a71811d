// Lookups that follow a program's listing.

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

class AttributeReadaheadTest : public testing::Test {
 protected:
  /// Returns the entries of a new directory, as the client's program has listed them.
  std::vector<EntryName> list_new_directory(size_t entry_count) {
    const FileId directory = cluster.add_directory().id;
    for (size_t index = 0; index < entry_count; ++index) {
      cluster.observer.store_file({directory, fmt::format("file{}", index)}, "data").get();
    }
    cluster.run_for(2s);
    DirectoryCursor cursor{.directory = directory, .is_from_program = true};
    std::vector<EntryName> names;
    while (names.size() < entry_count) {
      for (const auto& entry : cluster.client.call(&FileSystem::read_directory, cursor).get()) {
        names.push_back({directory, entry.name});
      }
    }
    return names;
  }

  /// Returns how many of the lookups have sent a message.
  size_t count_misses(std::span<const EntryName> names) {
    size_t miss_count = 0;
    for (const EntryName& name : names) {
      cluster.run_briefly();
      const uint64_t previous_count = count_served_requests();
      EXPECT_EQ(cluster.client.look_up(name).get().size, 4);
      miss_count += count_served_requests() > previous_count ? 1 : 0;
    }
    return miss_count;
  }

  uint64_t count_served_requests() {
    uint64_t count = 0;
    for (const NodeId node : cluster.get_live_nodes()) {
      count += cluster.get_node(node).get_stack().get_counters().requests_served;
    }
    return count;
  }

  TestCluster cluster;
};

TEST_F(AttributeReadaheadTest, WalkWaitsOnlyAtTheStartOfEachWindow) {
  EXPECT_EQ(count_misses(list_new_directory(100)), 3);
  EXPECT_EQ(count_misses(list_new_directory(100)), 0);
}

TEST_F(AttributeReadaheadTest, LaterListingOfAWalkBringsItsAttributes) {
  count_misses(list_new_directory(100));
  cluster.filter_requests<LookUp>(kClient, FrameAction::kDrop);
  cluster.filter_requests<RequestBatch>(kClient, FrameAction::kDrop);
  EXPECT_EQ(count_misses(list_new_directory(100)), 0);
}

TEST_F(AttributeReadaheadTest, ScatteredLookupsFetchNothingElse) {
  const std::vector<EntryName> names = list_new_directory(100);
  const std::vector<EntryName> scattered = {names[70], names[10], names[40], names[39]};
  EXPECT_EQ(count_misses(scattered), scattered.size());
  const std::vector<EntryName> successors = {names[71], names[41], names[11]};
  EXPECT_EQ(count_misses(successors), successors.size());
}

TEST_F(AttributeReadaheadTest, FetchedEntryIsRecalled) {
  const std::vector<EntryName> names = list_new_directory(10);
  EXPECT_EQ(count_misses(std::span(names).first(3)), 2);
  cluster.observer.unlink_file(names[5]).get();
  EXPECT_EQ(cluster.client.look_up(names[5]).get_code(), ENOENT);
}

}  // namespace
}  // namespace mayfly
