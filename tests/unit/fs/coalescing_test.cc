// Concurrent processes of a node share their requests, but never a result that predates a call.

#include <gmock/gmock.h>

#include "cluster/membership/messages.h"
#include "fixture/test_cluster.h"
#include "metadata/namespace/listings.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

constexpr size_t kProcessCount = 64;

/// Starts `operation()` once for each process, and returns the futures.
auto start_processes(auto operation) {
  std::vector<decltype(operation())> futures;
  std::generate_n(std::back_inserter(futures), kProcessCount, operation);
  return futures;
}

uint64_t count_served_requests(TestCluster& cluster) {
  uint64_t total = 0;
  for (const NodeId node : cluster.get_live_nodes()) {
    total += cluster.get_node(node).get_stack().get_counters().requests_served;
  }
  return total;
}

class CoalescingTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_test_options();
    options.budget.block_cache_bytes = kMiB;
    return options;
  }

  /// Returns how many requests the processes cost, all of which must end with `expected_code`.
  uint64_t count_cost(auto operation, int expected_code = 0) {
    const uint64_t previous_count = count_served_requests(cluster);
    for (const auto& future : start_processes(operation)) {
      EXPECT_EQ(future.get_code(), expected_code);
    }
    return count_served_requests(cluster) - previous_count;
  }

  TestCluster cluster{make_options()};
  const TestClient& client = cluster.client;
  const TestClient& observer = cluster.observer;
  const TestFile file = cluster.add_file();
};

TEST_F(CoalescingTest, ReadersOfAColdFileShareTheLookupAndTheData) {
  // The block cache keeps a block from its second fetch on.
  EXPECT_LE(count_cost([&] { return client.load_file(file.name); }), 3);
}

TEST_F(CoalescingTest, EachProcessCostsARequestWithoutCoalescing) {
  const auto scenario = [&] { return count_cost([&] { return client.look_up(file.name); }); };
  EXPECT_EQ(run_with_bug("requests_not_coalesced", scenario), kProcessCount);
}

TEST_F(CoalescingTest, LookupsOfAnAbsentNameCostTwoRequests) {
  const EntryName name = cluster.make_name();
  EXPECT_EQ(count_cost([&] { return client.look_up(name); }, ENOENT), 2);
}

TEST_F(CoalescingTest, OpensOfAFileWithAnotherWriterShareTheirRequests) {
  observer.open_file(file.id, kWritable).get();
  EXPECT_LE(count_cost([&] { return client.create_file(file.name); }), 10);
  EXPECT_EQ(count_cost([&] { return client.open_file(file.id); }), 2);
}

TEST_F(CoalescingTest, FlushesShareOneSizeUpdate) {
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  const uint64_t offset = cluster.get_layout().chunk_size;
  client.write_file(handle, offset, "data").get();
  EXPECT_EQ(count_cost([&] { return client.call(&FileSystem::flush_file, handle); }), 1);
  EXPECT_EQ(observer.look_up(file.name).get().size, offset + 4);
}

TEST_F(CoalescingTest, PrimaryWithoutALeaseDelaysItsRefusals) {
  cluster.get_network().set_frame_filter([](const FrameSummary& frame) {
    const bool is_vote = frame.message_type == get_message_type<Vote>();
    return is_vote ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.run_for(3s);
  const uint64_t previous_count = count_served_requests(cluster);
  const auto lookup = client.look_up(file.name);
  cluster.run_for(3s);
  EXPECT_THAT(count_served_requests(cluster) - previous_count, testing::AnyOf(3, 4));
  cluster.get_network().set_frame_filter(nullptr);
  EXPECT_EQ(lookup.get().id, file.id);
}

TEST_F(CoalescingTest, OneOfManyExclusiveCreatesSucceeds) {
  const EntryName name = cluster.make_name();
  cluster.take_requests();
  std::map<int, size_t> counts_by_code;
  const auto create_file = [&] { return client.create_file(name, kCreateExclusive); };
  for (const auto& create : start_processes(create_file)) ++counts_by_code[create.get_code()];
  EXPECT_THAT(counts_by_code, ElementsAre(std::pair(0, 1), std::pair(EEXIST, kProcessCount - 1)));
  EXPECT_EQ(count_requests<CreateEntry>(cluster.take_requests()), 1);
}

TEST_F(CoalescingTest, CreatesInOneDirectoryRegisterTheirShardsTogether) {
  const FileId directory = cluster.add_directory().id;
  size_t index = 0;
  const auto create_entry = [&] {
    return client.make_directory({directory, std::to_string(index++)});
  };
  EXPECT_EQ(count_cost(create_entry), kProcessCount + 2);
  EXPECT_EQ(observer.list_directory(directory).get().size(), kProcessCount);
}

TEST(CoalescingRuleTest, CallerIgnoresTheRequestThatWasInFlight) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    cluster.filter_replies<LookUp>(kPrimary, FrameAction::kHold);
    const auto earlier_lookup = cluster.client.look_up(name);
    cluster.run_briefly();
    cluster.observer.make_directory(name).get();
    const auto later_lookup = cluster.client.look_up(name);
    cluster.run_briefly();
    cluster.release_frames();
    EXPECT_EQ(earlier_lookup.get_code(), ENOENT);
    return later_lookup.get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("earlier_request_shared", scenario), ENOENT);
}

