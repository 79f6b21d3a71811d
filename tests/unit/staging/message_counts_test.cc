// The leader of a checkpoint and the node that walks a directory send no message for each file.

#include <ranges>

#include <gtest/gtest.h>

#include "metadata/namespace/listings.h"
#include "staging/checkpoint/cut_messages.h"
#include "staging/marker_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// More than the leader of a round calls without relays.
constexpr uint32_t kCountedNodeCount = 20;
constexpr size_t kCountedFileCount = size_t{100} * kCountedNodeCount;

/// Counts the frames that each node sends and receives.
class MessageCounter {
 public:
  explicit MessageCounter(StagingCluster& cluster) : network_(cluster.get_nodes().get_network()) {
    network_.set_frame_filter([this](const FrameSummary& frame) {
      ++node_counts_[frame.source];
      ++node_counts_[frame.destination];
      if (!frame.is_reply) ++request_counts_[frame.message_type];
      return FrameAction::kDeliver;
    });
  }
  MessageCounter(const MessageCounter&) = delete;
  MessageCounter& operator=(const MessageCounter&) = delete;
  ~MessageCounter() { network_.set_frame_filter(nullptr); }

  template <typename Request>
  size_t get_request_count() {
    return request_counts_[get_message_type<Request>()];
  }

  size_t get_busiest_count() const { return std::ranges::max(std::views::values(node_counts_)); }

  double get_busiest_over_mean() const {
    size_t total = 0;
    for (const auto& [node, count] : node_counts_) total += count;
    return static_cast<double>(get_busiest_count() * node_counts_.size()) /
           static_cast<double>(total);
  }

 private:
  SimulatedNetwork& network_;
  std::map<NodeId, size_t> node_counts_;
  std::map<uint32_t, size_t> request_counts_;
};

using FileWriter = Task<Status> (*)(FileSystem&, std::string, std::string);

/// Each node writes its share of the files at once. Returns the files of `directory`.
MarkerCluster::Contents write_on_all_nodes(StagingCluster& cluster, FileWriter write,
                                           const std::string& directory, const std::string& text,
                                           size_t file_count = kCountedFileCount) {
  MarkerCluster::Contents contents;
  size_t finished_count = 0;
  const auto write_and_count = [&](NodeId node, std::string path) -> Task<> {
    EXPECT_TRUE(check_success(co_await write(cluster.get_file_system(node), path, text)));
    ++finished_count;
  };
  for (size_t index = 0; index < file_count; ++index) {
    const NodeId node{static_cast<uint32_t>(index % kCountedNodeCount)};
    const std::string name = fmt::format("part{}", index);
    contents[name] = text;
    Executor& executor = cluster.get_nodes().get_node(node).get_executor();
    executor.post(
        [&, node, name] { executor.spawn(write_and_count(node, join_path(directory, name))); });
  }
  while (finished_count < file_count) cluster.get_simulation().run_for(1ms);
  return contents;
}

TEST(MessageCountTest, MarkerAndCommitCallEachNodeAFewTimes) {
  MarkerCluster cluster({.node_count = kCountedNodeCount});
  cluster.save_file("first", "1");
  auto expected = write_on_all_nodes(cluster, overwrite_store_file, "/state", "1");
  expected.insert({{"first", "1"}, {"DONE", "1"}});
  cluster.get_simulation().run_for(2s);
  MessageCounter counter(cluster);
  cluster.save_file("DONE", "1");
  EXPECT_LT(counter.get_request_count<GetInode>(), 10);
  EXPECT_LT(counter.get_busiest_count(), 25 * kCountedNodeCount);
  EXPECT_TRUE(cluster.get_checkpoint_after(2s) == expected);
  EXPECT_LT(counter.get_request_count<staging::RunWork>(), kCountedFileCount / 20);
}

TEST(MessageCountTest, OverwritesAfterAMarkerLoadAllNodesEqually) {
  MarkerCluster cluster({.node_count = kCountedNodeCount});
  cluster.save_file("first", "1");
  auto expected = write_on_all_nodes(cluster, overwrite_store_file, "/state", "1");
  expected.insert({{"first", "1"}, {"DONE", "1"}});
  cluster.get_archive().set_faults({.before_operation = [&](const auto&) {
    cluster.hang_current_call(1s);
    return Status();
  }});
  cluster.save_file("DONE", "1");
  {
    MessageCounter counter(cluster);
    write_on_all_nodes(cluster, overwrite_store_file, "/state", "2");
    EXPECT_GT(counter.get_request_count<CreateUnnamedFile>(), kCountedFileCount / 2);
    EXPECT_LT(counter.get_busiest_over_mean(), 1.5);
  }
  cluster.get_archive().set_faults({});
  EXPECT_TRUE(cluster.get_checkpoint_after(5s) == expected);
}

