#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/membership/health/path_messages.h"
#include "cluster/membership/messages.h"
#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// Stores "XX" with a wrong checksum at `offset`, in the copy of `file` on `node`.
void corrupt_data(TestCluster& cluster, NodeId node, FileId file, uint64_t offset = 0) {
  BlockList blocks = make_blocks(offset, std::as_bytes(std::span(std::string_view("XX"))));
  ++blocks.front().checksum;
  Node& stack = cluster.get_node(node).get_stack();
  stack.find_copy(get_inode_shard(file), {node, Epoch{1}})->write_blocks(file, std::move(blocks));
}

ClusterOptions make_spilling_options() {
  ClusterOptions options = make_test_options();
  options.budget.store_bytes = 512 * kKiB;
  options.disk_bytes = 8 * kMiB;
  return options;
}

/// Leaves the main shard syncing, with `kBackup` as its primary and a fallback copy on `kPrimary`.
void evict_and_rejoin_primary(TestCluster& cluster) {
  cluster.filter_requests<Backfill>(kBackup, FrameAction::kDrop);
  cluster.pause_and_evict(kPrimary);
  cluster.resume_node(kPrimary);
  cluster.run_for(2s);
}

TEST(ReadRepairTest, ReaderVerifiesChecksums) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    corrupt_data(cluster, kPrimary, file.id);
    return cluster.client.load_file(file.name).get();
  };
  EXPECT_EQ(scenario(), "data");
  EXPECT_EQ(run_with_bug("reader_skips_checksums", scenario), "XXta");
}

TEST(ReadRepairTest, ReadRepairsThePrimaryCopy) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  corrupt_data(cluster, kPrimary, file.id);
  ASSERT_FALSE(cluster.compare_copies());
  cluster.client.load_file(file.name).get();
  EXPECT_TRUE(cluster.compare_copies());
}

TEST(ReadRepairTest, CombinesIntactBlocksOfBothCopies) {
  TestCluster cluster;
  const std::string contents = make_contents(2 * kBlockSize);
  const TestFile file = cluster.add_file(contents);
  corrupt_data(cluster, kPrimary, file.id, 0);
  corrupt_data(cluster, kBackup, file.id, kBlockSize);
  EXPECT_TRUE(cluster.client.load_file(file.name).get() == contents);
}

TEST(ReadRepairTest, FailsIfBothCopiesAreCorrupt) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  for (const NodeId node : {kPrimary, kBackup}) corrupt_data(cluster, node, file.id);
  EXPECT_EQ(cluster.client.load_file(file.name).get_code(), EIO);
}

TEST(ReadRepairTest, ReadOfAnIntactBlockSucceedsBesideAReadOfADamagedOne) {
  const auto read_intact_block = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file(make_contents(2 * kBlockSize));
    for (const NodeId node : {kPrimary, kBackup}) corrupt_data(cluster, node, file.id, kBlockSize);
    const FileHandle handle = cluster.client.open_file(file.id).get();
    const auto whole_read = cluster.client.read_file(handle, 0, 2 * kBlockSize);
    const auto partial_read = cluster.client.read_file(handle, 0, kBlockSize);
    EXPECT_EQ(whole_read.get_code(), EIO);
    return partial_read.get_code();
  };
  EXPECT_EQ(read_intact_block(), 0);
  EXPECT_EQ(run_with_bug("shared_fetch_spreads_error", read_intact_block), EIO);
}

TEST(ReadRepairTest, CorruptLastCopyStaysAnErrorAfterBackfill) {
  TestCluster cluster;
  const TestFile corrupt_file = cluster.add_file();
  const TestFile intact_file = cluster.add_file();
  corrupt_data(cluster, kBackup, corrupt_file.id);
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  cluster.crash_and_evict(kBackup);
  EXPECT_EQ(cluster.client.load_file(corrupt_file.name).get_code(), EIO);
  EXPECT_EQ(cluster.client.load_file(intact_file.name).get(), "data");
}

TEST(ReadRepairTest, ReadsFromBackupAfterDiskErrors) {
  TestCluster cluster(make_spilling_options());
  const std::string contents = make_contents(5 * kMiB);
  const TestFile file = cluster.add_file(contents);
  SimulatedDisk& disk = cluster.get_node(kPrimary).get_disk();
  disk.set_faults({.read_error_probability = 1});
  EXPECT_TRUE(cluster.client.load_file(file.name).get() == contents);
  EXPECT_GT(count_requests<ReadBackup>(cluster.take_requests()), 0);
}

