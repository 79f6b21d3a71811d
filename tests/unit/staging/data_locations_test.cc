// A stage-out copies data on a node that holds it.

#include "staging/transfer/data_locations.h"

#include <ranges>

#include <gmock/gmock.h>

#include "staging/seeded_fault.h"

namespace mayfly {
namespace {

constexpr uint32_t kWriterCount = 4;

Task<Status> write_in_pieces(FileSystem& file_system, std::string path, std::string contents) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await open_and_write_file(file_system, path, ""));
  const auto bytes = std::as_bytes(std::span(contents));
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxIoSize) {
    const auto piece = bytes.subspan(offset, std::min(kMaxIoSize, bytes.size() - offset));
    CO_RETURN_IF_ERROR(co_await file_system.write_file(handle, offset, piece));
  }
  co_return co_await file_system.close_file(handle);
}

size_t count_remote_reads(SimulatedCluster& cluster, const std::function<void()>& action) {
  size_t count = 0;
  cluster.get_network().set_frame_filter([&](const FrameSummary& frame) {
    count += !frame.is_reply && frame.channel == Channel::kData ? 1 : 0;
    return FrameAction::kDeliver;
  });
  action();
  cluster.get_network().set_frame_filter(nullptr);
  return count;
}

/// Its files are written by applications, so they have local ranges.
class WrittenCluster : public StagingCluster {
 public:
  explicit WrittenCluster(uint64_t seed = 1)
      : StagingCluster(kWriterCount, seed, {}, kShardsPerNode) {
    EXPECT_TRUE(run_task(get_file_system().make_directory(kRootDirectory, "data", 0755)));
  }

  uint64_t get_chunk_size() { return get_nodes().get_layout().chunk_size; }

  /// The first `writer_count` nodes take turns.
  void write_files(size_t file_count, uint64_t size, uint32_t writer_count = kWriterCount) {
    for (size_t index = 0; index < file_count; ++index) {
      const NodeId node{static_cast<uint32_t>(index % writer_count)};
      const std::string path = fmt::format("/data/file{}-{}", size, index);
      EXPECT_TRUE(check_success(run_task(
          write_in_pieces(get_file_system(node), path, make_random_file(size).contents), node)));
    }
  }

  /// Returns how many files each node has published in a stage-out.
  std::map<NodeId, size_t> count_renames_of_stage_out() {
    std::map<NodeId, size_t> counts;
    get_archive().set_faults({.before_operation = [&](const auto& operation) {
      if (operation.name == "rename") ++counts[get_calling_node()];
      return Status();
    }});
    EXPECT_TRUE(check_success(stage_out()));
    get_archive().set_faults({});
    return counts;
  }

  size_t count_remote_reads_of_stage_out() {
    const size_t count =
        count_remote_reads(get_nodes(), [this] { EXPECT_TRUE(check_success(stage_out())); });
    EXPECT_TRUE(compare_trees(get_output(), read_store()));
    return count;
  }
};

TEST(DataLocationTest, FilesOfAllNodesAreReadWithoutTheNetwork) {
  WrittenCluster cluster;
  cluster.write_files(24, cluster.get_chunk_size() / 2);
  EXPECT_EQ(cluster.count_remote_reads_of_stage_out(), 0);
}

TEST(DataLocationTest, ChunksOfALargeFileAreReadWithoutTheNetworkOnAllNodes) {
  WrittenCluster cluster;
  cluster.write_files(1, 30 * cluster.get_chunk_size());
  std::set<NodeId> nodes;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
    if (operation.name == "write") nodes.insert(cluster.get_calling_node());
    return Status();
  }});
  EXPECT_EQ(cluster.count_remote_reads_of_stage_out(), 0);
  EXPECT_EQ(nodes.size(), kWriterCount);
}

