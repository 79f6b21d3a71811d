#include "fs/prefetch/prefetcher.h"

#include <random>
#include <ranges>

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "metadata/namespace/listings.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kScanFileSize = 12 * kBlockSize - 100;
constexpr std::array<ByteRange, 2> kScanRanges = {{{0, 4096}, {100'272, 148'272}}};
constexpr int kReaderId = 10;

ClusterOptions make_prefetch_options() {
  ClusterOptions options = make_test_options();
  options.chunk_size = kMiB;
  options.budget.store_bytes = 256 * kMiB;
  options.budget.readahead_bytes = 4 * kMiB;
  options.budget.block_cache_bytes = 16 * kMiB;
  return options;
}

/// A directory of numbered files, which a process on `kClient` reads.
struct ScanCluster : TestCluster {
  explicit ScanCluster(size_t file_count, const ClusterOptions& options = make_prefetch_options())
      : TestCluster(options), contents(file_count) {
    for (size_t index = 0; index < file_count; ++index) rewrite_file(index);
    run_briefly();
    take_requests();
  }

  static EntryName get_name(size_t index) { return {kRootDirectory, fmt::format("p{:03}", index)}; }

  void rewrite_file(size_t index) {
    contents[index] = make_contents(kScanFileSize, ++write_count);
    observer.store_file(get_name(index), contents[index]).get();
  }

  /// Returns whether the header and the slab have their current contents.
  bool read_slab(size_t index) {
    const FileId file =
        reader.call(&FileSystem::look_up_for_opening, kRootDirectory, get_name(index).name)
            .get()
            .id;
    const FileHandle handle = reader.open_file(file).get();
    const bool is_right = std::ranges::all_of(kScanRanges, [&](ByteRange range) {
      return reader.read_file(handle, range.begin, range.get_length()).get() ==
             contents[index].substr(range.begin, range.get_length());
    });
    reader.close_file(handle).get();
    return is_right;
  }

  void read_slabs(size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      EXPECT_TRUE(read_slab(index)) << index;
      run_briefly();
    }
  }

  size_t count_read_requests() {
    const std::vector<FrameSummary> requests = take_requests();
    return count_requests<LookUp>(requests) + count_requests<ReadData>(requests) +
           count_requests<RequestBatch>(requests);
  }

  /// Appends the hits of one slab to `log`, and reads it whenever that asks for the doorbell.
  size_t log_hits(AccessLog& log, size_t index) {
    const FileId file = observer.look_up(get_name(index)).get().id;
    size_t doorbell_count = 0;
    for (const ByteRange range : kScanRanges) {
      if (!log.append_read(file, range.begin, range.get_length())) continue;
      ++doorbell_count;
      run_on_reader([](Prefetcher& prefetcher) { prefetcher.read_log(kReaderId); });
    }
    return doorbell_count;
  }

  void run_on_reader(std::function<void(Prefetcher&)> function) {
    SimulatedNode& node = get_node(kClient);
    node.get_executor().post([&] { function(node.get_stack().get_prefetcher()); });
    run_briefly();
  }

  TrafficCounters get_counters() { return get_node(kClient).get_stack().get_counters(); }

  const TestClient reader = client.with_process(kReaderId);
  std::vector<std::string> contents;
  uint64_t write_count = 0;
};

TEST(PrefetcherTest, ScanWaitsForNoRequestAfterItsThirdFile) {
  ScanCluster cluster(40);
  cluster.read_slabs(0, 3);
  for (size_t index = 3; index < 40; ++index) {
    cluster.filter_requests<LookUp>(kClient, FrameAction::kHold);
    cluster.filter_requests<ReadData>(kClient, FrameAction::kHold);
    cluster.filter_requests<RequestBatch>(kClient, FrameAction::kHold);
    const TimePoint start_time = cluster.get_simulation().get_time();
    ASSERT_TRUE(cluster.read_slab(index));
    ASSERT_LT(cluster.get_simulation().get_time() - start_time, 10ms) << index;
    cluster.release_frames();
    cluster.run_briefly();
  }
  EXPECT_EQ(cluster.get_counters().prefetch_hits, 37);
}