TEST(ReadRepairTest, BackfillTakesCorruptBlockFromFallbackCopy) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  corrupt_data(cluster, kBackup, file.id);
  evict_and_rejoin_primary(cluster);
  cluster.restore_protection();
  EXPECT_TRUE(cluster.compare_copies());
  EXPECT_EQ(cluster.client.load_file(file.name).get(), "data");
}

TEST(ReadRepairTest, BackfillTakesUnreadableBlocksFromFallbackCopyOnceItsNodeRejoins) {
  TestCluster cluster(make_spilling_options());
  const std::string contents = make_contents(5 * kMiB);
  const TestFile file = cluster.add_file(contents);
  cluster.get_node(kBackup).get_disk().set_faults({.read_error_probability = 1});
  cluster.pause_and_evict(kPrimary);
  cluster.run_for(10s);
  cluster.rejoin_node(kPrimary);
  EXPECT_TRUE(cluster.client.load_file(file.name).get() == contents);
}

/// The main shard's primary crashes `delay` after its future backup has stopped renewing its lease.
/// That node is evicted and rejoins. Returns a file whose copy on `kBackup` is corrupt.
std::string read_after_two_evictions(Duration delay) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  View next_view = cluster.get_latest_view();
  next_view.apply_change({.evicted = {kPrimary}});
  const NodeId new_backup = next_view.get_assignment(get_inode_shard(file.id)).backup.node;
  const auto drop_messages = [&](const std::set<uint32_t>& message_types, NodeId source) {
    cluster.get_network().set_frame_filter([=](const FrameSummary& frame) {
      const bool is_lost = message_types.contains(frame.message_type) && frame.source == source;
      return is_lost ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  };
  drop_messages({get_message_type<RenewalRequest>(), get_message_type<RelayedRenewal>()},
                new_backup);
  cluster.run_for(delay);
  cluster.crash_node(kPrimary, /*announces_exit=*/true);
  EXPECT_TRUE(cluster.get_simulation().run_until(
      [&] { return !cluster.get_latest_view().is_member(new_backup); }, 10s));
  drop_messages({get_message_type<Backfill>()}, kBackup);
  cluster.run_for(5s);
  corrupt_data(cluster, kBackup, file.id);
  const Future<std::string> read = cluster.observer.load_file(file.name);
  return read.get_code() == EIO ? "EIO" : read.get();
}

TEST(ReadRepairTest, BackupThatIsEvictedByTheChangeThatProtectsItsShardIsAWholeFallbackCopy) {
  // The planted bug identifies the delay at which both events are in one view change.
  Duration delay = 1s;
  const auto scenario = [&] { return read_after_two_evictions(delay); };
  while (run_with_bug("evicted_backup_keeps_overlay", scenario) != std::string(4, '\0')) {
    delay += 20ms;
    ASSERT_LE(delay, 2s);
  }
  EXPECT_EQ(scenario(), "data");
}

/// Moves what `kBackup` holds so far to its disk, and then makes every read of that disk fail.
void spill_and_fail_backup_disk(TestCluster& cluster) {
  for (int index = 0; index < 24; ++index) {
    cluster.add_file(make_contents(4 * kBlockSize), {kBackup, kSpare});
  }
  cluster.get_node(kBackup).get_disk().set_faults({.read_error_probability = 1});
}

/// Makes `kBackup` the main shard's primary, and returns the error code of a new file there.
int fail_over_and_store_file(TestCluster& cluster) {
  const EntryName name = cluster.make_name();
  cluster.pause_and_evict(kPrimary);
  return cluster.observer.store_file(name, "other").get_code();
}

/// Leaves a write as the shard's last mutation. The report of an fsync or a close would follow it.
void write_new_file(const TestCluster& cluster, const EntryName& name) {
  const FileHandle handle = cluster.client.create_file(name).get();
  for (const char* content : {"old!", "data"}) {
    cluster.client.write_file(handle, 0, content).get();
  }
}

TEST(ReadRepairTest, PromotionOpensTheShardAlthoughItsLastWriteIsUnreadable) {
  const auto scenario = [] {
    TestCluster cluster(make_spilling_options());
    const EntryName name = cluster.make_name();
    write_new_file(cluster, name);
    spill_and_fail_backup_disk(cluster);
    if (const int code = fail_over_and_store_file(cluster)) return code;
    EXPECT_EQ(cluster.observer.load_file(name).get_code(), EIO);
    cluster.rejoin_node(kPrimary);
    EXPECT_EQ(cluster.observer.load_file(name).get(), "data");
    return 0;
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("promotion_awaits_disk", scenario), EIO);
}

TEST(ReadRepairTest, MergeKeepsACommittedWriteThatThePromotionSkipped) {
  TestCluster cluster(make_spilling_options());
  const EntryName name = cluster.make_name();
  write_new_file(cluster, name);
  spill_and_fail_backup_disk(cluster);
  ASSERT_EQ(fail_over_and_store_file(cluster), 0);
  cluster.crash_and_evict(kBackup);
  cluster.rejoin_node(kPrimary);
  EXPECT_EQ(cluster.observer.load_file(name).get(), "data");
}

TEST(ReadRepairTest, MergeInvalidatesAWriteThatOnlyTheFailedDiskHeld) {
  const auto scenario = [] {
    TestCluster cluster(make_spilling_options());
    const TestFile file = cluster.add_file("old");
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    // The first write of a handle is announced, which is a mutation of its own.
    cluster.client.write_file(handle, 0, "old").get();
    cluster.get_network().set_link_blocked(kBackup, kPrimary, true);
    const auto write = cluster.client.write_file(handle, 0, "new");
    cluster.run_briefly();
    spill_and_fail_backup_disk(cluster);
    EXPECT_EQ(fail_over_and_store_file(cluster), 0);
    cluster.heal_partitions();
    cluster.run_for(1s);
    EXPECT_FALSE(write.is_ready());
    cluster.crash_and_evict(kBackup);
    cluster.rejoin_node(kPrimary);
    const std::array codes = {write.get_code(), cluster.observer.load_file(file.name).get_code()};

    // The retry of a later write to the same range must succeed.
    cluster.filter_replies<WriteData>(kPrimary, FrameAction::kDrop);
    const auto overwrite = cluster.observer.store_file(file.name, "end");
    cluster.run_briefly();
    cluster.clear_filters();
    overwrite.get();
    EXPECT_EQ(cluster.observer.load_file(file.name).get(), "end");
    return codes;
  };
  EXPECT_EQ(scenario(), (std::array{EIO, EIO}));
  EXPECT_EQ(run_with_bug("lost_write_acknowledged", scenario), (std::array{0, EIO}));
  EXPECT_EQ(run_with_bug("merge_trusts_skipped_ranges", scenario), (std::array{0, 0}));
}

TEST(ReadRepairTest, FallbackReadIncludesWritesSinceTheEviction) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("old old old");
    evict_and_rejoin_primary(cluster);
    cluster.observer.store_file(file.name, "new", 4).get();
    corrupt_data(cluster, kBackup, file.id, 3);
    return cluster.client.load_file(file.name).get();
  };
  EXPECT_EQ(scenario(), "old new old");
  EXPECT_EQ(run_with_bug("fallback_read_skips_overlays", scenario), "old old old");
}

