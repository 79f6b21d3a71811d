// One shard is backfilled while applications saturate a limited disk or link of its sender or of
// its receiver. All rates are in simulated time.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kLimitBytesPerSecond = 64 * kMiB;
constexpr uint64_t kShardBytes = 32 * kMiB;
constexpr uint64_t kLoadFileBytes = 80 * kMiB;
constexpr uint64_t kRequestBytes = 256 * kKiB;
constexpr NodeId kSender = kBackup;

/// The guarantee is 1/12. docs/sizing.md needs 1/25 of an SSD's write rate for two minutes.
constexpr double kMinBackfillShare = 0.07;
constexpr double kMinApplicationShare = 0.8;

enum class Direction : uint8_t { kRead, kWrite };

/// Requests that cycle through one file.
struct Load {
  FileId file;
  Direction direction = Direction::kRead;
  uint64_t file_bytes = kLoadFileBytes;
  uint64_t requested_bytes = 0;
  uint64_t completed_bytes = 0;
  uint64_t max_bytes = std::numeric_limits<uint64_t>::max();
};

Task<Status> run_requests(FileSystem& file_system, FileHandle handle, std::shared_ptr<Load> load) {
  static const std::string contents = make_contents(kRequestBytes);
  while (load->requested_bytes < load->max_bytes) {
    const uint64_t offset = load->requested_bytes % load->file_bytes;
    load->requested_bytes += kRequestBytes;
    if (load->direction == Direction::kRead) {
      CO_RETURN_IF_ERROR(co_await file_system.read_file(handle, offset, kRequestBytes));
    } else {
      CO_RETURN_IF_ERROR(
          co_await file_system.write_file(handle, offset, std::as_bytes(std::span(contents))));
    }
    load->completed_bytes += kRequestBytes;
  }
  co_return {};
}

/// Fractions of `kLimitBytesPerSecond`, and of the applications' rate before the crash.
struct Shares {
  double backfill = 0;
  double application = 0;
};

ClusterOptions make_options(uint32_t node_count, uint64_t window_bytes) {
  ClusterOptions options = make_test_options();
  options.node_count = node_count;
  options.shard_count = 3 * node_count;
  options.chunk_size = 128 * kMiB;  // Each file is in one shard.
  options.disk_bytes = kGiB;
  options.budget.store_bytes = 12 * kMiB;
  options.budget.client_bytes = options.budget.reply_bytes = 64 * kMiB;
  options.budget.backfill_bytes = window_bytes;
  return options;
}

/// `kPrimary` will crash, and has only one shard with data.
class LoadedCluster : public TestCluster {
 public:
  LoadedCluster(uint32_t node_count, uint64_t window_bytes)
      : TestCluster(make_options(node_count, window_bytes)) {
    add_large_file(kMainShard, kShardBytes);
    TestCluster rehearsal(get_options());
    rehearsal.crash_and_evict(kPrimary);
    receiver = rehearsal.get_latest_view().get_assignment(shard_).backup.node;
  }

  FileId add_large_file(Holders holders, uint64_t file_bytes) {
    const FileId file = add_file("", holders).id;
    const FileHandle handle = observer.open_file(file, kWritable).get();
    const Load load{.file = file,
                    .direction = Direction::kWrite,
                    .file_bytes = file_bytes,
                    .max_bytes = file_bytes};
    observer
        .start_task(run_requests(observer.get_file_system(), handle, std::make_shared<Load>(load)))
        .get();
    observer.close_file(handle).get();
    return file;
  }

  /// Returns a load on a new file whose primary is `node`, and whose backup is not involved.
  std::shared_ptr<Load> make_load(NodeId node, Direction direction,
                                  uint64_t file_bytes = kLoadFileBytes) {
    for (ShardId shard; shard.value < get_options().shard_count; ++shard.value) {
      const ShardAssignment& assignment = get_latest_view().get_assignment(shard);
      if (assignment.primary.node != node || is_involved(assignment.backup.node)) continue;
      return std::make_shared<Load>(add_large_file({node, assignment.backup.node}, file_bytes),
                                    direction, file_bytes);
    }
    abort_test(fmt::format("node {} has no shard with an uninvolved backup", node));
  }

