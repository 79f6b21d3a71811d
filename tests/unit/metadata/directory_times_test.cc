// The times of directories under chosen interleavings. A rule test also runs without its rule.

#include "metadata/namespace/directory_times.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly {
namespace {

using enum FrameAction;

constexpr int64_t kChosenMtimeNs = 12345;

Attributes get_attributes(const TestClient& client, FileId directory) {
  return client.call(&FileSystem::get_attributes, directory).get();
}

int64_t get_mtime(const TestClient& client, FileId directory) {
  return get_attributes(client, directory).mtime_ns;
}

TEST(DirectoryTimesTest, EveryChangeShowsAtOnceOnItsNodeAndWithinASecondElsewhere) {
  TestCluster cluster;
  const TestClient& client = cluster.client;
  const FileId directory = cluster.add_directory().id;
  const FileId file = cluster.add_file().id;
  const EntryName name = cluster.make_name(kOtherShard, directory);
  const EntryName outside = cluster.make_name();
  const std::vector<std::function<void()>> changes = {
      [&] { client.make_directory(name).get(); },
      [&] { client.remove_directory(name).get(); },
      [&] { client.store_file(name, "data").get(); },
      [&] { client.rename_entry(name, outside).get(); },
      [&] { client.rename_entry(outside, name).get(); },
      [&] { client.unlink_file(name).get(); },
      [&] { client.call(&FileSystem::make_link, directory, name.name, file).get(); },
      [&] { client.call(&FileSystem::make_symlink, directory, "symlink", "target").get(); },
      [&] { client.call(&FileSystem::create_whole_file, directory, "whole", {}).get(); }};
  for (const auto& change : changes) {
    const Attributes before = get_attributes(cluster.observer, directory);
    change();
    const Attributes local = get_attributes(client, directory);
    EXPECT_GT(local.mtime_ns, before.mtime_ns);
    EXPECT_GT(local.ctime_ns, before.ctime_ns);
    // The observer renews its copy at the worst moment.
    for (Duration waited = 0s; waited < 950ms; waited += 50ms) {
      cluster.run_for(50ms);
      get_mtime(cluster.observer, directory);
    }
    // tar fails if the ctime moves while it reads a directory.
    EXPECT_EQ(get_attributes(client, directory).ctime_ns, local.ctime_ns);
    EXPECT_EQ(get_mtime(cluster.observer, directory), local.mtime_ns);
  }
}

TEST(DirectoryTimesTest, RefusalsAndOpensOfExistingFilesChangeNothing) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.run_for(1s);
  const int64_t mtime_ns = get_mtime(cluster.client, kRootDirectory);
  EXPECT_EQ(cluster.client.make_directory(file.name).get_code(), EEXIST);
  EXPECT_EQ(cluster.client.unlink_file(cluster.make_name()).get_code(), ENOENT);
  cluster.client.rename_entry(file.name, file.name).get();
  cluster.client.store_file(file.name, "other").get();
  cluster.run_for(1s);
  cluster.crash_and_evict(kClient);
  EXPECT_EQ(get_mtime(cluster.observer, kRootDirectory), mtime_ns);
}

TEST(DirectoryTimesTest, CollectingCoversUnpublishedChanges) {
  TestCluster cluster;
  const FileId directory = cluster.add_directory().id;
  cluster.client.make_directory({directory, "new"}).get();
  EXPECT_EQ(cluster.observer.call(&FileSystem::collect_attributes, directory).get().mtime_ns,
            get_mtime(cluster.client, directory));
}

TEST(DirectoryTimesCostTest, ConcurrentCollectionsShareTheirFlushes) {
  constexpr uint32_t kNodeCount = 24;
  TestCluster cluster({.node_count = kNodeCount, .shard_count = kNodeCount});
  std::vector<Future<Attributes>> creates;
  std::vector<Future<Attributes>> collections;
  for (const NodeId node : cluster.get_live_nodes()) {
    creates.push_back(
        cluster.get_client(node).make_directory({kRootDirectory, std::to_string(node.value)}));
  }
  for (const auto& create : creates) create.get();
  cluster.take_requests();
  for (const NodeId node : cluster.get_live_nodes()) {
    collections.push_back(
        cluster.get_client(node).call(&FileSystem::collect_attributes, kRootDirectory));
  }
  for (const auto& collection : collections) {
    EXPECT_EQ(collection.get().ctime_ns, collections.front().get().ctime_ns);
  }
  EXPECT_LE(count_requests<FlushEntryChanges>(cluster.take_requests()), 2 * kNodeCount);
}

TEST(DirectoryTimesRuleTest, MtimeThatIsSetAfterTheLastChangeStays) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId directory = cluster.add_directory().id;
    cluster.client.make_directory({directory, "new"}).get();
    cluster.observer.set_attributes(directory, {.mtime_ns = kChosenMtimeNs}).get();
    cluster.run_for(2s);
    return get_mtime(cluster.client, directory);
  };
  EXPECT_EQ(scenario(), kChosenMtimeNs);
  EXPECT_NE(run_with_bug("old_entry_changes_published", scenario), kChosenMtimeNs);
}

