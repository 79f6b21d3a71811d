// Detection of disk faults, and what applications see of them.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr size_t kFileSize = 256 * kKiB;
constexpr NodeId kFaultyNode = kPrimary;
constexpr DiskFaults kFastDisk{.min_latency = 200us, .max_latency = 400us};

ClusterOptions make_spilling_options() {
  ClusterOptions options = make_test_options();
  options.shard_count = 60;
  options.budget.store_bytes = 2 * kMiB;
  options.disk_bytes = 40 * kMiB;
  options.rebalances = true;
  return options;
}

/// A store that is 15% full, with most of its data on the disks.
struct SpilledStore {
  explicit SpilledStore(ClusterOptions options = make_spilling_options())
      : cluster(std::move(options)) {
    for (const NodeId node : cluster.get_live_nodes()) set_faults(node, kFastDisk);
    EXPECT_EQ(add_files(48), 0);
  }

  const View& get_view() const { return cluster.get_latest_view(); }
  void set_faults(NodeId node, const DiskFaults& faults) const {
    cluster.get_node(node).get_disk().set_faults(faults);
  }

  /// Writes on all nodes in turn. Returns the first error code.
  int add_files(size_t count) {
    for (; count > 0; --count) {
      const EntryName name{kRootDirectory, fmt::format("file{}", names.size())};
      const TimePoint start_time = cluster.get_simulation().get_time();
      const int code = cluster.get_client({static_cast<uint32_t>(names.size() % 5)})
                           .store_file(name, make_contents(kFileSize, names.size()))
                           .get_code();
      if (code != 0) return code;
      max_latency = std::max(max_latency, cluster.get_simulation().get_time() - start_time);
      names.push_back(name);
    }
    return 0;
  }

  size_t count_unreadable_files(NodeId reader) {
    size_t count = 0;
    for (size_t index = 0; index < names.size(); ++index) {
      const Future<std::string> contents = cluster.get_client(reader).load_file(names[index]);
      if (contents.get_code() != 0) {
        ++count;
      } else {
        EXPECT_TRUE(contents.get() == make_contents(kFileSize, index)) << names[index].name;
      }
    }
    return count;
  }

  bool wait_for_retirement(bool is_retired, Duration timeout) {
    return cluster.get_simulation().run_until(
        [&] { return get_view().is_retired(kFaultyNode) == is_retired; }, timeout);
  }

  TestCluster cluster;
  std::vector<EntryName> names;
  Duration max_latency{};
};

struct FaultCase {
  std::string name;
  DiskFaults faults;
};

class DiskFaultTest : public testing::TestWithParam<FaultCase> {};

TEST_P(DiskFaultTest, WritersGoOnAndALaterCrashLosesNothing) {
  SpilledStore store;
  store.set_faults(kFaultyNode, GetParam().faults);
  ASSERT_EQ(store.add_files(150), 0);
  EXPECT_LT(store.max_latency, 10s);
  store.cluster.restore_protection();
  EXPECT_EQ(store.get_view().get_eviction_count(), 0);
  const bool is_full = GetParam().faults.available_bytes == 0;
  EXPECT_EQ(store.get_view().is_retired(kFaultyNode), !is_full);
  EXPECT_EQ(store.get_view().get_storage_member_count(), is_full ? 5 : 4);
  store.cluster.crash_and_evict(kBackup);
  EXPECT_EQ(store.count_unreadable_files(kFaultyNode), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, DiskFaultTest,
    testing::Values(FaultCase{"Failed",
                              {.read_error_probability = 1, .write_error_probability = 1}},
                    FaultCase{"ReadOnly", {.write_error_probability = 1}},
                    FaultCase{"Hung", {.is_hung = true}},
                    FaultCase{"HungWrites", {.are_writes_hung = true}},
                    FaultCase{"Full", {.available_bytes = 0}},
                    FaultCase{"Slow", {.min_latency = 100ms, .max_latency = 200ms}}),
    [](const auto& info) { return info.param.name; });

TEST(DiskFaultRuleTest, FullDiskCausesNoErrorWhileOtherNodesHaveSpace) {
  // The second rule matters only if a write finds the node full before its rebalancer has noticed.
  // That depends on the moment of the fault, so the test searches for one.
  constexpr size_t kMaxEarlierFileCount = 16;
  size_t earlier_file_count = 0;
  const auto scenario = [&] {
    SpilledStore store;
    EXPECT_EQ(store.add_files(earlier_file_count), 0);
    store.set_faults(kFaultyNode, {.available_bytes = 0});
    return store.add_files(150);
  };
  for (const std::string_view bug : {"full_disk_keeps_primaries", "failed_disk_refuses_writes"}) {
    while (run_with_bug(bug, scenario) != ENOSPC) {
      ASSERT_LT(++earlier_file_count, kMaxEarlierFileCount) << bug;
    }
    EXPECT_EQ(scenario(), 0) << bug;
  }
}

TEST(DiskFaultRuleTest, NodeWithAFullDiskAllocatesFromTheSpaceOfTheWholeStore) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {.available_bytes = 0});
  ASSERT_EQ(store.add_files(60), 0);
  const TestClient client = store.cluster.get_client(kFaultyNode);
  const FileHandle handle = client.create_file({kRootDirectory, "allocated"}).get();
  EXPECT_EQ(client.call(&FileSystem::allocate_range, handle, Allocation{0, 25 * kMiB}).get_code(),
            0);
}

