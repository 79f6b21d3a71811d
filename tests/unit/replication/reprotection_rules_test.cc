// Each test runs one scenario with and without a rule of re-protection.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

TEST(ReprotectionRuleTest, CopyIsInSyncOnlyAfterBackfill) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.crash_and_evict(kPrimary);
    cluster.restore_protection();
    cluster.crash_and_evict(kBackup);
    return cluster.client.load_file(file.name).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("synced_without_backfill", scenario), ENOENT);
}

TEST(ReprotectionRuleTest, BackfillKeepsNewerMutations) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("old old");
    cluster.filter_requests<Backfill>(kBackup, kHold);
    cluster.crash_and_evict(kPrimary);
    cluster.run_briefly();
    cluster.client.store_file(file.name, "new").get();
    cluster.release_frames();
    cluster.restore_protection();
    cluster.crash_and_evict(kBackup);
    return cluster.observer.load_file(file.name).get();
  };
  EXPECT_EQ(scenario(), "new old");
  EXPECT_EQ(run_with_bug("backfill_overwrites_stream", scenario), "old old");
}

TEST(ReprotectionRuleTest, BackfillSendsOnePageAtATimeWhileApplicationsAreActive) {
  const auto scenario = [] {
    TestCluster cluster;
    cluster.add_file();
    cluster.add_file("data", {kBackup, kPrimary});
    cluster.filter_requests<Backfill>(kBackup, kHold);
    cluster.crash_node(kPrimary, true);
    const EntryName absent_name = cluster.make_name({kBackup, kSpare});
    while (cluster.get_network().get_held_frame_count() == 0) {
      EXPECT_EQ(cluster.client.look_up(absent_name).get_code(), ENOENT);
    }
    cluster.run_briefly();
    return cluster.get_network().get_held_frame_count();
  };
  EXPECT_EQ(scenario(), 1);
  EXPECT_EQ(run_with_bug("backfill_never_yields", scenario), 2);
}

/// The primary pauses, its successor takes a write and crashes during backfill, and the primary
/// resumes. Returns the file's contents, or nothing if they are unreadable.
std::optional<std::string> crash_during_backfill_after_pause() {
  TestCluster cluster;
  const TestFile file = cluster.add_file("old old");
  cluster.filter_requests<Backfill>(kBackup, kDrop);
  cluster.pause_and_evict(kPrimary);
  cluster.client.store_file(file.name, "new").get();
  cluster.crash_and_evict(kBackup);
  cluster.resume_node(kPrimary);
  const auto contents = cluster.observer.load_file(file.name);
  return contents.get_code() == EIO ? std::nullopt : std::optional(contents.get());
}

TEST(ReprotectionRuleTest, ReturningNodeKeepsItsCopyAndMergesNewerMutations) {
  EXPECT_EQ(crash_during_backfill_after_pause(), "new old");
  EXPECT_EQ(run_with_bug("merge_skips_overlays", crash_during_backfill_after_pause), "old old");
  EXPECT_EQ(run_with_bug("evicted_copy_freed", crash_during_backfill_after_pause), std::nullopt);
}

TEST(ReprotectionRuleTest, PromotedBackupReplicatesBeforeAnsweringRetry) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("old");
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    // The first write of a handle is announced, which is a mutation of its own.
    cluster.client.write_file(handle, 0, "old").get();
    cluster.filter_replies<Replicate>(kBackup, kDrop);
    cluster.filter_requests<Backfill>(kBackup, kDrop);
    const auto write = cluster.client.write_file(handle, 0, "new");
    cluster.run_briefly();
    cluster.pause_and_evict(kPrimary);
    write.get();
    cluster.crash_and_evict(kBackup);
    cluster.rejoin_node(kPrimary);
    return cluster.observer.load_file(file.name).get();
  };
  EXPECT_EQ(scenario(), "new");
  EXPECT_EQ(run_with_bug("promotion_skips_uncertain_changes", scenario), "old");
}

/// A cluster whose main shard is syncing, with `kBackup` as its primary and backfill blocked.
struct SyncingCluster : TestCluster {
  SyncingCluster() {
    filter_requests<Backfill>(kBackup, kDrop);
    pause_and_evict(kPrimary);
  }

  NodeId get_backup_node() const {
    return get_latest_view().get_assignment(get_inode_shard(file.id)).backup.node;
  }

  void fill_store(NodeId node) {
    get_node(node).get_store().charge_metadata(
        static_cast<int64_t>(get_options().budget.store_bytes));
  }

  const TestFile file = add_file("old old");
};

