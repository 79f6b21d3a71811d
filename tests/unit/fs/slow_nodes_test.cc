#include "fs/io/slow_nodes.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"
#include "replication/stream/backup_reads.h"

namespace mayfly {
namespace {

/// Each node writes files, and then reads those of the next node, over saturated links.
class SaturatingJob {
 public:
  static constexpr uint64_t kLinkBytesPerSecond = 12 * kMiB;
  static constexpr uint64_t kFileSize = 256 * kKiB;
  static constexpr size_t kProcessCount = 8;

  SaturatingJob(uint32_t node_count, size_t file_count)
      : cluster(make_job_options(node_count)), file_count_(file_count) {
    cluster.get_network().limit_links(kLinkBytesPerSecond);
  }

  /// These return the times at which the nodes have finished, in ascending order.
  std::vector<Duration> write_files() { return run_phase(&SaturatingJob::write_file); }
  std::vector<Duration> read_files() { return run_phase(&SaturatingJob::read_file); }

  TestCluster cluster;

 private:
  using Step = Task<Status> (SaturatingJob::*)(NodeId, size_t);

  static ClusterOptions make_job_options(uint32_t node_count) {
    ClusterOptions options;
    options.node_count = node_count;
    options.shard_count = node_count * kShardsPerNode;
    options.chunk_size = kMiB;
    options.budget.store_bytes = kGiB;
    options.budget.client_bytes = 2 * kMiB;
    return options;
  }

  static std::string get_name(uint32_t rank, size_t index) {
    return fmt::format("{}-{}", rank, index);
  }

  Task<Status> write_file(NodeId node, size_t index) {
    FileSystem& file_system = cluster.get_node(node).get_file_system();
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await file_system.create_file(
                            kRootDirectory, get_name(node.value, index), kDefaultMode, kWritable));
    CO_RETURN_IF_ERROR(
        co_await file_system.write_file(file.handle, 0, std::as_bytes(std::span(contents_))));
    co_return co_await file_system.close_file(file.handle);
  }

  Task<Status> read_file(NodeId node, size_t index) {
    const uint32_t writer = (node.value + 1) % cluster.get_options().node_count;
    FileSystem& file_system = cluster.get_node(node).get_file_system();
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system.look_up(kRootDirectory, get_name(writer, index)));
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await file_system.open_file(attributes.id, {}));
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await file_system.read_file(file.handle, 0, kFileSize));
    std::string bytes(result.length, '\0');
    copy_blocks(result.blocks, 0, std::as_writable_bytes(std::span(bytes)));
    EXPECT_TRUE(bytes == contents_);
    co_return co_await file_system.close_file(file.handle);
  }

  Task<Status> run_steps(Step step, NodeId node, std::vector<Duration>& times) {
    const Executor& executor = co_await CurrentExecutor();
    const TimePoint start_time = executor.get_time();
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(file_count_, kProcessCount, std::bind_front(step, this, node)));
    times.push_back(executor.get_time() - start_time);
    co_return {};
  }

  std::vector<Duration> run_phase(Step step) {
    std::vector<Duration> times;
    std::vector<Future<Empty>> results;
    for (const NodeId node : cluster.get_live_nodes())
      results.push_back(cluster.get_client(node).start_task(run_steps(step, node, times)));
    for (const Future<Empty>& result : results) result.get();
    return times;
  }

  const size_t file_count_;
  const std::string contents_ = make_contents(kFileSize);
};

constexpr uint32_t kJobNodeCount = 12;
constexpr size_t kJobFileCount = 128;
constexpr NodeId kSlowNode{5};

uint64_t count_backup_bytes(TestCluster& cluster, NodeId node) {
  return cluster.get_node(node).get_store_usage().backup_data_bytes;
}

size_t count_reads_at(const std::vector<FrameSummary>& requests, NodeId node) {
  return std::ranges::count_if(requests, [&](const FrameSummary& request) {
    return request.destination == node &&
           (request.message_type == get_message_type<ReadData>() ||
            request.message_type == get_message_type<ReadSettledData>());
  });
}

TEST(SlowNodesTest, SaturatedLinksMakeNoNodeSlow) {
  SaturatingJob job(kJobNodeCount, kJobFileCount);
  job.write_files();
  job.read_files();
  const std::vector<FrameSummary> requests = job.cluster.take_requests();
  EXPECT_EQ(count_requests<SlowNodeNotice>(requests), 0);
  EXPECT_LE(count_requests<ReadData>(requests) + count_requests<ReadSettledData>(requests),
            kJobNodeCount * kJobFileCount);
}

