#include <gtest/gtest-spi.h>

#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"
#include "metadata/writers/eviction_log.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// `kClient` has written and unlinked a file that it keeps open, and is paused and evicted.
struct OrphanScenario {
  explicit OrphanScenario(Holders shard = kMainShard, ClusterOptions options = make_test_options())
      : cluster(std::move(options)), file(cluster.add_file("", shard)) {
    cluster.client.unlink_file(file.name).get();
    cluster.client.write_file(handle, 0, contents).get();
    cluster.pause_and_evict(kClient);
    cluster.run_for(3 * kGracePeriod);
  }

  bool has_contents_after_rejoin() {
    cluster.rejoin_node(kClient);
    cluster.run_for(3s);
    const auto read = cluster.client.read_file(handle);
    return read.get_code() == 0 && read.get() == contents;
  }

  bool is_freed_soon() {
    cluster.run_for(5s);
    return cluster.observer.call(&FileSystem::get_attributes, file.id).get_code() == ESTALE;
  }

  TestCluster cluster;
  const TestFile file;
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  const std::string contents = make_contents(3 * cluster.get_layout().chunk_size);
};

TEST(OrphansTest, ManyOrphansArePolledAtABoundedRateAndFreedAfterTheirClose) {
  const auto count_polls = [] {
    TestCluster cluster;
    std::vector<std::pair<FileId, FileHandle>> orphans;
    while (orphans.size() < 200) {
      const TestFile file = cluster.add_file();
      orphans.emplace_back(file.id, cluster.client.open_file(file.id).get());
      cluster.client.unlink_file(file.name).get();
    }
    cluster.run_for(1min);
    cluster.take_requests();
    cluster.run_for(80s);
    const size_t poll_count = count_requests<Recall>(cluster.take_requests());
    for (const auto& [file, handle] : orphans) cluster.client.close_file(handle).get();
    cluster.run_for(45s);
    for (const auto& [file, handle] : orphans) {
      EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, file).get_code(), ESTALE);
    }
    return poll_count;
  };
  EXPECT_LE(count_polls(), 5 * 80);
  EXPECT_GE(run_with_bug("orphan_polls_not_spaced", count_polls), 200 * 80);
}

TEST(OrphansTest, OutlastsAPauseOfItsUserUntilItIsClosed) {
  for (const Holders shard : {kMainShard, Holders{kClient, kBackup}}) {
    OrphanScenario scenario(shard);
    EXPECT_TRUE(scenario.has_contents_after_rejoin());
    scenario.cluster.client.close_file(scenario.handle).get();
    EXPECT_TRUE(scenario.is_freed_soon());
  }
  EXPECT_FALSE(run_with_bug("evicted_user_forgotten",
                            [] { return OrphanScenario().has_contents_after_rejoin(); }));
}

TEST(OrphansTest, OutlastsAPauseOfAUserThatOpenedItAfterTheUnlink) {
  const auto read_after_pause = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    const FileHandle first_handle = cluster.observer.open_file(file.id).get();
    cluster.observer.unlink_file(file.name).get();
    cluster.run_for(5s);
    const FileHandle handle = cluster.client.open_file(file.id).get();
    cluster.pause_and_evict(kClient);
    cluster.observer.close_file(first_handle).get();
    cluster.run_for(5s);
    cluster.rejoin_node(kClient);
    return cluster.client.read_file(handle).get_code();
  };
  EXPECT_EQ(read_after_pause(), 0);
  EXPECT_EQ(run_with_bug("late_user_forgotten", read_after_pause), EIO);
}

TEST(OrphansTest, IsFreedOnceItsUserHasRestarted) {
  OrphanScenario scenario;
  EXPECT_FALSE(scenario.is_freed_soon());
  scenario.cluster.crash_node(kClient);
  scenario.cluster.restart_node(kClient);
  EXPECT_TRUE(scenario.is_freed_soon());
}

TEST(OrphansTest, OutlastsAPauseOfItsUserInAFullStore) {
  ClusterOptions options = make_test_options();
  options.budget.store_bytes = 8 * kMiB;
  OrphanScenario scenario(kMainShard, options);
  EXPECT_FALSE(scenario.is_freed_soon());
  const TestClient& writer = scenario.cluster.observer;
  const std::string data = make_contents(options.chunk_size);
  while (writer.store_file(scenario.cluster.make_name(), data).get_code() == 0) continue;
  EXPECT_FALSE(scenario.is_freed_soon());
  EXPECT_TRUE(scenario.has_contents_after_rejoin());
}