TEST(ReprotectionRuleTest, FullBackupIsReplacedByAMemberWithSpace) {
  const auto scenario = [] {
    SyncingCluster cluster;
    for (const NodeId node : {kObserver, kSpare, kClient}) cluster.fill_store(node);
    cluster.crash_node(kPrimary);
    cluster.restart_node(kPrimary);
    cluster.clear_filters();
    return cluster.wait_until_protected() && cluster.compare_copies();
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("full_backup_kept", scenario));
}

TEST(ReprotectionTest, FullBackupStaysIfNoMemberHasSpace) {
  SyncingCluster cluster;
  cluster.run_for(1s);
  for (const NodeId node : cluster.get_live_nodes()) cluster.fill_store(node);
  const Epoch epoch = cluster.get_latest_view().get_epoch();
  cluster.clear_filters();
  EXPECT_FALSE(cluster.wait_until_protected());
  EXPECT_EQ(cluster.get_latest_view().get_epoch(), epoch);
}

TEST(ReprotectionTest, ReplacedBackupKeepsItsOverlayForAMerge) {
  SyncingCluster cluster;
  cluster.client.store_file(cluster.file.name, "new").get();
  const NodeId full_node = cluster.get_backup_node();
  cluster.fill_store(full_node);
  cluster.clear_filters();
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_backup_node() != full_node; }, 60s));
  cluster.crash_and_evict(kBackup);
  cluster.resume_node(kPrimary);
  EXPECT_EQ(cluster.observer.load_file(cluster.file.name).get(), "new old");
}

TEST(ReprotectionRuleTest, MergeTakesTheSpaceOfAnUnfinishedBackfill) {
  const auto is_readable = [] {
    SyncingCluster cluster;
    const std::string contents = make_contents(cluster.get_layout().chunk_size);
    cluster.client.store_file(cluster.file.name, contents).get();
    for (const NodeId node : {kObserver, kSpare, kClient}) cluster.fill_store(node);
    cluster.resume_node(kPrimary);
    cluster.clear_filters();
    Store& store = cluster.get_node(kPrimary).get_store();
    const auto has_backfill = [&] {
      return store.get_usage().backup_data_bytes >= contents.size();
    };
    EXPECT_TRUE(cluster.get_simulation().run_until(has_backfill, 60s));
    cluster.crash_node(kBackup);
    // Less than `contents` fits.
    const StoreUsage usage = store.get_usage();
    store.charge_metadata(static_cast<int64_t>(usage.capacity.total_bytes / 1000 * 995 -
                                               usage.used.total_bytes - 2 * kBlockSize));
    const auto read = cluster.observer.load_file(cluster.file.name);
    return read.get_code() == 0 && read.get() == contents;
  };
  EXPECT_TRUE(is_readable());
  EXPECT_FALSE(run_with_bug("merge_keeps_backfill", is_readable));
}

/// The former primary has rejoined as the syncing backup, so it holds the first fallback copy and
/// an overlay with `contents`.
struct LocalOverlayCluster : SyncingCluster {
  LocalOverlayCluster() {
    for (const NodeId node : {kObserver, kSpare, kClient}) fill_store(node);
    resume_node(kPrimary);
    clear_filters();
    EXPECT_TRUE(get_simulation().run_until([&] { return get_backup_node() == kPrimary; }, 60s));
    filter_requests<Backfill>(kBackup, kDrop);
    EXPECT_EQ(client.store_file(file.name, contents).get_code(), 0);
  }

  const std::string contents = make_contents(get_layout().chunk_size);
};

TEST(ReprotectionRuleTest, MergeOfALocalOverlayNeedsNoSpaceForItsData) {
  const auto is_readable = [] {
    LocalOverlayCluster cluster;
    cluster.crash_node(kBackup);
    // Less than `contents` fits.
    Store& store = cluster.get_node(kPrimary).get_store();
    const StoreUsage usage = store.get_usage();
    store.charge_metadata(static_cast<int64_t>(usage.capacity.total_bytes / 1000 * 995 -
                                               usage.used.total_bytes - 2 * kBlockSize));
    const auto read = cluster.observer.load_file(cluster.file.name);
    return read.get_code() == 0 && read.get() == cluster.contents;
  };
  EXPECT_TRUE(is_readable());
  EXPECT_FALSE(run_with_bug("merge_copies_local_overlay", is_readable));
}