TEST(SlowNodesTest, HalfSpeedNodeGetsFewerBackupsAndIsNotRetired) {
  const auto scenario = [] {
    SaturatingJob job(kJobNodeCount, kJobFileCount);
    job.cluster.get_network().limit_throughput(kSlowNode, SaturatingJob::kLinkBytesPerSecond);
    job.write_files();
    EXPECT_EQ(job.cluster.get_latest_view().get_epoch(), Epoch{1});
    return count_backup_bytes(job.cluster, kSlowNode) / SaturatingJob::kFileSize;
  };
  EXPECT_LE(scenario(), kJobFileCount / 2);
  EXPECT_GE(run_with_bug("slow_backup_gets_new_data", scenario), kJobFileCount * 3 / 4);
}

TEST(SlowNodesTest, HalfSpeedNodeServesFewerReads) {
  const auto scenario = [] {
    SaturatingJob job(kJobNodeCount, kJobFileCount);
    job.write_files();
    job.cluster.get_network().limit_throughput(kSlowNode, SaturatingJob::kLinkBytesPerSecond);
    job.read_files();
    return count_reads_at(job.cluster.take_requests(), kSlowNode);
  };
  const size_t read_count = scenario();
  EXPECT_LE(read_count, kJobFileCount / 2);
  EXPECT_GT(run_with_bug("slow_node_not_announced", scenario), read_count);
  EXPECT_GE(run_with_bug("slow_copy_is_read", scenario), kJobFileCount * 3 / 4);
}

/// A cluster in which `kBackup` has told `kClient` that it is slow.
class SlowNodeNoticeTest : public testing::Test {
 protected:
  static ClusterOptions make_notice_options() {
    ClusterOptions options = make_test_options();
    options.shard_count = options.node_count * kShardsPerNode;
    options.budget.store_bytes = kGiB;
    options.locality = {};
    return options;
  }

  SlowNodeNoticeTest() { send_notice(kBackup); }

  void send_notice(NodeId sender) {
    const SlowNodeNotice notice{3000};
    Endpoint& endpoint = cluster.get_node(sender).get_endpoint();
    cluster.get_client(sender).start_task(endpoint.call(kClient, notice)).get();
  }

  TestCluster cluster{make_notice_options()};
  const std::string contents = make_contents(kMiB);
};

TEST_F(SlowNodeNoticeTest, AllChunksOfALongFileAvoidTheNodeUntilTheNoticeExpires) {
  std::vector<EntryName> names;
  for (int count = 0; count < 4; ++count) {
    names.push_back(cluster.make_name(kOtherShard));
    cluster.client.store_file(names.back(), contents).get();
  }
  EXPECT_EQ(count_backup_bytes(cluster, kBackup), 0);
  for (const EntryName& name : names) {
    EXPECT_TRUE(cluster.observer.load_file(name).get() == contents);
    cluster.observer.unlink_file(name).get();
  }
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(kClient).get_store_usage().primary_data_bytes, 0);
  cluster.client.store_file(cluster.make_name(kOtherShard), contents).get();
  EXPECT_GT(count_backup_bytes(cluster, kBackup), 0);
}

TEST_F(SlowNodeNoticeTest, SlowNodeWithoutSurplusStoresItsFilesOnFastNodes) {
  const std::string small_contents = contents.substr(0, 4 * cluster.get_options().chunk_size);
  const auto count_bytes_on_slow_nodes = [&] {
    uint64_t byte_count = 0;
    for (const NodeId node : {kBackup, kClient}) {
      const StoreUsage usage = cluster.get_node(node).get_store_usage();
      byte_count += usage.primary_data_bytes + usage.backup_data_bytes;
    }
    return byte_count;
  };
  const auto store_files = [&](size_t file_count) {
    const uint64_t start_bytes = count_bytes_on_slow_nodes();
    for (size_t count = 0; count < file_count; ++count) {
      for (const NodeId node : {kBackup, kClient}) send_notice(node);
      const EntryName name = cluster.make_name(kOtherShard);
      cluster.client.store_file(name, small_contents).get();
      EXPECT_TRUE(cluster.observer.load_file(name).get() == small_contents);
    }
    return (count_bytes_on_slow_nodes() - start_bytes) / small_contents.size();
  };
  store_files(100);  // Uses up the surplus.
  EXPECT_LE(store_files(20), 2);
  EXPECT_GE(run_with_bug("slow_node_hashes_its_data", [&] { return store_files(20); }), 8);
}

}  // namespace
}  // namespace mayfly