  /// Keeps `depth` requests in flight from each of `nodes`; by default from all uninvolved ones.
  void start_load(const std::shared_ptr<Load>& load, size_t depth, std::vector<NodeId> nodes = {}) {
    loads_.push_back(load);
    if (nodes.empty()) nodes = list_uninvolved_nodes();
    std::vector<FileHandle> handles;
    const OpenOptions options{.is_writable = load->direction == Direction::kWrite};
    handles.reserve(nodes.size());
    for (const NodeId node : nodes) {
      handles.push_back(get_client(node).open_file(load->file, options).get());
    }
    for (size_t index = 0; index < depth * nodes.size(); ++index) {
      const TestClient user = get_client(nodes[index % nodes.size()]);
      workers_.push_back(user.start_task(
          run_requests(user.get_file_system(), handles[index % nodes.size()], load)));
    }
  }

  std::vector<NodeId> list_uninvolved_nodes() const {
    std::vector<NodeId> nodes = get_live_nodes();
    std::erase_if(nodes, [this](NodeId node) { return is_involved(node); });
    return nodes;
  }

  void limit_disk(NodeId node, uint64_t bytes_per_second = kLimitBytesPerSecond) {
    get_node(node).get_disk().set_faults(
        {.max_latency = 100us, .bytes_per_second = bytes_per_second});
  }

  uint64_t get_received_bytes() const {
    return get_node(receiver).get_stack().get_counters().reprotection_received_bytes;
  }

  /// Crashes `kPrimary`, measures the rates, and checks the new copy.
  Shares measure_shares() {
    run_for(2s);
    const Shares before = measure_rates();
    crash_and_evict(kPrimary);
    run_for(1s);
    const Shares during = measure_rates();
    for (const auto& load : loads_) load->max_bytes = 0;
    for (const Future<Empty>& worker : workers_) worker.get();
    restore_protection();
    EXPECT_EQ(get_latest_view().get_assignment(shard_).backup.node, receiver);
    EXPECT_TRUE(compare_copies());
    const Shares shares{during.backfill, during.application / before.application};
    fmt::print("backfill {:.3f}, applications {:.3f}\n", shares.backfill, shares.application);
    return shares;
  }

  NodeId receiver;

 private:
  bool is_involved(NodeId node) const {
    return node == kPrimary || node == kSender || node == receiver;
  }

  uint64_t sum_completed_bytes() const {
    uint64_t total_bytes = 0;
    for (const auto& load : loads_) total_bytes += load->completed_bytes;
    return total_bytes;
  }

  Shares measure_rates() {
    constexpr int kSeconds = 2;
    const uint64_t old_received_bytes = get_received_bytes();
    const uint64_t old_completed_bytes = sum_completed_bytes();
    run_for(kSeconds * 1s);
    constexpr double kLimitBytes = kSeconds * kLimitBytesPerSecond;
    return {static_cast<double>(get_received_bytes() - old_received_bytes) / kLimitBytes,
            static_cast<double>(sum_completed_bytes() - old_completed_bytes) / kLimitBytes};
  }

  const ShardId shard_ = find_shard(kMainShard);
  std::vector<std::shared_ptr<Load>> loads_;
  std::vector<Future<Empty>> workers_;
};

/// Expects both shares from `scenario`, and a lower one for backfill with each of `bugs`.
void expect_shares(const std::function<Shares()>& scenario,
                   std::initializer_list<std::string_view> bugs) {
  const Shares shares = scenario();
  EXPECT_GE(shares.backfill, kMinBackfillShare);
  EXPECT_GE(shares.application, kMinApplicationShare);
  for (const std::string_view bug : bugs) {
    EXPECT_LT(run_with_bug(bug, scenario).backfill, kMinBackfillShare) << bug;
  }
}