TEST(ReadRepairTest, PromotionDoesNotReplicateACorruptLastWrite) {
  TestCluster cluster;
  const EntryName name = cluster.make_name();
  write_new_file(cluster, name);
  corrupt_data(cluster, kBackup, cluster.client.look_up(name).get().id);
  SimulatedNode& node = cluster.get_node(kPrimary);
  node.get_executor().post([&] { node.get_membership().report_disk_health({DiskState::kFailed}); });
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.get_latest_view().is_retired(kPrimary));
  cluster.restore_protection();
  EXPECT_EQ(cluster.observer.load_file(name).get(), "data");
}

TEST(ReadRepairTest, PausedNodeKeepsTheOnlyIntactCopyOfABlock) {
  const auto is_repaired = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    corrupt_data(cluster, kBackup, file.id);
    cluster.pause_and_evict(kPrimary);
    cluster.run_for(5min);
    EXPECT_EQ(cluster.get_latest_view().count_shards(ShardState::kSyncing), 0);
    cluster.rejoin_node(kPrimary);
    const auto read = cluster.client.load_file(file.name);
    return read.get_code() == 0 && read.get() == "data" && cluster.compare_copies();
  };
  EXPECT_TRUE(is_repaired());
  EXPECT_FALSE(run_with_bug("repair_not_deferred", is_repaired));
}

