// The delegations and file data that arrive with a listing.

#include "fs/namespace/listing_grants.h"

#include <gmock/gmock.h>

#include "file_system_fixture.h"
#include "fs/namespace/sorted_listing.h"

namespace mayfly {
namespace {

constexpr ListingPrefetch kAttributes{.max_entry_count = 100};
constexpr ListingPrefetch kSmallFiles{.max_entry_count = 100, .max_file_size = kBlockSize};

Task<Result<DirectoryPage>> list_root(Client& client, ListingPrefetch prefetch) {
  co_return co_await list_sorted_entries(client, kRootDirectory, "", 1000,
                                         {client.node.membership.get_lease_id()}, prefetch);
}

ClusterOptions make_listing_options() {
  ClusterOptions options = make_test_options();
  options.budget.store_bytes = 256 * kMiB;
  options.budget.readahead_bytes = 4 * kMiB;
  options.budget.block_cache_bytes = 16 * kMiB;
  return options;
}

struct ListingCluster : TestCluster {
  ListingCluster() : TestCluster(make_listing_options()) {}

  Future<DirectoryPage> start_listing(ListingPrefetch prefetch) {
    const auto listing =
        client.start_task(list_root(get_node(kClient).get_stack().get_client(), prefetch));
    run_briefly();
    return listing;
  }

  size_t count_lookup_requests(const EntryName& name) {
    take_requests();
    client.look_up(name).get();
    return take_requests().size();
  }

  std::string read_contents(const EntryName& name) {
    const FileHandle handle = reader.open_file(reader.look_up(name).get().id).get();
    std::string contents = reader.read_file(handle).get();
    reader.close_file(handle).get();
    return contents;
  }

  const TestClient reader = client.with_process(10);
};

TEST(ListingGrantsTest, GrantedEntriesCostNoRequestUntilTheyChange) {
  ListingCluster cluster;
  const TestFile file = cluster.add_file();
  const TestFile directory = cluster.add_directory(kOtherShard);
  cluster.start_listing(kAttributes).get();
  EXPECT_EQ(cluster.count_lookup_requests(file.name), 0);
  EXPECT_EQ(cluster.count_lookup_requests(directory.name), 0);
  cluster.observer.set_attributes(file.id, {.mode = 0600}).get();
  EXPECT_EQ(cluster.client.look_up(file.name).get().mode, 0600);
  cluster.observer.remove_directory(directory.name).get();
  EXPECT_EQ(cluster.client.look_up(directory.name).get_code(), ENOENT);
}

TEST(ListingGrantsTest, SmallFileArrivesWithItsDataAndAReaderGrant) {
  ListingCluster cluster;
  const TestFile small = cluster.add_file("old");
  const TestFile large = cluster.add_file(make_contents(kBlockSize + 1));
  cluster.start_listing(kSmallFiles).get();
  cluster.take_requests();
  EXPECT_EQ(cluster.read_contents(small.name), "old");
  EXPECT_THAT(cluster.take_requests(), testing::IsEmpty());
  EXPECT_EQ(cluster.count_lookup_requests(large.name), 1);
  cluster.observer.store_file(small.name, "new").get();
  EXPECT_EQ(cluster.read_contents(small.name), "new");
}

TEST(ListingGrantsTest, LargeDirectoryGrantsNothing) {
  ListingCluster cluster;
  std::vector<TestFile> files(40);
  for (TestFile& file : files) file = cluster.add_file();
  EXPECT_EQ(cluster.start_listing({.max_entry_count = 4}).get().entries.size(), files.size());
  EXPECT_EQ(cluster.count_lookup_requests(files.front().name), 1);
}

TEST(ListingGrantsTest, WrittenOrExclusivelyLockedFileIsNotDelegated) {
  ListingCluster cluster;
  const TestFile written = cluster.add_file();
  const TestFile locked = cluster.add_file();
  cluster.observer.open_file(written.id, kWritable).get();
  const FileHandle handle = cluster.observer.open_file(locked.id).get();
  cluster.observer.set_lock(handle, {{LockKind::kFlock, 1}, {LockType::kExclusive}}).get();
  cluster.start_listing(kAttributes).get();
  EXPECT_GT(cluster.count_lookup_requests(written.name), 0);
  const FileHandle other = cluster.client.open_file(locked.id).get();
  EXPECT_EQ(cluster.client.set_lock(other, {{LockKind::kFlock, 2}, {LockType::kShared}}).get_code(),
            EAGAIN);
}

TEST(ListingGrantsTest, FileWhoseChangeAwaitsARecallIsNotGranted) {
  const auto look_up_changed_mode = [] {
    ListingCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.get_client(kSpare).look_up(file.name).get();
    cluster.filter_replies<Recall>(kSpare, FrameAction::kHold);
    const auto change = cluster.observer.set_attributes(file.id, {.mode = 0600});
    cluster.run_briefly();
    cluster.start_listing(kAttributes).get();
    cluster.release_frames();
    change.get();
    return cluster.client.look_up(file.name).get().mode;
  };
  EXPECT_EQ(look_up_changed_mode(), 0600);
  EXPECT_EQ(run_with_bug("listing_ignores_latch", look_up_changed_mode), kDefaultMode);
}

TEST(ListingGrantsTest, GrantThatARecallOvertakesIsVoid) {
  const auto read_replaced_file = [] {
    ListingCluster cluster;
    const TestFile file = cluster.add_file("old");
    cluster.filter_replies<ListShards>(kPrimary, FrameAction::kHold);
    const auto listing = cluster.start_listing(kSmallFiles);
    cluster.observer.store_file(file.name, "new").get();
    cluster.release_frames();
    listing.get();
    return cluster.read_contents(file.name);
  };
  EXPECT_EQ(read_replaced_file(), "new");
  EXPECT_EQ(run_with_bug("overtaken_grant_used", read_replaced_file), "old");
}

TEST(ListingGrantsTest, HolderOfASpreadDirectoryAsksForNoShards) {
  TestCluster cluster;
  const TestFile directory = cluster.add_directory();
  std::vector<EntryName> names;
  for (size_t index = 0; index < 40; ++index) {
    names.push_back({directory.id, std::to_string(index)});
    cluster.observer.store_file(names.back(), "").get();
  }
  cluster.client.look_up(directory.name).get();
  cluster.take_requests();
  EXPECT_EQ(cluster.client.list_directory(directory.id).get().size(), names.size());
  EXPECT_EQ(count_requests<GetDirectory>(cluster.take_requests()), 0);
  for (const EntryName& name : names) cluster.observer.unlink_file(name).get();
  cluster.observer.remove_directory(directory.name).get();
  EXPECT_EQ(cluster.client.list_directory(directory.id).get_code(), ESTALE);
}

}  // namespace
}  // namespace mayfly