TEST(PrefetcherTest, ReaderSharesASlowPrefetchOfDataThatTheLookupLacks) {
  ClusterOptions options = make_prefetch_options();
  options.chunk_size = 4 * kBlockSize;  // The slab is in two later chunks.
  ScanCluster cluster(4, options);
  cluster.read_slabs(0, 2);
  const FileId third_file = cluster.client.look_up(ScanCluster::get_name(2)).get().id;
  const FileHandle third_handle = cluster.reader.open_file(third_file).get();
  for (const ByteRange range : kScanRanges)
    cluster.client.read_file(third_handle, range.begin, range.get_length()).get();
  for (const NodeId node : cluster.get_live_nodes())
    cluster.filter_replies<ReadData>(node, FrameAction::kHold);
  cluster.take_requests();
  cluster.reader.read_file(third_handle, 0, kScanRanges[0].end).get();
  cluster.run_briefly();
  ASSERT_GT(count_requests<ReadData>(cluster.take_requests()), 0);

  const FileId file = cluster.client.look_up(ScanCluster::get_name(3)).get().id;
  const ByteRange slab = kScanRanges[1];
  const auto read =
      cluster.reader.read_file(cluster.reader.open_file(file).get(), slab.begin, slab.get_length());
  cluster.run_for(60ms);
  EXPECT_EQ(count_requests<ReadData>(cluster.take_requests()), 0);
  cluster.release_frames();
  EXPECT_TRUE(read.get() == cluster.contents[3].substr(slab.begin, slab.get_length()));
}

TEST(PrefetcherTest, ScanSendsFewerRequestsThanItHasFiles) {
  ScanCluster cluster(120);
  cluster.read_slabs(0, 120);
  EXPECT_LT(cluster.count_read_requests(), 120);
}

TEST(PrefetcherTest, LoggedHitsAdvanceTheWindowWithFewDoorbells) {
  ScanCluster cluster(200);
  AccessLog log{};
  cluster.run_on_reader([&](Prefetcher& prefetcher) { prefetcher.add_log(kReaderId, log); });
  cluster.read_slabs(0, 3);
  size_t doorbell_count = 0;
  for (size_t index = 3; index < 200; ++index) doorbell_count += cluster.log_hits(log, index);
  EXPECT_GT(cluster.get_counters().prefetch_hits, 170);
  EXPECT_LT(doorbell_count, 200 / 3);

  const auto count_doorbells_of_pass = [&] {
    size_t count = 0;
    for (size_t index = 150; index < 200; ++index) count += cluster.log_hits(log, index);
    return count;
  };
  for (int pass = 0; pass < 8; ++pass) count_doorbells_of_pass();
  EXPECT_EQ(count_doorbells_of_pass(), 0) << "everything is cached";
}

TEST(PrefetcherTest, ArbitraryLogEntriesAreHarmless) {
  ScanCluster cluster(8);
  AccessLog log{};
  cluster.run_on_reader([&](Prefetcher& prefetcher) { prefetcher.add_log(kReaderId, log); });
  cluster.read_slabs(0, 4);
  const FileId file = cluster.client.look_up(ScanCluster::get_name(1)).get().id;
  const std::array<uint64_t, 6> values = {0, 1, file.value, kScanFileSize, INT64_MAX, UINT64_MAX};
  for (const uint64_t id : values) {
    for (const uint64_t offset : values) {
      for (const uint64_t length : values) log.append_read({id}, offset, length);
    }
    cluster.run_on_reader([](Prefetcher& prefetcher) { prefetcher.read_log(kReaderId); });
  }
  cluster.read_slabs(0, 8);
}

