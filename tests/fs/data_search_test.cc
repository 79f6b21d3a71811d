#include <gmock/gmock.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

const uint64_t kChunkSize = ClusterOptions().chunk_size;
constexpr uint64_t kFileSize = uint64_t{1} << 50;

/// Writes a byte into each of the chunks `indexes`, and returns the chunks that searches find.
std::vector<uint64_t> write_and_search(const std::vector<uint64_t>& indexes, ClusterOptions options,
                                       bool crashes_writer = false) {
  TestCluster cluster(std::move(options));
  const TestFile file = cluster.add_file("");
  cluster.add_file("a file whose data follows in the same shard");
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  for (const uint64_t index : indexes) {
    cluster.client.write_file(handle, index * kChunkSize + index % kChunkSize, "x").get();
  }
  if (crashes_writer) {
    cluster.crash_and_evict(kClient);
  } else {
    cluster.client.close_file(handle).get();
  }

  std::vector<uint64_t> found;
  SimulatedNode& node = cluster.get_node(kObserver);
  for (uint64_t offset = 0; offset < kFileSize;) {
    const DataMap map =
        *node.run_task(node.get_file_system().find_data(file.id, {offset, kFileSize}));
    for (const ByteRange range : map.ranges) {
      for (offset = range.begin; offset < range.end; offset += kChunkSize) {
        found.push_back(offset / kChunkSize);
      }
    }
    offset = map.end;
  }
  return found;
}

TEST(DataSearchTest, FindsExactlyTheWrittenChunksAlsoAfterFailover) {
  const std::vector<uint64_t> indexes{0, 1, 2, 17, 1000, 1001, kFileSize / kChunkSize - 1};
  for (const bool places_locally : {false, true}) {
    ClusterOptions options = make_test_options();
    options.locality.places_locally = places_locally;
    EXPECT_EQ(write_and_search(indexes, options), indexes);
    EXPECT_EQ(write_and_search(indexes, options, true), indexes);
  }
}

TEST(DataSearchTest, ContinuesAfterFullReplyOfOneShard) {
  std::vector<uint64_t> indexes;
  for (uint64_t index = 0; index < 600; ++index) {
    indexes.push_back(index * make_test_options().shard_count);
  }
  indexes.push_back(indexes.back() + 1);
  const auto is_complete = [&] {
    return write_and_search(indexes, make_test_options()) == indexes;
  };
  EXPECT_TRUE(is_complete());
  EXPECT_FALSE(run_with_bug("search_ignores_full_reply", is_complete));
}

}  // namespace
}  // namespace mayfly
