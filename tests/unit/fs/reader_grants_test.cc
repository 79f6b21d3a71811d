#include "metadata/files/reader_grants.h"

#include <random>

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

/// `kClient` opens and closes files, and is paused at a random time before or after the crash of
/// another node. All files are unlinked meanwhile. Returns whether the open ones are readable.
bool do_open_files_survive_faults(uint32_t seed) {
  std::minstd_rand random(seed);
  ReaderCluster cluster;
  std::vector<TestFile> files;
  for (const NodeId primary : {kSpare, kPrimary, kPrimary, kBackup, kBackup, kClient})
    files.push_back(cluster.add_file("data", {primary, kObserver}));
  std::vector<FileHandle> handles;
  const auto use_files = [&] {
    for (size_t count = random() % 12; count > 0; --count) {
      const TestFile& file = files[random() % files.size()];
      handles.push_back(random() % 2 == 0 ? cluster.open_file(file)
                                          : cluster.process.open_file(file.id).get());
      std::swap(handles.back(), handles[random() % handles.size()]);
      if (random() % 2 == 0) {
        cluster.process.close_file(handles.back()).get();
        handles.pop_back();
      }
      cluster.run_for(static_cast<int>(random() % 700) * 1ms);
    }
  };
  const auto crash_node = [&] { cluster.crash_node(kPrimary, random() % 2 == 0); };
  const bool is_crash_first = random() % 2 == 0;
  use_files();
  if (is_crash_first) {
    crash_node();
    use_files();
  }
  cluster.pause_node(kClient);
  cluster.run_for(static_cast<int>(random() % 5000) * 1ms);
  if (!is_crash_first) crash_node();
  for (const TestFile& file : files) cluster.observer.unlink_file(file.name).get();
  cluster.run_for(3s);
  cluster.rejoin_node(kClient);
  const bool are_readable = std::ranges::all_of(handles, [&](FileHandle handle) {
    const auto read = cluster.process.read_file(handle);
    return read.get_code() == 0 && read.get() == "data";
  });
  for (const FileHandle handle : handles) cluster.process.close_file(handle).get();
  cluster.restart_node(kPrimary);
  cluster.restore_protection();
  cluster.run_for(5s);
  for (const TestFile& file : files) EXPECT_TRUE(cluster.is_freed(file.id)) << "seed " << seed;
  return are_readable;
}

TEST(ReaderGrantsTest, OpenFilesSurviveAPauseAndACrashAtRandomTimes) {
  const auto find_failing_seed = []() -> std::optional<uint32_t> {
    for (uint32_t seed = 1; seed <= 40; ++seed) {
      if (!do_open_files_survive_faults(seed)) return seed;
    }
    return std::nullopt;
  };
  EXPECT_EQ(find_failing_seed(), std::nullopt);
  for (const char* bug :
       {"evicted_reader_not_listed", "lost_reader_grants_ignored", "reported_readers_not_listed",
        "reader_grant_within_domain", "open_reader_grant_released"}) {
    EXPECT_NE(run_with_bug(bug, find_failing_seed), std::nullopt) << bug;
  }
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