TEST(PrefetcherTest, PrefetchedFilesDoNotDisplaceAHotFile) {
  ClusterOptions options = make_prefetch_options();
  options.budget.block_cache_bytes = 2 * kMiB;
  ScanCluster cluster(50, options);
  const FileHandle hot =
      cluster.reader.open_file(cluster.add_file(make_contents(100'000)).id).get();
  for (int count = 0; count < 2; ++count) cluster.reader.read_file(hot).get();
  cluster.read_slabs(0, 40);  // 1.6 times the table.
  cluster.take_requests();
  cluster.reader.read_file(hot).get();
  EXPECT_EQ(cluster.count_read_requests(), 0);
}

/// Returns whether a reader always gets the current contents, while the files ahead of it are
/// rewritten and exchanged and a node fails.
bool scan_beside_changes(uint64_t seed) {
  constexpr size_t kFileCount = 24;
  ClusterOptions options = make_prefetch_options();
  options.chunk_size = 4 * kBlockSize << seed % 3;
  ScanCluster cluster(kFileCount, options);
  std::mt19937_64 random(seed);
  const size_t fault_step = 4 + random() % kFileCount;
  const EntryName temporary{kRootDirectory, "temporary"};
  for (size_t step = 0; step < 2 * kFileCount; ++step) {
    if (!cluster.read_slab(step % kFileCount)) return false;
    if (step == fault_step)
      seed % 2 == 0 ? cluster.crash_and_evict(kPrimary) : cluster.pause_and_evict(kClient);
    if (step == fault_step && seed % 2 != 0) cluster.rejoin_node(kClient);
    const size_t index = (step + 1 + random() % 6) % kFileCount;
    const size_t other = (index + 1) % kFileCount;
    if (const uint64_t action = random() % 4; action == 0) {
      cluster.rewrite_file(index);
    } else if (action == 1) {
      cluster.observer.rename_entry(ScanCluster::get_name(index), temporary).get();
      cluster.observer.rename_entry(ScanCluster::get_name(other), ScanCluster::get_name(index))
          .get();
      cluster.observer.rename_entry(temporary, ScanCluster::get_name(other)).get();
      std::swap(cluster.contents[index], cluster.contents[other]);
    } else if (action == 2) {
      cluster.observer.unlink_file(ScanCluster::get_name(index)).get();
      cluster.rewrite_file(index);
    }
  }
  return cluster.get_counters().prefetch_hits > kFileCount / 2;
}

TEST(PrefetcherTest, ScanBesideWritersRenamesAndFailuresReadsCurrentContents) {
  for (uint64_t seed = 0; seed < 12; ++seed) EXPECT_TRUE(scan_beside_changes(seed)) << seed;
}

TEST(PrefetcherTest, SmallFilesOfTheNextDirectoryArriveWithItsListing) {
  constexpr size_t kFileCount = 30;
  ScanCluster cluster(0);
  const auto read_new_directory = [&](size_t read_count) {
    const FileId directory = cluster.add_directory().id;
    const auto get_name = [](size_t index) {
      return fmt::format("{:x}", index * 0x9e3779b1U % 997);
    };
    for (size_t index = 0; index < kFileCount; ++index)
      cluster.observer.store_file({directory, get_name(index)}, get_name(index)).get();
    cluster.run_briefly();
    cluster.take_requests();
    for (size_t index = 0; index < read_count; ++index) {
      const std::string name = get_name(index * index * index % 29 + index / 29 * 29);
      const FileId file =
          cluster.reader.call(&FileSystem::look_up_for_reading, directory, name).get().id;
      const FileHandle handle = cluster.reader.open_file(file).get();
      EXPECT_EQ(cluster.reader.read_file(handle).get(), name);
      cluster.reader.close_file(handle).get();
      cluster.run_briefly();
    }
    return cluster.take_requests();
  };
  read_new_directory(kFileCount);
  const std::vector<FrameSummary> requests = read_new_directory(kFileCount);
  EXPECT_LE(count_requests<LookUp>(requests), 1);
  EXPECT_EQ(count_requests<RequestBatch>(requests) + count_requests<ReadData>(requests), 0);
  // A process that takes one file from each directory fetches only one directory in vain.
  EXPECT_GT(count_requests<ListShards>(read_new_directory(1)), 0);
  EXPECT_EQ(count_requests<ListShards>(read_new_directory(1)), 0);
}

TEST(PrefetcherTest, PrefetchThatAWriteOvertakesIsDiscarded) {
  const auto reads_new_contents = [] {
    ScanCluster cluster(8);
    for (size_t index = 0; index < 8; ++index)
      cluster.client.look_up(ScanCluster::get_name(index)).get();
    cluster.read_slabs(0, 2);
    for (const NodeId node : cluster.get_live_nodes())
      cluster.filter_replies<RequestBatch>(node, FrameAction::kHold);
    cluster.read_slabs(2, 3);
    for (size_t index = 3; index < 8; ++index) {
      cluster.rewrite_file(index);
      cluster.run_briefly();
      cluster.client.look_up(ScanCluster::get_name(index)).get();
    }
    cluster.release_frames();
    cluster.run_briefly();
    return std::ranges::all_of(std::views::iota(3, 8),
                               [&](size_t index) { return cluster.read_slab(index); });
  };
  EXPECT_TRUE(reads_new_contents());
  EXPECT_FALSE(run_with_bug("trimmed_data_reads_as_hole", reads_new_contents));
}

}  // namespace
}  // namespace mayfly