TEST(DiskFaultRuleTest, RetiredNodeDoesNotAllocateFromTheSpaceOfAFullDisk) {
  const auto count_refusals = [] {
    SpilledStore store;
    store.set_faults(kFaultyNode, {.available_bytes = 0});
    EXPECT_EQ(store.add_files(20), 0);
    const TestClient& client = store.cluster.client;
    const FileHandle handle = client.create_file({kRootDirectory, "allocated"}).get();
    store.cluster.get_node(kClient).get_membership().report_disk_health({DiskState::kFailed});
    store.cluster.get_simulation().run_until([&] { return store.get_view().is_retired(kClient); },
                                             5s);
    store.cluster.run_briefly();
    const Allocation allocation{.length = 25 * kMiB, .keeps_size = true};
    int refusal_count = 0;
    for (int count = 0; count < 40; ++count) {
      refusal_count +=
          client.call(&FileSystem::allocate_range, handle, allocation).get_code() != 0 ? 1 : 0;
    }
    return refusal_count;
  };
  EXPECT_EQ(count_refusals(), 0);
  EXPECT_GT(run_with_bug("full_disk_is_sampled", count_refusals), 0);
}

TEST(DiskFaultRuleTest, NodeWithAFullDiskTakesNoBackupsAfterACrash) {
  const auto count_new_copies = [] {
    SpilledStore store;
    store.set_faults(kFaultyNode, {.available_bytes = 0});
    EXPECT_EQ(store.add_files(60), 0);
    store.cluster.run_for(30s);
    const int64_t old_count = store.get_view().count_copies(kFaultyNode);
    for (const NodeId node : store.cluster.get_live_nodes()) {
      store.cluster.filter_requests<Backfill>(node, FrameAction::kDrop);
    }
    store.cluster.crash_and_evict(kBackup);
    store.cluster.run_for(1s);
    const int64_t new_count = store.get_view().count_copies(kFaultyNode) - old_count;
    store.cluster.restore_protection();
    EXPECT_EQ(store.count_unreadable_files(kClient), 0);
    return new_count;
  };
  EXPECT_EQ(count_new_copies(), 0);
  EXPECT_GT(run_with_bug("full_disk_takes_backups", count_new_copies), 0);
}

TEST(DiskFaultRuleTest, IdleFailedDiskIsFoundAndIsUsedAgainAfterItsRecovery) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {.read_error_probability = 1});
  ASSERT_TRUE(store.wait_for_retirement(true, 5s));
  ASSERT_FALSE(store.wait_for_retirement(false, 100s));
  EXPECT_EQ(store.get_view().count_copies(kFaultyNode), 0);
  store.set_faults(kFaultyNode, kFastDisk);
  ASSERT_TRUE(store.wait_for_retirement(false, 40s));
  store.cluster.run_for(30s);
  EXPECT_GE(store.get_view().count_copies(kFaultyNode), 20);
  EXPECT_EQ(store.count_unreadable_files(kClient), 0);
}

