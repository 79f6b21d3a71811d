// Each test runs one scenario with and without a rule for cached and open files.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

using enum FrameAction;

/// Returns the mode that a node sees after another one has changed the file that it caches.
uint32_t change_cached_mode(bool fails_over) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.client.look_up(file.name).get();
  if (fails_over) cluster.crash_and_evict(kPrimary);
  cluster.observer.set_attributes(file.id, {.mode = 0400}).get();
  return cluster.client.look_up(file.name).get().mode;
}

TEST(DelegationRuleTest, MutationRecallsDelegations) {
  const auto scenario = [] { return change_cached_mode(false); };
  EXPECT_EQ(scenario(), 0400);
  EXPECT_EQ(run_with_bug("mutation_skips_recall", scenario), kDefaultMode);
}

TEST(DelegationRuleTest, HolderDropsDelegationsOfMovedShard) {
  const auto scenario = [] { return change_cached_mode(true); };
  EXPECT_EQ(scenario(), 0400);
  EXPECT_EQ(run_with_bug("moved_delegations_kept", scenario), kDefaultMode);
}

TEST(DelegationRuleTest, HolderUsesNoDelegationWithoutLease) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.client.look_up(file.name).get();
    cluster.partition_nodes({kClient});
    cluster.observer.unlink_file(file.name).get();
    return cluster.client.look_up(file.name).get_code();
  };
  EXPECT_EQ(scenario(), EIO);
  EXPECT_EQ(run_with_bug("cache_skips_lease_check", scenario), 0);
}

TEST(DelegationRuleTest, RecallVoidsTheGrantThatItOvertakes) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.filter_replies<LookUp>(kPrimary, kHold);
    const auto overtaken_lookup = cluster.client.look_up(file.name);
    cluster.run_briefly();
    cluster.observer.unlink_file(file.name).get();
    cluster.release_frames();
    overtaken_lookup.get();
    return cluster.client.look_up(file.name).get_code();
  };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("overtaken_grant_used", scenario), 0);
}

/// Opens a file, calls `inject_fault` and unlinks the file. Returns the error code of a read.
int read_unlinked_file(const std::function<void(TestCluster&)>& inject_fault) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const FileHandle handle = cluster.client.open_file(file.id).get();
  inject_fault(cluster);
  cluster.observer.unlink_file(file.name).get();
  cluster.run_for(5s);
  return cluster.client.read_file(handle).get_code();
}

TEST(OrphanRuleTest, OpenFileOutlivesItsName) {
  const auto scenario = [] { return read_unlinked_file([](TestCluster&) {}); };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("open_file_freed", scenario), EIO);
}

TEST(OrphanRuleTest, NewPrimaryRecoversOpenFiles) {
  const auto scenario = [] {
    return read_unlinked_file([](TestCluster& cluster) { cluster.crash_and_evict(kPrimary); });
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("new_primary_skips_recovery", scenario), EIO);
}

TEST(OrphanRuleTest, ResumedNodeRegistersItsOpenFilesAgain) {
  const auto scenario = [] {
    return read_unlinked_file([](TestCluster& cluster) {
      cluster.pause_and_evict(kClient);
      cluster.rejoin_node(kClient);
    });
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("holds_not_restored", scenario), EIO);
}

TEST(OrphanTest, RetriedReleaseKeepsFileThatWasOpenedAgain) {
  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const FileHandle writer = cluster.client.open_file(file.id, kWritable).get();
  cluster.filter_requests<PublishWrites>(kClient, kDrop);
  cluster.client.close_file(writer).get();
  const FileHandle reader = cluster.client.open_file(file.id).get();
  cluster.crash_and_evict(kPrimary);
  cluster.run_briefly();
  cluster.clear_filters();
  cluster.run_for(2s);
  cluster.observer.unlink_file(file.name).get();
  EXPECT_EQ(cluster.client.read_file(reader).get(), "data");
}

}  // namespace
}  // namespace mayfly
