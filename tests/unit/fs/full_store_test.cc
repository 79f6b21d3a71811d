#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/namespace/links.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr uint64_t kStoreBytes = 2 * kMiB;
constexpr uint64_t kFileSize = 5 * kBlockSize;

/// A cluster that holds `file_count` complete files, and one whose write failed with ENOSPC.
struct FullCluster : TestCluster {
  explicit FullCluster(ClusterOptions options = make_options()) : TestCluster(std::move(options)) {
    int code = 0;
    while ((code = client.store_file(get_name(file_count), get_contents(file_count)).get_code()) ==
           0) {
      ++file_count;
    }
    EXPECT_EQ(code, ENOSPC);
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_test_options();
    options.chunk_size = kBlockSize;
    options.budget.store_bytes = kStoreBytes;
    return options;
  }
  static EntryName get_name(size_t index) { return {kRootDirectory, std::to_string(index)}; }
  static std::string get_contents(size_t index) { return make_contents(kFileSize, index); }

  void expect_intact_files() const {
    for (size_t index = 0; index < file_count; ++index) {
      EXPECT_TRUE(observer.load_file(get_name(index)).get() == get_contents(index)) << index;
    }
  }

  void unlink_files(size_t first_index = 0) {
    for (size_t index = first_index; index <= file_count; ++index) {
      observer.unlink_file(get_name(index)).get();
    }
    run_for(2s);
  }

  uint64_t count_data_bytes() const {
    uint64_t byte_count = 0;
    for (const NodeId node : get_live_nodes()) {
      const Space used = get_node(node).get_store().get_usage().used;
      byte_count += used.total_bytes - used.metadata_bytes;
    }
    return byte_count;
  }

  size_t file_count = 0;
};

TEST(FullStoreTest, KeepsAcknowledgedFilesAndReportsUsage) {
  FullCluster cluster;
  cluster.expect_intact_files();
  const FileSystemUsage usage = cluster.client.call(&FileSystem::get_usage).get();
  EXPECT_LE(cluster.file_count * kFileSize, usage.capacity_bytes);
  EXPECT_GT(cluster.file_count * kFileSize, usage.capacity_bytes * 3 / 4);
  EXPECT_LT(usage.available_bytes, usage.capacity_bytes / 4);
}

TEST(FullStoreTest, RefusalLeavesNoSpaceInUnspentGrants) {
  const auto count_late_blocks = [] {
    ClusterOptions options{.node_count = 2, .chunk_size = 16 * kBlockSize};
    options.budget.store_bytes = 8 * kMiB;
    TestCluster cluster(options);
    const FileHandle handle = cluster.observer.create_file({kRootDirectory, "filler"}).get();
    uint64_t size = 0;
    const auto fill_store = [&](uint64_t length) {
      const uint64_t old_size = size;
      while (cluster.observer.write_file(handle, size, make_contents(length)).get_code() == 0)
        size += length;
      return (size - old_size) / kBlockSize;
    };
    fill_store(options.chunk_size);
    fill_store(kBlockSize);
    uint64_t block_count = 0;
    for (int round = 0; round < 3; ++round) {
      cluster.run_for(2s);
      block_count += fill_store(kBlockSize);
    }
    return block_count;
  };
  EXPECT_EQ(count_late_blocks(), 0);
  EXPECT_GT(run_with_bug("unspent_grant_refuses_write", count_late_blocks), 0);
}

TEST(FullStoreTest, UnlinkReturnsAllSpace) {
  FullCluster cluster;
  cluster.unlink_files();
  EXPECT_EQ(cluster.count_data_bytes(), 0);
  for (size_t index = 0; index < cluster.file_count * 9 / 10; ++index) {
    cluster.client.store_file(FullCluster::get_name(index), FullCluster::get_contents(index)).get();
  }
}

