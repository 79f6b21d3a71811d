#include "fs/cache/relay_reads.h"

#include <cmath>
#include <numbers>
#include <numeric>
#include <random>
#include <ranges>

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/cache/block_cache.h"

namespace mayfly {
namespace {

constexpr uint64_t kRelayLinkBytesPerSecond = 300'000'000 / 8;

ClusterOptions make_relay_options(uint32_t node_count) {
  ClusterOptions options{.node_count = node_count, .shard_count = 4 * node_count};
  options.chunk_size = 4 * kMiB;
  options.budget.store_bytes = 256 * kMiB;
  options.budget.client_bytes = options.budget.reply_bytes = 8 * kMiB;
  options.budget.readahead_bytes = 6 * kMiB;
  options.budget.block_cache_bytes = 8 * kMiB;
  return options;
}

/// All processes of all nodes read the same files in the same order.
struct HotScan {
  uint32_t node_count = 32;
  uint32_t process_count = 1;  ///< On each node.
  std::vector<uint64_t> file_sizes;
  uint64_t slab_size = 0;  ///< Each process reads one slab of each file, or with 0 all of it.
};

struct HotScanResult {
  double busiest_ratio = 0;  ///< The most bytes that a node has sent, over the mean.
  uint64_t max_sent_bytes = 0;
  uint64_t mean_sent_bytes = 0;
  Duration duration{};
  size_t relay_request_count = 0;
};

EntryName make_hot_name(size_t index) { return {kRootDirectory, fmt::format("p{:03}", index)}; }

Task<Status> check_file_range(FileSystem& file_system, FileHandle handle,
                              const std::string& contents, ByteRange range) {
  for (uint64_t offset = range.begin; offset < range.end; offset += kMaxIoSize) {
    std::string bytes(std::min(kMaxIoSize, range.end - offset), '\0');
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await file_system.read_file(handle, offset, bytes.size()));
    copy_blocks(result.blocks, offset, std::as_writable_bytes(std::span(bytes)));
    if (result.length != bytes.size() || contents.compare(offset, bytes.size(), bytes) != 0)
      co_return make_error(EILSEQ, "wrong bytes at offset {}", offset);
  }
  co_return {};
}

Task<Status> read_hot_files(FileSystem& file_system, const std::vector<std::string>& contents,
                            uint64_t slab_size, uint32_t rank) {
  for (size_t index = 0; index < contents.size(); ++index) {
    const EntryName name = make_hot_name(index);
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await file_system.look_up_for_reading(name.directory, name.name));
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await file_system.open_file(file.id, {}));
    const FileHandle handle = opened.handle;
    const uint64_t length = slab_size == 0 ? file.size : std::min(slab_size, file.size);
    const uint64_t offset = rank % (file.size / length) * length;
    CO_RETURN_IF_ERROR(
        co_await check_file_range(file_system, handle, contents[index], {offset, offset + length}));
    CO_RETURN_IF_ERROR(co_await file_system.close_file(handle));
  }
  co_return {};
}

struct HotScanCluster : TestCluster {
  explicit HotScanCluster(HotScan scan_options, const ClusterOptions& options)
      : TestCluster(options), scan(std::move(scan_options)) {
    for (const uint64_t size : scan.file_sizes) {
      const auto index = static_cast<uint32_t>(contents.size());
      contents.push_back(make_contents(size, index));
      get_client({index * 7 % scan.node_count})
          .store_file(make_hot_name(index), contents.back())
          .get();
    }
    run_briefly();
    get_network().limit_links(kRelayLinkBytesPerSecond);
    take_requests();
  }
  explicit HotScanCluster(const HotScan& scan_options)
      : HotScanCluster(scan_options, make_relay_options(scan_options.node_count)) {}

  std::vector<uint64_t> get_sent_bytes() {
    std::vector<uint64_t> sent_bytes;
    for (const NodeId node : get_live_nodes())
      sent_bytes.push_back(get_node(node).get_endpoint().get_traffic().sent_bytes);
    return sent_bytes;
  }

  std::vector<Future<Empty>> start_readers() {
    std::vector<Future<Empty>> readers;
    for (uint32_t rank = 0; rank < scan.node_count * scan.process_count; ++rank) {
      const TestClient reader =
          get_client({rank / scan.process_count}).with_process(static_cast<int>(rank) + 1);
      readers.push_back(reader.start_task(
          read_hot_files(reader.get_file_system(), contents, scan.slab_size, rank)));
    }
    return readers;
  }