TEST(CoalescingRuleTest, ListingIgnoresPagesThatWereRequestedBeforeItBegan) {
  const auto scenario = [] {
    TestCluster cluster;
    cluster.add_file();
    cluster.filter_replies<ListShards>(kPrimary, FrameAction::kHold);
    const auto earlier_listing = cluster.client.list_directory(kRootDirectory);
    cluster.run_briefly();
    cluster.add_file();
    const auto later_listing = cluster.client.list_directory(kRootDirectory);
    cluster.run_briefly();
    cluster.release_frames();
    EXPECT_EQ(earlier_listing.get().size(), 1);
    return later_listing.get().size();
  };
  EXPECT_EQ(scenario(), 2);
  EXPECT_EQ(run_with_bug("earlier_page_listed", scenario), 1);
}

/// Creates `count` directories in `parent`, and returns their sorted names.
std::vector<std::string> add_entries(const TestClient& client, FileId parent, size_t count) {
  std::vector<std::string> names;
  while (names.size() < count) {
    names.push_back(fmt::format("entry{:05}", names.size()));
    client.make_directory({parent, names.back()}).get();
  }
  return names;
}

TEST(SharedListingTest, LargeDirectoryCostsRequestsForEachNodeAndNotForEachProcess) {
  constexpr uint32_t kNodeCount = 16;
  constexpr uint32_t kShardCount = kNodeCount * kShardsPerNode;
  TestCluster cluster({.node_count = kNodeCount, .shard_count = kShardCount});
  const auto names = add_entries(cluster.observer, kRootDirectory, 1000);
  const auto count_passes = [&](Duration start_interval) {
    const uint64_t previous_count = count_served_requests(cluster);
    const auto listings = start_processes([&] {
      cluster.run_for(start_interval);
      return cluster.client.list_directory(kRootDirectory);
    });
    for (const auto& listing : listings) EXPECT_TRUE(listing.get() == names);
    return (count_served_requests(cluster) - previous_count) / kShardCount;
  };
  EXPECT_EQ(count_passes(0us), 1);
  // The starts are spread over the duration of one listing.
  EXPECT_LE(count_passes(40us), 4);
}

TEST(SmallDirectoryTest, ListingAndRemovalCostRequestsForEachEntryAndNotForEachNode) {
  constexpr uint32_t kNodeCount = 128;
  TestCluster cluster({.node_count = kNodeCount, .shard_count = kNodeCount * kShardsPerNode});
  for (const size_t entry_count : {0, 3, 100}) {
    const EntryName name{kRootDirectory, "small"};
    const FileId directory = cluster.observer.make_directory(name).get().id;
    const auto names = add_entries(cluster.observer, directory, entry_count);
    uint64_t previous_count = count_served_requests(cluster);
    EXPECT_EQ(cluster.client.list_directory(directory).get(), names);
    EXPECT_LE(count_served_requests(cluster) - previous_count, entry_count + 1);

    for (const std::string& entry : names)
      cluster.client.remove_directory({directory, entry}).get();
    previous_count = count_served_requests(cluster);
    cluster.client.remove_directory(name).get();
    // The registration in the parent, `RemoveEntry` and `FreeDirectory`.
    EXPECT_LE(count_served_requests(cluster) - previous_count, entry_count + 3);
  }
}

}  // namespace
}  // namespace mayfly