TEST(DiskFaultRuleTest, DiskThatKeepsReturningWrongBytesIsRetired) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {.read_bit_flip_probability = 0.5});
  ASSERT_TRUE(store.wait_for_retirement(true, 20s));
  store.cluster.restore_protection();
  store.cluster.crash_and_evict(kBackup);
  EXPECT_EQ(store.count_unreadable_files(kClient), 0);
}

TEST(DiskFaultRuleTest, FailureOfADiskEndsAlsoInAStoreOfTwoNodes) {
  ClusterOptions options = make_spilling_options();
  options.node_count = 2;
  TestCluster cluster(options);
  const EntryName name{kRootDirectory, "file"};
  const std::string contents = make_contents(8 * kMiB);
  cluster.observer.store_file(name, contents).get();
  SimulatedNode& node = cluster.get_node(kSpare);
  node.get_disk().set_faults({.read_error_probability = 1});
  EXPECT_TRUE(cluster.observer.load_file(name).get() == contents);
  EXPECT_EQ(node.get_store().get_disk_health().state, DiskState::kFailed);
  node.get_disk().set_faults({});
  cluster.run_for(40s);
  EXPECT_EQ(node.get_store().get_disk_health().state, DiskState::kHealthy);
}

TEST(DiskFaultRuleTest, HungWritesCountWhileReadsComplete) {
  SpilledStore store;
  const auto copy = store.cluster.get_node(kFaultyNode).get_store().create_shard_store();
  const FileRange range{{1}, 0, kBlockSize};
  copy->write_blocks(range.file, make_blocks(0, std::vector<std::byte>(4 * kMiB)));
  store.cluster.run_for(1s);
  ASSERT_FALSE(copy->is_resident(range));
  store.set_faults(kFaultyNode, {.are_writes_hung = true});
  const auto write =
      store.cluster.observer.store_file({kRootDirectory, "new"}, make_contents(4 * kMiB));
  SimulatedNode& node = store.cluster.get_node(kFaultyNode);
  const TimePoint deadline = store.cluster.get_simulation().get_time() + 8s;
  while (store.cluster.get_simulation().get_time() < deadline) {
    ASSERT_TRUE(node.run_task(copy->read_blocks(range)));
    store.cluster.run_for(1ms);
  }
  EXPECT_TRUE(store.get_view().is_retired(kFaultyNode));
  EXPECT_TRUE(write.is_ready());
}

TEST(DiskFaultRuleTest, HungDiskOfOneOfTwoNodesRefusesWritesAndKeepsFilesReadable) {
  ClusterOptions options = make_spilling_options();
  options.node_count = 2;
  TestCluster cluster(options);
  const EntryName name{kRootDirectory, "file"};
  const std::string contents = make_contents(4 * kMiB);
  cluster.observer.store_file(name, contents).get();
  cluster.get_node(kSpare).get_disk().set_faults({.is_hung = true});
  const EntryName new_name{kRootDirectory, "new"};
  EXPECT_EQ(cluster.observer.store_file(new_name, make_contents(16 * kMiB)).get_code(), ENOSPC);
  EXPECT_TRUE(cluster.observer.load_file(name).get() == contents);
  cluster.get_node(kSpare).get_disk().set_faults({});
  cluster.run_for(40s);
  EXPECT_EQ(cluster.observer.store_file(new_name, make_contents(16 * kMiB)).get_code(), 0);
}

TEST(DiskFaultRuleTest, GrantsDoNotOverfillTheMemoryOfANodeWhoseDiskFills) {
  ClusterOptions options = make_spilling_options();
  options.disk_bytes = 600 * kMiB;
  options.chunk_size = 512 * kKiB;
  TestCluster cluster(options);
  SimulatedNode& node = cluster.get_node(kFaultyNode);
  node.get_disk().set_faults({.available_bytes = 0});
  std::vector<EntryName> names(20);
  for (EntryName& name : names) name = cluster.make_name({kSpare, kFaultyNode});
  for (const EntryName& name : names) {
    cluster.observer.store_file(name, make_contents(options.chunk_size)).get();
    ASSERT_LE(node.get_store().get_usage().memory_used_bytes,
              options.budget.store_bytes + options.chunk_size);
  }
}