  HotScanResult run_scan() {
    const std::vector<uint64_t> sent_before = get_sent_bytes();
    const TimePoint start_time = get_simulation().get_time();
    for (const Future<Empty>& reader : start_readers()) reader.get();
    std::vector<uint64_t> sent = get_sent_bytes();
    std::ranges::transform(sent, sent_before, sent.begin(), std::minus());
    const uint64_t mean = std::reduce(sent.begin(), sent.end()) / sent.size();
    return {static_cast<double>(std::ranges::max(sent)) / static_cast<double>(mean),
            std::ranges::max(sent), mean, get_simulation().get_time() - start_time,
            count_requests<ReadRelayedData>(take_requests())};
  }

  const HotScan scan;
  std::vector<std::string> contents;
};

/// Returns sizes with a Pareto distribution of shape 2, whose mean is about `mean_size`.
std::vector<uint64_t> make_file_sizes(size_t count, uint64_t mean_size) {
  std::vector<uint64_t> sizes;
  for (size_t index = 0; index < count; ++index) {
    const double quantile = std::fmod(static_cast<double>(index) * std::numbers::phi, 1);
    sizes.push_back(
        static_cast<uint64_t>(static_cast<double>(mean_size) / 2 / std::sqrt(1 - quantile)));
  }
  return sizes;
}

