#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "fs/imports/import_control.h"
#include "fs/imports/import_prefetcher.h"
#include "metadata/protocol/import_records.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// A directory with the files "0", "1" and so on, of equal contents. Background reads never end.
class DemandOnlySource final : public ImportSource {
 public:
  Task<Status> list_directory(SourceFile /*directory*/, NameHandler on_name) override {
    for (int index = 0; index < file_count; ++index) {
      CO_RETURN_IF_ERROR(co_await on_name(std::to_string(index)));
    }
    co_return {};
  }

  Task<Result<SourceEntry>> read_entry(std::string path, std::string /*filter*/,
                                       bool /*is_demanded*/) override {
    co_await sleep_for(entry_delay);
    co_return SourceEntry{{std::move(path), contents.size()}};
  }

  Task<Result<uint64_t>> read_range(SourceFile /*file*/, uint64_t begin, uint64_t end,
                                    std::stop_token promotion, BlockHandler on_blocks) override {
    while (!promotion.stop_requested() || is_hung) co_await sleep_for(10ms);
    read_bytes += end - begin;
    CO_RETURN_IF_ERROR(co_await on_blocks(
        make_blocks(begin, std::as_bytes(std::span(contents)).subspan(begin, end - begin))));
    co_return end;
  }

  std::string contents = make_contents(5 * ClusterOptions().chunk_size / 2);
  int file_count = 1;
  Duration entry_delay{};
  bool is_hung = false;
  uint64_t read_bytes = 0;
};

struct ImportingCluster {
  explicit ImportingCluster(ClusterOptions options = make_test_options())
      : cluster(add_source(std::move(options))) {}

  ClusterOptions add_source(ClusterOptions options) {
    options.attach_services = [this](SimulatedNode& node) {
      node.get_stack().get_import_control().set_source(source);
      return nullptr;
    };
    return options;
  }

  FileId begin_import(const BeginImport& request = {1, kRootDirectory, "raw", "/raw"}) {
    ImportControl& control = cluster.get_node(kObserver).get_stack().get_import_control();
    return client.start_task(control.begin_import(request, 1s)).get();
  }

  FileHandle open_first_file(OpenOptions options = {}) {
    return client.open_file(client.look_up({begin_import(), "0"}).get().id, options).get();
  }

  /// Reads one byte, and returns how many bytes that and the following prefetch have imported.
  uint64_t count_imported_bytes(const EntryName& name, uint64_t offset = 0) {
    const uint64_t previous_bytes = source.read_bytes;
    const FileHandle handle = client.open_file(client.look_up(name).get().id).get();
    EXPECT_EQ(client.read_file(handle, offset, 1).get(), source.contents.substr(offset, 1));
    cluster.run_for(100ms);
    return source.read_bytes - previous_bytes;
  }

  DemandOnlySource source;
  TestCluster cluster;
  const TestClient& client = cluster.observer;
};

TEST(ImportTest, ReadFetchesOnlyItsChunkAndAsksOnce) {
  ImportingCluster test;
  const uint64_t chunk_size = test.cluster.get_layout().chunk_size;
  const FileId file = test.client.look_up({test.begin_import(), "0"}).get().id;
  for (const NodeId node : test.cluster.get_live_nodes()) {
    const TestClient reader = test.cluster.get_client(node);
    const FileHandle handle = reader.open_file(file).get();
    // Reading the chunk's first byte would prefetch the next chunk.
    EXPECT_EQ(reader.read_file(handle, chunk_size + 1, 8).get(),
              test.source.contents.substr(chunk_size + 1, 8));
    test.cluster.take_requests();
    reader.read_file(handle, chunk_size + 9, 9).get();
    EXPECT_EQ(count_requests<AwaitImport>(test.cluster.take_requests()), 0U);
  }
  EXPECT_EQ(test.source.read_bytes, chunk_size);
}

