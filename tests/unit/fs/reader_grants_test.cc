#include "metadata/files/reader_grants.h"

#include "file_system_fixture.h"
#include "metadata/files/mount_updates.h"
#include "metadata/files/users.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// An application on `kClient` uses `file`, whose primary is `kPrimary` by default.
struct ReaderCluster : TestCluster {
  explicit ReaderCluster(Holders holders = kMainShard, ClusterOptions options = make_options())
      : TestCluster(std::move(options)), file(add_file("data", holders)) {
    run_for(2s);
    take_requests();
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_test_options();
    options.budget.block_cache_bytes = kMiB;
    return options;
  }

  FileHandle open_file(const TestFile& opened) {
    process.call(&FileSystem::look_up_for_opening, opened.name.directory, opened.name.name).get();
    return process.open_file(opened.id).get();
  }

  bool is_freed(FileId id) {
    return observer.call(&FileSystem::get_attributes, id).get_code() == ESTALE;
  }

  /// `kClient` is paused and evicted.
  bool survives_unlink(FileHandle handle) {
    observer.unlink_file(file.name).get();
    run_for(3s);
    rejoin_node(kClient);
    const auto read = process.read_file(handle);
    const bool has_contents = read.get_code() == 0 && read.get() == "data";
    process.close_file(handle).get();
    run_for(5s);
    EXPECT_TRUE(is_freed(file.id));
    return has_contents;
  }

  /// The primary crashes before it has learned of the eviction of `kClient`.
  void pause_reader_and_crash_primary() {
    pause_node(kClient);
    crash_and_evict(kPrimary);
    run_for(5s);
  }

  const TestFile file;
  const TestClient process = client.with_process(10);
};

TEST(ReaderGrantsTest, FirstOpenAndReadTakeOneRequestAndReplicateNothing) {
  ReaderCluster cluster;
  const EntryName& name = cluster.file.name;
  cluster.process.call(&FileSystem::look_up_for_reading, name.directory, name.name).get();
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(cluster.process.load_file(name).get(), "data");
    cluster.run_for(300ms);
  }
  EXPECT_EQ(cluster.take_requests().size(), 1);
  cluster.run_for(5s);
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_EQ(requests.size(), 1);
  EXPECT_EQ(count_requests<ReleaseReaderGrants>(requests), 1);
  EXPECT_EQ(cluster.process.load_file(name).get(), "data");
  EXPECT_EQ(cluster.take_requests().size(), 1);
}

TEST(ReaderGrantsTest, LookupOfTheKernelBringsDataOnlyAfterARead) {
  ReaderCluster cluster;
  const std::string contents = make_contents(3 * kBlockSize - 1);
  const std::vector files = {cluster.add_file(contents), cluster.add_file(contents)};
  cluster.run_for(2s);
  cluster.take_requests();
  for (const auto& [file, expected_count] : {std::pair(files[0], 2), std::pair(files[1], 1)}) {
    EXPECT_TRUE(cluster.process.read_file(cluster.open_file(file)).get() == contents);
    EXPECT_EQ(cluster.take_requests().size(), expected_count);
  }
}

TEST(ReaderGrantsTest, StatPreparesAnOpenOnlyAfterARead) {
  ReaderCluster cluster;
  const TestFile second = cluster.add_file();
  cluster.run_for(2s);
  cluster.take_requests();
  for (const auto& [file, expected_count] : {std::pair(cluster.file, 3), std::pair(second, 1)}) {
    cluster.process.look_up(file.name).get();
    EXPECT_EQ(cluster.process.read_file(cluster.open_file(file)).get(), "data");
    EXPECT_EQ(cluster.take_requests().size(), expected_count);
  }
}

TEST(ReaderGrantsTest, OneMessageReleasesTheGrantsOfAllShardsOfANode) {
  ReaderCluster cluster;
  const std::vector files = {cluster.file, cluster.add_file("", {kPrimary, kSpare}),
                             cluster.add_file("", {kPrimary, kObserver})};
  cluster.run_for(2s);
  for (const TestFile& file : files) cluster.process.close_file(cluster.open_file(file)).get();
  cluster.take_requests();
  cluster.run_for(1100ms);
  EXPECT_EQ(cluster.take_requests().size(), 1);
  cluster.crash_and_evict(kClient);
  for (const TestFile& file : files) {
    cluster.observer.unlink_file(file.name).get();
    EXPECT_TRUE(cluster.is_freed(file.id));
  }
}

TEST(ReaderGrantsTest, OpenFileSurvivesAnEvictionAndALaterFailover) {
  const auto run_scenario = [] {
    ReaderCluster cluster;
    const TestFile unused = cluster.add_file();
    const FileHandle handle = cluster.open_file(cluster.file);
    cluster.run_for(3s);
    cluster.pause_and_evict(kClient);
    cluster.run_for(3s);
    cluster.crash_and_evict(kPrimary);
    cluster.observer.unlink_file(unused.name).get();
    EXPECT_TRUE(cluster.is_freed(unused.id));
    return cluster.survives_unlink(handle);
  };
  EXPECT_TRUE(run_scenario());
  EXPECT_FALSE(run_with_bug("evicted_reader_not_listed", run_scenario));
  EXPECT_FALSE(run_with_bug("open_reader_grant_released", run_scenario));
}