TEST(ReadRepairTest, DeferredRepairOutlastsAFailoverAndKeepsLaterWrites) {
  const auto read_after_repair = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    corrupt_data(cluster, kBackup, file.id);
    cluster.pause_and_evict(kPrimary);
    cluster.run_for(20s);
    EXPECT_EQ(cluster.get_latest_view().count_shards(ShardState::kSyncing), 0);
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.client.write_file(handle, 1, "AT").get();
    cluster.client.close_file(handle).get();
    cluster.crash_and_evict(kBackup);
    cluster.run_for(20s);
    cluster.rejoin_node(kPrimary);
    cluster.run_for(1s);
    return cluster.observer.load_file(file.name).get();
  };
  EXPECT_EQ(read_after_repair(), "dATa");
  EXPECT_EQ(run_with_bug("overwritten_block_repaired", read_after_repair), "daTa");
}

TEST(ReadRepairTest, DeferredRepairKeepsAWriteThatALaterBackupCommits) {
  const auto read_after_repair = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const TestClient writer(cluster, kBackup);
    const FileHandle handle = writer.open_file(file.id, kWritable).get();
    cluster.filter_requests<Backfill>(kBackup, FrameAction::kDrop);
    cluster.pause_and_evict(kPrimary);
    writer.write_file(handle, 3, "A").get();
    corrupt_data(cluster, kBackup, file.id);
    cluster.filter_requests<Replicate>(kBackup, FrameAction::kDrop);
    const auto write = writer.write_file(handle, 0, "DA");
    const auto replace_backup = [&] {
      const View& view = cluster.get_node(kBackup).get_view();
      const ShardReport report{get_inode_shard(file.id), view.get_epoch()};
      for (const NodeId node : view.get_members()) {
        if (!view.can_apply_replaced({report, node})) continue;
        cluster.get_node(kBackup).get_membership().replace_backup({report, node});
        break;
      }
      cluster.run_for(500ms);
    };
    cluster.run_briefly();
    replace_backup();  // Its backfill defers the repair while the write is pending.
    replace_backup();
    cluster.release_frames();
    write.get();
    cluster.run_for(20s);
    cluster.rejoin_node(kPrimary);
    cluster.run_for(2s);
    return writer.read_file(handle).get();
  };
  EXPECT_EQ(read_after_repair(), "DAtA");
  EXPECT_EQ(run_with_bug("repair_ignores_pending_writes", read_after_repair), "datA");
}

TEST(ReadRepairTest, ShardWithACorruptBlockIsReprotectedAfterASilentDeath) {
  TestCluster cluster;
  corrupt_data(cluster, kBackup, cluster.add_file("data").id);
  cluster.crash_node(kPrimary);
  EXPECT_TRUE(cluster.wait_until_protected(20s));
}

TEST(ExpectedFailureTest, ShardWithOver4096CorruptBlocksIsReprotectedAfterASilentDeath) {
  ClusterOptions options = make_test_options();
  options.budget.store_bytes = 64 * kMiB;
  TestCluster cluster(options);
  for (int index = 0; index <= 4096; ++index)
    corrupt_data(cluster, kBackup, cluster.add_file("data").id);
  cluster.crash_node(kPrimary);
  const bool is_protected = cluster.wait_until_protected(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_protected), "is_protected");
}

TEST(ReadRepairTest, WholeFileWhoseDataAMergeInvalidatedIsNotAcknowledged) {
  TestCluster cluster(make_spilling_options());
  const EntryName name = cluster.make_name();
  cluster.client.store_file(cluster.make_name(), "").get();
  cluster.run_for(1s);
  cluster.get_network().set_link_blocked(kBackup, kPrimary, true);
  const std::string contents = "data";
  const auto create = cluster.client.call(&FileSystem::create_whole_file, name.directory, name.name,
                                          WholeFile{0640, 0, std::as_bytes(std::span(contents))});
  cluster.run_briefly();
  spill_and_fail_backup_disk(cluster);
  ASSERT_EQ(fail_over_and_store_file(cluster), 0);
  cluster.heal_partitions();
  cluster.crash_and_evict(kBackup);
  cluster.rejoin_node(kPrimary);
  ASSERT_EQ(cluster.observer.load_file(name).get_code(), EIO);
  EXPECT_EQ(create.get_code(), EIO);
}

}  // namespace
}  // namespace mayfly