TEST(FullStoreTest, TruncateAndReplacingRenameReturnSpace) {
  FullCluster cluster;
  const uint64_t initial_bytes = cluster.count_data_bytes();
  cluster.client.create_file(FullCluster::get_name(0), {.is_writable = true, .truncates = true})
      .get();
  cluster.client.rename_entry(FullCluster::get_name(1), FullCluster::get_name(2)).get();
  cluster.run_for(2s);
  EXPECT_EQ(initial_bytes - cluster.count_data_bytes(), 4 * kFileSize);
}

TEST(FullStoreTest, UnlinkedFileKeepsItsSpaceUntilLastCloseOrEviction) {
  FullCluster cluster;
  const FileId file = cluster.client.look_up(FullCluster::get_name(0)).get().id;
  const FileHandle handle = cluster.observer.open_file(file).get();
  cluster.client.open_file(file, kWritable).get();
  cluster.unlink_files();
  cluster.observer.close_file(handle).get();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_data_bytes(), 2 * kFileSize);
  cluster.crash_and_evict(kClient);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_data_bytes(), 0);
}

TEST(FullStoreTest, RefusesOnlyARenameThatAddsALongerName) {
  TestCluster cluster;
  const EntryName first{kRootDirectory, "a"};
  const EntryName second{kRootDirectory, "b"};
  const EntryName existing{kRootDirectory, std::string(200, 'c')};
  for (const EntryName& name : {first, existing}) cluster.client.store_file(name, name.name).get();
  for (const NodeId node : cluster.get_live_nodes()) {
    cluster.get_node(node).get_store().charge_metadata(60 * kMiB);
  }
  const EntryName longer{kRootDirectory, std::string(200, 'd')};
  EXPECT_EQ(cluster.client.rename_entry(first, longer).get_code(), ENOSPC);
  EXPECT_EQ(cluster.client.rename_entry(first, second).get_code(), 0);
  EXPECT_EQ(cluster.client.rename_entry(second, existing).get_code(), 0);
  EXPECT_EQ(cluster.observer.load_file(existing).get(), "a");
}

TEST(FullStoreTest, RefusedAppendLeavesNoHole) {
  FullCluster cluster;
  const FileHandle handle = cluster.client.create_file(FullCluster::get_name(0)).get();
  const std::string record = make_contents(kBlockSize);
  uint64_t size = kFileSize;
  while (cluster.client.append_file(handle, record).get_code() == 0) size += record.size();
  cluster.unlink_files(1);
  EXPECT_EQ(cluster.client.append_file(handle, record).get(), size);
}

/// An append whose first byte belongs to the chunk before one whose primary is `kSpare`.
struct AppendAcrossChunks {
  AppendAcrossChunks() { cluster.client.set_attributes(file.id, {.size = offset}).get(); }

  Future<uint64_t> start_append() {
    return cluster.client.call(&FileSystem::append_file, handle, std::as_bytes(std::span(record)),
                               &prefix);
  }

  /// Returns once the store has checked the space, but has stored nothing.
  Future<uint64_t> start_admitted_append() {
    cluster.filter_replies<CheckWriteSpace>(kSpare, FrameAction::kHold);
    const Future<uint64_t> append = start_append();
    cluster.run_briefly();
    return append;
  }

  /// Leaves the second chunk's primary no space for applications, or else none at all.
  void fill_primary(bool keeps_reserve) {
    Store& store = cluster.get_node(kSpare).get_store();
    const uint64_t unused_bytes = kStoreBytes - store.get_usage().used.total_bytes;
    store.charge_metadata(
        static_cast<int64_t>(keeps_reserve ? unused_bytes - 4 * kBlockSize : 2 * kStoreBytes));
  }

  /// Returns the last offset of a chunk that has no copy on the primary of the next one.
  uint64_t find_offset() {
    const View& view = cluster.get_node(kObserver).get_membership().get_view();
    const auto get_holders = [&](uint64_t chunk_index) {
      return view.get_assignment(cluster.get_layout().get_chunk_shard(file.id, chunk_index));
    };
    uint64_t index = 1;
    while (get_holders(index).primary.node != kSpare ||
           get_holders(index - 1).primary.node == kSpare ||
           get_holders(index - 1).backup.node == kSpare) {
      ++index;
    }
    return index * cluster.get_layout().chunk_size - 1;
  }