TEST(MessageCountTest, StageOutSendsFullBatches) {
  StagingCluster cluster(kCountedNodeCount, 1, {}, /*shards_per_node=*/64);
  EXPECT_TRUE(cluster.run_task(make_store_directory(cluster.get_file_system(), "/data")));
  write_on_all_nodes(cluster, overwrite_store_file, "/data", "1");
  MessageCounter counter(cluster);
  EXPECT_TRUE(check_success(cluster.stage_out()));
  EXPECT_EQ(cluster.get_output().size(), kCountedFileCount);
  EXPECT_LE(counter.get_request_count<ListShards>(), 3 * kCountedNodeCount);
  EXPECT_LT(counter.get_request_count<staging::RunWork>(), kCountedFileCount / 20);
}

TEST(MessageCountTest, BatchesOfADirectoryShareCallsToTheCoordinator) {
  StagingCluster cluster(kCountedNodeCount, 1, {}, /*shards_per_node=*/64);
  constexpr size_t kDirectoryCount = 8;
  EXPECT_TRUE(cluster.run_task(make_store_directory(cluster.get_file_system(), "/data")));
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    const std::string directory = fmt::format("/data/{}", index);
    EXPECT_TRUE(cluster.run_task(make_store_directory(cluster.get_file_system(), directory)));
    write_on_all_nodes(cluster, overwrite_store_file, directory, "1", kCountedNodeCount);
  }
  MessageCounter counter(cluster);
  EXPECT_TRUE(check_success(cluster.stage_out()));
  EXPECT_TRUE(cluster.compare_report(cluster.read_store()));
  EXPECT_LE(counter.get_request_count<staging::PublishEvents>(), 3 * kDirectoryCount);
}

TEST(MessageCountTest, StageOutOfALargeDirectoryBeginsOnAllNodes) {
  constexpr size_t kFileCount = size_t{150} * kCountedNodeCount;
  StagingCluster cluster(kCountedNodeCount, 1, {}, /*shards_per_node=*/64);
  EXPECT_TRUE(cluster.run_task(make_store_directory(cluster.get_file_system(), "/data")));
  write_on_all_nodes(cluster, overwrite_store_file, "/data", "1", kFileCount);
  std::set<NodeId> early_nodes;
  size_t rename_count = 0;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
    if (operation.name == "rename" && ++rename_count < kFileCount / 4)
      early_nodes.insert(cluster.get_calling_node());
    return Status();
  }});
  EXPECT_TRUE(check_success(cluster.stage_out()));
  EXPECT_EQ(rename_count, kFileCount);
  EXPECT_GT(early_nodes.size(), kCountedNodeCount * 3 / 4);
}

TEST(MessageCountTest, EveryOrderOfAListingHasEachEntryOnce) {
  StagingCluster cluster(kCountedNodeCount, 1, {}, /*shards_per_node=*/30);
  FileSystem& file_system = cluster.get_file_system();
  const auto files = write_on_all_nodes(cluster, overwrite_store_file, "/", "");
  for (const uint32_t shards_per_visit : {1U, 4U, 16U, 29U, 30U, UINT32_MAX}) {
    DirectoryCursor cursor{.directory = kRootDirectory, .shards_per_visit = shards_per_visit};
    std::multiset<std::string> names;
    for (size_t old_size = SIZE_MAX; std::exchange(old_size, names.size()) != names.size();) {
      const auto page = cluster.run_task(file_system.read_directory(cursor));
      ASSERT_TRUE(page);
      for (const DirectoryEntry& entry : *page) names.insert(entry.name);
    }
    EXPECT_TRUE(std::ranges::equal(names, std::views::keys(files))) << shards_per_visit;
  }
}

TEST(MessageCountTest, ListingOfALargeDirectoryFetchesABatchWithEachMessage) {
  constexpr uint32_t kNodeCount = 48;
  constexpr size_t kFileCount = size_t{130} * kNodeCount;
  StagingCluster cluster(kNodeCount, 1, {}, /*shards_per_node=*/64);
  EXPECT_TRUE(cluster.run_task(make_store_directory(cluster.get_file_system(), "/data")));
  write_on_all_nodes(cluster, overwrite_store_file, "/data", "1", kFileCount);
  // The probe for case folding unlinks its file, and must not queue behind the copies.
  bool has_renamed = false;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
    has_renamed |= operation.name == "rename";
    EXPECT_FALSE(has_renamed && operation.name == "unlink");
    return Status();
  }});
  MessageCounter counter(cluster);
  EXPECT_TRUE(check_success(cluster.stage_out()));
  EXPECT_EQ(cluster.get_output().size(), kFileCount);
  // Four visits, the sample, the final comparison, and pages that the small cache has evicted.
  EXPECT_LE(counter.get_request_count<ListShards>(), 10 * kNodeCount);
}

}  // namespace
}  // namespace mayfly