TEST(DirectoryTimesRuleTest, ChangeThatTakesEffectAfterASetMtimeReplacesIt) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId directory = cluster.add_directory().id;
    cluster.filter_requests<CreateEntry>(kClient, kHold);
    const auto create = cluster.client.make_directory(cluster.make_name(kOtherShard, directory));
    cluster.run_briefly();
    cluster.observer.set_attributes(directory, {.mtime_ns = kChosenMtimeNs}).get();
    cluster.release_frames();
    create.get();
    cluster.run_for(1s);
    return get_mtime(cluster.observer, directory);
  };
  EXPECT_NE(scenario(), kChosenMtimeNs);
  EXPECT_EQ(run_with_bug("change_keeps_old_generation", scenario), kChosenMtimeNs);
}

TEST(DirectoryTimesRuleTest, ReturningNodeKeepsMtimeThatWasSetAfterItsEviction) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId directory = cluster.add_directory().id;
    cluster.filter_replies<CreateEntry>(kSpare, kHold);
    const auto create = cluster.client.make_directory(cluster.make_name(kOtherShard, directory));
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    cluster.observer.set_attributes(directory, {.mtime_ns = kChosenMtimeNs}).get();
    cluster.resume_node(kClient);
    cluster.run_for(1s);  // The reply arrives after the node has learned of its eviction.
    cluster.release_frames();
    create.get();
    cluster.run_for(2s);
    EXPECT_EQ(get_mtime(cluster.client, directory), get_mtime(cluster.observer, directory));
    return get_mtime(cluster.observer, directory);
  };
  EXPECT_EQ(scenario(), kChosenMtimeNs);
  EXPECT_NE(run_with_bug("evicted_change_registers_again", scenario), kChosenMtimeNs);
}

TEST(DirectoryTimesRuleTest, ChangeOfACrashedNodeShows) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId directory = cluster.add_directory().id;
    const int64_t mtime_ns = get_mtime(cluster.observer, directory);
    cluster.client.make_directory({directory, "new"}).get();
    cluster.crash_and_evict(kClient);
    cluster.run_for(1s);
    return get_mtime(cluster.observer, directory) > mtime_ns;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("evicted_entry_changes_lost", scenario));
}

// To the primary, a node with a slow clock looks like one whose publication is delayed.
TEST(DirectoryTimesRuleTest, ChangeWithAnEarlierTimeStillMovesTheMtime) {
  const auto scenario = [] {
    TestCluster cluster;
    const FileId directory = cluster.add_directory().id;
    cluster.client.make_directory({directory, "first"}).get();
    cluster.filter_requests<PublishEntryChanges>(kClient, kDrop);
    cluster.observer.make_directory({directory, "second"}).get();
    cluster.run_for(400ms);
    const int64_t mtime_ns = get_mtime(cluster.observer, directory);
    cluster.clear_filters();
    cluster.run_for(10s);
    return get_mtime(cluster.observer, directory) - mtime_ns;
  };
  EXPECT_EQ(scenario(), kDirectoryTimeStepNs);
  EXPECT_EQ(run_with_bug("earlier_clock_hides_change", scenario), 0);
}

/// The calls of a process that runs `os.makedirs(path, exist_ok=True)` before each create.
Task<Status> create_files(FileSystem& files, EntryName directory, size_t rank, size_t file_count) {
  for (size_t index = 0; index < file_count; ++index) {
    CO_RETURN_IF_ERROR(co_await files.get_attributes(directory.directory));
    std::ignore = co_await files.make_directory(directory.directory, directory.name, kDefaultMode);
    CO_ASSIGN_OR_RETURN(const Attributes found,
                        co_await files.look_up(directory.directory, directory.name));
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await files.create_file(found.id, fmt::format("{}.{}", rank, index),
                                                   kDefaultMode, kCreateExclusive));
    CO_RETURN_IF_ERROR(co_await files.close_file(file.handle));
    co_await sleep_for(10ms);
  }
  co_return {};
}

// The requests for the times depend on the duration, so a slow storm is the worst case: each node
// creates only about 400 files a second here.
TEST(DirectoryTimesCostTest, CreateStormWithMakedirsSendsFewRequestsForTheTimes) {
  constexpr size_t kProcessesPerNode = 4;
  constexpr size_t kFilesPerProcess = 300;
  TestCluster cluster;
  const EntryName directory{cluster.add_directory().id, "checkpoint"};
  cluster.take_requests();
  std::vector<Future<Empty>> processes;
  for (const NodeId node : cluster.get_live_nodes()) {
    const TestClient client = cluster.get_client(node);
    for (size_t index = 0; index < kProcessesPerNode; ++index) {
      processes.push_back(client.start_task(
          create_files(client.get_file_system(), directory, processes.size(), kFilesPerProcess)));
    }
  }
  for (const auto& process : processes) process.get();
  cluster.run_for(2s);
  const std::vector<FrameSummary> requests = cluster.take_requests();
  const size_t create_count = count_requests<CreateEntry>(requests);
  const size_t directory_count = count_requests<PublishEntryChanges>(requests) +
                                 count_requests<GetInode>(requests) +
                                 count_requests<AddEntryShard>(requests);
  RecordProperty("create_requests", static_cast<int>(create_count));
  RecordProperty("directory_requests", static_cast<int>(directory_count));
  RecordProperty("all_requests", static_cast<int>(requests.size()));
  EXPECT_LE(directory_count, create_count / 20);
  EXPECT_EQ(count_requests<Recall>(requests), 0);
  EXPECT_LE(count_requests<LookUp>(requests), processes.size());
}

}  // namespace
}  // namespace mayfly