/// Restores a file, removes it, and repeats the request on a new primary. Returns the lookup's
/// code.
int look_up_after_repeated_restoration() {
  ImportingCluster test;
  const RestoreEntry request{1, test.cluster.make_name(), FileType::kRegular, "/result"};
  const auto restore_entry = [&] {
    ImportControl& control = test.cluster.get_node(kObserver).get_stack().get_import_control();
    return test.client.start_task(control.restore_entry(request, 60s)).get();
  };
  const FileId file = restore_entry().file;
  const FileHandle handle = test.client.open_file(file).get();
  EXPECT_EQ(test.client.read_file(handle, 1, 8).get(), test.source.contents.substr(1, 8));
  test.client.close_file(handle).get();
  test.client.unlink_file(request.name).get();
  test.cluster.crash_and_evict(kPrimary);
  restore_entry();
  return test.client.look_up(request.name).get_code();
}

TEST(ImportTest, RestoredFileDoesNotReturnAfterItsRemoval) {
  EXPECT_EQ(look_up_after_repeated_restoration(), ENOENT);
  EXPECT_EQ(run_with_bug("restore_ignores_token", look_up_after_repeated_restoration), 0);
}

TEST(ImportTest, PrefetchesTheNextChunkAndThenTheNextFile) {
  ImportingCluster test;
  test.source.file_count = 11;
  const uint64_t chunk_size = test.cluster.get_layout().chunk_size;
  const FileId directory = test.begin_import();
  EXPECT_EQ(test.count_imported_bytes({directory, "9"}), 2 * chunk_size);
  EXPECT_EQ(test.count_imported_bytes({directory, "9"}, chunk_size), chunk_size / 2);
  EXPECT_EQ(test.count_imported_bytes({directory, "9"}, 2 * chunk_size), chunk_size);
  EXPECT_EQ(test.count_imported_bytes({directory, "10"}, 1), 0U);
}

TEST(ImportTest, PrefetchingStopsAfterWrongPredictionsAndResumesAfterACorrectOne) {
  constexpr int kCredit = ImportPrefetcher::kMaxCredit;
  ImportingCluster test;
  test.source.contents = "x";
  test.source.file_count = 4 * kCredit;
  const FileId directory = test.begin_import();
  const auto count_imported_files = [&](int index) {
    return test.count_imported_bytes({directory, std::to_string(index)});
  };
  for (int index = 0; index < kCredit; ++index) ASSERT_EQ(count_imported_files(2 * index), 2U);
  EXPECT_EQ(count_imported_files(2 * kCredit), 1U);
  EXPECT_EQ(count_imported_files(2 * kCredit + 1), 2U);
}

TEST(ImportTest, PrefetchIsDelayedByTheLatencyOfTheRead) {
  ImportingCluster test;
  test.source.is_hung = true;
  const Future<std::string> read = test.client.read_file(test.open_first_file(), 0, 1);
  test.cluster.run_for(1s);
  test.source.is_hung = false;
  const uint64_t chunk_size = test.cluster.get_layout().chunk_size;
  test.cluster.run_for(900ms);
  EXPECT_EQ(test.source.read_bytes, chunk_size);
  test.cluster.run_for(300ms);
  EXPECT_EQ(test.source.read_bytes, 2 * chunk_size);
}

TEST(ImportTest, IncrementsTheCounterOfAFileName) {
  EXPECT_EQ(increment_file_name("scan7_0099.h5"), "scan7_0100.h5");
  EXPECT_EQ(increment_file_name("part-99.tif"), "part-100.tif");
  EXPECT_EQ(increment_file_name("frame.009"), "frame.010");
  EXPECT_EQ(increment_file_name("9"), "10");
  EXPECT_EQ(increment_file_name("dark.tif"), std::nullopt);
}