TEST(OrphansTest, OpenFileOutlastsAnUnlinkDuringAPauseUntilItIsClosed) {
  for (const Holders shard : {kMainShard, Holders{kClient, kBackup}}) {
    for (const bool is_writable : {false, true}) {
      const auto has_contents_after_pause = [&] {
        TestCluster cluster;
        const TestFile file = cluster.add_file("data", shard);
        const TestClient process = cluster.client.with_process(10);
        const FileHandle handle = process.open_file(file.id, {.is_writable = is_writable}).get();
        cluster.pause_and_evict(kClient);
        cluster.observer.load_file(file.name).get();  // Ends the writer's registration.
        cluster.observer.unlink_file(file.name).get();
        cluster.run_for(3 * kGracePeriod);
        cluster.rejoin_node(kClient);
        const auto read = process.read_file(handle);
        const bool has_contents = read.get_code() == 0 && read.get() == "data";
        process.close_file(handle).get();
        cluster.run_for(5s);
        EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, file.id).get_code(), ESTALE);
        return has_contents;
      };
      EXPECT_TRUE(has_contents_after_pause());
      EXPECT_FALSE(run_with_bug(is_writable ? "evicted_writer_not_listed" : "reader_not_listed",
                                has_contents_after_pause));
    }
  }
}

TEST(OrphansTest, SilentlyDeadNodeDoesNotKeepAFileThatItHadClosed) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  const TestClient process = cluster.client.with_process(10);
  process.close_file(process.open_file(file.id).get()).get();
  cluster.run_for(2s);
  cluster.crash_and_evict(kClient);
  cluster.observer.unlink_file(file.name).get();
  EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, file.id).get_code(), ESTALE);
}

TEST(OrphansTest, FileThatASoleSurvivorOpenedOutlastsAnUnlinkThatWasInFlight) {
  for (const Holders shard : {kOtherShard, Holders{kObserver, kSpare}}) {
    const auto read_after_unlink = [&] {
      TestCluster cluster({.node_count = 2});
      const TestFile file = cluster.add_file("data", shard);
      const TestClient peer = cluster.get_client(kSpare);
      peer.unlink_file(cluster.add_file("", shard).name).get();
      cluster.filter_requests<Replicate>(shard.primary, FrameAction::kDrop);
      const auto unlink = peer.unlink_file(file.name);
      cluster.run_briefly();
      cluster.pause_node(kSpare);
      cluster.run_for(3s);
      const TestClient reader = cluster.observer.with_process(10);
      const FileHandle handle = reader.open_file(reader.look_up(file.name).get().id).get();
      cluster.rejoin_node(kSpare);
      unlink.get();
      cluster.run_for(3s);
      const int code = reader.read_file(handle).get_code();
      reader.close_file(handle).get();
      cluster.run_for(5s);
      EXPECT_EQ(peer.call(&FileSystem::get_attributes, file.id).get_code(), ESTALE);
      return code;
    };
    EXPECT_EQ(read_after_unlink(), 0);
    EXPECT_EQ(run_with_bug("survivor_opens_ignored", read_after_unlink), EIO);
  }
}

/// Returns the error code of a sole survivor's open of an orphan that only its peer has open.
int open_orphan_of_peer(bool has_pending_open) {
  TestCluster cluster({.node_count = 2});
  const TestFile file = cluster.add_file("data", kOtherShard);
  cluster.get_client(kSpare).open_file(file.id).get();
  cluster.observer.unlink_file(file.name).get();
  cluster.pause_node(kSpare);
  cluster.run_for(3s);
  if (has_pending_open) {
    const auto pending_open = cluster.observer.open_file(file.id, kWritable);
    cluster.run_briefly();
    EXPECT_FALSE(pending_open.is_ready());
  }
  return cluster.observer.with_process(10).open_file(file.id).get_code();
}

TEST(OrphansTest, SoleSurvivorOpensNoOrphanThatOnlyItsPeerHasOpen) {
  const auto open_orphan = [] { return open_orphan_of_peer(/*has_pending_open=*/false); };
  EXPECT_EQ(open_orphan(), ESTALE);
  EXPECT_EQ(run_with_bug("survivor_opens_orphan", open_orphan), 0);
}