  std::string read_record() { return cluster.client.read_file(handle, offset, kMiB).get(); }

  TestCluster cluster{FullCluster::make_options()};
  const TestFile file = cluster.add_file("");
  const uint64_t offset = find_offset();
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  const std::string record = make_contents(kBlockSize);
  std::optional<ByteRange> prefix;
};

TEST(FullStoreTest, AppendAcrossChunksIsRefusedAsAWhole) {
  AppendAcrossChunks test;
  test.fill_primary(/*keeps_reserve=*/true);
  ASSERT_EQ(test.start_append().get_code(), ENOSPC);
  ASSERT_TRUE(test.prefix);
  EXPECT_EQ(test.prefix->get_length(), 0);
  EXPECT_EQ(test.read_record(), "");
}

TEST(FullStoreTest, AdmittedAppendIsCompletedFromTheReserve) {
  AppendAcrossChunks test;
  const auto append = test.start_admitted_append();
  test.fill_primary(/*keeps_reserve=*/true);
  test.cluster.release_frames();
  EXPECT_EQ(append.get(), test.offset);
  EXPECT_TRUE(test.read_record() == test.record);
}

TEST(FullStoreTest, RefusedAppendReturnsItsStoredPrefix) {
  AppendAcrossChunks test;
  const auto append = test.start_admitted_append();
  test.fill_primary(/*keeps_reserve=*/false);
  test.cluster.release_frames();
  ASSERT_EQ(append.get_code(), ENOSPC);
  ASSERT_TRUE(test.prefix);
  EXPECT_EQ(test.prefix->begin, test.offset);
  EXPECT_EQ(test.prefix->get_length(), 1);
  EXPECT_EQ(test.read_record(), test.record.substr(0, 1));
  test.cluster.get_node(kSpare).get_store().charge_metadata(-int64_t{2 * kStoreBytes});
  EXPECT_EQ(test.cluster.client.append_file(test.handle, "rest").get(), test.prefix->end);
}

void fill_application_space(TestCluster& cluster) {
  for (const NodeId node : cluster.get_live_nodes()) {
    Store& store = cluster.get_node(node).get_store();
    store.charge_metadata(static_cast<int64_t>(store.get_usage().capacity.metadata_bytes * 9 / 10));
  }
}

TEST(FullStoreTest, RefusedAppendsTakeNoSpace) {
  constexpr uint64_t kFileCount = 200;
  TestCluster cluster;
  std::vector<FileHandle> handles(kFileCount);
  for (FileHandle& handle : handles) handle = cluster.client.create_file(cluster.make_name()).get();
  const Store& store = cluster.get_node(kPrimary).get_store();
  fill_application_space(cluster);
  // These give each inode the fields of a writer.
  for (const FileHandle handle : handles)
    ASSERT_EQ(cluster.client.write_file(handle, 0, "x").get_code(), ENOSPC);
  const uint64_t initial_bytes = store.get_usage().used.total_bytes;
  for (const FileHandle handle : handles)
    ASSERT_EQ(cluster.client.append_file(handle, "x").get_code(), ENOSPC);
  EXPECT_LT(store.get_usage().used.total_bytes, initial_bytes + 8 * kFileCount);
}

TEST(FullStoreTest, HoleIsPunchedOverAnEarlierHole) {
  TestCluster cluster;
  const TestFile file = cluster.add_file(make_contents(2 * kBlockSize));
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  fill_application_space(cluster);
  ASSERT_EQ(cluster.client.write_file(handle, 2 * kBlockSize, "data").get_code(), ENOSPC);
  for (const uint64_t length : {kBlockSize, 2 * kBlockSize}) {
    const Allocation hole{
        .length = length, .keeps_size = true, .erases_data = true, .is_hole = true};
    EXPECT_EQ(cluster.client.call(&FileSystem::allocate_range, handle, hole).get_code(), 0);
  }
  EXPECT_TRUE(cluster.client.read_file(handle, 0, kMiB).get() == std::string(2 * kBlockSize, '\0'));
}

