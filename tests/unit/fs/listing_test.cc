// Listings whose pages are evicted or replaced, or whose shards become unavailable.

#include <set>

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "fs/api/client_memory.h"
#include "metadata/namespace/listings.h"

namespace mayfly {
namespace {

/// Creates `count` entries in `directory`, and returns their sorted names.
std::vector<std::string> add_entries(TestCluster& cluster, FileId directory, size_t count) {
  std::vector<std::string> names;
  std::vector<Future<Attributes>> creates;
  while (names.size() < count) {
    names.push_back(fmt::format("projection_{:040}", names.size()));
    creates.push_back(cluster.observer.make_directory({directory, names.back()}));
  }
  for (const auto& create : creates) create.get();
  return names;
}

struct Listing {
  /// Returns false at the end.
  bool read_entries(const TestClient& client) {
    const auto entries = client.call(&FileSystem::read_directory, cursor).get();
    for (const DirectoryEntry& entry : entries) names.insert(entry.name);
    return !entries.empty();
  }

  DirectoryCursor cursor;
  std::multiset<std::string> names;
};

TEST(ListingTest, InterleavedListingsOfLargeDirectoriesStayWithinTheirMemory) {
  constexpr size_t kDirectoryCount = 12;
  constexpr size_t kEntryCount = 1500;
  ClusterOptions options = make_test_options();
  options.budget.metadata_cache_bytes = 64 * kKiB;
  TestCluster cluster(options);
  std::vector<Listing> listings;
  std::vector<std::string> names;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    listings.push_back({{.directory = cluster.add_directory().id, .max_bytes = 8 * kKiB}});
    names = add_entries(cluster, listings.back().cursor.directory, kEntryCount);
  }
  // Open files leave no spare memory, so the cache keeps only one page.
  ClientMemory& memory = cluster.get_node(kClient).get_stack().get_client_memory();
  ClientCharge charge(memory);
  charge.set_bytes(16 * kMiB);
  cluster.take_requests();
  size_t call_count = 0;
  for (bool has_entries = true; std::exchange(has_entries, false);) {
    for (Listing& listing : listings) {
      has_entries |= listing.read_entries(cluster.client);
      ++call_count;
      ASSERT_LE(memory.get_used_bytes(), 16 * kMiB + 128 * kKiB);
    }
  }
  for (const Listing& listing : listings) EXPECT_TRUE(std::ranges::equal(listing.names, names));
  // Nearly every call has lost its page, and costs at most one message to each node.
  const size_t message_count = count_requests<ListShards>(cluster.take_requests());
  EXPECT_GE(message_count, call_count * options.node_count / 2);
  EXPECT_LE(message_count, call_count * options.node_count);
}

TEST(ListingTest, BorrowedMemoryReturnsWhileTheListingStaysOpen) {
  ClusterOptions options = make_test_options();
  options.budget.metadata_cache_bytes = 64 * kKiB;
  TestCluster cluster(options);
  const auto names = add_entries(cluster, kRootDirectory, 1000);
  const ClientMemory& memory = cluster.get_node(kClient).get_stack().get_client_memory();
  Listing listing{{kRootDirectory}};
  listing.read_entries(cluster.client);
  EXPECT_GT(memory.get_used_bytes(), 0);
  cluster.run_for(3s);
  EXPECT_EQ(memory.get_used_bytes(), 0);
  while (listing.read_entries(cluster.client)) continue;
  EXPECT_TRUE(std::ranges::equal(listing.names, names));
}

TEST(ListingTest, PageOfALaterListingRepeatsAndSkipsNoEntry) {
  TestCluster cluster;
  const auto names = add_entries(cluster, kRootDirectory, 200);
  Listing listing{{.directory = kRootDirectory, .max_bytes = kKiB}};
  for (size_t removed_count = 0; listing.read_entries(cluster.client);) {
    for (; removed_count < listing.names.size(); ++removed_count) {
      cluster.observer.remove_directory({kRootDirectory, names.at(removed_count)}).get();
    }
    EXPECT_EQ(cluster.client.list_directory(kRootDirectory).get().size(), 200 - removed_count);
  }
  EXPECT_TRUE(std::ranges::equal(listing.names, names));
}

TEST(ListingTest, IdleShardsCostOneMessageForEachNode) {
  TestCluster cluster;
  const auto names = add_entries(cluster, kRootDirectory, 100);
  cluster.run_for(1s);
  cluster.take_requests();
  EXPECT_EQ(cluster.client.list_directory(kRootDirectory).get().size(), names.size());
  const std::vector<FrameSummary> requests = cluster.take_requests();
  EXPECT_EQ(count_requests<ListShards>(requests), cluster.get_options().node_count - 1);
  EXPECT_EQ(count_requests<RequestBatch>(requests) + count_requests<ListEntries>(requests), 0);
}

TEST(ListingTest, SmallDirectoryFetchesLaterRangesWhileOneIsOutstanding) {
  ClusterOptions options = make_test_options();
  options.node_count = 20;
  options.shard_count = options.node_count * kShardsPerNode;
  TestCluster cluster(options);
  const auto names = add_entries(cluster, kRootDirectory, 100);
  cluster.run_for(1s);
  cluster.take_requests();
  cluster.filter_replies<ListShards>(NodeId{5}, FrameAction::kHold);  // It is in the second range.
  const auto listing = cluster.client.list_directory(kRootDirectory);
  cluster.run_briefly();
  EXPECT_EQ(count_requests<ListShards>(cluster.take_requests()), options.node_count - 1);
  cluster.release_frames();
  EXPECT_EQ(listing.get().size(), names.size());
  EXPECT_EQ(count_requests<ListShards>(cluster.take_requests()), 0);
}

TEST(ListingRuleTest, UncommittedEntryIsNotListed) {
  const auto count_early_listings = [] {
    TestCluster cluster;
    cluster.add_file();
    cluster.filter_requests<Replicate>(kPrimary, FrameAction::kHold);
    const auto creation = cluster.observer.make_directory(cluster.make_name());
    cluster.run_briefly();
    const auto listing = cluster.client.list_directory(kRootDirectory);
    cluster.run_briefly();
    const bool is_early = listing.is_ready();
    cluster.release_frames();
    creation.get();
    EXPECT_EQ(listing.get().size(), 2);
    return is_early ? 1 : 0;
  };
  EXPECT_EQ(count_early_listings(), 0);
  EXPECT_EQ(run_with_bug("uncommitted_records_listed", count_early_listings), 1);
}

TEST(ListingRuleTest, EvictedPrimaryDoesNotListItsOldCopy) {
  const auto get_listing_code = [] {
    TestCluster cluster;
    cluster.add_file();
    const EntryName name = cluster.make_name();
    cluster.evict_without_notice(kPrimary);
    cluster.observer.make_directory(name).get();
    return cluster.get_client(kPrimary).list_directory(kRootDirectory).get_code();
  };
  EXPECT_EQ(get_listing_code(), EIO);
  EXPECT_EQ(run_with_bug("idle_shard_read_without_lease", get_listing_code), 0);
}

TEST(ListingRuleTest, ShardThatWasUnavailableResumesAtItsPosition) {
  const auto count_listed_names = [] {
    TestCluster cluster;
    add_entries(cluster, kRootDirectory, 200);
    Listing listing{{.directory = kRootDirectory, .max_bytes = 8 * kKiB}};
    listing.read_entries(cluster.client);
    cluster.pause_node(kBackup);
    cluster.pause_and_evict(kPrimary);
    cluster.run_for(10s);
    listing.read_entries(cluster.client);
    EXPECT_LT(listing.names.size(), 200);
    cluster.resume_node(kBackup);
    cluster.rejoin_node(kPrimary);
    while (listing.read_entries(cluster.client)) continue;
    return listing.names.size();
  };
  EXPECT_EQ(count_listed_names(), 200);
  EXPECT_GT(run_with_bug("deferred_shards_listed_again", count_listed_names), 200);
}

}  // namespace
}  // namespace mayfly