TEST(DataLocationTest, StagingFetchesNoChunkAhead) {
  constexpr uint64_t kReadChunkCount = 4;
  Simulation simulation(1);
  ClusterOptions options{.node_count = 8, .shard_count = 64, .locality = {.places_locally = false}};
  options.budget.readahead_bytes = 4 * kMiB;
  SimulatedCluster cluster(simulation, options);
  ASSERT_TRUE(cluster.wait_until_protected());
  SimulatedNode& node = cluster.get_node({1});
  const auto file_system =
      node.get_stack().create_fenced_file_system(node.get_view().get_lease_id({1}));
  ASSERT_TRUE(node.run_task(write_store_file(*file_system, "/file", std::string(kMaxIoSize, 'x'))));
  const auto file = node.run_task(resolve_store_path(*file_system, "/file"));
  const auto opened = node.run_task(file_system->open_file(*file, {}));
  ASSERT_TRUE(opened);
  const size_t count = count_remote_reads(cluster, [&] {
    const uint64_t length = kReadChunkCount * options.chunk_size;
    EXPECT_TRUE(node.run_task(file_system->read_file(opened->handle, 0, length)));
    simulation.run_for(10ms);
  });
  EXPECT_LE(count, kReadChunkCount);
  EXPECT_TRUE(node.run_task(file_system->close_file(opened->handle)));
}

TEST(DataLocationTest, SingleWriterDoesNotCopyAllFiles) {
  constexpr size_t kFileCount = 96;
  WrittenCluster cluster;
  cluster.write_files(kFileCount, cluster.get_chunk_size() / 8, /*writer_count=*/1);
  const std::map<NodeId, size_t> counts = cluster.count_renames_of_stage_out();
  EXPECT_EQ(counts.size(), kWriterCount);
  EXPECT_LT(std::ranges::max(std::views::values(counts)), kFileCount * 2 / 3);
}

TEST(DataLocationTest, TreeOfSmallFilesCostsFewQueries) {
  constexpr size_t kFileCount = 600;
  WrittenCluster cluster;
  FileSystem& file_system = cluster.get_file_system();
  const auto root = cluster.run_task(resolve_store_path(file_system, "/data"));
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(cluster.run_task(file_system.make_directory(*root, std::to_string(index), 0755)));
    EXPECT_TRUE(
        cluster.run_task(write_store_file(file_system, fmt::format("/data/{}/file", index), "1")));
  }
  size_t query_count = 0;
  cluster.get_nodes().get_network().set_frame_filter([&](const FrameSummary& frame) {
    if (!frame.is_reply && frame.message_type == get_message_type<staging::LocateFiles>())
      ++query_count;
    return FrameAction::kDeliver;
  });
  EXPECT_TRUE(check_success(cluster.stage_out()));
  cluster.get_nodes().get_network().set_frame_filter(nullptr);
  EXPECT_EQ(cluster.get_output().size(), 2 * kFileCount);
  // Without sampling, three of four directories would ask another node.
  EXPECT_LT(query_count, kFileCount / 3);
}

testing::AssertionResult check_repeated_stage_out() {
  WrittenCluster cluster;
  cluster.write_files(24, cluster.get_chunk_size() / 2);
  EXPECT_TRUE(check_success(cluster.stage_out()));
  const size_t remote_read_count = cluster.count_remote_reads_of_stage_out();
  return testing::AssertionResult(remote_read_count == 0 &&
                                  cluster.count_renames_of_stage_out().empty());
}

TEST(DataLocationTest, RepeatedStageOutSkipsTheCopiesOfOtherNodes) {
  expect_rule_is_needed("routing_ignores_known_copies", check_repeated_stage_out);
}

class DataLocationFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(DataLocationFaultTest, StageOutCompletes) {
  WrittenCluster cluster(GetParam());
  SeededFault fault(cluster, GetParam());
  cluster.write_files(24, cluster.get_chunk_size() / 2);
  cluster.write_files(4, 3 * cluster.get_chunk_size());
  cluster.write_files(1, 20 * cluster.get_chunk_size());
  const Tree expected = cluster.read_store();
  fault.schedule_fault();
  ASSERT_TRUE(check_success(cluster.stage_out())) << cluster.get_files().read_log();
  EXPECT_TRUE(cluster.compare_report(expected));
  EXPECT_THAT(cluster.get_archive().get_unsynced_paths(), testing::IsEmpty());
  fault.end_fault();
  EXPECT_TRUE(compare_trees(cluster.get_output(), expected));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DataLocationFaultTest,
                         testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace mayfly