TEST(OrphansTest, PendingOpenLetsNoSoleSurvivorOpenAnOrphan) {
  const auto open_orphan = [] { return open_orphan_of_peer(/*has_pending_open=*/true); };
  EXPECT_EQ(open_orphan(), ESTALE);
  EXPECT_EQ(run_with_bug("pending_open_counts_as_use", open_orphan), 0);
}

TEST(OrphansTest, FileThatASoleSurvivorOpenedOutlastsItsEarlierRelease) {
  const auto read_after_release = [] {
    TestCluster cluster({.node_count = 2});
    const TestFile file = cluster.add_file("data", kOtherShard);
    const TestClient peer = cluster.get_client(kSpare);
    peer.unlink_file(cluster.add_file("", kOtherShard).name).get();
    cluster.filter_requests<Replicate>(kSpare, FrameAction::kDrop);
    const auto unlink = peer.unlink_file(file.name);
    cluster.run_briefly();
    cluster.pause_node(kSpare);
    // The release of this handle waits for the peer.
    cluster.filter_requests<AddWriter>(kObserver, FrameAction::kDrop);
    EXPECT_EQ(cluster.observer.open_file(file.id, kWritable).get_code(), EIO);
    cluster.run_for(1s);
    const TestClient reader = cluster.observer.with_process(10);
    const FileHandle handle = reader.open_file(reader.look_up(file.name).get().id).get();
    cluster.clear_filters();
    cluster.filter_requests<PublishWrites>(kObserver, FrameAction::kHold);
    cluster.filter_requests<GetInode>(kObserver, FrameAction::kDrop);
    cluster.filter_replies<Recall>(kObserver, FrameAction::kHold);
    cluster.resume_node(kSpare);
    cluster.run_for(1500ms);
    cluster.release_frames();
    cluster.run_for(5s);
    return reader.read_file(handle).get_code();
  };
  EXPECT_EQ(read_after_release(), 0);
  EXPECT_EQ(run_with_bug("late_release_ends_use", read_after_release), EIO);
}

/// Opens `file` on `kObserver` while that is a sole survivor, and resumes the other two nodes.
/// `kObserver` cannot record the open until the filters are cleared.
FileHandle open_as_survivor_before_join(TestCluster& cluster, const TestFile& file) {
  const NodeId third_node{2};
  cluster.pause_and_evict(third_node);
  cluster.run_for(1s);
  cluster.pause_node(kSpare);
  cluster.run_for(3s);
  const FileHandle handle = cluster.observer.open_file(file.id).get();
  cluster.filter_requests<GetInode>(kObserver, FrameAction::kDrop);
  cluster.resume_node(kSpare);
  cluster.resume_node(third_node);
  return handle;
}

TEST(OrphansTest, FormerSurvivorIsAskedUntilItHasRestoredItsHolds) {
  TestCluster cluster({.node_count = 3, .shard_count = 6});
  const TestFile opened = cluster.add_file("data", kOtherShard);
  const TestFile closed = cluster.add_file("data", kOtherShard);
  const FileHandle handle = open_as_survivor_before_join(cluster, opened);
  ASSERT_TRUE(cluster.wait_until_protected());
  const TestClient peer = cluster.get_client(kSpare);
  peer.unlink_file(opened.name).get();
  cluster.clear_filters();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.observer.read_file(handle).get(), "data");
  cluster.pause_node(kObserver);
  peer.unlink_file(closed.name).get();
  EXPECT_EQ(peer.call(&FileSystem::get_attributes, closed.id).get_code(), ESTALE);
}

TEST(ExpectedFailureTest, FileThatAnEvictedFormerSurvivorOpenedOutlastsAnUnlink) {
  TestCluster cluster({.node_count = 3, .shard_count = 6});
  const TestFile file = cluster.add_file("data", kOtherShard);
  const FileHandle handle = open_as_survivor_before_join(cluster, file);
  ASSERT_TRUE(cluster.wait_until_protected());
  cluster.pause_and_evict(kObserver);
  cluster.get_client(kSpare).unlink_file(file.name).get();
  cluster.run_for(5s);
  cluster.clear_filters();
  cluster.rejoin_node(kObserver);
  const int read_code = cluster.observer.read_file(handle).get_code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_code, 0), "read_code");
}