TEST(FullStoreTest, OverwritesOfWholeBlocksSucceedAfterReprotection) {
  FullCluster cluster;
  const FileHandle handle = cluster.client.create_file(FullCluster::get_name(0)).get();
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  const uint64_t data_bytes = cluster.count_data_bytes();
  const std::string contents = make_contents(kFileSize);
  EXPECT_EQ(cluster.client.write_file(handle, 0, contents).get_code(), 0);
  EXPECT_EQ(cluster.client.write_file(handle, kFileSize, contents).get_code(), ENOSPC);
  EXPECT_TRUE(cluster.client.read_file(handle).get() == contents);
  EXPECT_EQ(cluster.count_data_bytes(), data_bytes);
}

TEST(FullStoreTest, OverwritesThatSplitBlocksSucceedAndTakeNoSpace) {
  FullCluster cluster;
  const FileHandle handle = cluster.client.create_file(FullCluster::get_name(0)).get();
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  const uint64_t data_bytes = cluster.count_data_bytes();
  std::string expected = FullCluster::get_contents(0);
  for (const auto [offset, length] : std::vector<std::array<uint64_t, 2>>{
           {1, 14}, {kBlockSize, kBlockSize - 16}, {3 * kBlockSize - 5000, 9000}}) {
    const std::string contents = make_contents(length, offset);
    ASSERT_EQ(cluster.client.write_file(handle, offset, contents).get_code(), 0);
    expected.replace(offset, length, contents);
  }
  cluster.run_briefly();
  EXPECT_TRUE(cluster.client.read_file(handle).get() == expected);
  EXPECT_EQ(cluster.count_data_bytes(), data_bytes);
}

/// Tries to store `file_count` further files, of which a full store refuses most.
void store_more_files(const TestCluster& cluster, std::string_view prefix, size_t file_count) {
  for (size_t index = 0; index < file_count; ++index) {
    const EntryName name{kRootDirectory, fmt::format("{}{}", prefix, index)};
    const int code = cluster.observer.store_file(name, make_contents(kFileSize)).get_code();
    ASSERT_TRUE(code == 0 || code == ENOSPC) << code;
  }
}

TEST(FullStoreTest, WritesLeaveTheLastTwoNodesSpaceForTheirBackfill) {
  ClusterOptions options = FullCluster::make_options();
  options.node_count = 3;
  options.shard_count = 24;
  TestCluster cluster(options);
  store_more_files(cluster, "old", 16);
  for (const NodeId node : {kObserver, kSpare}) {
    cluster.filter_requests<Backfill>(node, FrameAction::kDrop);
  }
  cluster.crash_and_evict(kPrimary);
  store_more_files(cluster, "new", 16);
  cluster.clear_filters();
  ASSERT_TRUE(cluster.wait_until_protected());
  EXPECT_TRUE(cluster.compare_copies());
}

TEST(FullStoreTest, OthersHaveSpaceForTheCopiesOfALargerNode) {
  for (const uint32_t node_count : {3, 4}) {
    for (const uint32_t large_count : {1, 2}) {
      ClusterOptions options = FullCluster::make_options();
      options.node_count = node_count;
      options.shard_count = 16 * node_count;
      options.rebalances = true;
      for (NodeId node{1}; node.value <= large_count; ++node.value) {
        options.extra_store_bytes[node] = kStoreBytes;
      }
      TestCluster cluster(options);
      store_more_files(cluster, "", 80);
      cluster.crash_and_evict({1});
      EXPECT_TRUE(cluster.wait_until_protected()) << large_count << " of " << node_count;
    }
  }
}