TEST(ReprotectionTest, MergeKeepsEveryPageOfALocalOverlay) {
  LocalOverlayCluster cluster;
  std::vector<EntryName> names;
  for (int index = 0; names.size() * cluster.contents.size() < 3 * kMaxPageBytes; ++index) {
    const EntryName name{kRootDirectory, fmt::format("result{}", index)};
    if (get_entry_shard(cluster.get_layout(), name) != get_inode_shard(cluster.file.id)) continue;
    cluster.client.store_file(names.emplace_back(name), cluster.contents).get();
  }
  cluster.crash_and_evict(kBackup);
  for (const EntryName& name : names) {
    ASSERT_TRUE(cluster.observer.load_file(name).get() == cluster.contents) << name.name;
  }
}

TEST(ReprotectionTest, LaterOverlaySupersedesALocalOverlay) {
  LocalOverlayCluster cluster;
  // The backup's eviction gives the shard another backup, whose overlay follows the local one.
  cluster.pause_and_evict(kPrimary);
  for (const NodeId node : {kObserver, kSpare, kClient}) {
    cluster.get_node(node).get_store().charge_metadata(
        -static_cast<int64_t>(cluster.get_options().budget.store_bytes));
  }
  ASSERT_EQ(cluster.client.store_file(cluster.file.name, "new").get_code(), 0);
  cluster.crash_and_evict(kBackup);
  cluster.resume_node(kPrimary);
  EXPECT_TRUE(cluster.observer.load_file(cluster.file.name).get() ==
              "new" + cluster.contents.substr(3));
}

TEST(ReprotectionTest, ShardRecoversAfterBothHoldersPause) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.pause_node(kPrimary);
  cluster.pause_and_evict(kBackup);
  EXPECT_EQ(cluster.client.look_up(file.name).get_code(), EIO);
  cluster.resume_node(kPrimary);
  cluster.rejoin_node(kBackup);
  EXPECT_EQ(cluster.client.load_file(file.name).get(), "data");
  EXPECT_TRUE(cluster.compare_copies());
}

TEST(ReprotectionTest, ShardWaitsForItsLastInSyncCopy) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.filter_requests<Backfill>(kBackup, kDrop);
  cluster.crash_and_evict(kPrimary);
  cluster.pause_and_evict(kBackup);
  EXPECT_EQ(cluster.client.look_up(file.name).get_code(), EIO);
  cluster.rejoin_node(kBackup);
  EXPECT_EQ(cluster.client.load_file(file.name).get(), "data");
  EXPECT_TRUE(cluster.compare_copies());
}

TEST(ReprotectionRuleTest, MergeUsesTheSpaceOfDataThatLaterPagesErase) {
  const auto is_readable = [] {
    ClusterOptions options = make_test_options();
    options.chunk_size = 4 * kMiB;
    options.budget.store_bytes = 32 * kMiB;
    TestCluster cluster(options);
    const std::string contents = make_contents(kMiB);
    const auto write_contents = [&](const TestFile& file) {
      for (uint64_t index = 0; index < 2; ++index) {
        cluster.client.store_file(file.name, contents, index * kMiB).get();
      }
    };
    // An overlay is merged in the order of the file ids.
    const TestFile new_file = cluster.add_file("");
    const TestFile old_file = cluster.add_file("");
    write_contents(old_file);
    cluster.filter_requests<Backfill>(kBackup, kDrop);
    cluster.pause_and_evict(kPrimary);
    cluster.client.unlink_file(old_file.name).get();
    write_contents(new_file);
    Store& store = cluster.get_node(kPrimary).get_store();
    const StoreUsage usage = store.get_usage();
    store.charge_metadata(static_cast<int64_t>(usage.capacity.total_bytes / 1000 * 995 -
                                               usage.used.total_bytes - kMiB / 2));
    cluster.crash_and_evict(kBackup);
    cluster.resume_node(kPrimary);
    const auto first = cluster.observer.load_file(new_file.name);
    return first.get_code() == 0 && first.get() == contents + contents;
  };
  EXPECT_TRUE(is_readable());
  EXPECT_FALSE(run_with_bug("merge_keeps_superseded_data", is_readable));
}

TEST(ExpectedFailureTest, FullNodeTakesOverAfterACrashDuringItsEviction) {
  SyncingCluster cluster;
  cluster.client.store_file(cluster.file.name, make_contents(cluster.get_layout().chunk_size))
      .get();
  cluster.fill_store(kPrimary);
  cluster.crash_and_evict(kBackup);
  cluster.resume_node(kPrimary);
  const int code = cluster.observer.load_file(cluster.file.name).get_code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, 0), fmt::format("Which is: {}", EIO));
}

}  // namespace
}  // namespace mayfly
