#include <gmock/gmock.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

const uint64_t kChunkSize = ClusterOptions().chunk_size;
constexpr uint64_t kFileSize = uint64_t{1} << 50;

std::vector<uint64_t> find_data_chunks(TestCluster& cluster, FileId file, uint64_t file_size) {
  std::vector<uint64_t> found;
  SimulatedNode& node = cluster.get_node(kObserver);
  for (uint64_t offset = 0; offset < file_size;) {
    const DataMap map = *node.run_task(node.get_file_system().find_data(file, {offset, file_size}));
    for (const ByteRange range : map.ranges) {
      for (offset = range.begin; offset < range.end; offset += kChunkSize) {
        found.push_back(offset / kChunkSize);
      }
    }
    offset = map.end;
  }
  return found;
}

/// Creates a file with data in each of the chunks `indexes`, and leaves it open on the client.
FileId write_chunks(TestCluster& cluster, const std::vector<uint64_t>& indexes) {
  const EntryName name = cluster.make_name();
  const FileHandle handle = cluster.client.create_file(name).get();
  for (const uint64_t index : indexes) {
    cluster.client.write_file(handle, index * kChunkSize, std::string(kChunkSize, 'x')).get();
  }
  cluster.add_file("a file whose data follows in the same shard");
  return cluster.observer.look_up(name).get().id;
}

TEST(DataSearchTest, FindsExactlyTheWrittenChunksAlsoAfterFailover) {
  const std::vector<uint64_t> indexes{0, 1, 2, 17, 1000, 1001, kFileSize / kChunkSize - 1};
  TestCluster cluster;
  const FileId file = write_chunks(cluster, indexes);
  EXPECT_EQ(find_data_chunks(cluster, file, kFileSize), indexes);
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(find_data_chunks(cluster, file, kFileSize), indexes);
}

TEST(DataSearchTest, FindsChunksThatArePlacedOnTheirWriter) {
  ClusterOptions options = make_test_options();
  options.shard_count = options.node_count * kShardsPerNode;
  options.locality.places_locally = true;
  const auto is_complete = [&] {
    const std::vector<uint64_t> indexes{0, 1, 2, 3, 4, 5, 30};
    TestCluster cluster(options);
    return find_data_chunks(cluster, write_chunks(cluster, indexes), 31 * kChunkSize) == indexes;
  };
  EXPECT_TRUE(is_complete());
  EXPECT_FALSE(run_with_bug("search_ignores_local_range", is_complete));
}

TEST(DataSearchTest, ContinuesAfterFullReplyOfOneShard) {
  std::vector<uint64_t> indexes;
  for (uint64_t index = 0; index < 600; ++index) {
    indexes.push_back(index * make_test_options().shard_count);
  }
  indexes.push_back(indexes.back() + 1);
  const auto is_complete = [&] {
    TestCluster cluster;
    return find_data_chunks(cluster, write_chunks(cluster, indexes), kFileSize) == indexes;
  };
  EXPECT_TRUE(is_complete());
  EXPECT_FALSE(run_with_bug("search_ignores_full_reply", is_complete));
}

}  // namespace
}  // namespace mayfly