TEST(FullStoreTest, AdmissionKeepsSpaceToReprotectOneNode) {
  const auto scenario = [] {
    FullCluster cluster;
    cluster.crash_and_evict(kPrimary);
    const bool is_protected = cluster.wait_until_protected(30s);
    if (is_protected) cluster.crash_and_evict(kBackup);
    cluster.expect_intact_files();
    for (const NodeId node : cluster.get_live_nodes()) {
      EXPECT_LE(cluster.get_node(node).get_store().get_usage().used.total_bytes, kStoreBytes);
    }
    return is_protected;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("no_reprotection_reserve", scenario));
}

TEST(FullStoreTest, OverwritesSucceedWhileAFullStoreIsReprotected) {
  const auto count_refusals = [] {
    // With this many shards, the reserve assumes that a copy that does not fit goes elsewhere.
    ClusterOptions options = FullCluster::make_options();
    options.node_count = 8;
    options.shard_count = options.node_count * kShardsPerNode;
    options.rebalances = true;
    options.budget.store_bytes = 3 * kMiB;
    FullCluster cluster(options);
    // At the first ENOSPC only one node is full.
    for (size_t index = 1; index <= 100; ++index) {
      const EntryName name = FullCluster::get_name(cluster.file_count + index);
      const int code = cluster.client.store_file(name, make_contents(kBlockSize)).get_code();
      EXPECT_TRUE(code == 0 || code == ENOSPC) << code;
    }
    std::vector<FileHandle> handles;
    for (size_t index = 0; index < cluster.file_count; ++index) {
      const FileId file = cluster.client.look_up(FullCluster::get_name(index)).get().id;
      handles.push_back(cluster.client.open_file(file, kWritable).get());
    }
    cluster.crash_and_evict(kPrimary);
    const auto refusal_count = std::ranges::count_if(handles, [&](FileHandle handle) {
      return cluster.client.write_file(handle, 0, make_contents(kFileSize)).get_code() != 0;
    });
    cluster.restore_protection();
    return refusal_count;
  };
  EXPECT_EQ(count_refusals(), 0);
  EXPECT_GT(run_with_bug("overwrite_ignores_reprotection", count_refusals), 0);
}

TEST(FullStoreTest, OverwriteWaitsForSpaceOnlyWhileReprotectionProgresses) {
  const auto overwrite_file = [](FrameAction later_backfill_action) {
    TestCluster cluster(FullCluster::make_options());
    const TestFile file = cluster.add_file(make_contents(kBlockSize));
    cluster.add_file("data", {kSpare, kBackup});
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.filter_requests<Backfill>(kPrimary, FrameAction::kDrop);
    cluster.filter_requests<Backfill>(kSpare, FrameAction::kDrop);
    cluster.crash_and_evict(kBackup);
    cluster.run_for(1s);
    constexpr int64_t kFillerBytes = 2 * kStoreBytes;
    Store& store = cluster.get_node(kPrimary).get_store();
    store.charge_metadata(kFillerBytes);
    const auto write = cluster.client.write_file(handle, 0, make_contents(kBlockSize));
    cluster.run_for(6s);
    cluster.filter_requests<Backfill>(kSpare, later_backfill_action);
    cluster.run_for(6s);
    store.charge_metadata(-kFillerBytes);
    return write.get_code();
  };
  EXPECT_EQ(overwrite_file(FrameAction::kDeliver), 0);
  EXPECT_EQ(overwrite_file(FrameAction::kDrop), ENOSPC);
}

