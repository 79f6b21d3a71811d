#include "fuse/directory_stream.h"

#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

class DirectoryStreamTest : public SimulatedStoreTest {
 protected:
  DirectoryStreamTest() {
    for (int index = 0; index < 100; ++index)
      create_file(names.emplace_back(std::to_string(index)));
  }

  /// Lists from `offset`, and consumes only `used_count` entries of each reply.
  std::vector<std::string> list_names(uint64_t offset, size_t used_count) {
    constexpr size_t kMaxSize = 300;
    std::vector<std::string> listed;
    while (true) {
      const ListingReply reply =
          *local.run_task(stream.read_entries(offset + listed.size(), kMaxSize));
      if (reply.entries.empty()) return listed;
      size_t size = 0;
      for (size_t index = 0; index < reply.entries.size(); ++index) {
        size += get_encoded_size(reply.entries[index]);
        if (index < used_count) listed.push_back(reply.entries[index].name);
      }
      EXPECT_LE(size, kMaxSize);
    }
  }

  std::vector<std::string> names = {".", ".."};
  DirectoryStream stream{local_files, kRootDirectory, kRootDirectory};
};

TEST_F(DirectoryStreamTest, RepeatsEntriesThatTheKernelDidNotUse) {
  EXPECT_THAT(list_names(0, 3), testing::UnorderedElementsAreArray(names));
}

TEST_F(DirectoryStreamTest, SeeksInBothDirections) {
  const std::vector<std::string> listed = list_names(0, SIZE_MAX);
  for (const int offset : {50, 1, 101, 102}) {
    EXPECT_EQ(list_names(offset, SIZE_MAX), std::vector(listed.begin() + offset, listed.end()));
  }
  EXPECT_THAT(list_names(1000, SIZE_MAX), testing::IsEmpty());
}

}  // namespace
}  // namespace mayfly
