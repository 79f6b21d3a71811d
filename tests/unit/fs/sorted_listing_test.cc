#include "file_system_fixture.h"

namespace mayfly {
namespace {

using SortedListingTest = FileSystemTest;

TEST_F(SortedListingTest, PagesOfAnySizeGiveEachNameOnceInOrder) {
  for (int index = 0; index < 500; ++index) {
    client.make_directory({kRootDirectory, make_contents(8, index + 1)}).get();
  }
  const std::vector<std::string> expected = observer.list_directory(kRootDirectory).get();
  for (const uint32_t max_count : {1, 7, 100, 1000}) {
    std::vector<std::string> names;
    size_t page_count = 0;
    for (std::optional<std::string> position = ""; position; ++page_count) {
      const DirectoryPage page =
          client.call(&FileSystem::read_sorted_entries, kRootDirectory, *position, max_count).get();
      EXPECT_LE(page.entries.size(), max_count);
      for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
      position = page.resume_after;
    }
    EXPECT_EQ(names, expected);
    EXPECT_LE(page_count, 2 * divide_rounding_up(expected.size(), max_count));
  }
}

TEST_F(SortedListingTest, FailsIfAShardIsLost) {
  cluster.crash_node(kBackup);
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(client.call(&FileSystem::read_sorted_entries, kRootDirectory, "", 10).get_code(), EIO);
}

}  // namespace
}  // namespace mayfly