/// Fills the disk of a half-full store with slow links. Returns the first error of later writes.
int write_after_filling_disk(SpilledStore& store, uint64_t link_bytes_per_second) {
  EXPECT_EQ(store.add_files(120), 0);
  store.set_faults(kFaultyNode, {.available_bytes = 0});
  store.cluster.get_network().limit_links(link_bytes_per_second);
  int code = 0;
  for (int index = 0; index < 100 && code == 0; ++index) {
    const EntryName name{kRootDirectory, fmt::format("small{}", index)};
    code = store.cluster.observer.store_file(name, make_contents(kBlockSize)).get_code();
  }
  return code;
}

TEST(DiskFaultRuleTest, FullDiskCausesNoErrorWhileItsShardsMoveSlowly) {
  const auto scenario = [] {
    ClusterOptions options = make_spilling_options();
    options.shard_count = 5 * kShardsPerNode;
    options.io_timeout = 2s;
    SpilledStore store(options);
    return write_after_filling_disk(store, 5 * kMiB);
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("full_disk_keeps_reserve", scenario), ENOSPC);
}

TEST(ExpectedFailureTest, MigrationThatSaturatesAVerySlowLinkEvictsNobody) {
  SpilledStore store;
  write_after_filling_disk(store, 256 * kKiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(store.get_view().get_eviction_count(), 0), "eviction_count");
}

TEST(DiskFaultRuleTest, ReadersOfAHungDiskWaitOnce) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {.is_hung = true});
  const TimePoint start_time = store.cluster.get_simulation().get_time();
  EXPECT_EQ(store.count_unreadable_files(kClient), 0);
  EXPECT_LT(store.cluster.get_simulation().get_time() - start_time, 10s);
}

TEST(DiskFaultRuleTest, SaturatedDiskThatIs100TimesSlowerStaysRetiredUntilItIsFastAgain) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {100 * kFastDisk.min_latency, 100 * kFastDisk.max_latency});
  for (int round = 0; round < 100 && !store.get_view().is_retired(kFaultyNode); ++round) {
    std::vector<Future<std::string>> reads;
    reads.reserve(store.names.size());
    for (const EntryName& name : store.names) reads.push_back(store.cluster.client.load_file(name));
    for (const Future<std::string>& read : reads) ASSERT_EQ(read.get_code(), 0);
  }
  ASSERT_TRUE(store.get_view().is_retired(kFaultyNode));
  EXPECT_FALSE(store.wait_for_retirement(false, 100s));
  store.set_faults(kFaultyNode, kFastDisk);
  EXPECT_TRUE(store.wait_for_retirement(false, 40s));
}

TEST(DiskFaultRuleTest, LoadOnAllDisksRetiresNobody) {
  for (const DiskFaults& faults :
       {DiskFaults{.min_latency = 300ms, .max_latency = 900ms}, DiskFaults{.is_hung = true}}) {
    const auto scenario = [&] {
      SpilledStore store;
      std::vector<Future<FileId>> writes;
      for (const NodeId node : store.cluster.get_live_nodes()) {
        store.set_faults(node, faults);
        writes.push_back(store.cluster.get_client(node).store_file(
            {kRootDirectory, fmt::format("large{}", node)}, make_contents(4 * kMiB)));
      }
      store.cluster.run_for(15s);
      return store.get_view().get_storage_member_count();
    };
    EXPECT_EQ(scenario(), 5);
    EXPECT_LT(run_with_bug("loaded_disk_retired", scenario), 5);
  }
}