TEST(ImportTest, ReadaheadDoesNotCacheAMissingChunkAsAHole) {
  const auto reads_right_contents = [] {
    ClusterOptions options = make_test_options();
    options.budget.readahead_bytes = options.budget.block_cache_bytes = kMiB;
    ImportingCluster test(options);
    // Long enough for the readahead to pass the prefetched chunk.
    test.source.contents = make_contents(16 * options.chunk_size);
    const FileHandle handle = test.open_first_file();
    std::string contents;
    while (contents.size() < test.source.contents.size()) {
      contents += test.client.read_file(handle, contents.size(), kBlockSize).get();
      test.cluster.run_briefly();
    }
    return contents == test.source.contents;
  };
  EXPECT_TRUE(reads_right_contents());
  EXPECT_FALSE(run_with_bug("importing_file_cached", reads_right_contents));
}

// The grant's epoch would not expose a backup that was replaced before the data arrived.
TEST(ImportTest, DelegationFromDuringTheImportDoesNotReadBackups) {
  const auto count_primary_reads = [] {
    ClusterOptions options = make_test_options();
    options.locality.reads_backups = true;
    ImportingCluster test(options);
    const FileId file = test.client.look_up({test.begin_import(), "0"}).get().id;
    const TestClient reader = test.cluster.get_client(
        test.cluster.get_latest_view().get_assignment(get_inode_shard(file)).backup.node);
    const FileHandle handle = reader.open_file(file).get();
    EXPECT_EQ(reader.read_file(handle).get(), test.source.contents);
    test.cluster.take_requests();
    reader.read_file(handle, 0, 1).get();
    return count_requests<ReadData>(test.cluster.take_requests());
  };
  EXPECT_EQ(count_primary_reads(), 1U);
  EXPECT_EQ(run_with_bug("importing_grant_reads_backups", count_primary_reads), 0U);
}

// A second failover could undo the inode's creation, and nobody would then erase its chunks.
TEST(ImportTest, NewPrimaryImportsNothingBeforeItHasReplicatedItsUncertainChanges) {
  const auto count_chunk_requests = [] {
    ImportingCluster test;
    TestCluster& cluster = test.cluster;
    test.source.file_count = 40;
    test.begin_import();
    cluster.run_for(1s);
    cluster.filter_requests<FencePrimary>(kBackup, FrameAction::kDrop);
    const ShardId shard = cluster.find_shard(kMainShard);
    EXPECT_TRUE(find_pending_import(
        *cluster.get_node(kBackup).get_stack().find_copy(shard, {kBackup, Epoch{1}}),
        FileType::kRegular, {}));
    cluster.take_requests();
    Membership& membership = cluster.get_node(kObserver).get_membership();
    cluster.get_node(kObserver).get_executor().post([&] {
      membership.propose_migration_step({MigrationAction::kHandOver, shard, {kSpare, Epoch{1}}});
    });
    cluster.run_for(1s);
    std::vector<FrameSummary> requests = cluster.take_requests();
    std::erase_if(requests, [](const FrameSummary& frame) { return frame.source != kBackup; });
    return count_requests<ImportChunk>(requests);
  };
  EXPECT_EQ(count_chunk_requests(), 0U);
  EXPECT_GT(run_with_bug("import_precedes_opening", count_chunk_requests), 0U);
}

TEST(ImportTest, HungSourceGivesEioAfterTheTimeoutAndRecovers) {
  ImportingCluster test;
  test.source.is_hung = true;
  const FileHandle handle = test.open_first_file();
  const Future<std::string> read = test.client.read_file(handle);
  test.cluster.run_for(test.cluster.get_options().io_timeout - 1s);
  EXPECT_FALSE(read.is_ready());
  EXPECT_EQ(read.get_code(), EIO);
  test.source.is_hung = false;
  EXPECT_EQ(test.client.read_file(handle).get(), test.source.contents);
}

TEST(ImportTest, ListingThatMakesProgressOutlastsTheTimeout) {
  ClusterOptions options = make_test_options();
  options.io_timeout = 3s;
  ImportingCluster test(options);
  test.source.file_count = 500;
  test.source.entry_delay = 1s;
  const auto listing = test.client.list_directory(test.begin_import());
  test.cluster.run_for(2 * options.io_timeout);
  EXPECT_FALSE(listing.is_ready());
  EXPECT_EQ(listing.get().size(), 500U);
}