TEST(ReaderGrantsTest, OpenFileSurvivesAFailoverAndALaterEviction) {
  const auto run_scenario = [] {
    ReaderCluster cluster;
    const FileHandle handle = cluster.open_file(cluster.file);
    cluster.crash_and_evict(kPrimary);
    cluster.restore_protection();
    cluster.pause_and_evict(kClient);
    return cluster.survives_unlink(handle);
  };
  EXPECT_TRUE(run_scenario());
  EXPECT_FALSE(run_with_bug("reported_readers_not_listed", run_scenario));
}

TEST(ReaderGrantsTest, OpenFileSurvivesAFailoverDuringAPause) {
  const auto run_scenario = [] {
    ReaderCluster cluster;
    const FileHandle handle = cluster.open_file(cluster.file);
    cluster.pause_reader_and_crash_primary();
    return cluster.survives_unlink(handle);
  };
  EXPECT_TRUE(run_scenario());
  EXPECT_FALSE(run_with_bug("lost_reader_grants_ignored", run_scenario));
}

TEST(ReaderGrantsTest, GapKeepsOnlyOlderFilesAndEndsWhenItsNodeReturns) {
  ReaderCluster cluster;
  const TestFile second = cluster.add_file();
  cluster.pause_reader_and_crash_primary();
  cluster.observer.unlink_file(cluster.file.name).get();
  EXPECT_FALSE(cluster.is_freed(cluster.file.id));
  const FileId later = cluster.observer.store_file(cluster.file.name, "later").get();
  cluster.run_briefly();
  cluster.observer.unlink_file(cluster.file.name).get();
  EXPECT_TRUE(cluster.is_freed(later));
  cluster.rejoin_node(kClient);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.is_freed(cluster.file.id));
  cluster.pause_and_evict(kClient);
  cluster.observer.unlink_file(second.name).get();
  EXPECT_TRUE(cluster.is_freed(second.id));
}

TEST(ReaderGrantsTest, ReaderInTheDomainOfThePrimaryIsListedAndLeavesNoGap) {
  const auto run_scenario = [] {
    ReaderCluster cluster({kClient, kBackup});
    const TestFile unused = cluster.add_file("", {kClient, kBackup});
    const FileHandle handle = cluster.open_file(cluster.file);
    cluster.pause_and_evict(kClient);
    cluster.observer.unlink_file(unused.name).get();
    EXPECT_TRUE(cluster.is_freed(unused.id));
    return cluster.survives_unlink(handle);
  };
  EXPECT_TRUE(run_scenario());
  EXPECT_FALSE(run_with_bug("reader_grant_within_domain", run_scenario));
}

TEST(ReaderGrantsTest, ListingFromAFailoverEndsAfterTheClose) {
  ReaderCluster cluster;
  const FileHandle handle = cluster.open_file(cluster.file);
  cluster.crash_and_evict(kPrimary);
  cluster.restore_protection();
  cluster.process.close_file(handle).get();
  cluster.run_for(2s);
  cluster.crash_and_evict(kClient);
  cluster.observer.unlink_file(cluster.file.name).get();
  EXPECT_TRUE(cluster.is_freed(cluster.file.id));
}

TEST(ReaderGrantsTest, GrantThatAReleaseHasOvertakenIsVoid) {
  const auto run_scenario = [] {
    ReaderCluster cluster;
    cluster.process.close_file(cluster.open_file(cluster.file)).get();
    // The file keeps one cached name, so the lookup of a second one is sent.
    const EntryName link = cluster.make_name();
    cluster.observer.call(&FileSystem::make_link, link.directory, link.name, cluster.file.id).get();
    cluster.run_for(850ms);
    cluster.filter_replies<LookUp>(kPrimary, FrameAction::kHold);
    const auto lookup =
        cluster.process.call(&FileSystem::look_up_for_opening, link.directory, link.name);
    cluster.get_simulation().run_until(
        [&] { return count_requests<ReleaseReaderGrants>(cluster.take_requests()) > 0; }, 1s);
    cluster.run_briefly();
    cluster.release_frames();
    lookup.get();
    const FileHandle handle = cluster.process.open_file(cluster.file.id).get();
    cluster.pause_and_evict(kClient);
    cluster.observer.unlink_file(link).get();
    return cluster.survives_unlink(handle);
  };
  EXPECT_TRUE(run_scenario());
  EXPECT_FALSE(run_with_bug("released_reader_grant_used", run_scenario));
}

TEST(ReaderGrantsTest, MountOfAReaderIsUpdated) {
  const auto count_updates = [] {
    ReaderCluster cluster;
    cluster.open_file(cluster.file);
    cluster.take_requests();
    cluster.observer.call(&FileSystem::update_mounts, cluster.file.id, MountAction::kRevalidate)
        .get();
    return count_requests<UpdateMount>(cluster.take_requests());
  };
  EXPECT_EQ(count_updates(), 1);
  EXPECT_EQ(run_with_bug("granted_reader_not_updated", count_updates), 0);
}

}  // namespace
}  // namespace mayfly
