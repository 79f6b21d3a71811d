// Hard links under chosen interleavings and failovers. A rule test also runs without its rule.

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "metadata/namespace/links.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

/// The primary of `kOtherShard`, which holds the further names in these tests.
constexpr NodeId kEntryPrimary = kSpare;

Future<Attributes> make_link(const TestClient& client, const EntryName& name, FileId file) {
  return client.call(&FileSystem::make_link, name.directory, name.name, file);
}

EntryName add_link(TestCluster& cluster, FileId file, Holders holders = kOtherShard) {
  const EntryName name = cluster.make_name(holders);
  make_link(cluster.client, name, file).get();
  return name;
}

uint32_t get_link_count(const TestClient& client, FileId file) {
  return client.call(&FileSystem::get_attributes, file).get().link_count;
}

TEST(LinkTest, DataOutlivesEveryNameButTheLast) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("data");
  const std::array names{file.name, add_link(cluster, file.id),
                         add_link(cluster, file.id, kMainShard)};
  for (size_t index = 0; index < names.size(); ++index) {
    EXPECT_EQ(cluster.observer.look_up(names.back()).get().link_count, names.size() - index);
    EXPECT_EQ(cluster.observer.load_file(names.back()).get(), "data");
    cluster.client.unlink_file(names[index]).get();
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, file.id).get_code(), ESTALE);
}

TEST(LinkTest, RefusalsLeaveTheCountAndNoName) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const TestFile directory = cluster.add_directory();
  const EntryName name = cluster.make_name(kOtherShard);
  EXPECT_EQ(make_link(cluster.client, directory.name, file.id).get_code(), EEXIST);
  EXPECT_EQ(make_link(cluster.client, name, directory.id).get_code(), EPERM);
  EXPECT_EQ(get_link_count(cluster.client, file.id), 1);

  const FileHandle handle = cluster.client.open_file(file.id).get();
  cluster.observer.unlink_file(file.name).get();
  EXPECT_EQ(make_link(cluster.client, name, file.id).get_code(), ESTALE);
  EXPECT_EQ(cluster.observer.look_up(name).get_code(), ENOENT);
  EXPECT_EQ(get_link_count(cluster.client, file.id), 0);
  EXPECT_EQ(cluster.client.read_file(handle).get(), "data");
}

TEST(LinkTest, RenameOverOneNameKeepsTheOthers) {
  TestCluster cluster;
  const TestFile file = cluster.add_file("old");
  const EntryName link = add_link(cluster, file.id);
  cluster.client.rename_entry(cluster.add_file("new").name, link).get();
  EXPECT_EQ(cluster.observer.load_file(link).get(), "new");
  EXPECT_EQ(cluster.observer.load_file(file.name).get(), "old");
  EXPECT_EQ(get_link_count(cluster.observer, file.id), 1);
}

TEST(LinkRuleTest, RenameBetweenNamesOfOneFileChangesNothing) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    const EntryName link = add_link(cluster, file.id);
    EXPECT_EQ(cluster.client.rename_entry(file.name, link, false).get_code(), EEXIST);
    cluster.client.rename_entry(file.name, link).get();
    return cluster.observer.list_directory(kRootDirectory).get().size();
  };
  EXPECT_EQ(scenario(), 2);
  EXPECT_EQ(run_with_bug("rename_merges_links", scenario), 1);
}

TEST(LinkRuleTest, LinkCountsOnceIfTheEntrysPrimaryFails) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.filter_replies<AddLink>(kPrimary, kDrop);
    const auto link = make_link(cluster.client, cluster.make_name(kOtherShard), file.id);
    cluster.run_briefly();
    cluster.crash_and_evict(kEntryPrimary);
    cluster.clear_filters();
    return link.get().link_count;
  };
  EXPECT_EQ(scenario(), 2);
  EXPECT_EQ(run_with_bug("link_added_again", scenario), 3);
}

TEST(LinkRuleTest, UnlinkCountsOnceIfTheEntrysPrimaryFails) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    add_link(cluster, file.id);
    const EntryName link = add_link(cluster, file.id);
    cluster.filter_replies<DropLink>(kPrimary, kDrop);
    const auto removal = cluster.client.unlink_file(link);
    cluster.run_briefly();
    cluster.crash_and_evict(kEntryPrimary);
    cluster.clear_filters();
    removal.get();
    return get_link_count(cluster.observer, file.id);
  };
  EXPECT_EQ(scenario(), 2);
  EXPECT_EQ(run_with_bug("link_dropped_again", scenario), 1);
}

TEST(LinkRuleTest, UnlinkReturnsAfterTheCountHasDropped) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName link = add_link(cluster, cluster.add_file().id);
    cluster.filter_requests<DropLink>(kEntryPrimary, kHold);
    const auto removal = cluster.client.unlink_file(link);
    cluster.run_briefly();
    return removal.is_ready();
  };
  EXPECT_FALSE(scenario());
  EXPECT_TRUE(run_with_bug("link_dropped_after_reply", scenario));
}

TEST(LinkTest, ConcurrentRenamesOverOneNameWaitInsteadOfRetrying) {
  constexpr size_t kRenameCount = 40;
  TestCluster cluster;
  const EntryName target = add_link(cluster, cluster.add_file().id);
  std::vector<EntryName> sources(kRenameCount);
  for (EntryName& source : sources) source = cluster.add_file().name;
  cluster.take_requests();
  std::vector<Future<Empty>> renames;
  renames.reserve(kRenameCount);
  for (const EntryName& source : sources) {
    renames.push_back(cluster.client.rename_entry(source, target));
  }
  for (const auto& rename : renames) rename.get();
  EXPECT_EQ(count_requests<RenameEntry>(cluster.take_requests()), kRenameCount);
}

}  // namespace
}  // namespace mayfly