TEST(FullStoreRuleTest, RetryOfALinkInProgressIsNotRefused) {
  const auto link_while_filling = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data", kOtherShard);
    const EntryName name = cluster.make_name();
    for (const NodeId node : {kPrimary, kBackup}) {
      cluster.filter_requests<AddLink>(node, FrameAction::kDrop);
    }
    const auto link =
        cluster.client.call(&FileSystem::make_link, name.directory, name.name, file.id);
    cluster.run_briefly();
    cluster.get_node(kBackup).get_store().charge_metadata(64 * kMiB);
    cluster.crash_and_evict(kPrimary);
    cluster.run_for(15s);
    cluster.clear_filters();
    const int code = link.get_code();
    EXPECT_EQ(cluster.observer.look_up(name).get_code(), 0);
    return code;
  };
  EXPECT_EQ(link_while_filling(), 0);
  EXPECT_EQ(run_with_bug("pending_transaction_refused", link_while_filling), ENOSPC);
}

TEST(FullStoreTest, RefusedAppendsLeaveNoZerosBetweenThoseOfAnotherNode) {
  const auto count_zeros = [] {
    ClusterOptions options = FullCluster::make_options();
    options.chunk_size = 64 * kBlockSize;
    FullCluster cluster(options);
    for (size_t index = 0; index < 4; ++index)
      cluster.client.unlink_file(FullCluster::get_name(index)).get();
    cluster.run_for(5s);
    const EntryName name = FullCluster::get_name(4);
    const FileHandle refused = cluster.client.create_file(name).get();
    const FileHandle accepted = cluster.observer.create_file(name).get();
    for (int count = 0; count < 10; ++count) {
      const auto append = cluster.client.append_file(refused, std::string(40 * kBlockSize, 'x'));
      cluster.run_for(count * 100us);
      cluster.observer.append_file(accepted, "record").get_code();
      append.get_code();
    }
    return std::ranges::count(cluster.observer.read_file(accepted, kFileSize, kMiB).get(), '\0');
  };
  EXPECT_EQ(count_zeros(), 0);
  EXPECT_GT(run_with_bug("appends_overlap", count_zeros), 0);
}

TEST(FullStoreTest, ConcurrentAppendsOfOneNodeLeaveNoZeros) {
  ClusterOptions options = FullCluster::make_options();
  options.chunk_size = 64 * kBlockSize;
  FullCluster cluster(options);
  for (size_t index = 0; index < 4; ++index) {
    cluster.client.unlink_file(FullCluster::get_name(index)).get();
  }
  cluster.run_for(5s);
  const FileHandle handle = cluster.client.create_file(FullCluster::get_name(4)).get();
  const auto refused = cluster.client.append_file(handle, std::string(40 * kBlockSize, 'x'));
  const auto accepted = cluster.client.append_file(handle, "record");
  EXPECT_EQ(refused.get_code(), ENOSPC);
  EXPECT_EQ(accepted.get(), kFileSize);
  EXPECT_EQ(cluster.client.read_file(handle, kFileSize).get(), "record");
}

TEST(FullStoreTest, RefusedAppendLeavesNoZerosBeforeAConcurrentOne) {
  const auto has_only_accepted_record = [] {
    TestCluster cluster(FullCluster::make_options());
    // Only the holders of `kOtherShard` fill, so the inode's primary is not short of space.
    const TestFile file = cluster.add_file("");
    const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
    cluster.client.set_attributes(file.id, {.size = offset}).get();
    const FileHandle first = cluster.client.open_file(file.id, kWritable).get();
    const FileHandle second = cluster.observer.open_file(file.id, kWritable).get();
    const std::string block(kBlockSize, 'x');
    while (cluster.client.store_file(cluster.make_name(kOtherShard), block).get_code() == 0) {
    }
    cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
    const auto first_append = cluster.client.append_file(first, block);
    cluster.run_briefly();
    const auto second_append = cluster.observer.append_file(second, "record");
    cluster.run_briefly();
    cluster.release_frames();
    EXPECT_EQ(first_append.get_code(), ENOSPC);
    const std::string expected = second_append.get_code() == 0 ? "record" : "";
    return cluster.observer.read_file(second, offset).get() == expected;
  };
  EXPECT_TRUE(has_only_accepted_record());
  EXPECT_FALSE(run_with_bug("appends_overlap", has_only_accepted_record));
}

}  // namespace
}  // namespace mayfly