TEST(ImportTest, ListingDoesNotWaitForTheBackgroundEntriesOfAnotherDirectory) {
  const auto is_listing_ready = [] {
    ImportingCluster test({.node_count = 2, .shard_count = 1});
    test.source.file_count = 100;
    test.source.entry_delay = 1h;
    test.begin_import();
    test.cluster.run_briefly();
    test.source.entry_delay = 0s;
    const FileId directory = test.begin_import({2, kRootDirectory, "other", "/other"});
    test.cluster.run_briefly();
    const auto listing = test.client.list_directory(directory);
    test.cluster.run_for(1s);
    return listing.is_ready();
  };
  EXPECT_TRUE(is_listing_ready());
  EXPECT_FALSE(run_with_bug("demand_awaits_background_slot", is_listing_ready));
}

TEST(ImportTest, FullStoreReadsFromTheSourceAndRefusesWrites) {
  ClusterOptions options{.node_count = 2, .shard_count = 2};
  options.budget.store_bytes = 2 * kMiB;
  ImportingCluster test(options);
  const FileHandle handle = test.open_first_file(kWritable);
  test.client.append_file(handle, "appended").get();
  const EntryName filler_name{kRootDirectory, "filler"};
  const FileHandle filler = test.client.create_file(filler_name).get();
  const std::string block = make_contents(kBlockSize);
  while (test.client.append_file(filler, block).get_code() == 0) continue;

  EXPECT_EQ(test.client.read_file(handle).get(), test.source.contents + "appended");
  EXPECT_EQ(test.client.write_file(handle, 0, "new").get_code(), ENOSPC);

  test.client.close_file(filler).get();
  test.client.unlink_file(filler_name).get();
  test.cluster.run_for(5s);
  test.client.write_file(handle, 0, "new").get();
  EXPECT_EQ(test.client.read_file(handle).get(),
            "new" + test.source.contents.substr(3) + "appended");
}

TEST(ImportTest, RootWhoseNamesDoNotFitIsRefused) {
  ClusterOptions options{.node_count = 2, .shard_count = 2};
  options.budget.store_bytes = 256 * kKiB;
  ImportingCluster test(options);
  test.source.file_count = 10'000;
  ImportControl& control = test.cluster.get_node(kObserver).get_stack().get_import_control();
  EXPECT_EQ(test.client.start_task(control.begin_import({.source_path = "/raw"}, 1s)).get_code(),
            ENOSPC);
}

TEST(ImportTest, LastNodeReadsFromTheSourceAndRefusesWrites) {
  ImportingCluster test({.node_count = 2, .shard_count = 4});
  const FileHandle handle = test.open_first_file(kWritable);
  test.client.write_file(handle, 0, "new").get();
  test.cluster.crash_node({1});
  EXPECT_EQ(test.client.read_file(handle).get(), "new" + test.source.contents.substr(3));
  EXPECT_EQ(test.client.write_file(handle, test.source.contents.size() - 1, "x").get_code(), EROFS);
}

TEST(ImportTest, SeparatedMembersDenyNoNameWhoseImportIsUnacknowledged) {
  ImportingCluster test({.node_count = 2});
  TestCluster& cluster = test.cluster;
  test.source.entry_delay = 1s;
  const EntryName name{test.begin_import(), "0"};
  const ShardId shard = get_entry_shard(cluster.get_layout(), name);
  const ShardAssignment holders = cluster.get_latest_view().get_assignment(shard);
  cluster.run_for(500ms);
  cluster.filter_replies<Replicate>(holders.backup.node, FrameAction::kDrop);
  cluster.run_for(1s);
  cluster.partition_nodes({holders.backup.node});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_client(holders.backup.node).look_up(name).get_code(), 0);
  EXPECT_EQ(cluster.get_client(holders.primary.node).look_up(name).get_code(), EIO);
}

}  // namespace
}  // namespace mayfly