TEST(DiskFaultRuleTest, RecoveryFromAHangOfAllDisksRetiresNoFurtherNode) {
  SpilledStore store;
  const std::vector<NodeId> nodes = store.cluster.get_live_nodes();
  std::vector<Future<FileId>> writes;
  for (const NodeId node : nodes) {
    store.set_faults(node, {.is_hung = true});
    writes.push_back(store.cluster.get_client(node).store_file(
        {kRootDirectory, fmt::format("large{}", node)}, make_contents(4 * kMiB)));
  }
  store.cluster.run_for(100s);
  const auto is_retired = [&](NodeId node) { return store.get_view().is_retired(node); };
  std::vector<NodeId> unretired_nodes = nodes;
  std::erase_if(unretired_nodes, is_retired);
  ASSERT_EQ(unretired_nodes.size(), 2);
  for (const NodeId node : nodes) {
    if (is_retired(node)) store.set_faults(node, kFastDisk);
  }
  store.cluster.run_for(3s);
  for (const NodeId node : unretired_nodes) store.set_faults(node, kFastDisk);
  EXPECT_FALSE(store.cluster.get_simulation().run_until(
      [&] { return std::ranges::any_of(unretired_nodes, is_retired); }, 45s));
  EXPECT_EQ(store.get_view().get_storage_member_count(), nodes.size());
  EXPECT_EQ(store.get_view().get_eviction_count(), 0);
  EXPECT_EQ(store.count_unreadable_files(kClient), 0);
}

TEST(DiskFaultRuleTest, PauseDoesNotCountAgainstTheDisk) {
  SpilledStore store;
  store.set_faults(kFaultyNode, {.is_hung = true});
  store.cluster.run_for(2s);
  for (const NodeId node : store.cluster.get_live_nodes()) store.cluster.pause_node(node);
  store.cluster.run_for(60s);
  for (const NodeId node : store.cluster.get_live_nodes()) store.cluster.resume_node(node);
  store.cluster.run_for(1s);
  store.set_faults(kFaultyNode, kFastDisk);
  EXPECT_FALSE(store.wait_for_retirement(true, 10s));
}

TEST(ScrubberTest, RepairsColdBlocksBeforeTheOtherCopyIsNeeded) {
  const auto scenario = [](Duration idle_time) {
    SpilledStore store;
    SimulatedNode& node = store.cluster.get_node(kFaultyNode);
    for (int index = 0; index < 40; ++index) node.get_disk().flip_stored_bit();
    store.cluster.run_for(idle_time);
    EXPECT_EQ(node.get_stack().get_counters().scrub_repaired_blocks > 0, idle_time > 0s);
    EXPECT_EQ(store.cluster.compare_copies().is_ok(), idle_time > 0s);
    store.cluster.crash_and_evict(kBackup);
    return store.count_unreadable_files(kClient);
  };
  EXPECT_EQ(scenario(60s), 0);
  EXPECT_GT(scenario(0s), 0);
}

TEST(ScrubberTest, ReadsSmallFilesAtItsMinimumRate) {
  ClusterOptions options = make_spilling_options();
  options.budget.store_bytes = 4 * kMiB;
  TestCluster cluster(options);
  SimulatedNode& node = cluster.get_node(kPrimary);
  ShardStore& copy = *node.get_stack().find_copy(cluster.find_shard(kMainShard), {kPrimary, {1}});
  for (FileId file{1}; file.value <= 4000; ++file.value) {
    copy.write_blocks(file, make_blocks(0, std::vector<std::byte>(2000)));
  }
  cluster.run_for(30s);
  EXPECT_GT(node.get_stack().get_counters().scrubbed_bytes, 15 * kMiB);
}

TEST(ScrubberTest, RepairDoesNotUndoAConcurrentWrite) {
  const auto scenario = [] {
    SpilledStore store;
    TestCluster& cluster = store.cluster;
    const TestFile file = cluster.add_file(std::string(kBlockSize, 'a'));
    BlockList blocks = make_blocks(0, std::vector<std::byte>(kBlockSize));
    ++blocks.front().checksum;
    ShardStore& backup =
        *cluster.get_node(kBackup).get_stack().find_copy(get_inode_shard(file.id), {kBackup, {1}});
    backup.write_blocks(file.id, std::move(blocks));
    cluster.filter_replies<ReadPrimary>(kPrimary, FrameAction::kHold);
    EXPECT_EQ(store.add_files(24), 0);
    cluster.take_requests();
    EXPECT_TRUE(cluster.get_simulation().run_until(
        [&] { return count_requests<ReadPrimary>(cluster.take_requests()) > 0; }, 60s));
    cluster.run_briefly();
    cluster.client.store_file(file.name, std::string(kBlockSize, 'b')).get();
    cluster.release_frames();
    cluster.run_briefly();
    return cluster.compare_copies().is_ok();
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("repair_overwrites_mutation", scenario));
}

}  // namespace
}  // namespace mayfly
