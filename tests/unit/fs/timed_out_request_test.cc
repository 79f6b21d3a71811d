#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

uint64_t count_data_bytes(TestCluster& cluster) {
  uint64_t byte_count = 0;
  for (const NodeId node : cluster.get_live_nodes()) {
    const Space used = cluster.get_node(node).get_store().get_usage().used;
    byte_count += used.total_bytes - used.metadata_bytes;
  }
  return byte_count;
}

/// A write times out, its file is deleted, and only then does the write reach its chunk's primary.
/// Until then `cancellation` applies to the requests that cancel it. Returns the data that remains.
uint64_t delete_file_before_write_arrives(FrameAction cancellation) {
  ClusterOptions options = make_test_options();
  options.io_timeout = 3s;
  TestCluster cluster(options);
  const TestFile file = cluster.add_file();
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  cluster.filter_requests<CancelRequest>(kClient, cancellation);
  EXPECT_EQ(cluster.client.write_file(handle, offset, "late").get_code(), EIO);
  cluster.client.close_file(handle).get();
  cluster.observer.unlink_file(file.name).get();
  cluster.run_for(5s);
  cluster.release_frames();
  cluster.run_for(30s);
  return count_data_bytes(cluster);
}

TEST(TimedOutWriteTest, IsRejectedAfterItsCancellation) {
  EXPECT_EQ(delete_file_before_write_arrives(FrameAction::kDeliver), 0);
}

TEST(TimedOutWriteTest, KeepsItsFileUntilItIsCancelled) {
  const auto scenario = [] { return delete_file_before_write_arrives(FrameAction::kDrop); };
  EXPECT_EQ(scenario(), 0);
  EXPECT_GT(run_with_bug("timed_out_write_forgotten", scenario), 0);
}

TEST(TimedOutCreateTest, AddsNoEntryToARemovedDirectory) {
  const auto has_orphaned_entry = [] {
    ClusterOptions options = make_test_options();
    options.io_timeout = 3s;
    TestCluster cluster(options);
    const TestFile directory = cluster.add_directory();
    const EntryName name = cluster.make_name(kOtherShard, directory.id);
    cluster.filter_requests<CreateEntry>(kClient, FrameAction::kHold);
    cluster.filter_requests<CancelRequest>(kClient, FrameAction::kDrop);
    EXPECT_EQ(cluster.client.make_directory(name).get_code(), EIO);
    const auto removal = cluster.observer.remove_directory(directory.name);
    cluster.run_briefly();
    cluster.release_frames();
    cluster.run_briefly();
    return removal.get_code() == 0 && cluster.observer.look_up(name).get_code() == 0;
  };
  EXPECT_FALSE(has_orphaned_entry());
  EXPECT_TRUE(run_with_bug("timed_out_create_forgotten", has_orphaned_entry));
}

TEST(TimedOutRenameTest, ReplacesNoLaterFile) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile source = cluster.add_file("old");
    const EntryName target = cluster.make_name(kOtherShard);
    cluster.pause_node(kPrimary);
    cluster.pause_and_evict(kBackup);
    EXPECT_EQ(cluster.client.rename_entry(source.name, target).get_code(), EIO);
    cluster.client.store_file(target, "new").get();
    cluster.resume_node(kPrimary);
    cluster.rejoin_node(kBackup);
    cluster.run_for(5s);
    return cluster.observer.load_file(target).get();
  };
  EXPECT_EQ(scenario(), "new");
  EXPECT_EQ(run_with_bug("abandoned_change_applied", scenario), "old");
}

TEST(TimedOutRenameTest, PreparedTransactionKeepsARewrittenTarget) {
  const auto scenario = [](bool is_requester_evicted) {
    TestCluster cluster;
    const TestFile source = cluster.add_file("old");
    const TestFile target = cluster.add_file("one", kOtherShard);
    cluster.filter_requests<LinkEntry>(kPrimary, FrameAction::kDrop);
    EXPECT_EQ(cluster.client.rename_entry(source.name, target.name).get_code(), EIO);
    if (is_requester_evicted) cluster.crash_and_evict(kClient);
    const FileHandle handle = cluster.observer.open_file(target.id, kWritable).get();
    cluster.observer.write_file(handle, 0, "new").get();
    cluster.observer.close_file(handle).get();
    cluster.clear_filters();
    const bool has_source = cluster.observer.look_up(source.name).get_code() == 0;
    return std::pair(has_source, cluster.observer.load_file(target.name).get());
  };
  EXPECT_EQ(scenario(false), std::pair(true, std::string("new")));
  EXPECT_EQ(scenario(true), std::pair(true, std::string("new")));
  EXPECT_EQ(run_with_bug("abandoned_change_applied", [&] { return scenario(false); }).second,
            "old");
}

TEST(TimedOutRenameTest, ConfirmedRenamePrecedesALaterWrite) {
  TestCluster cluster;
  const TestFile source = cluster.add_file("old");
  const TestFile target = cluster.add_file("one", kOtherShard);
  cluster.client.look_up(target.name).get();
  cluster.filter_replies<IsChangeAwaited>(kClient, FrameAction::kHold);
  ASSERT_EQ(cluster.client.rename_entry(source.name, target.name).get_code(), EIO);
  const auto write = cluster.client.store_file(target.name, "new");
  cluster.run_briefly();
  cluster.release_frames();
  write.get();
  EXPECT_EQ(cluster.observer.load_file(target.name).get(), "new");
}

TEST(TimedOutLockTest, DoesNotOutliveItsHandle) {
  const auto scenario = [] {
    ClusterOptions options = make_test_options();
    options.io_timeout = 3s;
    TestCluster cluster(options);
    const TestFile file = cluster.add_file();
    const FileHandle handle = cluster.client.open_file(file.id).get();
    const FileLock lock{{LockKind::kFlock}, {LockType::kExclusive}};
    // An older request stays in flight, so that the unlock does not make the lock obsolete.
    cluster.filter_requests<PublishWrites>(kClient, FrameAction::kDrop);
    std::ignore = cluster.client.store_file(cluster.make_name(kOtherShard), "data");
    cluster.run_briefly();
    // The other request takes the first slot, so that the unlock does not reuse that of the lock.
    cluster.filter_requests<SetAttributes>(kClient, FrameAction::kDrop);
    cluster.filter_requests<SetLock>(kClient, FrameAction::kHold);
    cluster.filter_requests<CancelRequest>(kClient, FrameAction::kDrop);
    const auto other_request = cluster.client.set_attributes(file.id, {.mode = 0600});
    cluster.run_briefly();
    EXPECT_EQ(cluster.client.set_lock(handle, lock).get_code(), EIO);
    cluster.filter_requests<SetLock>(kClient, FrameAction::kDeliver);
    const auto close = cluster.client.close_file(handle);
    cluster.run_briefly();
    cluster.get_network().release_held_frames();
    cluster.run_briefly();
    cluster.clear_filters();
    cluster.run_for(10s);
    return cluster.observer.set_lock(cluster.observer.open_file(file.id).get(), lock).get_code();
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("timed_out_lock_forgotten", scenario), EAGAIN);
}

}  // namespace
}  // namespace mayfly
