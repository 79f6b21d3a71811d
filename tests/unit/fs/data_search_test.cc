#include <gmock/gmock.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

constexpr uint64_t kFileSize = uint64_t{1} << 50;

std::vector<uint64_t> find_data_chunks(TestCluster& cluster, FileId file, uint64_t file_size) {
  const uint64_t chunk_size = cluster.get_layout().chunk_size;
  std::vector<uint64_t> found;
  SimulatedNode& node = cluster.get_node(kObserver);
  for (uint64_t offset = 0; offset < file_size;) {
    const DataMap map = *node.run_task(node.get_file_system().find_data(file, {offset, file_size}));
    for (const ByteRange range : map.ranges) {
      for (offset = range.begin; offset < range.end; offset += chunk_size) {
        found.push_back(offset / chunk_size);
      }
    }
    offset = map.end;
  }
  return found;
}

/// Creates a file with data in each of the chunks `indexes`, and leaves it open on the client.
FileId write_chunks(TestCluster& cluster, const std::vector<uint64_t>& indexes) {
  const uint64_t chunk_size = cluster.get_layout().chunk_size;
  const EntryName name = cluster.make_name();
  const FileHandle handle = cluster.client.create_file(name).get();
  for (const uint64_t index : indexes) {
    cluster.client.write_file(handle, index * chunk_size, std::string(chunk_size, 'x')).get();
  }
  cluster.add_file("a file whose data follows in the same shard");
  return cluster.observer.look_up(name).get().id;
}

TEST(DataSearchTest, FindsExactlyTheWrittenChunksAlsoAfterFailover) {
  TestCluster cluster;
  const uint64_t last_index = kFileSize / cluster.get_layout().chunk_size - 1;
  const std::vector<uint64_t> indexes{0, 1, 2, 17, 1000, 1001, last_index};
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
    return find_data_chunks(cluster, write_chunks(cluster, indexes), 31 * options.chunk_size) ==
           indexes;
  };
  EXPECT_TRUE(is_complete());
  EXPECT_FALSE(run_with_bug("search_ignores_local_range", is_complete));
}

TEST(DataSearchTest, ContinuesAfterFullReplyOfOneShard) {
  // Every cluster gives its first file the same id.
  TestCluster reference;
  const FileId file = write_chunks(reference, {});
  std::vector<uint64_t> indexes;
  for (uint64_t index = 0; indexes.size() < 600; ++index) {
    if (reference.get_layout().get_chunk_shard(file, index) == get_inode_shard(file)) {
      indexes.push_back(index);
    }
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