TEST(BackfillShareTest, ReadsSaturateTheDiskOfTheSender) {
  const auto scenario = [] {
    LoadedCluster cluster(7, 2 * kMiB);
    const auto load = cluster.make_load(kSender, Direction::kRead);
    cluster.limit_disk(kSender);
    cluster.start_load(load, 48);
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_has_no_share", "backfill_reads_queue"});
}

TEST(BackfillShareTest, WritesSaturateTheDiskOfTheReceiver) {
  const auto scenario = [] {
    LoadedCluster cluster(7, 8 * kMiB);
    const auto load = cluster.make_load(cluster.receiver, Direction::kWrite);
    cluster.limit_disk(cluster.receiver);
    cluster.start_load(load, 24);
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_has_no_share"});
}

TEST(BackfillShareTest, ReadsSaturateTheLinkOfTheSender) {
  const auto scenario = [] {
    LoadedCluster cluster(32, 8 * kMiB);
    const auto load = cluster.make_load(kSender, Direction::kRead);
    cluster.get_network().limit_links(kLimitBytesPerSecond);
    cluster.start_load(load, 2);
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_has_no_share", "backfill_uses_one_connection"});
}

TEST(BackfillShareTest, ReadsSaturateTheLinkOfTheReceiver) {
  const auto scenario = [] {
    LoadedCluster cluster(32, 8 * kMiB);
    std::vector<std::shared_ptr<Load>> loads;
    for (const NodeId node : cluster.list_uninvolved_nodes()) {
      // The backups of the observer's shards are all involved.
      if (node != kObserver) loads.push_back(cluster.make_load(node, Direction::kRead, kMiB));
    }
    cluster.get_network().limit_links(kLimitBytesPerSecond);
    for (const auto& load : loads) cluster.start_load(load, 2, {cluster.receiver});
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_uses_one_connection"});
}

TEST(BackfillShareTest, LightlyLoadedSenderAdoptsTheShareOfItsReceiver) {
  const auto scenario = [] {
    LoadedCluster cluster(7, 8 * kMiB);
    const auto load = cluster.make_load(cluster.receiver, Direction::kWrite);
    const auto light_load = cluster.make_load(kSender, Direction::kRead, kMiB);
    cluster.limit_disk(cluster.receiver);
    cluster.start_load(load, 24);
    cluster.get_network().set_link_faults(kSender, {.extra_latency = 40ms});
    cluster.start_load(light_load, 1, {kObserver});
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_ignores_receiver_load"});
}

TEST(BackfillShareTest, LightLoadLeavesTheShareOfAnEarlierPeak) {
  const auto scenario = [] {
    LoadedCluster cluster(7, 8 * kMiB);
    cluster.limit_disk(kSender, 3 * kLimitBytesPerSecond);
    const auto peak_load = cluster.make_load(kSender, Direction::kRead);
    const auto light_load = cluster.make_load(kSender, Direction::kRead, kMiB);
    cluster.start_load(peak_load, 8);
    cluster.run_for(3s);
    peak_load->max_bytes = 0;
    cluster.get_network().set_link_faults(kSender, {.extra_latency = 40ms});
    cluster.start_load(light_load, 1, {kObserver});
    return cluster.measure_shares();
  };
  expect_shares(scenario, {"backfill_ignores_peak_rate"});
}

TEST(BackfillShareTest, ReceiverLimitsAnIdleSender) {
  const auto scenario = [] {
    LoadedCluster cluster(7, 8 * kMiB);
    cluster.limit_disk(cluster.receiver, kLimitBytesPerSecond / 2);
    const auto load = cluster.make_load(cluster.receiver, Direction::kWrite);
    cluster.start_load(load, 8);
    return cluster.measure_shares().application;
  };
  EXPECT_GE(scenario(), kMinApplicationShare);
  EXPECT_LT(run_with_bug("backfill_receiver_never_yields", scenario), kMinApplicationShare);
}

TEST(BackfillRuleTest, DataThatTheStreamCarriesIsNotSentAgain) {
  const auto count_received_bytes = [] {
    LoadedCluster cluster(7, 2 * kMiB);
    cluster.filter_requests<Backfill>(kSender, FrameAction::kDrop);
    cluster.crash_and_evict(kPrimary);
    const Holders holders{kSender, cluster.receiver};
    cluster.add_large_file(holders, kShardBytes);
    cluster.restore_protection();
    EXPECT_TRUE(cluster.compare_copies());
    return cluster.get_received_bytes();
  };
  EXPECT_LT(count_received_bytes(), kShardBytes + kMiB);
  EXPECT_GT(run_with_bug("backfill_repeats_stream", count_received_bytes), 2 * kShardBytes);
}

TEST(BackfillRuleTest, LostPageIsRepeatedAfterLaterOnesHaveArrived) {
  const auto are_copies_equal = [] {
    LoadedCluster cluster(7, 8 * kMiB);
    int page_count = 0;
    cluster.get_network().set_frame_filter([&](const FrameSummary& frame) {
      const bool is_page = frame.message_type == get_message_type<Backfill>() && !frame.is_reply;
      return is_page && ++page_count % 10 == 0 ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    cluster.crash_and_evict(kPrimary);
    cluster.restore_protection();
    return static_cast<bool>(cluster.compare_copies());
  };
  EXPECT_TRUE(are_copies_equal());
  EXPECT_FALSE(run_with_bug("failed_page_forgotten", are_copies_equal));
}

}  // namespace
}  // namespace mayfly