TEST(OrphansTest, SilentlyDeadNodeDoesNotKeepAFileThatItClosedDuringAnEviction) {
  const auto stat_after_unlink = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.partition_nodes({kClient});
    const auto close = cluster.client.close_file(handle);
    cluster.run_for(5s);
    cluster.heal_partitions();
    cluster.restore_protection();
    close.get();
    cluster.run_for(3s);
    cluster.crash_node(kClient);
    cluster.run_for(5s);
    cluster.observer.unlink_file(file.name).get();
    return cluster.observer.call(&FileSystem::get_attributes, file.id).get_code();
  };
  EXPECT_EQ(stat_after_unlink(), ESTALE);
  EXPECT_EQ(run_with_bug("closed_writer_stays_listed", stat_after_unlink), 0);
}

TEST(OrphansTest, UnlinkBetweenTwoMembersFreesAClosedFileBeforeItReturns) {
  const auto count_remaining_bytes = [] {
    TestCluster cluster({.node_count = 2});
    const TestFile file = cluster.add_file(make_contents(kBlockSize), {kObserver, kSpare});
    cluster.observer.unlink_file(file.name).get();
    return cluster.get_node(kObserver).get_store().get_usage().primary_data_bytes;
  };
  EXPECT_EQ(count_remaining_bytes(), 0);
  EXPECT_GT(run_with_bug("unlink_precedes_first_poll", count_remaining_bytes), 0);
}

TEST(OrphansTest, OpenFileOutlastsAnUnlinkBeforeItsRejoinedUserHasAHold) {
  const auto read_after_unlink = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
    cluster.pause_and_evict(kClient);
    cluster.observer.load_file(file.name).get();  // Ends the writer's registration.
    cluster.filter_requests<GetInode>(kClient, FrameAction::kDrop);
    cluster.resume_node(kClient);
    cluster.run_for(5s);
    cluster.observer.unlink_file(file.name).get();
    cluster.clear_filters();
    return cluster.client.read_file(handle).get_code();
  };
  EXPECT_EQ(read_after_unlink(), 0);
  EXPECT_EQ(run_with_bug("rejoined_user_is_no_holder", read_after_unlink), EIO);
}

TEST(OrphansTest, RejoinRestoresAFewHoldsOfEachShardAtATime) {
  constexpr size_t kFileCount = 40;
  TestCluster cluster;
  std::vector<FileHandle> handles;
  for (size_t index = 0; index < kFileCount; ++index) {
    const TestFile file = cluster.add_file();
    handles.push_back(cluster.client.open_file(file.id, kWritable).get());
    cluster.client.unlink_file(file.name).get();
  }
  cluster.client.open_file(cluster.add_file("data", kOtherShard).id).get();
  cluster.pause_and_evict(kClient);
  cluster.filter_requests<GetInode>(kClient, FrameAction::kHold);
  cluster.resume_node(kClient);
  cluster.get_simulation().run_until(
      [&] { return cluster.get_network().get_held_frame_count() > 0; }, 30s);
  cluster.run_briefly();
  EXPECT_GT(cluster.get_network().get_held_frame_count(), 4);  // The other shard does not wait.
  EXPECT_LT(cluster.get_network().get_held_frame_count(), kFileCount / 4);
  cluster.release_frames();
  cluster.run_for(10s);
  for (const FileHandle handle : handles) EXPECT_EQ(cluster.client.read_file(handle).get(), "data");
}

TEST(OrphansTest, SurvivorsOpenIsRecordedAtTheLatestWhenAThirdMemberJoins) {
  TestCluster cluster({.node_count = 3});
  const TestFile file = cluster.add_file("data", {kObserver, kSpare});
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  cluster.pause_node(kSpare);
  cluster.run_for(3s);
  const TestClient reader = cluster.observer.with_process(10);
  const FileHandle handle = reader.open_file(file.id).get();
  // A survival can be too short for the task that watches for its end.
  run_with_bug("holds_not_restored", [&] {
    cluster.rejoin_node(kSpare);
    cluster.run_for(3s);
  });
  cluster.restart_node(kPrimary);
  cluster.restore_protection();
  cluster.run_for(3s);
  cluster.pause_and_evict(kObserver);
  cluster.get_client(kSpare).unlink_file(file.name).get();
  cluster.run_for(3s);
  cluster.rejoin_node(kObserver);
  EXPECT_EQ(reader.read_file(handle).get_code(), 0);
}

}  // namespace
}  // namespace mayfly