TEST(RelayReadsTest, NodesSendEquallyWhileTheHotFileChanges) {
  const auto scenario = [] {
    return HotScanCluster({64, 8, make_file_sizes(24, 400'000), 64'000}).run_scan().busiest_ratio;
  };
  EXPECT_LE(scenario(), 2);
  EXPECT_GT(run_with_bug("hot_files_not_relayed", scenario), 3);
}

TEST(RelayReadsTest, NoNodeSendsMuchOfOneLargeFile) {
  constexpr uint64_t kSize = 6 * kMiB + 1;
  const auto scenario = [] { return HotScanCluster({32, 2, {kSize}}).run_scan().max_sent_bytes; };
  EXPECT_LE(scenario(), 4 * kSize);
  EXPECT_GT(run_with_bug("hot_files_not_relayed", scenario), 8 * kSize);
}

TEST(RelayReadsTest, LookupsOfAHotFileStopBringingItsData) {
  constexpr uint64_t kSize = 4 * kBlockSize;
  const auto scenario = [] { return HotScanCluster({48, 1, {kSize}}).run_scan().max_sent_bytes; };
  EXPECT_LE(scenario(), 12 * kSize);
  EXPECT_GT(run_with_bug("hot_files_not_relayed", scenario), 40 * kSize);
}

TEST(RelayReadsTest, NodeWhoseProcessesReadWholeRegionsFetchesThemAtOnce) {
  const auto scenario = [] {
    return HotScanCluster({12, 16, make_file_sizes(48, 300'000), 48'000})
        .run_scan()
        .relay_request_count;
  };
  EXPECT_LT(3 * scenario(), 2 * run_with_bug("hot_slabs_fetched_singly", scenario));
}

TEST(RelayReadsTest, SparseSlabsFetchNoWholeRegions) {
  constexpr uint64_t kFileCount = 32;
  HotScanCluster cluster({12, 2, std::vector<uint64_t>(kFileCount, 512 * kKiB), kBlockSize});
  EXPECT_LT(cluster.run_scan().mean_sent_bytes, kFileCount * 4 * kBlockSize);
}

TEST(RelayReadsTest, DisjointSlabsNeedNoRelay) {
  HotScanCluster cluster({16, 1, {64 * kBlockSize}, 4 * kBlockSize});
  EXPECT_EQ(cluster.run_scan().relay_request_count, 0);
}

TEST(RelayReadsTest, RelaysSendNoHoles) {
  constexpr uint64_t kSize = 2 * kMiB + 5;
  HotScanCluster cluster({16, 1, {0}});
  const FileId file = cluster.observer.look_up(make_hot_name(0)).get().id;
  const FileHandle writer = cluster.observer.open_file(file, kWritable).get();
  std::string expected_contents(kSize, '\0');
  for (const uint64_t offset : {kBlockSize - 1, kMiB, kSize - 1}) {
    cluster.observer.write_file(writer, offset, "x").get();
    expected_contents[offset] = 'x';
  }
  cluster.observer.close_file(writer).get();
  const std::vector<uint64_t> sent_before = cluster.get_sent_bytes();
  for (const NodeId node : cluster.get_live_nodes())
    EXPECT_TRUE(cluster.get_client(node).load_file(make_hot_name(0)).get() == expected_contents);
  EXPECT_GT(count_requests<ReadRelayedData>(cluster.take_requests()), 0);
  const std::vector<uint64_t> sent_after = cluster.get_sent_bytes();
  EXPECT_LT(std::reduce(sent_after.begin(), sent_after.end()) -
                std::reduce(sent_before.begin(), sent_before.end()),
            kSize);
}

TEST(RelayReadsTest, RarelySharedFileNeedsNoPlan) {
  HotScanCluster cluster({16, 1, {kMiB}});
  for (const uint32_t rank : {5, 6})
    EXPECT_TRUE(cluster.get_client({rank}).load_file(make_hot_name(0)).get() ==
                cluster.contents[0]);
  EXPECT_EQ(count_requests<ReadHotData>(cluster.take_requests()), 0);
}

/// One file that `relay` has read last, and that `reader` and `next_reader` have opened.
struct RelayedFileCluster : HotScanCluster {
  static constexpr uint64_t kSize = 512 * kKiB;

  RelayedFileCluster() : HotScanCluster({12, 1, {kSize}}) {
    file = observer.look_up(make_hot_name(0)).get().id;
    const ShardAssignment& holders = get_latest_view().get_assignment(get_inode_shard(file));
    std::vector<NodeId> nodes = get_live_nodes();
    std::erase_if(nodes, [&](NodeId node) {
      return node == kObserver || node == holders.primary.node || node == holders.backup.node;
    });
    for (const NodeId node : nodes) handles[node] = get_client(node).open_file(file).get();
    std::tie(relay, reader, next_reader) = std::tuple(nodes[5], nodes[6], nodes[7]);
    for (const NodeId node : {nodes[4], relay}) EXPECT_TRUE(start_read(node).get() == contents[0]);
    take_requests();
  }

  Future<std::string> start_read(NodeId node) { return get_client(node).read_file(handles[node]); }

  int request_blocks(NodeId node, uint64_t sequence) {
    const ReadRelayedData request{{file, 0, kSize}, version, sequence};
    return observer.start_task(get_node(kObserver).get_endpoint().call(node, request)).get_code();
  }

  FileId file;
  uint64_t version = observer.look_up(make_hot_name(0)).get().version;
  std::map<NodeId, FileHandle> handles;
  NodeId relay;
  NodeId reader;
  NodeId next_reader;
};

TEST(RelayReadsTest, LaterReaderGetsItsDataFromTheRelay) {
  RelayedFileCluster cluster;
  EXPECT_TRUE(cluster.start_read(cluster.reader).get() == cluster.contents[0]);
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_GT(count_requests<ReadRelayedData>(requests), 0);
  EXPECT_EQ(count_requests<ReadData>(requests), 0);
}

TEST(RelayReadsTest, BitFlipInTheTableFailsTheChecksumOfARelayedBlock) {
  constexpr uint64_t kSize = 3 * kBlockSize + 5;
  TestCluster cluster;
  std::vector<std::byte> region(kMiB);
  BlockCache cache(region, 0);
  Attributes file;
  file.id = FileId{7};
  file.size = kSize;
  // The first block has two buffers, and each later one has one.
  const std::string contents = make_contents(kSize);
  const std::span<const std::byte> bytes = std::as_bytes(std::span(contents));
  BlockList written_blocks = make_blocks(0, bytes.first(100));
  append_blocks(written_blocks, make_blocks(100, bytes.subspan(100)));
  cache.insert_first_blocks(file, kSize, written_blocks);
  const auto count_intact_blocks = [&]() -> Task<Result<size_t>> {
    BlockList blocks;
    const FileRange range{file.id, 0, kSize};
    co_await cache.copy_checksummed_blocks(range, file.version, blocks);
    co_return static_cast<size_t>(std::ranges::count_if(
        blocks, [](const Block& block) { return verify_blocks({&block, 1}); }));
  };
  EXPECT_EQ(cluster.client.start_task(count_intact_blocks()).get(), 4);
  const std::span<std::byte> memory = BlockTable(region).get_block_memory();
  for (size_t offset = 0; offset < memory.size(); offset += kBlockSize)
    memory[offset] ^= std::byte{1};
  EXPECT_EQ(cluster.client.start_task(count_intact_blocks()).get(), 0);
}

TEST(RelayReadsTest, ReadersOutlastAPausedOrCrashedRelay) {
  for (const bool is_crashed : {false, true}) {
    RelayedFileCluster cluster;
    is_crashed ? cluster.crash_node(cluster.relay) : cluster.pause_node(cluster.relay);
    const std::array reads = {cluster.start_read(cluster.reader),
                              cluster.start_read(cluster.next_reader)};
    for (const Future<std::string>& read : reads) EXPECT_TRUE(read.get() == cluster.contents[0]);
    EXPECT_TRUE(std::ranges::any_of(cluster.take_requests(), [&](const FrameSummary& request) {
      return request.message_type == get_message_type<ReadRelayedData>() &&
             request.destination == cluster.relay;
    }));
  }
}

TEST(RelayReadsTest, RelayWaitsOnlyForAnEarlierFetch) {
  const auto scenario = [](uint64_t sequence) {
    RelayedFileCluster cluster;
    cluster.filter_replies<ReadRelayedData>(cluster.relay, FrameAction::kHold);
    const Future<std::string> read = cluster.start_read(cluster.reader);
    cluster.run_briefly();
    return cluster.request_blocks(cluster.reader, sequence);
  };
  EXPECT_EQ(scenario(UINT64_MAX), EAGAIN);
  EXPECT_EQ(scenario(1), ENOENT);
  EXPECT_EQ(run_with_bug("relay_waits_for_later_reader", [&] { return scenario(1); }), EAGAIN);
}

TEST(RelayReadsTest, DelayedReplyDoesNotHideALaterWrite) {
  const auto scenario = [] {
    RelayedFileCluster cluster;
    cluster.filter_replies<ReadRelayedData>(cluster.relay, FrameAction::kHold);
    const Future<std::string> read = cluster.start_read(cluster.reader);
    cluster.run_briefly();
    cluster.observer.store_file(make_hot_name(0), "new").get();
    cluster.run_briefly();
    cluster.get_client(cluster.reader).look_up(make_hot_name(0)).get();
    cluster.release_frames();
    read.get();
    return cluster.get_client(cluster.reader).load_file(make_hot_name(0)).get().starts_with("new");
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("relay_caches_old_version", scenario));
}

/// In each round all nodes read a file whose bytes are the number of its last write, while a node
/// or the network may fail and the next write may begin. Returns the number of outdated results.
size_t count_stale_reads(uint32_t seed, size_t& relay_request_count) {
  constexpr uint32_t kNodeCount = 12;
  constexpr char kRoundCount = 6;
  std::mt19937 random(seed);
  ClusterOptions options = make_relay_options(kNodeCount);
  options.is_partitioned = seed % 2 == 0;
  options.chunk_size = seed % 3 == 0 ? 256 * kKiB : 4 * kMiB;
  options.budget.block_cache_bytes = seed % 4 == 0 ? 512 * kKiB : 4 * kMiB;
  options.budget.reply_bytes = seed % 5 == 0 ? 2 * kBlockSize : 4 * kMiB;
  TestCluster cluster(options);
  cluster.get_network().limit_links(kRelayLinkBytesPerSecond);
  const EntryName name = make_hot_name(0);
  const size_t size = 200'000 + random() % 800'000;
  cluster.observer.store_file(name, std::string(size, 1)).get();
  size_t stale_count = 0;
  for (char round = 1; round <= kRoundCount; ++round) {
    cluster.run_briefly();
    const NodeId victim{1 + static_cast<uint32_t>(random() % (kNodeCount - 1))};
    std::map<NodeId, Future<std::string>> reads;
    for (const NodeId node : cluster.get_live_nodes()) {
      reads.emplace(node, cluster.get_client(node).load_file(name, random() % 2 * (size / 3)));
      cluster.run_for(random() % 3 * 2ms);
    }
    const uint32_t fault = random() % 4;
    if (fault == 0) cluster.pause_node(victim);
    if (fault == 1) cluster.crash_node(victim, random() % 2 == 0);
    if (fault == 1) reads.erase(victim);
    if (fault == 2) {
      cluster.get_network().set_conditions(
          {.loss_probability = 0.02, .duplicate_probability = 0.05, .reorder_probability = 0.02});
    }
    cluster.run_for(random() % 2 == 0 ? random() % 100 * 1ms : random() % 4 * 1s);
    cluster.observer.store_file(name, std::string(size, static_cast<char>(round + 1))).get();
    if (fault == 0) cluster.resume_node(victim);
    // Another process of each node learns the new version while fetches are still in flight.
    for (const NodeId node : cluster.get_live_nodes())
      std::ignore = cluster.get_client(node).look_up(name);
    for (const auto& [node, read] : reads) stale_count += std::ranges::min(read.get()) < round;
    cluster.get_network().set_conditions({});
    if (fault == 1) cluster.restart_node(victim);
    cluster.restore_protection();
  }
  relay_request_count += count_requests<ReadRelayedData>(cluster.take_requests());
  return stale_count;
}

TEST(RelayReadsTest, FaultsAndWritersNeverGiveStaleBytes) {
  constexpr uint32_t kSeedCount = 20;
  size_t relay_request_count = 0;
  for (uint32_t seed = 0; seed < kSeedCount; ++seed)
    EXPECT_EQ(count_stale_reads(seed, relay_request_count), 0) << "seed " << seed;
  EXPECT_GT(relay_request_count, 10 * kSeedCount);
  EXPECT_TRUE(run_with_bug("relay_caches_old_version", [&] {
    return std::ranges::any_of(std::views::iota(0U, 3 * kSeedCount), [&](uint32_t seed) {
      return count_stale_reads(seed, relay_request_count) > 0;
    });
  }));
}

}  // namespace
}  // namespace mayfly
